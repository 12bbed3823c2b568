package quorum

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// AccordWith returns self's accord. If that has fewer than the given number of amendments, it first fetches them from r.
// One replica's word for them is not enough, so it then asks the others too, and fails if they do not bear r out.
func (c *Client) AccordWith(ctx context.Context, r replicapb.ReplicaClient, amendments uint64) (*wire.Accord, error) {
	known := c.Self.Accord()
	if known.AmendmentCount() >= amendments {
		return known, nil
	}
	offered, err := accordOf(ctx, r, known)
	if err != nil {
		return nil, err
	}
	if offered == nil {
		return c.Self.Accord(), nil
	}
	if c.Replicas == nil {
		return c.Self.Adopt(offered.AmendmentsAfter(known.AmendmentCount()))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asked []wire.Node
	if !c.Self.Accord().Includes(offered.Version()) {
		asked = slices.DeleteFunc(slices.Clone(offered.Own().Nodes), func(n wire.Node) bool { return n.Role != wire.Replica })
	}
	heard := make(chan error, len(asked))
	for _, replica := range asked {
		go func() {
			r := replicapb.NewReplicaClient(c.Self.RPC.Dial(replica.Name))
			held, err := accordOf(ctx, r, offered)
			if err == nil && held == nil { // It may still vouch for the first few.
				held, err = accordOf(ctx, r, c.Self.Accord())
			}
			if err == nil && held != nil {
				err = c.Self.RPC.Hear(replica, held)
			}
			heard <- err
		}()
	}
	for answers := 0; !c.Self.Accord().Includes(offered.Version()); answers++ {
		if answers == len(asked) {
			return nil, fmt.Errorf("no second replica vouches for amendment %d", offered.AmendmentCount())
		}
		<-heard
	}
	return c.Self.Accord(), nil
}

// accordOf returns the accord that r holds, or nil if that has fewer amendments than known. It fetches only those that
// known lacks.
func accordOf(ctx context.Context, r replicapb.ReplicaClient, known *wire.Accord) (*wire.Accord, error) {
	version := known.Version()
	reply, err := r.Amendments(ctx, &replicapb.AccordVersion{Amendments: known.AmendmentCount(), Hash: version[:]})
	if err != nil {
		return nil, err
	}
	amendments := make([]wire.Amendment, len(reply.Facts))
	for i, data := range reply.Facts {
		if err := wire.Unmarshal(data, &amendments[i]); err != nil {
			return nil, err
		}
	}
	if len(amendments) == 0 && reply.Amendments < known.AmendmentCount() {
		return nil, nil
	}
	return known.Merge(amendments)
}

// AmendmentsFor answers the call Amendments from the accord a.
func AmendmentsFor(a *wire.Accord, caller *replicapb.AccordVersion) *replicapb.Facts {
	reply, has := &replicapb.Facts{Amendments: a.AmendmentCount()}, caller.Amendments
	if version := a.UpTo(has).Version(); has <= reply.Amendments && !bytes.Equal(version[:], caller.Hash) {
		has = 0 // The caller holds a rival of one of them, and will see which.
	}
	for _, m := range a.AmendmentsAfter(has) {
		reply.Facts = append(reply.Facts, wire.Marshal(&m))
	}
	return reply
}

// UpdateAccord brings self's accord up to date, and returns it.
func (c *Client) UpdateAccord(ctx context.Context) (*wire.Accord, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*wire.Accord, error) {
		return c.AccordWith(ctx, r, math.MaxUint64)
	})
}
