package replica

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Nothing leaves the store of facts. So whatever a liar gets into it must not keep the rest from being copied or read, even once the
// liar is gone (P9).

// The liar's watch fits in a message by itself, but not together with what comes before it in an honest replica's page.
func TestOneHugeFactDoesNotBlockTheCopyingOfTheOthers(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.tap("tap-0").serve(1)
		padded := func(from, size int) []byte {
			w := &evidence.Watch{Epoch: c.replicas["replica-1"].local().LastSealed() + 1, To: 1 << 60 << from}
			w.Links = slices.Repeat([]evidence.LinkGaps{{Tap: strings.Repeat("x", 247)}}, size/256)
			c.Sign(w, liarName)
			return wire.Marshal(w)
		}
		c.stops[liarName]()
		page := [][]byte{padded(0, 512<<10), padded(1, rpc.MaxMessage-256<<10)}
		must(t, c.replicas["replica-1"].copier.savePage(c.ctx, liarName, page))
		c.reportBypass()
		c.finding(evidence.Bypassed, "tap-0")
		c.wantFindings(evidence.Bypassed)
	})
}

// The liar moves a true amendment to a key with a higher number, so that every replica seems to lack amendments that the others have.
func TestAMisnumberedAmendmentHidesNoConcealment(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.tap("tap-0").serve(1)
		m := &wire.Amendment{Number: 1, From: 1000, Terms: *c.Accord.Latest()}
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		f := &evidence.Certificate{Slot: evidence.Slot{Epoch: 1, Number: 99}, Value: wire.Marshal(m), Cosigned: true}
		c.Sign(f, liarName)
		c.plant(f)
		c.pass(time.Second)
		c.stops[liarName]()
		c.reportBypass()
		c.finding(evidence.Bypassed, "tap-0")
		c.wantFindings(evidence.Bypassed)
	})
}

// neverDone makes a replica answer each call for its saved evidence with the facts that next returns.
func neverDone(next func() []wire.Fact) func(*grpc.ServiceDesc) *grpc.ServiceDesc {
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
					page.Facts = append(page.Facts, wire.Marshal(f))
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
		c := newClusterOfFour(t)
		c.tap("tap-0").serve(1)
		c.reportBypass()
		c.finding(evidence.Bypassed, "tap-0")
		c.stops[liarName]()
		var version atomic.Int64
		c.hooks.Service = neverDone(func() []wire.Fact {
			time.Sleep(10 * time.Millisecond)
			n := time.Duration(version.Add(1))
			m := &evidence.Measurement{Topic: evidence.Topic{Cause: evidence.TapSilent, Subject: "nobody"}, Epoch: 1, Length: n}
			w := &evidence.Watch{Epoch: 1, From: 1 << 60, To: 1<<60 + n}
			c.Sign(m, liarName)
			c.Sign(w, liarName)
			return []wire.Fact{m, w}
		})
		c.start(liarName)
		c.awaitReady(liarName)
		for _, name := range c.honest() {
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

// A seal's root covers neither its reports nor its signer. So the liar pads its own report, and signs the seal anew. Its copy
// reaches an honest replica before the last cosignature does, and is too large for anybody to fetch.
func TestAPaddedCopyOfASealIsNotSavedInItsPlace(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		epoch := c.sealed(c.tap("tap-0").serve(1))
		p, err := c.office.Seal(c.ctx, epoch)
		must(t, err)
		own := &p.Seal.Reports[max(0, slices.IndexFunc(p.Seal.Reports, func(r wire.HeadReport) bool { return r.Signer == liarName }))]
		for i := range uint64(10_000) {
			own.Lanes = append(own.Lanes, wire.HeldLane{Lane: wire.LaneID{Tap: strings.Repeat("x", 255), Number: i + 1}})
		}
		c.Sign(own, liarName)
		c.Sign(&p.Seal, liarName)
		c.pass(time.Second)
		victim := c.replicas["replica-1"]
		genuine := victim.local().Published(epoch)
		victim.change(func(rules.State) kv.Txn { return kv.Txn{DeletePrefix: []string{p.Key()}} })
		must(t, victim.copier.savePage(c.ctx, liarName, [][]byte{wire.Marshal(p), wire.Marshal(genuine)}))
		_, err = c.office.Pinned("replica-1").Seal(c.ctx, epoch)
		must(t, err)
	})
}

// Replicas give up their saved votes for an archived bundle, so it must not be one that is padded past what a reader will fetch.
func TestABundleCannotBePaddedWithAmendments(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		epoch, _ := c.mismatchedEpoch()
		bundle := c.reviewedBundle(epoch)
		m := &wire.Amendment{Number: 1, From: 1000, Terms: *c.Accord.Latest()}
		m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
		c.Sign(m, "office-0")
		for _, sound := range []bool{true, false} {
			bundle.Amendments = append(bundle.Amendments, *m)
			c.Sign(bundle, liarName)
			if err := bundle.Verify(c.Accord); (err == nil) != sound {
				t.Errorf("with %d copies of an amendment: %v", len(bundle.Amendments), err)
			}
		}
	})
}
