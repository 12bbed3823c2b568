package node

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// pipeProtocol, with a full method name after it, is what a pipe asks for in the TLS handshake.
const pipeProtocol = "tapseal-pipe-1"

// Each packet on a pipe is its kind, the length of its body in four bytes, and the body.
const (
	messagePacket = iota // a protobuf
	pulsePacket          // nothing: the sender is alive
	endPacket            // the handler's status: a byte of code, and text

	packetHeader = 5
)

// A peer that misses this many pulses while it is waited for is given up, as soon as gRPC would.
const (
	pulseEvery = (pingAfter + pingTimeout) / maxSilence
	maxSilence = 6
)

// A Pipe is one call of a two-way streaming method, on a TLS connection of its own.
//
// The streams that carry every frame are pipes. gRPC passes each message through a writing
// goroutine at one end and a reading one at the other, and waking them cost more than the work
// did. Here the sender writes and the receiver reads. Any goroutine may send, and one receive.
type Pipe struct {
	grpc.ServerStream // nil: a pipe has no headers or trailers

	ctx     context.Context
	fail    context.CancelCauseFunc
	conn    io.ReadWriter // TLS, over socket
	socket  *socket
	waiting atomic.Int32 // callers that wait for the peer
	in      []byte

	mu  sync.Mutex
	out []byte
}

// Pipe calls a method of the named node. It tries to connect until ctx ends, which also ends the call.
func (s *Self) Pipe(ctx context.Context, name, method string) (*Pipe, error) {
	for pause := redial.BaseDelay; ; pause = min(time.Duration(float64(pause)*redial.Multiplier), redial.MaxDelay) {
		if p, err := s.dialPipe(ctx, name, method); err == nil {
			return p, nil
		}
		if !Sleep(ctx, pause-rand.N(pause/5)) {
			return nil, ctx.Err()
		}
	}
}

func (s *Self) dialPipe(ctx context.Context, name, method string) (*Pipe, error) {
	attempt, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	raw, err := s.dialTCP(attempt, name)
	if err != nil {
		return nil, err
	}
	under, config := &socket{Conn: raw}, s.TLS(name)
	config.NextProtos = []string{pipeProtocol + method}
	secure := tls.Client(under, config)
	if err := secure.HandshakeContext(attempt); err != nil {
		raw.Close()
		return nil, err
	}
	conn, _, err := s.remember(secure, secure.ConnectionState())
	if err != nil {
		return nil, err
	}
	return newPipe(ctx, conn, under), nil
}

func newPipe(ctx context.Context, conn io.ReadWriteCloser, under *socket) *Pipe {
	p := &Pipe{conn: conn, socket: under}
	p.ctx, p.fail = context.WithCancelCause(ctx)
	p.check(under.takeOver())
	go func() {
		defer conn.Close()
		p.pulse()
	}()
	return p
}

// pulse runs until the pipe ends. It counts ticks, not time, so a pause of our own is not held against the peer.
func (p *Pipe) pulse() {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for silence := 0; ; {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
		}
		if silence++; p.socket.heard.Swap(false) || p.waiting.Load() == 0 {
			silence = 0
		} else if silence == maxSilence-1 { // it was last heard up to a tick before the first
			p.check(errors.New("the peer is silent"))
		}
		p.write(pulsePacket, func(b []byte) ([]byte, error) { return b, nil })
	}
}

// check ends the pipe unless err is nil, and then returns why it ended.
func (p *Pipe) check(err error) error {
	if err == nil {
		return nil
	}
	p.fail(err)
	return context.Cause(p.ctx)
}

// Context ends when the pipe does.
func (p *Pipe) Context() context.Context { return p.ctx }

// SendHeader fails, so a method that needs headers is served only by gRPC.
func (p *Pipe) SendHeader(metadata.MD) error {
	return status.Error(codes.Unimplemented, "a pipe has no headers")
}

// Post sends a message, and never waits for the peer. So the caller must limit what is unanswered.
// If it fails, the pipe ends, and RecvMsg says why.
func (p *Pipe) Post(m proto.Message) {
	p.write(messagePacket, func(b []byte) ([]byte, error) { return proto.MarshalOptions{}.MarshalAppend(b, m) })
}

// SendMsg is Post, but first waits while megabytes are queued for the peer.
func (p *Pipe) SendMsg(m any) error {
	p.waiting.Add(1)
	p.socket.await()
	p.waiting.Add(-1)
	p.Post(m.(proto.Message))
	return context.Cause(p.ctx)
}

func (p *Pipe) write(kind byte, appendBody func([]byte) ([]byte, error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	packet, err := appendBody(append(p.out, kind, 0, 0, 0, 0))
	if err == nil {
		binary.BigEndian.PutUint32(packet[1:], uint32(len(packet)-packetHeader))
		_, err = p.conn.Write(packet)
	}
	if err == nil {
		err = p.socket.push()
	}
	p.check(err)
	p.out = emptied(packet)
}

// RecvMsg waits for the next message. After an error, which may be the handler's status, the pipe has ended.
func (p *Pipe) RecvMsg(m any) error {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	body, err := readMessage(p.conn, p.in)
	if err == nil {
		err = wary.Unmarshal(mem.BufferSlice{mem.SliceBuffer(body)}, m)
	}
	p.in = emptied(body)
	return p.check(err)
}

// readMessage returns the body of the next message, in buffer if it fits. It takes memory only as bytes arrive.
func readMessage(r io.Reader, buffer []byte) ([]byte, error) {
	for {
		header := slices.Grow(buffer[:0], packetHeader)[:packetHeader]
		if _, err := io.ReadFull(r, header); err != nil {
			return nil, err
		}
		kind, size := header[0], binary.BigEndian.Uint32(header[1:])
		if size > MaxMessage {
			return nil, errors.New("a message is too large")
		}
		for buffer = header[:0]; len(buffer) < int(size); {
			n := min(int(size)-len(buffer), max(len(buffer), 64<<10))
			buffer = slices.Grow(buffer, n)[:len(buffer)+n]
			if _, err := io.ReadFull(r, buffer[len(buffer)-n:]); err != nil {
				return nil, err
			}
		}
		switch {
		case kind == messagePacket:
			return buffer, nil
		case kind == endPacket && size > 0 && codes.Code(buffer[0]) != codes.OK:
			return nil, status.Error(codes.Code(buffer[0]), string(buffer[1:min(size, 1<<10)]))
		case kind != pulsePacket || size > 0:
			return nil, errors.New("a packet is malformed")
		}
	}
}

// end tells the caller how its call ended, if the connection takes that at once.
func (p *Pipe) end(err error) {
	if err != nil {
		s := status.Convert(err)
		p.write(endPacket, func(b []byte) ([]byte, error) { return append(append(b, byte(s.Code())), s.Message()...), nil })
	}
	p.fail(err)
}
