package evidence_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The accord has no mark in its nonce, like the successors of earlier releases.
func TestASuccessorsTestimonyIsInvalidWithoutItsLoss(t *testing.T) {
	c, loss := nodetest.New(t, nil), &wire.Loss{Predecessor: wire.Hash{1}}
	loss.Office = loss.Sign(c.Accord, c.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	successor, err := c.Accord.WithLoss(loss)
	given, read := &evidence.Testimony{Amendments: 3, Succeeds: true}, new(evidence.Testimony)
	c.Sign(given, "replica-0")
	if err != nil || wire.Unmarshal(wire.Marshal(given), read) != nil || read.Amendments != 3 {
		t.Fatal(err, read)
	}
	if with, without := read.Verify(successor), read.Verify(c.Accord); with != nil || without == nil {
		t.Errorf("with the loss: %v; without: %v", with, without)
	}
}
