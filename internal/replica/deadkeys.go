package replica

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file refuses withdrawn keys. Each call is checked against the store when it begins. But a replica that is behind may learn
// of a withdrawal in that very call, so the caller is checked again in the state from which it would be answered.
//
// Only a majority can certify the amendment that replaces a key. So while the other replicas are no majority, a withdrawn one is
// let in to help decide. It passes the first check and never the second, so it gets none of what readers get, and it copies only
// what deciding needs. It is then the one replica that may lie, and no promise depends on what that one holds.

// cutsOff is the first check: see [node.Self.SetWithdrawn].
func (h *health) cutsOff(n wire.Node) bool {
	if !(rules.State{View: h.store.View()}).KeyWithdrawn(n) || n.Name == h.self.Name {
		return false
	}
	needed := h.needed.Load()
	return needed == nil || !slices.Contains(*needed, n.Key)
}

// signReport is the hook by which the lane store signs its report.
func (b *base) signReport(st wire.Statement) {
	if report, ok := st.(*wire.HeadReport); ok {
		b.local().MarkDisowned(report)
	}
	b.sign(st)
}

// checkCaller is the second check.
func checkCaller(ctx context.Context, state rules.State) error {
	if err := state.LiveKeys().Check(rpc.Caller(ctx)); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// cutOffWithdrawn is the task that finds which withdrawn replicas are needed for a majority. It also closes the connections of the
// keys that are cut off, since a stream is one call that lasts for days.
func (h *health) cutOffWithdrawn(_ context.Context, state rules.State) error {
	var needed, cut []wire.Key
	var without []string
	for _, n := range state.Withdrawn() {
		if n.Role == wire.Replica && !h.worksWithout(append(without, n.Name)...) {
			needed = append(needed, n.Key)
			continue
		}
		without, cut = append(without, n.Name), append(cut, n.Key)
	}
	h.needed.Store(&needed)
	if !slices.Equal(cut, h.closed) {
		h.closed = cut
		go h.self.RPC.CloseRetired() // in the background, since closing may wait for the peer
	}
	return nil
}
