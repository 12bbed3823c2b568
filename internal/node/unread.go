package node

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// An answer is a reply to a caller that has a ration. gRPC queues each for as long as the caller
// cares not to take it, after the handler has returned, so it is charged until its buffer is freed.
type answer struct {
	proto.Message
	to *rationedConn
}

// charged returns what to send in place of a reply.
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
	if owed >= int64(c.unread) {
		c.hold()
		return nil, errRation
	}
	return answer{reply.(proto.Message), c}, nil
}

func (a answer) marshal() (mem.BufferSlice, error) {
	data, err := proto.Marshal(a.Message)
	if err != nil || mem.IsBelowBufferPoolingThreshold(cap(data)) { // gRPC never frees these
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	owed, size := &a.to.owed, int64(len(data))
	owed.Add(size)
	paid := onFree(sync.OnceFunc(func() { owed.Add(-size) }))
	runtime.AddCleanup(&data, func(paid onFree) { paid() }, paid) // if a call is cancelled just now, gRPC drops the buffer unfreed
	return mem.BufferSlice{mem.NewBuffer(&data, paid)}, nil
}

// onFree is a mem.BufferPool that only hears when its one buffer is freed.
type onFree func()

func (onFree) Get(int) *[]byte { panic("not a pool") }
func (f onFree) Put(*[]byte)   { f() }

// A chargedStream charges for each answer that is sent on it.
type chargedStream struct{ grpc.ServerStream }

func (s chargedStream) SendMsg(reply any) error {
	reply, err := charged(s.Context(), reply)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(reply)
}
