package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// streamProtocol, followed by a full method name, is the ALPN protocol by which a caller asks for a framed stream.
const streamProtocol = "tapseal-pipe-1"

// A packet on a framed stream is one byte for its kind, four for the length of its body, and the body.
const (
	messagePacket    = iota // a protobuf
	heartbeatPacket         // nothing: the sender is alive
	endPacket               // the handler's status: a byte of code, and text
	versionPacket           // the sender's accordVersion; each end's first packet (current.go)
	amendmentsPacket        // four bytes of count, and amendments that the receiver may lack (current.go)

	packetHeader = 5
)

// Each end sends a heartbeat every heartbeatEvery, unless it has sent something else. A peer is taken for dead if it misses
// about maxSilence heartbeats in a row while a send or receive is waiting for it. That takes as long as for a gRPC connection (alive.go).
const (
	heartbeatEvery = deadAfter / maxSilence
	maxSilence     = 6
)

// A Stream, or framed stream, is one call of a two-way streaming method, on a TLS connection of its own.
//
// It replaces gRPC on a request's path. gRPC passes each message through a writing goroutine at one end
// and a reading goroutine at the other, and waking those two costs more than handling the message. Here
// the sending goroutine writes to the socket, and the receiving one reads from it.
//
// Neither end works under an older accord than the other: see current.go.
//
// Any number of goroutines may send, but only one may receive.
type Stream struct {
	grpc.ServerStream // always nil; embedded so that a gRPC handler accepts a Stream

	endpoint *Endpoint
	peer     wire.Node
	method   string
	serving  bool  // this is the handler's end
	refused  error // why the stream could not begin, if it could not

	ctx     context.Context
	fail    context.CancelCauseFunc
	conn    io.ReadWriter // TLS, over socket
	socket  *socket
	waiting atomic.Int32                // callers blocked on the peer; silence counts only while there are some
	polled  atomic.Pointer[func() bool] // see Poll
	in      packetReader                // owned by the receiver

	mu      sync.Mutex
	out     []byte       // packets that have yet to be encrypted
	wrote   bool         // since the last heartbeat was due
	shared  *wire.Accord // the last accord that the peer was brought up to; nil until both have stated their versions
	peerHas uint32       // how many amendments the peer has, or has been sent
}

// Stream calls a two-way streaming method of the named node. It keeps trying to connect until ctx ends.
// The end of ctx also ends the stream.
func (e *Endpoint) Stream(ctx context.Context, name, method string) (*Stream, error) {
	for failures := 0; ; failures++ {
		if s, err := e.dialStream(ctx, name, method); err == nil {
			return s, nil
		}
		pause := sleep.Backoff(redial.BaseDelay, redial.MaxDelay, failures)
		if !sleep.For(ctx, pause-rand.N(pause/5)) {
			return nil, ctx.Err()
		}
	}
}

func (e *Endpoint) dialStream(ctx context.Context, name, method string) (*Stream, error) {
	attempt, cancel := context.WithTimeout(ctx, AnswerTimeout)
	defer cancel()
	raw, err := e.dialTCP(attempt, name)
	if err != nil {
		return nil, err
	}
	under, config := newSocket(raw), e.TLS(name)
	config.NextProtos = []string{streamProtocol + method}
	secure := tls.Client(under, config)
	if err := secure.HandshakeContext(attempt); err != nil {
		under.Close()
		e.introduce(attempt, name)
		return nil, err
	}
	conn, peer, err := e.track(secure, secure.ConnectionState(), true)
	if err != nil {
		return nil, err
	}
	s := e.newStream(ctx, peer, method, conn, under)
	s.refused = s.compareVersions(attempt)
	if s.refused != nil {
		conn.Close()
		e.introduce(attempt, name)
	}
	return s, nil
}

func (e *Endpoint) newStream(ctx context.Context, peer wire.Node, method string, conn io.ReadWriteCloser, under *socket) *Stream {
	s := &Stream{endpoint: e, peer: peer, method: method, conn: conn, in: packetReader{from: conn}, socket: under}
	s.ctx, s.fail = context.WithCancelCause(context.WithValue(ctx, streamKey{}, s))
	under.takeOver()
	go func() {
		defer conn.Close()
		s.heartbeat()
	}()
	return s
}

// heartbeat sends heartbeats and watches for the peer's, until the stream ends. It counts ticks and not
// elapsed time, so that a pause of this process is not mistaken for the peer's silence.
func (s *Stream) heartbeat() {
	for silence := 0; ; {
		select {
		case <-s.ctx.Done():
			return
		case <-sleep.NextBeat(heartbeatEvery):
		}
		silence++
		heard := s.socket.heard.Swap(false)
		waiting := s.waiting.Load() > 0
		if listening := s.polled.Load(); listening != nil {
			waiting = (*listening)()
		}
		if heard || !waiting {
			silence = 0
		} else if silence == maxSilence-1 { // the silence began up to one tick before the count did
			s.check(errors.New("the peer is silent"))
		}
		s.mu.Lock()
		s.shareAmendments()
		if !s.wrote {
			s.queue(heartbeatPacket, func(b []byte) ([]byte, error) { return b, nil })
		}
		s.push()
		s.wrote = false
		s.mu.Unlock()
	}
}

// check returns nil if err is nil. Otherwise it ends the stream, and returns the first error that ended it.
func (s *Stream) check(err error) error {
	if err == nil {
		return nil
	}
	s.fail(err)
	return context.Cause(s.ctx)
}

// Context ends when the stream does.
func (s *Stream) Context() context.Context { return s.ctx }

type streamKey struct{}

// StreamOf returns the framed stream to which a handler's context belongs, or nil if the call came by gRPC.
func StreamOf(ctx context.Context) *Stream {
	s, _ := ctx.Value(streamKey{}).(*Stream)
	return s
}

// SendHeader fails, so a method that needs headers is served only by gRPC.
func (s *Stream) SendHeader(metadata.MD) error {
	return status.Error(codes.Unimplemented, "a stream has no headers")
}

// Post sends messages with one system call, and does not wait for the peer. There is no backpressure, so the
// caller must limit how many messages are unanswered.
// If it fails, the stream ends, and RecvMsg says why.
func (s *Stream) Post(messages ...proto.Message) {
	if s.endpoint.Hooks.Post == nil {
		s.post(messages...)
		return
	}
	for _, m := range messages {
		s.endpoint.Hooks.Post(s.peer.Name, m, s.post)
	}
}

func (s *Stream) post(messages ...proto.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shareAmendments()
	for _, m := range messages {
		s.queue(messagePacket, func(b []byte) ([]byte, error) { return proto.MarshalOptions{}.MarshalAppend(b, m) })
	}
	s.push()
}

// PostEncoded is like Post, for one message that the caller has encoded, in parts that follow each other. It keeps none.
func (s *Stream) PostEncoded(parts ...[]byte) {
	s.Queue(parts...)
	s.Push()
}

// Queue is like PostEncoded, but the message may wait for the next Push.
func (s *Stream) Queue(parts ...[]byte) {
	if s.endpoint.Hooks.Post != nil {
		s.Post(s.decode(slices.Concat(parts...)))
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shareAmendments()
	s.queue(messagePacket, func(b []byte) ([]byte, error) {
		for _, part := range parts {
			b = append(b, part...)
		}
		return b, nil
	})
}

// Push sends what is queued, with one system call.
func (s *Stream) Push() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.push()
}

// decode returns an encoded message as a test's hook expects it. It panics unless this end of the method may send that.
func (s *Stream) decode(encoded []byte) proto.Message {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(s.method[1:], "/", ".")))
	sent := found.(protoreflect.MethodDescriptor).Input()
	if s.serving {
		sent = found.(protoreflect.MethodDescriptor).Output()
	}
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(sent.FullName())
	m := kind.New().Interface()
	if err := proto.Unmarshal(encoded, m); err != nil {
		panic(err)
	}
	return m
}

// SendMsg is like Post, but has backpressure: if more than streamWindow bytes are queued for the peer, it first
// waits until they have left.
func (s *Stream) SendMsg(m any) error {
	if queued, _ := s.socket.Push(); queued > streamWindow {
		s.waiting.Add(1)
		s.check(s.socket.Flush())
		s.waiting.Add(-1)
	}
	s.Post(m.(proto.Message))
	return context.Cause(s.ctx)
}

// write sends one packet without blocking, after any amendments that the peer lacks. appendBody appends the packet's
// body to a buffer. An error ends the stream.
func (s *Stream) write(kind byte, appendBody func([]byte) ([]byte, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shareAmendments()
	s.queue(kind, appendBody)
	s.push()
}

// queue leaves a packet for the next push. The caller holds s.mu.
func (s *Stream) queue(kind byte, appendBody func([]byte) ([]byte, error)) {
	start := len(s.out)
	out, err := appendBody(append(s.out, kind, 0, 0, 0, 0))
	if s.check(err) == nil {
		binary.BigEndian.PutUint32(out[start+1:], uint32(len(out)-start-packetHeader))
		s.out = out
	}
}

// push encrypts and sends the queued packets. The caller holds s.mu.
func (s *Stream) push() {
	if len(s.out) > 0 {
		_, err := s.conn.Write(s.out)
		s.out, s.wrote = nonblock.Emptied(s.out), true
		s.check(cmp.Or(err, s.socket.push()))
	}
}

// RecvMsg waits for the next message. After an error, which may be the handler's status, the stream has ended.
func (s *Stream) RecvMsg(m any) error {
	body, err := s.Recv()
	if err != nil {
		return err
	}
	return s.check(unmarshal(body, m))
}

// Recv is like RecvMsg, but returns the message's encoding, which lasts until the next call. Nothing about it is checked.
func (s *Stream) Recv() ([]byte, error) {
	if s.refused != nil {
		return nil, s.refused
	}
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	for {
		kind, body, err := s.in.next()
		switch {
		case err == os.ErrDeadlineExceeded:
			return nil, ErrNotYet
		case err != nil:
			return nil, s.check(err)
		case kind == messagePacket:
			return body, nil
		case kind != amendmentsPacket:
			return nil, s.check(errMalformed)
		}
		if err := s.adopt(body); err != nil {
			return nil, s.check(err)
		}
	}
}

// ErrNotYet is how RecvMsg says that the next message has not arrived, after Poll. The stream goes on.
var ErrNotYet = errors.New("no message has arrived")

// Socket returns the connection beneath TLS.
func (s *Stream) Socket() *nonblock.Conn { return &s.socket.Conn }

// Poll is for a receiver that waits for the socket by other means. From now on, RecvMsg reads it through source, which
// returns [os.ErrDeadlineExceeded] in place of waiting. The peer's silence counts only while listening is true.
func (s *Stream) Poll(source io.Reader, listening func() bool) {
	s.socket.source.Reader = source
	s.polled.Store(&listening)
}

var errMalformed = errors.New("a packet is malformed")

// A packetReader divides a stream's bytes into packets.
type packetReader struct {
	from io.Reader
	got  []byte // as much of the next packet as has arrived
}

// fill reads until it has that many bytes of the packet. It grows the buffer only as bytes arrive, so a peer cannot
// make it allocate by announcing a large message.
func (r *packetReader) fill(size int) error {
	for have := len(r.got); have < size; have = len(r.got) {
		step := min(size-have, max(have, 64<<10))
		r.got = slices.Grow(r.got, step)
		n, err := io.ReadFull(r.from, r.got[have:have+step])
		r.got = r.got[:have+n]
		if err != nil {
			return err
		}
	}
	return nil
}

// next skips heartbeats and returns the next packet, whose body lasts until the next call. It returns the handler's
// status as an error. After a read has timed out, it goes on where it stopped.
func (r *packetReader) next() (kind byte, body []byte, _ error) {
	for {
		if err := r.fill(packetHeader); err != nil {
			return 0, nil, err
		}
		size := binary.BigEndian.Uint32(r.got[1:])
		if size > MaxMessage {
			return 0, nil, errors.New("a message is too large")
		}
		if err := r.fill(packetHeader + int(size)); err != nil {
			return 0, nil, err
		}
		kind, body, r.got = r.got[0], r.got[packetHeader:], nonblock.Emptied(r.got)
		switch {
		case kind == messagePacket, kind == versionPacket, kind == amendmentsPacket:
			return kind, body, nil
		case kind == endPacket && size > 0 && codes.Code(body[0]) != codes.OK:
			return 0, nil, status.Error(codes.Code(body[0]), string(body[1:min(size, 1<<10)]))
		case kind != heartbeatPacket || size > 0:
			return 0, nil, errMalformed
		}
	}
}

// serve runs a handler, once the two ends have compared their versions of the accord.
func (s *Stream) serve(handle func(*Stream) error) error {
	opening, cancel := context.WithTimeout(s.ctx, deadAfter)
	defer cancel()
	if err := s.compareVersions(opening); err != nil {
		return err
	}
	return handle(s)
}

// end closes the server's side of the stream. It sends the handler's error first, if the socket takes it without waiting.
func (s *Stream) end(err error) {
	if err != nil {
		reason := status.Convert(err)
		s.write(endPacket, func(b []byte) ([]byte, error) {
			return append(append(b, byte(reason.Code())), reason.Message()...), nil
		})
	}
	s.fail(err)
}
