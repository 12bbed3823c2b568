package raftkv

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// This file is the network between stores. service answers a peer's calls, and sendLoop sends a peer the messages that
// the Raft loop (raft.go) has queued for it. The start-up guard (guard.go) calls Position and State. Step carries
// ordinary Raft traffic.

const (
	chunkBytes   = 1 << 20 // well under gRPC's limit for a message
	messageLimit = 1 << 30 // a Raft snapshot is one message
)

var errNotReady = grpcstatus.Error(codes.Unavailable, "this replica is starting or stopping")

// service answers the peers.
type service struct {
	raftkvpb.UnimplementedPeerServer
	store *Store
}

// Position reports how far this store's log reaches. It also notes the caller's run id, which handover.go needs. When
// the store surveys itself, req is nil.
func (svc service) Position(ctx context.Context, req *raftkvpb.PositionRequest) (*raftkvpb.PositionReply, error) {
	if req.GetRunId() != 0 {
		svc.store.tokens.Hear(int(svc.store.idOf(rpc.Caller(ctx).Name)), req.RunId)
	}
	if svc.store.state.Load() == nil {
		return nil, errNotReady
	}
	// Read lost before the state. In the other order, the guard could be passed between the two reads, and the empty
	// state from before it would then be reported as that of a sound disk.
	lost := svc.store.lost.Load()
	state := svc.store.state.Load()
	last := state.last()
	return &raftkvpb.PositionReply{
		Cluster: svc.store.cluster, RunId: svc.store.runID, Term: state.term, LastTerm: last.term, LastIndex: last.index,
		Lost: lost, Voting: svc.store.isVoting(),
	}, nil
}

// State streams this store's persistent state. If the caller asks, it first commits a barrier, which is an empty log
// entry (see Store.fromBarrier).
func (svc service) State(req *raftkvpb.StateRequest, stream grpc.ServerStreamingServer[raftkvpb.Chunk]) error {
	if req.Barrier {
		if _, err := svc.store.propose(stream.Context(), nil); err != nil {
			return grpcstatus.Error(codes.Unavailable, err.Error())
		}
	}
	state := svc.store.state.Load()
	if state == nil || state.view == nil {
		return errNotReady
	}
	w := recordWriter{w: chunkWriter(stream.Send)}
	return w.writeState(*state)
}

// Step passes a peer's Raft messages to the loop. It refuses them until the guard has been passed.
func (svc service) Step(stream grpc.ClientStreamingServer[raftkvpb.Chunk, raftkvpb.StepReply]) error {
	s, ctx := svc.store, stream.Context()
	from := s.idOf(rpc.Caller(ctx).Name)
	if from == 0 || from == s.id {
		return grpcstatus.Error(codes.PermissionDenied, "only the other replicas may take part in the ledger")
	}
	if !s.isVoting() {
		return errNotReady
	}
	var whole []byte
	for {
		c, err := stream.Recv()
		if err == io.EOF {
			return stream.SendAndClose(&raftkvpb.StepReply{})
		} else if err != nil {
			return err
		}
		whole = append(whole, c.Data...)
		if len(whole) > messageLimit {
			return grpcstatus.Error(codes.ResourceExhausted, "the message is too large")
		}
		if c.More {
			continue
		}
		msg, err := decodeMessage(whole)
		if err != nil {
			return grpcstatus.Error(codes.InvalidArgument, err.Error())
		}
		whole = nil
		if msg.GetFrom() != from || msg.GetTo() != s.id {
			continue // a proposal or read that a former leader forwarded; its origin will retry
		}
		select {
		case s.inbox <- msg:
		case <-s.stopped:
			return errNotReady
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// decodeMessage decodes a Raft message, and rejects any that no correct peer sends, since the library may panic on those.
func decodeMessage(b []byte) (*raftpb.Message, error) {
	msg := new(raftpb.Message)
	if err := proto.Unmarshal(b, msg); err != nil {
		return nil, err
	}
	if msg.GetType() < 0 || raft.IsLocalMsg(msg.GetType()) { // which panics on a negative type
		return nil, errors.New("not a message between peers")
	}
	for _, e := range msg.Entries {
		if e.GetType() != raftpb.EntryNormal || len(e.Data) > 2*kv.MaxTxnBytes {
			return nil, errors.New("not a ledger entry")
		}
	}
	if msg.GetType() == raftpb.MsgSnap {
		state, err := readState(bytes.NewReader(msg.Snapshot.GetData()))
		if err != nil {
			return nil, err
		}
		meta := msg.Snapshot.GetMetadata()
		if state.applied != (position{meta.GetTerm(), meta.GetIndex()}) || len(state.log) > 0 {
			return nil, errors.New("the snapshot is not what it claims")
		}
	}
	return msg, nil
}

// A chunkWriter sends each Write in chunks that are small enough for gRPC. Every chunk but the last of a Write has
// More set, so that the receiver can put a Raft message together again.
type chunkWriter func(*raftkvpb.Chunk) error

func (send chunkWriter) Write(p []byte) (int, error) {
	n := 0
	for data := range slices.Chunk(p, chunkBytes) {
		if err := send(&raftkvpb.Chunk{Data: data, More: n+len(data) < len(p)}); err != nil {
			return n, err
		}
		n += len(data)
	}
	return n, nil
}

// peer returns a client for another replica's store, on the node's shared connection.
func (s *Store) peer(name string) raftkvpb.PeerClient {
	return raftkvpb.NewPeerClient(s.self.RPC.Dial(name))
}

// A sendReport tells Raft that a message to a peer was lost, or what became of a snapshot.
type sendReport struct {
	to             uint64
	snapshot, lost bool
}

// sendLoop sends a queue of messages to one peer, until ctx ends. It drops what it cannot send, and reports that to Raft.
func (s *Store) sendLoop(ctx context.Context, name string, queue <-chan *raftpb.Message, report chan<- sendReport) {
	var stream raftkvpb.Peer_StepClient
	send := func(msg *raftpb.Message) error {
		b, err := proto.Marshal(msg)
		if err != nil {
			return err
		}
		if stream == nil {
			if stream, err = s.peer(name).Step(ctx); err != nil {
				return err
			}
		}
		if _, err = chunkWriter(stream.Send).Write(b); err != nil {
			stream.CloseAndRecv() // frees the stream
			stream = nil
		}
		return err
	}
	for {
		var msg *raftpb.Message
		select {
		case msg = <-queue:
		case <-ctx.Done():
			return
		}
		d := sendReport{to: msg.GetTo(), snapshot: msg.GetType() == raftpb.MsgSnap, lost: send(msg) != nil}
		if d.lost || d.snapshot {
			select {
			case report <- d:
			case <-ctx.Done():
			}
		}
	}
}
