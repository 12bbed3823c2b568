package liar

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// These tactics change whether or when a message is sent.
const (
	Drop   Tactic = "drop"
	Delay  Tactic = "delay"
	Repeat Tactic = "repeat"
	Refuse Tactic = "refuse" // answer with an error of any kind
)

// Tactics lists every tactic.
var Tactics = append([]Tactic{Drop, Delay, Repeat, Refuse}, Changes...)

// A Plan says how a liar lies. With a Share of 0 it only listens, and under the zero value it does not even do that.
type Plan struct {
	Tactics []Tactic
	Share   float64                        // of the messages that Targets picks
	Targets func(peer, method string) bool // method is like "Lanes/Ask"
}

// Follow replaces the liar's plan.
func (l *Liar) Follow(p Plan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan = p
}

// Told returns how many lies have been told, by tactic and by method.
func (l *Liar) Told() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.told)
}

// overhear is [Liar.Hear], if the liar has a plan.
func (l *Liar) overhear(m proto.Message) {
	l.mu.Lock()
	listens := l.plan.Targets != nil
	l.mu.Unlock()
	if listens {
		l.Hear(m)
	}
}

// A decision is what becomes of one message.
type decision struct {
	send  []proto.Message
	after time.Duration
	err   error // in place of the message
}

// decide picks a tactic for a message, if the plan says so.
func (l *Liar) decide(peer, method string, m proto.Message) decision {
	l.overhear(m)
	method = strings.TrimPrefix(path.Ext(path.Dir(method)), ".") + "/" + path.Base(method)
	l.mu.Lock()
	var tactic Tactic
	if l.rng.Float64() < l.plan.Share && l.plan.Targets(peer, method) {
		tactic = oneOf(l.rng, l.plan.Tactics...)
		l.told[string(tactic)]++
		l.told[method]++
	}
	delay, code := oneOf(l.rng, 20*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond, 4*time.Second), codes.Code(1+l.rng.IntN(16))
	l.mu.Unlock()
	switch tactic {
	case "":
		return decision{send: []proto.Message{m}}
	case Drop:
		return decision{}
	case Delay:
		return decision{send: []proto.Message{proto.Clone(m)}, after: delay}
	case Repeat:
		return decision{send: []proto.Message{m, m}}
	case Refuse:
		return decision{err: status.Error(code, "so says the liar")}
	}
	return decision{send: []proto.Message{l.Change(m, peer, tactic)}}
}

// one carries out a decision on a call's only request or reply. To drop that is to leave the call hanging.
func (d decision) one(ctx context.Context) (proto.Message, error) {
	if d.err != nil {
		return nil, d.err
	}
	if len(d.send) == 0 {
		d.after = time.Minute
	}
	if !sleep.For(ctx, d.after) || len(d.send) == 0 {
		return nil, status.Error(codes.Unavailable, "the liar gave no answer")
	}
	return d.send[0], nil
}

// each carries out a decision on one message of a stream.
func (d decision) each(ctx context.Context, send func(any) error) error {
	sleep.For(ctx, d.after)
	for _, m := range d.send {
		if err := send(m); err != nil {
			return err
		}
	}
	return d.err
}

// Hooks returns the hooks by which the liar gets every message that its node sends: requests, replies and the messages of streams.
func (l *Liar) Hooks() rpc.Hooks {
	return rpc.Hooks{
		Dial:    []grpc.DialOption{grpc.WithUnaryInterceptor(l.call), grpc.WithStreamInterceptor(l.openStream)},
		Service: l.wrap, Post: l.post,
	}
}

func (l *Liar) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	d := l.decide(path.Base(conn.Target()), method, request.(proto.Message))
	if d.err != nil { // Only a server can refuse.
		d = decision{}
	}
	m, err := d.one(ctx)
	for i := 0; err == nil && i < len(d.send); i++ {
		err = invoke(ctx, method, m, reply, conn, options...)
	}
	if err == nil {
		l.overhear(reply.(proto.Message))
	}
	return err
}

func (l *Liar) openStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	return clientStream{stream, l, path.Base(conn.Target()), method}, err
}

type clientStream struct {
	grpc.ClientStream
	liar         *Liar
	peer, method string
}

func (s clientStream) SendMsg(m any) error {
	d := s.liar.decide(s.peer, s.method, m.(proto.Message))
	d.err = nil // Only a server can refuse.
	return d.each(s.Context(), s.ClientStream.SendMsg)
}

// wrap returns a service whose replies go through the liar.
func (l *Liar) wrap(service *grpc.ServiceDesc) *grpc.ServiceDesc {
	lying, prefix := *service, "/"+service.ServiceName+"/"
	lying.Methods, lying.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, m := range service.Methods {
		lying.Methods[i].Handler = func(impl any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			reply, err := m.Handler(impl, ctx, func(request any) error {
				defer l.overhear(request.(proto.Message))
				return read(request)
			}, nil)
			if err != nil {
				return nil, err
			}
			return l.decide(rpc.Caller(ctx).Name, prefix+m.MethodName, reply.(proto.Message)).one(ctx)
		}
	}
	for i, s := range service.Streams {
		lying.Streams[i].Handler = func(impl any, stream grpc.ServerStream) error {
			if _, framed := stream.(*rpc.Stream); framed { // Its messages go through post.
				return s.Handler(impl, stream)
			}
			return s.Handler(impl, serverStream{stream, l, prefix + s.StreamName})
		}
	}
	return &lying
}

type serverStream struct {
	grpc.ServerStream
	liar   *Liar
	method string
}

func (s serverStream) SendMsg(m any) error {
	return s.liar.decide(rpc.Caller(s.Context()).Name, s.method, m.(proto.Message)).each(s.Context(), s.ServerStream.SendMsg)
}

// FramedStream is the method under which a [Plan] sees every message of a framed stream, such as a replica's acknowledgements.
const FramedStream = "rpc/Stream"

// post must not block, so a delayed message is overtaken by later ones.
func (l *Liar) post(peer string, m proto.Message, post func(...proto.Message)) {
	d := l.decide(peer, "/tapseal."+FramedStream, m)
	for _, m := range d.send {
		if d.after > 0 {
			time.AfterFunc(d.after, func() { post(m) })
		} else {
			post(m)
		}
	}
}
