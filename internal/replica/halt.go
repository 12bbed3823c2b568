package replica

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"

	"google.golang.org/grpc"
)

// The rules take a whole ledger for granted, and panic on one that a lying replica has erased or filled with garbage. A
// crash would take the saved evidence off the network, and a restart would only read the same ledger. So whatever reads the
// ledger runs under haltOnPanic.
//
// A halted replica writes nothing to the ledger, reports no heads, takes no appends and answers no read of the ledger. It
// still takes part in Raft, and still saves evidence and answers readers from that. Only a restart ends the halt.

// halted returns why this replica has halted, or nil.
func (r *replica) halted() error {
	if why := r.halt.Load(); why != nil {
		return *why
	}
	return nil
}

// haltOnPanic must be deferred. If the function panics, it halts the replica, and puts the reason in err unless that is nil.
func (r *replica) haltOnPanic(err *error) {
	cause := recover()
	if cause == nil {
		return
	}
	why := fmt.Errorf(`this replica has halted, because its ledger has been tampered with or it has met a bug (%v); see "A lying replica" in docs/operate/replicas.md`, cause)
	if r.halt.CompareAndSwap(nil, &why) {
		r.self.Log.Error("serving only saved evidence", "reason", why, "stack", string(debug.Stack()))
	}
	if err != nil {
		*err = r.halted()
	}
}

// guard calls do, and halts the replica if that panics.
func (r *replica) guard(do func() error) (err error) {
	defer r.haltOnPanic(&err)
	return do()
}

// A guardedRegistrar registers a service so that a handler which panics halts the replica, and tells its caller why.
type guardedRegistrar struct {
	grpc.ServiceRegistrar
	replica *replica
}

func (g guardedRegistrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	run := func(handle func()) error { return toStatus(g.replica.guard(func() error { handle(); return nil })) }
	guarded := *service
	guarded.Methods, guarded.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, m := range service.Methods {
		guarded.Methods[i].Handler = func(impl any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor) (reply any, err error) {
			halted := run(func() { reply, err = m.Handler(impl, ctx, read, next) })
			return reply, cmp.Or(halted, err)
		}
	}
	for i, s := range service.Streams {
		guarded.Streams[i].Handler = func(impl any, stream grpc.ServerStream) (err error) {
			halted := run(func() { err = s.Handler(impl, stream) })
			return cmp.Or(halted, err)
		}
	}
	g.ServiceRegistrar.RegisterService(&guarded, impl)
}
