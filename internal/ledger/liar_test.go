package ledger

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/sleep"
)

// A tap passes a replica's reply on to the vaults, and their deadline runs while they read and verify it.
func TestASealsReplyCannotBePadded(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nil)
	facts := published(c, time.Second, "replica-0", "replica-1")
	repeated := slices.Concat(facts, slices.Repeat(facts[1:], 10))
	bulky := append(slices.Clone(facts), audit.Marshal(&audit.Finding{Votes: slices.Repeat([]audit.Vote{{Reason: audit.Replayed}}, 20_000)}))
	client := serve(t, c, &fake{facts: repeated}, &fake{facts: bulky}, &fake{facts: facts})
	for name, want := range map[string]bool{"replica-0": false, "replica-1": false, "replica-2": true} {
		if _, err := client.Pinned(name).SealReply(t.Context(), 1); (err == nil) != want {
			t.Errorf("the reply of %s gave the error %v", name, err)
		}
	}
}

// A checker that judged under old terms would vote against an honest operator, for example because it tried the old key
// on an opening. Here every replica knows of an amendment, but a liar has erased it, so no status mentions it.
func TestACheckerLearnsOfAnAmendmentThatTheLedgerHides(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nil)
	checker := c.Self("checker-0")
	m := &audit.Amendment{Number: 1, From: 5, Terms: c.Accord.Terms}
	m.Terms.Policy.Samples++
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	amended, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	c.Accord = amended
	serve(t, c, new(fake), new(fake), new(fake))

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	go func() {
		for len(checker.Accord().Amendments()) == 0 && sleep.For(ctx, 20*time.Millisecond) {
		}
		cancel()
	}()
	Follow(ctx, checker)
	if len(checker.Accord().Amendments()) == 0 {
		t.Error("the checker still has the old terms")
	}
}
