package ledger

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// In these tests replica-0 lies about a bundle (P9).

// revote has some checkers vote again on a challenge.
func revote(c *nodetest.Cluster, ch *evidence.Challenge, reason evidence.Reason, checkers int) {
	ch.Votes = ch.Votes[:checkers]
	for i := range ch.Votes {
		ch.Votes[i].Reason = reason
		c.Sign(&ch.Votes[i], ch.Votes[i].Signer)
	}
}

// matchedEpoch is the mismatched epoch as it would be if the operator were honest.
func matchedEpoch(c *nodetest.Cluster) *evidence.Bundle {
	b := c.MismatchedEpoch()
	for i := range b.Challenges {
		revote(c, &b.Challenges[i], evidence.Replayed, wire.Checkers)
	}
	return b
}

func signedBy(c *nodetest.Cluster, name string, b *evidence.Bundle) iter.Seq[[]byte] {
	c.Sign(b, name)
	return nodetest.Chunks(b)
}

func TestALiarCannotSpoilTheExportOfABundle(t *testing.T) {
	for name, lie := range map[string]func(*evidence.Bundle){
		"later matches in place of the mismatch": func(b *evidence.Bundle) { b.Challenges[0].Votes = nil },
		"more challenges than were drawn":        func(b *evidence.Bundle) { b.Challenges = append(b.Challenges, b.Challenges...) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				early, late := c.MismatchedEpoch(), matchedEpoch(c)
				for i := range early.Challenges[1:] {
					early.Challenges[1+i].Votes = nil
				}
				lie(late)
				c.ServeBundle("replica-0", signedBy(c, "replica-0", late))
				c.ServeBundle("replica-1", signedBy(c, "replica-1", early))
				c.ServeBundle("replica-2", nil)
				b, err := New(c.Self("office-0")).Bundle(t.Context(), 1)
				if err != nil || b.Count(c.Accord).Failures() != 1 {
					t.Errorf("the export lacks the mismatch; the error is %v", err)
				}
			})
		})
	}
}

func TestALiarsBundleCannotFrameTheOperator(t *testing.T) {
	for name, lie := range map[string]func(*nodetest.Cluster, *evidence.Challenge){
		"votes with another reason": func(_ *nodetest.Cluster, ch *evidence.Challenge) {
			ch.Votes[0].Reason, ch.Votes[1].Reason = evidence.TextDiffers, evidence.TextDiffers
		},
		"votes that it signed itself": func(c *nodetest.Cluster, ch *evidence.Challenge) {
			revote(c, ch, evidence.TextDiffers, 2)
			c.Sign(&ch.Votes[1], "replica-0")
		},
		"one checker's dissent, alone": func(c *nodetest.Cluster, ch *evidence.Challenge) { revote(c, ch, evidence.TextDiffers, 1) },
		"one checker's dissent, twice": func(c *nodetest.Cluster, ch *evidence.Challenge) {
			revote(c, ch, evidence.TextDiffers, 1)
			ch.Votes = slices.Repeat(ch.Votes, 2)
		},
		"the votes on another challenge": func(c *nodetest.Cluster, ch *evidence.Challenge) { ch.Votes = c.MismatchedEpoch().Challenges[1].Votes },
		"a miss with no lapses": func(c *nodetest.Cluster, ch *evidence.Challenge) {
			ch.Reveal.Blob, ch.Votes = wire.Hash{}, nil
			c.Sign(ch.Reveal, "replica-0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				b := matchedEpoch(c)
				lie(c, &b.Challenges[0])
				c.ServeBundle("replica-0", signedBy(c, "replica-0", b))
				if b, err := New(c.Self("office-0")).Pinned("replica-0").Bundle(t.Context(), 1); err == nil && b.Count(c.Accord).Failures() > 0 {
					t.Error("the bundle has a failed verdict")
				}
			})
		})
	}
}

func TestAReaderStopsReadingAnEndlessBundle(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		c.ServeBundle("replica-0", slices.Values(slices.Repeat([][]byte{make([]byte, 1<<20)}, 100)))
		_, err := New(c.Self("office-0")).Pinned("replica-0").Bundle(t.Context(), 1)
		if err == nil || !strings.Contains(err.Error(), "sent more than") {
			t.Errorf("the error is %v", err)
		}
	})
}
