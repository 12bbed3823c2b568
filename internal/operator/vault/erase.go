package vault

import (
	"context"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file ends the keeping of failed samples' text: on command, or when their term is over.

// Erase answers "tapseal erase".
func (s server) Erase(_ context.Context, request *vaultpb.EraseRequest) (*vaultpb.EraseReply, error) {
	if !s.drawn.Loaded() {
		return nil, errUnreadable
	}
	var exchanges []drawn.ExchangeID
	for _, id := range request.Exchanges {
		exchanges = append(exchanges, exchangeID(id))
	}
	done, err := s.drawn.Erase(func(n drawn.Name) bool {
		return n.Epoch == request.Epoch && (request.Index == nil || n.Index == *request.Index)
	}, exchanges)
	challenges := func(names []drawn.Name) (list []*vaultpb.DrawnRequest) {
		for _, n := range names {
			list = append(list, &vaultpb.DrawnRequest{Epoch: n.Epoch, Index: n.Index})
		}
		return list
	}
	reply := &vaultpb.EraseReply{Erased: challenges(done.Erased), Waiting: challenges(done.Waiting)}
	for id := range done.Exchanges {
		reply.Exchanges = append(reply.Exchanges, id[:])
	}
	for _, epoch := range done.Remaining {
		if max(epoch, request.Epoch)-min(epoch, request.Epoch) <= drawableFor(s.self.Accord()) {
			reply.Suspects = append(reply.Suspects, epoch)
		}
	}
	return reply, err
}

// drawableFor returns how many epochs apart two challenges of one exchange can be.
func drawableFor(a *wire.Accord) (epochs uint64) {
	for terms := range a.Since(0) {
		p := &terms.Own().Policy
		epochs = max(epochs, uint64(p.Hold)+uint64((p.MaxAge.Duration+wire.CancelTime)/p.Epoch.Duration)+2)
	}
	return epochs
}

func exchangeID(encoded []byte) (id drawn.ExchangeID) {
	copy(id[:], encoded)
	return id
}

// eraseLike erases what a peer has.
func (v *Vault) eraseLike(erased drawn.Group) error {
	if len(erased) == 0 {
		return nil
	}
	var exchanges []drawn.ExchangeID
	for _, listed := range erased {
		exchanges = append(exchanges, listed.Exchange)
	}
	_, err := v.drawn.Erase(func(n drawn.Name) bool { _, ok := erased[n]; return ok }, exchanges)
	return err
}

// termIsOver reports whether an epoch's failed samples have been kept for as long as the parties agreed. It goes by
// the settled seals, so that no wrong clock can erase anything.
func (v *Vault) termIsOver(epoch uint64) bool {
	return evidence.MustErase(v.self.Accord(), epoch, v.watermarks.settled.Load())
}
