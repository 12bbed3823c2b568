package vault

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A starved tap goes on naming a frame that is settled.
func TestAFrameThatMayHaveBeenPrunedIsNotCalledLost(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(own, peer *Vault)
		lost    int
	}{
		"nobody has pruned":       {func(_, _ *Vault) {}, 1},
		"it has not read a seal":  {func(own, _ *Vault) { own.uninformed.Store(true) }, 0},
		"a peer has not read one": {func(_, peer *Vault) { peer.uninformed.Store(true) }, 0},
		"a peer has a later seal": {func(_, peer *Vault) { peer.Settled(&wire.Seal{Epoch: 1}) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				nodes := nodetest.New(t, nodetest.Counts{wire.Vault: 2})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				start := func(name string) *Vault {
					v, err := Open(nodes.Self(name), 0)
					if err != nil {
						t.Fatal(err)
					}
					stopped := make(chan error)
					go func() { stopped <- v.Serve(ctx) }()
					t.Cleanup(func() { <-stopped })
					return v
				}
				own := start("vault-0")
				c.arrange(own, start("vault-1"))
				go own.checkEarlier(ctx)
				frame := &replicapb.LastFrame{Lane: 1, Conn: 1, Frame: 1, TotalBytes: math.MaxUint8}
				for range 15 {
					own.earlier.hear("tap-0", &replicapb.StoredLanes{EarlierKnown: true, Earlier: []*replicapb.LastFrame{frame}})
					time.Sleep(time.Second)
				}
				if _, lost := own.earlier.count(); lost != c.lost {
					t.Errorf("%d frames are called lost", lost)
				}
			})
		})
	}
}
