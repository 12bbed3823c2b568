package console

import (
	"sync"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// takeHint reads the amendments that a replica posts to an office from which it hears nothing, and answers with how
// many the office then holds. Anybody may post. The parties' signatures do not show that the ledger took an amendment,
// so the office only calls the replicas at the addresses that it finds there, and adopts what enough of those hold.
func (q *query) takeHint() (any, error) {
	self, limits := q.console.self, q.console.public
	q.Form = q.URL.Query() // The body is no form, whatever it claims.
	count := q.number("count", 0)
	if count == 0 || self.Ready() == nil {
		return q.accord.AmendmentCount(), nil
	}
	if !limits.allowCaller(q.Request, hintCost) || !limits.hints.Allow() {
		return nil, errBusy
	}
	hint := q.accord
	for range count {
		next, err := rpc.ReadAmendments(q.Body, hint, 1, wire.MaxAmendment)
		if err != nil || next == hint { // A stranger could repeat a known one without end.
			return nil, badRequest("Those are not the next amendments of this accord.")
		}
		hint = next
	}
	var asking sync.WaitGroup
	for _, n := range hint.Directory().StayingNodes() {
		if n.Role == wire.Replica {
			asking.Go(func() { self.RPC.GossipWith(q.Context(), n.Addr, true) })
		}
	}
	asking.Wait()
	return self.Accord().AmendmentCount(), nil
}
