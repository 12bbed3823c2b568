package console

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
)

// beforeEachCall returns hooks that run before each of a node's calls, which waits for that.
func beforeEachCall(do func(ctx context.Context, method string, request any)) rpc.Hooks {
	return rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			do(ctx, method, request)
			return invoke(ctx, method, request, reply, conn, options...)
		})}}
}

// firstWithSamples waits for the first epoch that has challenges to be as wanted.
func firstWithSamples(t *testing.T, c *bubble.Cluster, wanted func(*evidence.Summary) bool) (first *evidence.Summary) {
	bubble.Eventually(t, "an epoch with samples", func() bool {
		for _, first = range c.Epochs() {
			if first.Verdicts().Challenges > 0 {
				return wanted(first)
			}
		}
		return false
	})
	return first
}

// wantTheReportsHash waits for the console to call an epoch final, and checks the bundles that it and "tapseal export" then give.
func wantTheReportsHash(t *testing.T, c *bubble.Cluster, e *evidence.Summary) {
	t.Helper()
	time.Sleep(10 * time.Second)
	if sha256.Sum256([]byte(c.Page(fmt.Sprintf("/api/v1/epochs/%d/bundle", e.Epoch)))) != e.Bundle {
		t.Error("the console's bundle lacks the report's SHA-256")
	}
	if exported, err := c.Ledger().FinalBundle(t.Context(), e.Epoch); err != nil || sha256.Sum256(wire.Marshal(exported)) != e.Bundle {
		t.Errorf("the exported bundle lacks the report's SHA-256 (%v)", err)
	}
	if saved, err := c.Ledger().SavedBundle(t.Context(), e.Epoch); err != nil || sha256.Sum256(wire.Marshal(saved)) != e.Bundle {
		t.Errorf("the saved bundle lacks the report's SHA-256 (%v)", err)
	}
}

func TestAVoteThatComesTooLateForTheArchiveChangesNoBundle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=3s", "--policy=grace=2s")
		// The third checker's votes arrive once a bundle without them has been proposed.
		var held atomic.Uint64 // the epoch of the first
		proposed := make(chan struct{})
		propose := sync.OnceFunc(func() { close(proposed) })
		c.SetHooks("checker-2", beforeEachCall(func(ctx context.Context, _ string, request any) {
			var vote evidence.Vote
			if s, ok := request.(*replicapb.Submission); ok && len(s.Facts) > 0 && wire.Unmarshal(s.Facts[0], &vote) == nil {
				held.CompareAndSwap(0, vote.Epoch)
				select {
				case <-proposed:
				case <-ctx.Done():
				}
			}
		}))
		for _, replica := range c.Names("replica") {
			c.SetHooks(replica, beforeEachCall(func(ctx context.Context, method string, request any) {
				var f evidence.Certificate
				endorsing := method == replicapb.Replica_Endorse_FullMethodName && wire.Unmarshal(request.(*replicapb.Data).Data, &f) == nil
				if endorsing && f.Slot.Matter == evidence.Archive && f.Slot.Epoch == held.Load() {
					propose()
					sleep.For(ctx, 900*time.Millisecond)
				}
			}))
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(20)
		e := firstWithSamples(t, c, (*evidence.Summary).Archived)
		if sha256.Sum256(wire.Marshal(c.Bundle(e.Epoch))) == e.Bundle {
			t.Fatal("no vote came too late")
		}
		wantTheReportsHash(t, c, e)
	})
}

func TestLookingAtAnEpochEarlyDoesNotSpoilItsDownload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--policy=grace=20s")
		c.Kill("checker-2")
		c.Chat(20)
		e := firstWithSamples(t, c, (*evidence.Summary).Closed)
		time.Sleep(3 * time.Second)
		if c.Page(fmt.Sprintf("/api/v1/epochs/%d/bundle", e.Epoch)) == "" {
			t.Fatal("the console does not answer")
		}
		c.Amend(c.SetPolicy("samples=21")) // so that the archived bundle differs, whichever replica signs it
		wantTheReportsHash(t, c, firstWithSamples(t, c, (*evidence.Summary).Archived))
	})
}

// "tapseal challenges" reads the bundle with its own accord.
func TestWhoeverFetchesABundleLearnsItsAmendments(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=10")
		first := c.Accord()
		from := c.Amend(c.SetPolicy("samples=30"))
		stop := c.StartLoad(bubble.Load{})
		c.WaitClosed(from + 1)
		stop()
		self, err := node.NewOn(c.Machine("party"), first, "office-0", c.Secrets("office-0"), "", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer self.Close()
		b, err := ledger.New(self).Bundle(t.Context(), from+1)
		if err != nil {
			t.Fatal(err)
		}
		if bases := b.Draw.Bases(self.Accord(), &b.Published.Seal); len(bases) != 30 || len(b.Challenges) != 30 {
			t.Errorf("the caller's accord gives %d samples, and the bundle has %d", len(bases), len(b.Challenges))
		}
	})
}

func TestAnOfficeThatMayLackAmendmentsHandsOutNoAccord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3")
		c.Kill("office")
		heal := c.Partition([]string{"office"}, c.Names("replica", "tap", "checker"))
		c.Restart("office")
		bubble.Eventually(t, "a refusal", func() bool { return strings.Contains(c.Page("/api/v1/accord"), "whether the accord was amended") })
		heal()
		bubble.Eventually(t, "the accord", func() bool { return strings.Contains(c.Page("/api/v1/accord"), c.Accord().ID().String()) })
	})
}

func TestAnOfficeThatIsCutOffCallsNoNewKeyForged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3")
		bubble.Eventually(t, "the accord", func() bool { return strings.Contains(c.Page("/api/v1/accord"), c.Accord().ID().String()) })
		heal := c.Partition([]string{"office-0"}, c.Names("replica", "tap", "checker"))
		c.Amend(c.NewKey("tap-0"))
		time.Sleep(3 * time.Second)
		a := c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		e := &receipt.Exchange{Request: a.Request, Response: a.Response, Receipt: a.Receipt}
		r, err := evidence.ParseReceipt(a.Receipt)
		if err != nil {
			t.Fatal(err)
		}

		v, err := receipt.NewVerifier(t.Context(), receipt.Config{
			Console: c.Node("office-0").Public, AccordID: c.Accord().ID().String(), HTTPClient: c.HTTP,
		})
		if err != nil || !v.SignerIsUnknown(a.Receipt) {
			t.Fatalf("a client must still be able to start, and with the old accord: %v", err)
		}
		if _, err := v.Prove(t.Context(), e); err == nil || errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("a true receipt gives %v", err)
		}
		if _, err := v.Console().Complain(t.Context(), &r.Release); err == nil || !strings.Contains(err.Error(), "whether the accord was amended") {
			t.Errorf("a complaint gives %v", err)
		}
		heal()
		bubble.Eventually(t, "the receipt to be on record", func() bool { _, err := v.Prove(t.Context(), e); return err == nil })
		r.Release.Index++
		if _, err := v.Console().Complain(t.Context(), &r.Release); err == nil || !strings.Contains(err.Error(), "No tap of this accord") {
			t.Errorf("a forgery gives %v", err)
		}
	})
}

func TestTheConsoleNamesATapOnceItsRetirementHasBegun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--taps=2")
		from := c.Amend(c.Retire("tap-1"))
		var page string
		bubble.Eventually(t, "the amended accord", func() bool {
			page = c.Page("/api/v1/accord")
			return strings.Contains(page, "amendments")
		})
		if strings.Contains(page, "retired") && c.Progress().Sealed+1 < from {
			t.Error("its answers would be looked up while it still serves")
		}
		bubble.Eventually(t, "tap-1 to be named", func() bool {
			return strings.Contains(strings.Join(strings.Fields(c.Page("/api/v1/accord")), ""), `"retired":["tap-1"]`)
		})

		// A restarted office learns the epoch from one replica first, which may be the one that hangs.
		for _, replica := range c.Names("replica") {
			c.Pause(replica)
			c.Kill("office")
			c.Restart("office")
			time.Sleep(10 * time.Millisecond)
			if page := c.Page("/api/v1/accord"); !strings.Contains(page, "retired") {
				t.Errorf("while %s hangs, the office starts by saying %.200s", replica, page)
			}
			c.Resume(replica)
			time.Sleep(time.Second)
		}
	})
}

// The console's own readings are held up, as they are for a second or more between any two.
func TestTheConsoleGivesABundleAsSoonAsItsEpochIsClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		var held atomic.Bool
		c.SetHooks("office-0", beforeEachCall(func(ctx context.Context, method string, _ any) {
			for held.Load() && method == replicapb.Replica_Epochs_FullMethodName && sleep.For(ctx, 10*time.Millisecond) {
			}
		}))
		c.Restart("office-0")
		c.Chat(2)
		c.WaitClosed(1)
		time.Sleep(2 * time.Second)
		held.Store(true)
		defer held.Store(false)
		next := c.Progress().Sealed + 1
		c.Chat(2)
		c.WaitClosed(next)
		if err := wire.Unmarshal([]byte(c.Page(fmt.Sprintf("/api/v1/epochs/%d/bundle", next))), new(evidence.Bundle)); err != nil {
			t.Errorf("the API gives no bundle: %v", err)
		}
		if page := c.Page(fmt.Sprintf("/downloads/epochs/%d", next)); !strings.HasPrefix(page, "PK") {
			t.Error("the download is no ZIP file")
		}
		if page := c.Page(fmt.Sprintf("/api/v1/epochs/%d/bundle", next+9)); !strings.Contains(page, "has not been") {
			t.Errorf("for a future epoch, it gives %.100q", page)
		}
	})
}
