package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file tells the ledger which models this checker can replay (see [wire.Attestation]). It can replay a model if a
// replayer offers it a slot for that model's profile, which a replayer does only while it gives the known answers.

// attestEvery is how often a checker compares its attestations with its slots.
const attestEvery = 100 * time.Millisecond

// followAttestations keeps c.attestations up to date until ctx ends.
func (c *checker) followAttestations(ctx context.Context) {
	c.ledger.FollowAttestations(ctx, func(ts wire.Attestations) { c.attestations.Store(&ts) })
}

// attest keeps the checker's attestations true until ctx ends.
//
// The checker signs "able" as soon as a replayer offers a slot for the profile. It signs "not able" only after its
// replayers have lacked the profile for longer than Policy.Overdue, and, if it is in service, for the policy's whole patience. Until then the
// model is served, and its samples wait. While no replayer is connected, it knows nothing about their engines, and leaves its attestations as they are.
func (c *checker) attest(ctx context.Context) {
	lackedSince := map[wire.Hash]time.Time{}
	for sleep.Beat(ctx, attestEvery) {
		a, known := c.self.Accord(), c.attestations.Load()
		if known == nil {
			continue
		}
		overdue := c.self.Policy().Overdue.Duration
		var due []wire.Fact
		for profile := range a.Profiles() {
			able, lacks := c.pool.offers(profile), c.pool.lacks(profile)
			if !lacks || lackedSince[profile].IsZero() {
				lackedSince[profile] = time.Now()
			}
			if able {
				c.terms.end(lackOf(profile))
			}
			unable := time.Since(lackedSince[profile]) > overdue && c.patienceIsOver(profile)
			last := known.Latest(profile, c.self.Name)
			if able && !last.Able || unable && last.Able {
				t := &wire.Attestation{Profile: profile, Version: last.Version + 1, Able: able}
				c.self.Sign(t)
				due = append(due, t)
			}
		}
		if len(due) > 0 {
			c.submitAttestations(ctx, due)
		}
	}
}

// lackOf returns the name under which [termStarts] keeps since when a profile's engines are overdue. It is of an epoch that
// is never archived.
func lackOf(profile wire.Hash) blobID { return blobID{math.MaxUint64, profile} }

// patienceIsOver begins the wait for a profile's engines, unless it has begun, and reports whether it is over. It goes by
// the seals, so that neither a restart nor a wrong clock changes it.
func (c *checker) patienceIsOver(profile wire.Hash) bool {
	if c.self.Progress() == nil { // It has not heard which epoch is open.
		return false
	}
	a, open := c.self.Accord(), c.self.Epoch()
	if _, served := maps.Collect(a.At(open).Models())[profile]; !served { // No amendment may bring it in unchecked.
		return true
	}
	return evidence.Between(a, c.terms.begin(lackOf(profile), open), open) >= c.self.Policy().LongestWait()
}

// submitAttestations makes one attempt to write attestations. If that fails, the next round of attest tries again.
func (c *checker) submitAttestations(ctx context.Context, batch []wire.Fact) {
	results, failure := c.ledger.Submit(ctx, batch...)
	for i, fact := range batch {
		t, err := fact.(*wire.Attestation), failure
		if err == nil {
			err = results[i]
		}
		if err != nil && ctx.Err() == nil {
			c.fault(fmt.Errorf("%s: %w", t.Key(), err))
		} else if m := c.self.Accord().Profile(t.Profile); err == nil && m != nil {
			c.self.Log.Info("attested", "model", m.Name, "able", t.Able)
		}
	}
}

// servableModels returns the names of the models that taps admit now, as far as this checker knows. A tap may be on the other
// side of a seal, so they must be servable in the epochs before and after this one too.
func (c *checker) servableModels() (names []string) {
	a, known, epoch := c.self.Accord(), c.attestations.Load(), c.self.Epoch()
	near := []*wire.Accord{a.At(epoch - 1), a.At(epoch), a.At(epoch + 1)}
	for _, m := range a.At(epoch).Models() {
		refused := func(terms *wire.Accord) bool { return evidence.CheckServable(*known, terms, m.Name) != nil }
		if known != nil && !slices.ContainsFunc(near, refused) {
			names = append(names, m.Name)
		}
	}
	return names
}

// lacksEngine reports whether some model that is served now has no replayer.
func (c *checker) lacksEngine() bool {
	if c.self.Progress() == nil { // It has not heard which epoch is open.
		return false
	}
	for profile := range c.self.Accord().At(c.self.Epoch()).Models() {
		if !c.pool.offers(profile) {
			return true
		}
	}
	return false
}

// checkReplayers returns an error unless the checker can replay every model that is served now, or that an amendment will bring in.
func (c *checker) checkReplayers() error {
	if !c.pool.connected() {
		return errors.New("no replayer is connected: start one with the key from \"tapseal keys replayer\"")
	}
	epoch := c.self.Epoch()
	if c.self.Progress() == nil { // It has not heard which epoch is open, and must not ask for models that are long gone.
		epoch = math.MaxUint64
	}
	for profile, m := range c.self.Accord().ModelsSince(epoch) {
		if !c.pool.offers(profile) {
			return fmt.Errorf("no replayer gives the known answers of %s: start one with --replay-engine, or see the replayers' logs", m.Name)
		}
	}
	return nil
}
