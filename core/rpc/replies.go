package rpc

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// A meteredReply is a reply to a caller that has a quota (quota.go). After the handler has returned, gRPC
// keeps the reply in memory for as long as the caller does not read it. So the reply's bytes count against
// the quota until gRPC frees their buffer.
type meteredReply struct {
	proto.Message
	to *meteredConn
}

// charged wraps a reply so that it is metered. It fails if the caller already has its quota of unread replies.
func charged(ctx context.Context, reply any) (any, error) {
	c := callerOf(ctx).conn
	if c == nil {
		return reply, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var owed int64
	for _, conn := range c.conns {
		owed += conn.owed.Load()
	}
	if c.weight(int(owed)) >= c.unread && (c.own == nil || c.owed.Load() >= int64(c.own.unread)) {
		c.throttled()
		return nil, errOverQuota
	}
	return meteredReply{reply.(proto.Message), c}, nil
}

// marshal encodes the reply, and charges its size to the connection until gRPC frees the buffer.
func (a meteredReply) marshal() (mem.BufferSlice, error) {
	data, err := proto.Marshal(a.Message)
	if err != nil || mem.IsBelowBufferPoolingThreshold(cap(data)) { // gRPC never frees these
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	owed, size := &a.to.owed, int64(len(data))
	owed.Add(size)
	paid := onFree(sync.OnceFunc(func() { owed.Add(-size) }))
	// If the call is cancelled at this moment, gRPC drops the buffer without freeing it. The garbage
	// collector then takes the charge off instead.
	runtime.AddCleanup(&data, func(paid onFree) { paid() }, paid)
	return mem.BufferSlice{mem.NewBuffer(&data, paid)}, nil
}

// onFree adapts a function to mem.BufferPool, which is the only way to learn when gRPC frees a buffer.
type onFree func()

func (onFree) Get(int) *[]byte { panic("not a pool") }
func (f onFree) Put(*[]byte)   { f() }

// A chargedStream charges for each reply that is sent on it.
type chargedStream struct{ grpc.ServerStream }

func (s chargedStream) SendMsg(reply any) error {
	reply, err := charged(s.Context(), reply)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(reply)
}
