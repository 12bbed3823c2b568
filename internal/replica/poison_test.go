package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/sim"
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

// neverDone makes a replica answer each call for its saved evidence with the facts that next returns.
func neverDone(next func() []audit.Fact) func(*grpc.ServiceDesc) *grpc.ServiceDesc {
	return func(service *grpc.ServiceDesc) *grpc.ServiceDesc {
		lying := *service
		lying.Methods = slices.Clone(service.Methods)
		for i, m := range service.Methods {
			if m.MethodName != "Saved" {
				continue
			}
			lying.Methods[i].Handler = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				page := new(replicapb.Facts)
				for _, f := range next() {
					page.Facts = append(page.Facts, audit.Marshal(f))
				}
				return page, nil
			}
		}
		return &lying
	}
}

// Whenever it is asked, the liar has a later version of one measurement and of one watch. So no page of a listing is ever empty.
func TestALiarThatAlwaysHasNewsKeepsNoListingFromEnding(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		c.tap("tap-0").serve(1)
		c.reportBypass()
		c.finding(audit.Bypassed, "tap-0")
		c.stops[eraser]()
		var version atomic.Int64
		c.hooks.Service = neverDone(func() []audit.Fact {
			time.Sleep(10 * time.Millisecond)
			n := time.Duration(version.Add(1))
			m := &audit.Measurement{Topic: audit.Topic{Cause: audit.TapSilent, Subject: "nobody"}, Epoch: 1, Length: n}
			w := &audit.Watch{Epoch: 1, From: 1 << 60, To: 1<<60 + n}
			c.Sign(m, eraser)
			c.Sign(w, eraser)
			return []audit.Fact{m, w}
		})
		c.start(eraser)
		c.awaitReading(eraser)
		for _, name := range honestReplicas {
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			if findings, err := c.office.Pinned(name).Findings(ctx); err != nil || len(findings) == 0 {
				t.Fatalf("%s lists %d findings: %v", name, len(findings), err)
			}
			_, _, err := c.office.Pinned(name).Observations(ctx, ledger.EpochRange{}, 0)
			must(t, err)
		}
	})
}

// The liar archives a true bundle in which one cosignature is repeated. The honest replicas' summaries would repeat it too, for ever,
// and enough of that makes every listing of the epochs too large to send.
func TestRepeatedCosignaturesGetIntoNoSummary(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, n := c.mismatchedEpoch()
		bundle := c.reviewedBundle(epoch)
		p := &bundle.Published
		p.Cosignatures = append(p.Cosignatures, slices.Repeat(p.Cosignatures[:1], 100)...)
		c.Sign(bundle, eraser)
		data := audit.Marshal(bundle)
		hash := audit.Hash(sha256.Sum256(data))
		put := &lanepb.Question{Kind: &lanepb.Question_PutBlobs{PutBlobs: &lanepb.PutBlobs{Epoch: lanes.Permanent, Blobs: [][]byte{data}}}}
		for _, name := range honestReplicas {
			_, err := lanepb.NewLanesClient(c.Self(eraser).RPC.Dial(name)).Ask(c.ctx, put)
			must(t, err)
		}
		c.tamper(c.replicas[eraser].local().Archive(epoch, hash, rules.Chunks{hash}))
		c.pass(3 * safeguardEvery)
		c.wantMismatches(epoch, n)
		for _, name := range honestReplicas {
			summaries, err := c.office.Pinned(name).Epochs(c.ctx, epoch, 1)
			must(t, err)
			if got := len(summaries[0].Cosignatures); got > 4 {
				t.Errorf("the summary by %s has %d cosignatures", name, got)
			}
		}
	})
}

// A seal's root covers neither its reports nor its signer. So the liar pads its own report, and signs the seal anew. Its copy
// reaches an honest replica before the last cosignature does, and is too large for anybody to fetch.
func TestAPaddedCopyOfASealIsNotSavedInItsPlace(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch := c.sealed(c.tap("tap-0").serve(1))
		p, err := c.office.Seal(c.ctx, epoch)
		must(t, err)
		own := &p.Seal.Reports[max(0, slices.IndexFunc(p.Seal.Reports, func(r audit.HeadReport) bool { return r.Signer == eraser }))]
		for i := range uint64(10_000) {
			own.Lanes = append(own.Lanes, audit.HeldLane{Lane: audit.LaneID{Tap: strings.Repeat("x", 255), Number: i + 1}})
		}
		c.Sign(own, eraser)
		c.Sign(&p.Seal, eraser)
		c.pass(safeguardEvery)
		victim := c.replicas["replica-1"]
		must(t, victim.changeEvidence(func(rules.State) kv.Txn { return kv.Txn{DeletePrefix: []string{p.Key()}} }))
		must(t, victim.addEvidence([][]byte{audit.Marshal(p)}))
		_, err = c.office.Pinned("replica-1").Seal(c.ctx, epoch)
		must(t, err)
	})
}

// Replicas give up their saved votes for an archived bundle, so it must not be one that is padded past what a reader will fetch.
func TestABundleCannotBePaddedWithAmendments(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newErasedCluster(t)
		epoch, _ := c.mismatchedEpoch()
		bundle := c.reviewedBundle(epoch)
		m := &audit.Amendment{Number: 1, From: 1000, Terms: c.Accord.Terms}
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		for _, sound := range []bool{true, false} {
			bundle.Amendments = append(bundle.Amendments, *m)
			c.Sign(bundle, eraser)
			if err := bundle.Verify(c.Accord); (err == nil) != sound {
				t.Errorf("with %d copies of an amendment: %v", len(bundle.Amendments), err)
			}
		}
	})
}
