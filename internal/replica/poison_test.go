package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/sim"
	"github.com/tapseal/tapseal/proto/lanepb"
)

// Nothing leaves the saved evidence. So whatever a liar gets into it must not keep the rest from being copied or read, even once the
// liar is gone (P9).

// The liar's watch fits in a message by itself, but not together with what comes before it in an honest replica's page.
func TestOneHugeFactDoesNotBlockTheCopyingOfTheOthers(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.tap("tap-0").serve(1)
		padded := func(from, size int) []byte {
			w := &audit.Watch{Epoch: 1, From: 1 << 60 >> from, To: 1 << 61, Silent: slices.Repeat([]string{strings.Repeat("x", 255)}, size/256)}
			c.Sign(w, eraser)
			return audit.Marshal(w)
		}
		c.stops[eraser]()
		must(t, c.replicas["replica-1"].addEvidence([][]byte{padded(0, 512<<10), padded(1, rpc.MaxMessage-256<<10)}))
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		c.wantFindings(audit.Bypassed)
	})
}

// The liar moves a true amendment to a key with a higher number, so that every replica seems to lack amendments that the others have.
func TestAMisnumberedAmendmentHidesNoConcealment(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.tap("tap-0").serve(1)
		m := &audit.Amendment{Number: 1, From: 1000, Terms: c.Accord.Terms}
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		c.tamper(kv.Txn{Put: []kv.Entry{{Key: "amendment/0000000099", Value: audit.Marshal(m)}}})
		c.pass(time.Second)
		c.stops[eraser]()
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		c.wantFindings(audit.Bypassed)
	})
}

// The liar exhibits a false seal of its own. Honest replicas date each exhibit, and nobody can verify a date in epoch 0.
func TestNoExhibitGetsAReplicaToSignWhatDoesNotVerify(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.tap("tap-0").serve(1)
		seal := audit.Seal{}
		c.Sign(&seal, eraser)
		exhibit := &audit.Exhibit{Topic: audit.Topic{Cause: audit.FalseSeal, Subject: eraser}, Seals: []audit.Seal{seal}}
		c.Sign(exhibit, eraser)
		must(t, c.replicas[eraser].addVerified(exhibit))
		c.pass(3 * safeguardEvery)
		c.stops[eraser]()
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		c.wantFindings(audit.Bypassed)
	})
}

// listNoBlobs makes a replica refuse to say which blobs it has, so that the others copy none.
func listNoBlobs(service *grpc.ServiceDesc) *grpc.ServiceDesc {
	refusing := *service
	refusing.Methods = slices.Clone(service.Methods)
	for i, m := range service.Methods {
		refusing.Methods[i].Handler = func(impl any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			return m.Handler(impl, ctx, func(request any) error {
				err := read(request)
				if q, ok := request.(*lanepb.Question); ok && q.GetListBlobs() != nil {
					return errors.New("the liar lists no blobs")
				}
				return err
			}, next)
		}
	}
	return &refusing
}

// The liar archives a true bundle that only it holds. It lets the others read that once, and then goes.
func TestABundleThatOnlyALiarHoldsHidesNoVotes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.pass(time.Second)
		c.stops[eraser]()
		c.hooks.Service = listNoBlobs
		c.start(eraser)
		c.awaitReading(eraser)
		epoch, n := c.mismatchedEpoch()
		bundle := c.reviewedBundle(epoch)
		c.Sign(bundle, eraser)
		data := audit.Marshal(bundle)
		hash := audit.Hash(sha256.Sum256(data))
		put := &lanepb.Question{Kind: &lanepb.Question_PutBlobs{PutBlobs: &lanepb.PutBlobs{Epoch: lanes.Permanent, Blobs: [][]byte{data}}}}
		_, err := lanepb.NewLanesClient(c.Self("replica-1").RPC.Dial(eraser)).Ask(c.ctx, put)
		must(t, err)
		c.tamper(c.replicas[eraser].local().Archive(epoch, hash, rules.Chunks{hash}))
		for _, name := range honestReplicas {
			c.eventually(name+" has verified the bundle", func() bool { return c.replicas[name].proved.Load().Archived >= epoch })
		}
		c.stops[eraser]()
		for _, name := range honestReplicas {
			if c.replicas[name].lanes.BlobSize(lanes.Permanent, hash) > 0 {
				t.Fatalf("the test shows nothing, since %s has copied the bundle", name)
			}
		}
		c.wantMismatches(epoch, n)
	})
}
