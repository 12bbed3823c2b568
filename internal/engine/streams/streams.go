// Package streams has the frames of a shared connection, which carries all of a gateway's streams from one server.
// docs/spec/streams.md describes the format, and lab/engine/vllm has the server's side for vLLM.
package streams

import (
	"encoding/binary"
	"errors"
)

const (
	// Path is where a gateway posts the request whose two bodies are frames.
	Path = "/v1/tapseal/streams"
	// Offer is the header whose value is "1" in the list of models, if the server takes that request.
	Offer = "Tapseal-Streams"
	// From is the header in which the request gives the gateway's end of the socket, so that the server can tell if a proxy is between.
	From = "Tapseal-From"

	// MaxData is the most bytes in a frame, after its header.
	MaxData = 1 << 20
	// HeaderSize is that of a frame's kind, stream and length.
	HeaderSize = 9
)

// A Kind says what a frame does to its stream.
type Kind byte

// A gateway sends the first two kinds, and a server the others.
const (
	Open   Kind = 'O' // has a request: its path and headers, a line each, an empty line, and its body
	Cancel Kind = 'C'
	Head   Kind = 'H' // has a response's status and headers, a line each
	Data   Kind = 'D' // has some of its body
	End    Kind = 'E'
	GoAway Kind = 'G' // belongs to no stream: the server is stopping, and will only finish those that are open
)

// Append appends a frame, whose data is the parts one after another.
func Append(b []byte, kind Kind, stream uint32, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(b, byte(kind)), stream), uint32(size))
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// A Frame is one message about one stream.
type Frame struct {
	Kind   Kind
	Stream uint32
	Data   []byte
}

// A Splitter finds the frames in bytes that arrive in any portions. Its zero value is ready.
type Splitter struct {
	partial []byte // the start of the next frame
	joined  []byte // the last frame that came in several portions
}

// ErrTooLong means that a frame claims more than [MaxData]. The connection is then of no more use.
var ErrTooLong = errors.New("a frame of a shared connection is too long")

// Split takes the next bytes, and appends the frames that they complete. Those are valid until the next call, and as long as data is.
func (s *Splitter) Split(frames []Frame, data []byte) ([]Frame, error) {
	for len(s.partial) > 0 && len(data) > 0 {
		size, err := sizeOf(s.partial)
		if err != nil {
			return frames, err
		}
		n := min(size-len(s.partial), len(data))
		s.partial, data = append(s.partial, data[:n]...), data[n:]
		if size, err = sizeOf(s.partial); err != nil {
			return frames, err
		} else if size == len(s.partial) {
			s.joined, s.partial = s.partial, s.joined[:0]
			frames = append(frames, frameOf(s.joined))
		}
	}
	for len(data) > 0 {
		size, err := sizeOf(data)
		if err != nil {
			return frames, err
		} else if size > len(data) {
			s.partial = append(s.partial, data...)
			break
		}
		frames, data = append(frames, frameOf(data[:size])), data[size:]
	}
	return frames, nil
}

// sizeOf returns the whole size of the frame that b begins, or that of a header if b has less.
func sizeOf(b []byte) (int, error) {
	if len(b) < HeaderSize {
		return HeaderSize, nil
	}
	size := binary.BigEndian.Uint32(b[5:])
	if size > MaxData {
		return 0, ErrTooLong
	}
	return HeaderSize + int(size), nil
}

func frameOf(b []byte) Frame {
	return Frame{Kind(b[0]), binary.BigEndian.Uint32(b[1:]), b[HeaderSize:len(b):len(b)]}
}
