package restarts

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// withdraw has a checker pass on a withdrawal of tap-0's key.
func withdraw(t *testing.T, c *bubble.Cluster, by ed25519.PrivateKey) error {
	tap, _ := c.Accord().Directory().Node("tap-0")
	w := &evidence.Withdrawal{Node: tap.Name, NodeKey: tap.Key}
	wire.Sign(c.Accord(), w, evidence.Operator, by)
	return ledger.New(c.As("checker-1")).Save(t.Context(), w)
}

// complainOfForgery complains of a release that is like an answer's, but of another record.
func complainOfForgery(t *testing.T, c *bubble.Cluster, a bubble.Answer) {
	r, _ := evidence.ParseReceipt(a.Receipt)
	r.Release.Root[0]++
	wire.Sign(c.Accord(), &r.Release, "tap-0", c.Secrets("tap-0").SigningKey())
	if _, err := c.Ledger().Complain(t.Context(), r.Release); err != nil {
		t.Fatal(err)
	}
}

func hasFinding(c *bubble.Cluster, cause evidence.Cause) bool {
	return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == cause })
}

func TestAWithdrawnTapKeyConvictsNobody(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=3s")
		answer := c.WaitAnswer("tap-0", short)
		if withdraw(t, c, c.Secrets("office-0").SigningKey()) == nil {
			t.Error("the office stopped a link")
		}
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := ledger.New(c.As("tap-0")).OpenLane(ctx)
		if status := c.Post("tap-0", short).Status; err == nil || status == http.StatusOK {
			t.Errorf("the key still opens a lane (%v), or commits to its old one (%d)", err, status)
		}
		complainOfForgery(t, c, answer)
		bubble.Eventually(t, "a finding", func() bool { return hasFinding(c, evidence.ReceiptUnproven) })
		if s := c.Standing(); hasFinding(c, evidence.ReceiptMissing) || s.Overall != "unconfirmed" {
			t.Errorf("the operator is %s: %s", s.Overall, s.Because)
		}
		c.WaitAnswer("tap-1", short)
		c.WaitSealed(c.Amend(c.NewKey("tap-0")))
		c.WaitAnswer("tap-0", short)
	})
}

func TestARetiredTapsKeyCanBeWithdrawn(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=3s")
		answer := c.WaitAnswer("tap-0", short)
		c.WaitSealed(c.Amend(c.Retire("tap-0")))
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		complainOfForgery(t, c, answer)
		bubble.Eventually(t, "a finding", func() bool { return hasFinding(c, evidence.ReceiptUnproven) || hasFinding(c, evidence.ReceiptMissing) })
		c.WaitAnswer("tap-1", short)
		if sum := c.Settle(); hasFinding(c, evidence.ReceiptMissing) || sum.Match != sum.Challenges {
			t.Errorf("the verdicts are %+v, and the findings %v", sum, c.Findings())
		}
	})
}

func TestAWithdrawalUndoesNoComplaint(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=3s")
		complainOfForgery(t, c, c.WaitAnswer("tap-0", short))
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		bubble.Eventually(t, "the conviction", func() bool { return hasFinding(c, evidence.ReceiptMissing) })
	})
}

func TestARestoreUndoesNoWithdrawal(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=20s")
		c.WaitAnswer("tap-0", short)
		var restores []func()
		for _, name := range c.Names("replica") {
			restores = append(restores, c.Backup(name))
		}
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		for _, restore := range restores {
			restore()
		}
		c.Restart("replica", "tap")
		c.WaitAnswer("tap-1", short)
		c.WaitSealed(1)
		if c.Post("tap-0", short).Status == http.StatusOK {
			t.Error("the key is in force again")
		}
	})
}

func TestAWithdrawnKeyNeitherOpensASampleNorGivesOneUp(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=5s")
		c.WaitAnswer("tap-1", short)
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		c.Stop("vault")
		bubble.Eventually(t, "a draw", func() bool { return c.Progress().Drawn > 0 })
		thief := c.As("tap-0")
		results, err := ledger.New(thief).Reveal(t.Context(), 1, quorum.Opening{Blob: []byte("not the sample")})
		if !errors.Is(err, quorum.ErrRejected) {
			t.Errorf("a false opening got %v, %v", results, err)
		}
		if _, err := replicapb.NewReplicaClient(thief.RPC.Dial("replica-0")).StandBy(t.Context(), new(replicapb.Data)); err == nil {
			t.Error("the key still runs the deadlines")
		}
		c.Restart("vault")
		if sum := c.Settle(); sum.Challenges == 0 || sum.Match != sum.Challenges {
			t.Errorf("the verdicts are %+v", sum)
		}
	})
}

// With its only tap out of force a cheat puts off its samples, as it could by switching the tap off.
func TestAWithdrawalSavesNoCheatAndIsSaidOnce(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=5s", "--cheat=other-model=1")
		c.WaitAnswer("tap-0", short)
		if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(40 * time.Second)
		for _, line := range c.Status() {
			if want := map[string]string{"tap-0": "withdrawn", "replica-0": "reveals are overdue"}[line.Name]; !strings.Contains(line.Detail, want) {
				t.Errorf("status says %+v", line)
			}
		}
		if err := c.Ready("tap-0"); err == nil || !strings.Contains(err.Error(), "withdrawn") {
			t.Errorf("its /readyz says %v", err)
		}
		if n := strings.Count(c.Log("tap-0"), "withdrawn"); n == 0 || n > 4 {
			t.Errorf("the tap's log has it %d times", n)
		}
		c.WaitSealed(c.Amend(c.NewKey("tap-0")))
		c.WaitAnswer("tap-0", short)
		if !hasFinding(c, evidence.GapsOverBudget) {
			t.Error("the gap is excused")
		}
		if first := c.WaitClosed(1)[0]; first.Verdicts().Mismatch == 0 {
			t.Errorf("the first epoch is %+v", first)
		}
	})
}

func TestAReplacedTapKeyConvictsNobodyEvenBeforeItsEpoch(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=10s")
		answer, stolen := c.WaitAnswer("tap-0", short), c.Secrets("tap-0").SigningKey()
		c.AmendLater(c.NewKey("tap-0"))
		c.WaitAnswer("tap-0", short)
		r, _ := evidence.ParseReceipt(answer.Receipt)
		r.Release.Root[0]++
		wire.Sign(c.Accord(), &r.Release, "tap-0", stolen)
		if _, err := c.Ledger().Complain(t.Context(), r.Release); err != nil {
			t.Fatal(err)
		}
		bubble.Eventually(t, "a finding", func() bool { return hasFinding(c, evidence.ReceiptUnproven) || hasFinding(c, evidence.ReceiptMissing) })
		if hasFinding(c, evidence.ReceiptMissing) {
			t.Error("the operator is convicted")
		}
	})
}

func TestStatusSaysWhomTheReplicasWaitFor(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		c.WaitSealed(3)
		c.Kill("replica", "tap", "office", "checker", "vault")
		c.Restart("replica", "tap", "office", "checker", "vault-0", "vault-1")
		bubble.Eventually(t, "status to name it", func() bool {
			return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return strings.HasSuffix(l.Detail, "hear from vault-2") })
		})
	})
}

func TestStatusSaysThatNothingIsSealedThoughTheLinksStillServe(t *testing.T) {
	longUnderRace(t)
	for _, late := range []string{"checker-2", "vault-2"} {
		t.Run(late, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=10s")
				c.WaitSealed(1)
				c.Kill("replica", "tap", "office", "checker", "vault")
				c.Restart(slices.DeleteFunc(c.Names("replica", "tap", "office", "checker", "vault"), func(name string) bool { return name == late })...)
				time.Sleep(16 * time.Second)
				if line := c.Status()[0]; c.Progress().Published > 1 || line.State == health.OK || !strings.HasSuffix(line.Detail, "hear from "+late) {
					t.Errorf("status says %+v", line)
				}
				c.Restart(late)
				c.WaitSealed(2)
				if line := c.Status()[0]; line.State != health.OK {
					t.Errorf("once it is back, status says %+v", line)
				}
			})
		})
	}
}
