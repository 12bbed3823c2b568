package ledger

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Unvoted lists the fake's facts two at a time. A fake with none is a liar, which tells the caller to skip everything.
func (f *fake) Unvoted(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	if req.After < uint64(len(f.facts)) {
		return &pb.Facts{Facts: f.facts[req.After:][:2], Cursor: req.After + 2}, nil
	}
	sleep.For(ctx, 10*time.Millisecond)
	return &pb.Facts{Cursor: math.MaxUint64}, nil
}

func TestOneReplicaCannotHideACheckersWork(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		var reveals [][]byte
		for index := range uint32(3) {
			r := &wire.Reveal{Epoch: 1, Index: index, Blob: wire.Hash{1}}
			c.Sign(r, "tap-0")
			reveals = append(reveals, wire.Marshal(c.Certified(evidence.Slot{Matter: evidence.Reveals, Epoch: 1, Number: uint64(index)}, evidence.Batch{*r}.Marshal())), wire.Marshal(r))
		}
		queue := serve(t, c, &fake{}, &fake{facts: reveals}, &fake{facts: reveals}).Unvoted()
		queue.turn, queue.turnEnds = 0, time.Time{} // Each call goes to the next replica,
		queue.client.Preferred.Store(2)             // beginning with the liar.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for index := range uint32(3) {
			if got, err := queue.Next(ctx); err != nil || len(got) != 1 || got[0].Index != index {
				t.Fatalf("in place of reveal %d: %v, %v", index, got, err)
			}
		}
	})
}

// The liar shows the checker a valid opening that has lost to a rival (P9).
func TestACheckerIsGivenOnlyRevealsThatACertificateNames(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, slot := nodetest.New(t, nil), evidence.Slot{Matter: evidence.Reveals, Epoch: 1}
		opening, rival := wire.Reveal{Epoch: 1, Blob: wire.Hash{1}}, wire.Reveal{Epoch: 1, Blob: wire.Hash{2}}
		c.Sign(&opening, "tap-0")
		c.Sign(&rival, "tap-0")
		certified, forged := c.Certified(slot, evidence.Batch{opening}.Marshal()), c.Certified(slot, evidence.Batch{rival}.Marshal())
		endorsed := *forged
		endorsed.Cosigned = false
		for i := range endorsed.Others {
			e := endorsed.Endorsement()
			c.Sign(e, endorsed.Others[i].Signer)
			endorsed.Others = []wire.Signed{e.Signed}
		}
		e := endorsed.Endorsement()
		c.Sign(e, endorsed.Signer)
		endorsed.Signed, forged.Others = e.Signed, nil
		liar := new(fake)
		client := serve(t, c, liar, nil, nil).Pinned("replica-0")
		for name, proof := range map[string]wire.Fact{"none": &rival, "another's": certified, "one signature": forged, "endorsements": &endorsed} {
			liar.facts = [][]byte{wire.Marshal(proof), wire.Marshal(&rival)}
			if reveals, err := client.Unvoted().nextPage(t.Context()); err == nil {
				t.Errorf("with %s for a certificate, the checker gets %v", name, reveals)
			}
		}
	})
}

func TestOneReplicaCannotTellACheckerThatVotingIsOver(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		frozen := func() *fake { return &fake{err: status.Error(codes.OutOfRange, "frozen")} }
		c := nodetest.New(t, nil)
		client := serve(t, c, frozen(), &fake{facts: published(c, time.Second, "replica-0", "replica-1")}, nil)
		if _, err := client.Seal(t.Context(), 1); err != nil {
			t.Errorf("on one replica's word: %v", err)
		}

		client = serve(t, nodetest.New(t, nil), frozen(), nil, frozen())
		if _, err := client.Seal(t.Context(), 1); !errors.Is(err, quorum.ErrFrozen) {
			t.Errorf("on the word of two: %v", err)
		}
	})
}

// The replica that a checker asks first answers its checks, and is slow over the call itself.
func TestASlowReplicaCannotUseUpACheckersGrace(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil, func(t *wire.Terms) { t.Policy.Grace.Duration = 5 * time.Second })
		facts := published(c, time.Second, "replica-0", "replica-1")
		client, began := serve(t, c, &fake{facts: facts, delay: 4 * time.Second}, &fake{facts: facts}, nil), time.Now()
		client.Wary = client.failoverAfter
		if _, err := client.Seal(t.Context(), 1); err != nil || time.Since(began) > 2*time.Second || client.Unvoted().turn > 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
