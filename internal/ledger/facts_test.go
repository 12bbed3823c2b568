package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Opening gives the fake's bundle as every blob.
func (f *fake) Opening(ctx context.Context, _ *pb.OpeningRequest) (*pb.OpeningReply, error) {
	sleep.For(ctx, f.delay)
	return &pb.OpeningReply{Blob: f.bundle, Size: uint32(len(f.bundle))}, f.err
}

func TestAnOpeningIsGivenUpSoonOnlyIfEveryReplicaFails(t *testing.T) {
	blob, lost := []byte("opening"), errors.New("no replica has it")
	reveal := &wire.Reveal{Epoch: 1, Blob: sha256.Sum256(blob)}
	for name, last := range map[string]*fake{"one is slow": {bundle: blob, delay: 2 * quorum.StuckAfter}, "one is down": nil} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				client, began := serve(t, nodetest.New(t, nil), &fake{err: lost}, &fake{err: lost}, last), time.Now()
				_, err := client.Opening(t.Context(), reveal)
				if gaveUp := errors.Is(err, quorum.ErrUnavailable) && time.Since(began) < time.Second; last == nil && !gaveUp || last != nil && err != nil {
					t.Errorf("got %v after %v", err, time.Since(began))
				}
			})
		})
	}
}
