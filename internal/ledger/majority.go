package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file has the calls that must not rest on one replica, because it could drop or leave out evidence.

// fromMajority calls ask with a client that is pinned to each replica, all at once, and returns the first majority's
// answers. A replica that is unavailable is asked again for unresponsiveTimeout. If two replicas refuse, as with
// ErrNotYet, it returns the refusal. A client that is pinned itself has only the one replica to ask.
func fromMajority[T any](caller context.Context, c *Client, ask func(context.Context, *Client) (T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	started, answers := time.Now(), make(chan answer, len(c.replicas))
	for _, replica := range c.replicas {
		go func() {
			for {
				value, err := ask(ctx, c.Pinned(replica))
				again := errors.Is(err, ErrUnavailable) && len(c.replicas) > 1 && time.Since(started) < unresponsiveTimeout
				if !again || !sleep.For(ctx, retryDelay) {
					answers <- answer{value, err}
					return
				}
			}
		}()
	}
	var values []T
	var errs []error
	majority, refusals := len(c.replicas)/2+1, 0
	for len(values) < majority {
		a := <-answers
		if a.err == nil {
			values = append(values, a.value)
			continue
		}
		if !errors.Is(a.err, ErrUnavailable) {
			refusals++
		}
		if refusals == 2 || len(c.replicas) == 1 {
			return nil, a.err
		}
		errs = append(errs, fmt.Errorf("%v", a.err)) // not wrapped, so that one replica's refusal does not count
		if len(errs) > len(c.replicas)-majority {
			return nil, unavailable(caller, errs)
		}
	}
	return values, nil
}

// SaveVotes submits votes to every replica, and returns once a majority has answered. An honest replica answers only
// when it has synced to its own disk those that the ledger takes. From then on, one liar cannot erase them.
//
// Call [Client.Submit] first, so that the replicas do not all propose the same writes, and for the facts' results.
func (c *Client) SaveVotes(ctx context.Context, facts ...audit.Fact) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]error, error) { return replica.Submit(ctx, facts...) })
	return err
}

// Save sends probes, probe reports or notes to every replica, and returns once a majority has them all on disk. The
// error is ErrRejected if two replicas refuse one. After any error some replicas may have the facts, which then spread.
func (c *Client) Save(ctx context.Context, facts ...audit.Fact) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]error, error) {
		results, err := replica.send(ctx, replicapb.ReplicaClient.Save, facts)
		return nil, cmp.Or(err, cmp.Or(results...))
	})
	return err
}

// CatchUp is like [Client.Amendments], but asks a majority of the replicas, so that one cannot hide an amendment.
func (c *Client) CatchUp(ctx context.Context) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]audit.Amendment, error) { return replica.Amendments(ctx) })
	return err
}

// AgreedLinks is like [Client.Links], but asks a majority of the replicas: see [AgreeOnLinks].
func (c *Client) AgreedLinks(ctx context.Context) ([]Link, error) {
	listings, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]Link, error) { return replica.Links(ctx) })
	if err != nil {
		return nil, err
	}
	return AgreeOnLinks(c.self.Accord(), listings), nil
}

// AgreeOnLinks merges one or more replicas' listings into one link for each of the accord's taps. Each field has the
// highest value that two of the listings reach. So among three or more, one liar can neither raise nor lower it.
// A retired tap has a link for as long as two of the listings have it.
func AgreeOnLinks(a *audit.Accord, listings [][]Link) (links []Link) {
	second := max(0, len(listings)-2)
	for _, tap := range a.NamesSince(audit.Tap, 0) {
		lanes, silences, gaps, declared := make([]uint64, len(listings)), make([]time.Duration, len(listings)), 0, 0
		for i, listed := range listings {
			if at := slices.IndexFunc(listed, func(l Link) bool { return l.Tap == tap }); at >= 0 {
				lanes[i], silences[i] = listed[at].Lane, listed[at].Silence
				declared++
				if listed[at].Gap {
					gaps++
				}
			}
		}
		if _, retired := a.Retirement(tap); retired && declared < min(2, len(listings)) {
			continue
		}
		slices.Sort(lanes)
		slices.Sort(silences)
		links = append(links, Link{Tap: tap, Lane: lanes[second], Gap: gaps >= min(2, len(listings)), Silence: silences[second]})
	}
	return links
}

// Bundle returns a drawn epoch's evidence, or ErrNotYet. Of a majority's bundles, it is the fullest
// that passes [audit.Bundle.VerifySoFar]. Until the epoch is closed some challenges have no verdict, so
// [audit.Bundle.Verify] would fail.
func (c *Client) Bundle(ctx context.Context, epoch uint64) (*audit.Bundle, error) {
	// A large bundle takes seconds to verify, which must not count against a call's timeout. So it is verified afterwards.
	answers, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]byte, error) {
		return call(ctx, replica, func(ctx context.Context, r replicapb.ReplicaClient) ([]byte, error) {
			return c.readEpoch(ctx, r.Bundle, epoch)
		})
	})
	if err != nil {
		return nil, err
	}
	return c.fullestBundle(epoch, answers)
}

// fullness ranks a bundle by its failed verdicts, and then by its reveals and votes. Failures come first, or a liar could
// leave them out and make up the number with later votes. Unlike [audit.Bundle.Count], it is safe on an unverified bundle.
func fullness(b *audit.Bundle) []int {
	var failures, facts int
	for _, ch := range b.Challenges {
		if len(ch.Votes) > audit.Checkers { // It cannot verify, and comparing so many votes could take hours.
			return nil
		}
		if outcome := ch.Verdict().Outcome(); outcome == audit.Mismatch || outcome == audit.RevealMissed {
			failures++
		}
		if ch.Reveal != nil {
			facts += 1 + len(ch.Votes)
		}
	}
	return []int{failures, facts}
}

// fullestBundle decodes some replicas' bundles of an epoch. Of those that verify, it returns the fullest.
func (c *Client) fullestBundle(epoch uint64, answers [][]byte) (*audit.Bundle, error) {
	var bundles []*audit.Bundle
	for _, data := range answers {
		if b := new(audit.Bundle); audit.Unmarshal(data, b) == nil && b.Published.Seal.Epoch == epoch {
			bundles = append(bundles, b)
		}
	}
	a := c.self.Accord()
	slices.SortStableFunc(bundles, func(x, y *audit.Bundle) int { return slices.Compare(fullness(y), fullness(x)) })
	err := errors.New("every answer is malformed, or of another epoch")
	for _, b := range bundles {
		err = b.VerifySoFar(a)
		if err == nil {
			return b, nil
		}
	}
	return nil, fmt.Errorf("the bundle of epoch %d: %w", epoch, err)
}
