package rpc

import (
	"errors"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	protobuf "google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/nonblock"
)

// maxFields limits the fields and list elements at the top level of one message. It is far above what any
// honest message has.
const maxFields = 1 << 20

// largestPooled is the largest message that goes through gRPC's pool of buffers, which keeps some for each thread.
const largestPooled = 12 << 20

// A sparingCodec is the protobuf codec, except that the memory of a larger message is freed with it.
type sparingCodec struct{ encoding.CodecV2 }

var sparing = sparingCodec{encoding.GetCodecV2(proto.Name)}

func (c sparingCodec) Marshal(v any) (mem.BufferSlice, error) {
	if m, ok := v.(protobuf.Message); ok && protobuf.Size(m) > largestPooled {
		data, err := protobuf.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return c.CodecV2.Marshal(v)
}

func (c sparingCodec) Unmarshal(data mem.BufferSlice, v any) error {
	if data.Len() > largestPooled {
		return unmarshal(data.Materialize(), v)
	}
	return c.CodecV2.Unmarshal(data, v)
}

// A boundedCodec is the protobuf codec, except that it counts a large message's fields before it decodes
// them. An empty list element takes only two bytes on the wire, so one message full of them would
// otherwise decode to gigabytes.
type boundedCodec struct{ encoding.CodecV2 }

var bounded = boundedCodec{sparing}

// Marshal encodes a message. A [meteredReply] encodes itself, so that it can count against a quota.
func (c boundedCodec) Marshal(v any) (mem.BufferSlice, error) {
	if a, ok := v.(meteredReply); ok {
		return a.marshal()
	}
	return c.CodecV2.Marshal(v)
}

// A Borrower stands in for a message in RecvMsg, to spare a copy. It is lent the encoding until it returns.
type Borrower func(encoded []byte) error

// A Splitter decodes messages for a [Borrower]. The zero value is ready.
type Splitter struct{ rest []byte }

// Split decodes all of a message but one field of bytes, which it returns without a copy.
func (s *Splitter) Split(encoded []byte, lent protowire.Number, m protobuf.Message) (value []byte, _ error) {
	for s.rest = nonblock.Emptied(s.rest); len(encoded) > 0; {
		field, kind, n := protowire.ConsumeField(encoded) // unmarshal has checked that each is whole.
		if field == lent && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(encoded)
			value, _ = protowire.ConsumeBytes(encoded[tag:])
		} else {
			s.rest = append(s.rest, encoded[:n]...)
		}
		encoded = encoded[n:]
	}
	return value, protobuf.Unmarshal(s.rest, m)
}

func (c boundedCodec) Unmarshal(data mem.BufferSlice, v any) error {
	if data.Len() > largestPooled {
		return sparing.Unmarshal(data, v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return unmarshal(whole.ReadOnlyData(), v)
}

// unmarshal decodes a message, or lends its encoding to a [Borrower].
func unmarshal(encoded []byte, v any) error {
	borrow, borrows := v.(Borrower)
	// A field takes at least two bytes, so a small message cannot have too many.
	for rest, fields := encoded, 0; len(rest) > 0 && (borrows || len(encoded) > 2*maxFields); fields++ {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 || fields == maxFields {
			return errors.New("the message is malformed, or has too many fields")
		}
		rest = rest[n:]
	}
	if borrows {
		return borrow(encoded)
	}
	return protobuf.Unmarshal(encoded, v.(protobuf.Message))
}
