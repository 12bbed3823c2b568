package ledger

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A tap passes a replica's reply on to the vaults, and their deadline runs while they read and verify it.
func TestASealsReplyCannotBePadded(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		facts := published(c, time.Second, "replica-0", "replica-1")
		repeated := slices.Concat(facts, slices.Repeat(facts[1:], 10))
		bulky := append(slices.Clone(facts), wire.Marshal(&evidence.Exhibit{Topic: evidence.Topic{Cause: evidence.Bypassed}, Probes: make([]evidence.Probe, 20_000)}))
		client := serve(t, c, &fake{facts: repeated}, &fake{facts: bulky}, &fake{facts: facts})
		for name, want := range map[string]bool{"replica-0": false, "replica-1": false, "replica-2": true} {
			if _, _, err := client.Pinned(name).SealReply(t.Context(), 1); (err == nil) != want {
				t.Errorf("the reply of %s gave the error %v", name, err)
			}
		}
	})
}

// amended returns the cluster's accord with an amendment that sets the number of samples.
func amended(t *testing.T, c *nodetest.Cluster, from uint64, samples uint32) *wire.Accord {
	m := &wire.Amendment{Number: 1, From: from, Terms: *c.Accord.Latest()}
	m.Terms.Policy.Samples = samples
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	a, err := c.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// A checker starts on an epoch by fetching its seal. Here the only replicas that it reaches say nothing of amendments.
func TestNoNodeTakesASealUnderOtherTermsThanItNames(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sealed, known uint32 // the samples in the amendment that the ledger and the node have, or 0 for none
		from          uint64
		ok            bool
	}{
		"the same amendment":                {sealed: 7, known: 7, from: 2, ok: true},
		"an amendment that came afterwards": {known: 7, from: 3, ok: true},
		"a hidden amendment":                {sealed: 7, from: 2},
		"an amendment that came too late":   {known: 7, from: 2},
		"an amendment that lost its number": {sealed: 7, known: 8, from: 9},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				nodes := nodetest.New(t, nil)
				sealer := *nodes
				if c.sealed > 0 {
					sealer.Accord = amended(t, nodes, c.from, c.sealed)
				}
				client := serve(t, nodes, &fake{facts: published(&sealer, time.Second, "replica-0", "replica-1")})
				if c.known > 0 {
					client.Self.SetAccord(amended(t, nodes, c.from, c.known))
				}
				if _, err := client.Pinned("replica-0").Seal(t.Context(), 1); (err == nil) != c.ok {
					t.Errorf("got the error %v", err)
				}
			})
		})
	}
}

// A checker that judged under old terms would vote against an honest operator, so it waits until it has those that the seal
// names. Here every replica knows of an amendment, but a liar has erased it, so no status mentions it.
func TestACheckerLearnsOfAnAmendmentThatTheLedgerHides(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		checker := c.Self("checker-0")
		c.Accord = amended(t, c, 5, c.Accord.Latest().Policy.Samples+1)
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
	})
}

func TestOneReplicaCannotRefuseAComplaint(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		client := serve(t, nodetest.New(t, nil), &fake{err: status.Error(codes.InvalidArgument, "no")}, new(fake), new(fake))
		if s, err := client.Complain(t.Context(), wire.Release{}); err != nil || s.State != Missing {
			t.Errorf("got %v, and the error %v", s, err)
		}
	})
}

func TestOneReplicasWordSettlesNoReceipt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		client := serve(t, c, &fake{}, &fake{sealed: true}, &fake{sealed: true}, &fake{sealed: true})
		if got, err := client.Releases(t.Context(), make([]wire.Release, 1)); err != nil || got[0].State != Sealed {
			t.Errorf("only the first replica calls the receipt missing, and the client says %v, %v", got, err)
		}
	})
}

func TestALiarGainsNothingByAnsweringFirst(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		slow := &fake{delay: time.Second, facts: published(c, time.Second, "replica-1", "replica-2", "replica-3")}
		client := serve(t, c, &fake{}, slow, slow, slow)
		known, err := fromMajority(t.Context(), client, func(ctx context.Context, replica *Client) (bool, error) {
			_, err := replica.Seal(ctx, 1)
			return err == nil, nil
		})
		if err != nil || !slices.Contains(known, true) {
			t.Errorf("the first replica hides an epoch, and the reader has only %v, %v", known, err)
		}
	})
}

func TestABundleWithOtherAmendmentsThanTheLedgerIsPassedOver(t *testing.T) {
	c := nodetest.New(t, nil)
	enacted, refused := amended(t, c, 5, 7), amended(t, c, 5, 8)
	for name, v := range map[string]struct {
		ledger, sealed, bundle *wire.Accord
		ok                     bool
	}{
		"the same":                     {enacted, enacted, enacted, true},
		"one that came later":          {enacted, c.Accord, c.Accord, true},
		"one that was never enacted":   {c.Accord, c.Accord, refused, false},
		"a rival of the ledger's":      {enacted, c.Accord, refused, false},
		"none, though the seal has it": {enacted, enacted, c.Accord, false},
	} {
		b := &evidence.Bundle{Amendments: v.bundle.Amendments(), Published: wire.Published{Seal: wire.Seal{Version: v.sealed.Version()}}}
		if hasTheAmendmentsOf(v.ledger, b) != v.ok {
			t.Errorf("%s: want %t", name, v.ok)
		}
	}
}
