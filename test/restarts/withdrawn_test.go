package restarts

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
)

// withdraw has a checker pass on a withdrawal of tap-0's key.
func withdraw(t *testing.T, c *bubble.Cluster, by ed25519.PrivateKey) error {
	w := &evidence.Withdrawal{Tap: "tap-0", TapKey: c.Node("tap-0").Key}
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
		_, err := quorum.New(c.As("tap-0")).OpenLane(ctx)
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
