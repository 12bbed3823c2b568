package recount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file counts each epoch's verdicts from the checkers' signed votes. Its input is the listings
// (survey.go), in which each replica gives its own summary of each epoch. Those summaries serve only to
// decide whether to fetch an epoch's evidence, and from which replica. An epoch's known count is the
// summary that this reader last made itself.

// A hint is what one replica says about one epoch. Only its root, which a majority cosigned, can be trusted.
type hint struct {
	replica string
	*evidence.Summary
}

// hintsIn returns the hints of each epoch. The listings must all start at the same one. A hole gives none.
func hintsIn(listings []*listing) (hints [][]hint) {
	for _, l := range listings {
		for i := range l.epochs {
			if i == len(hints) {
				hints = append(hints, nil)
			}
			if !l.epochs[i].Unverified {
				hints[i] = append(hints[i], hint{l.replica, &l.epochs[i]})
			}
		}
	}
	return hints
}

// An extent says how much of an epoch's evidence a count has: its failed verdicts, all its verdicts, its votes, and its
// draw and reveals. No true figure ever falls. They are never added up, or a liar could leave out a failure, and make up
// the number with reveals that it alone holds.
type extent []uint64

func extentOf(s *evidence.Summary) extent {
	if !s.Drawn {
		return extent{0, 0, 0, 0, 0}
	}
	var votes uint64
	for _, p := range s.Participation {
		votes += uint64(p.Votes)
	}
	v := s.Verdicts() // Votes make a verdict only once it is certified, so verdicts can come after the last vote.
	return extent{uint64(s.Failures()), uint64(v.Unreplayed), uint64(v.Challenges - v.Pending()), votes,
		1 + uint64(s.Reveals)}
}

// covers reports whether none of e's figures is below the other's.
func (e extent) covers(other extent) bool {
	return slices.EqualFunc(e, other, func(x, y uint64) bool { return x >= y })
}

// claimedBy returns, for each figure, the highest that n of the hints reach.
func claimedBy(n int, hints []hint) (claimed extent) {
	for i := range extentOf(hints[0].Summary) {
		var figures []uint64
		for _, h := range hints {
			figures = append(figures, extentOf(h.Summary)[i])
		}
		slices.Sort(figures)
		claimed = append(claimed, figures[len(figures)-n])
	}
	return claimed
}

// recount returns every epoch that is already known or is in any listing, with its verdicts counted
// from its votes. The known epochs and the listings must all start at the same epoch.
//
// If an epoch's evidence cannot be fetched, that epoch keeps its known count, or has no verdicts, and
// the reason is returned as trouble. It is not an error, because it must not hide what the other epochs
// prove. Before an archived epoch it is not even trouble, but a hole: see holes.go. Two different roots for one
// epoch are an error.
func (r *Reader) recount(ctx context.Context, listings []*listing, known []*evidence.Summary) (epochs []*evidence.Summary, trouble, err error) {
	hints := hintsIn(listings)
	epochs = make([]*evidence.Summary, max(len(known), len(hints)))
	copy(epochs, known)
	for i, epochHints := range hints {
		if len(epochHints) == 0 {
			lost := &longest(listings).epochs[i]
			epochs[i] = cmp.Or(epochs[i], r.cache.recall(lost.Epoch), lost)
			if !epochs[i].Archived() && !isHole(epochs[i]) {
				epochs[i] = asHole(epochs[i])
			}
			continue
		}
		first := epochHints[0]
		if e := epochs[i]; e == nil || !hasSeal(e) && cmp.Or(e.Root, first.Root) == first.Root {
			epochs[i] = cmp.Or(r.cache.get(first.Epoch, first.Root), &evidence.Summary{Epoch: first.Epoch, Root: first.Root, Earlier: first.Earlier, Unverified: true})
		}
		for _, h := range epochHints {
			if h.Root != epochs[i].Root {
				return nil, nil, twoRoots(epochs[i], h)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	troubles := make([]error, len(hints))
	for i, epochHints := range hints {
		group.Go(func() error {
			lost := func(l *listing) bool { return i < len(l.epochs) && l.epochs[i].Unverified }
			if answered := slices.DeleteFunc(slices.Clone(listings), lost); len(epochHints) > 0 {
				epochs[i], troubles[i] = r.recountOne(ctx, epochs[i], epochHints, len(answered))
			}
			return nil
		})
	}
	group.Wait()
	return epochs, cmp.Or(troubles[countClosed(epochs[:len(hints)]):]...), ctx.Err()
}

// longest returns the listing that has the most epochs.
func longest(listings []*listing) *listing {
	return slices.MaxFunc(listings, func(x, y *listing) int { return len(x.epochs) - len(y.epochs) })
}

// recountOne brings one epoch's count up to date. listings is how many replicas answered, and hints are
// from those that listed the epoch.
//
// It fetches evidence only from replicas that claim more than is known. A single replica's claim
// may be a lie. So recountOne returns an error only if it cannot get as much as two replicas claim, or
// as the only one does. Even then, it returns a usable summary.
func (r *Reader) recountOne(ctx context.Context, known *evidence.Summary, hints []hint, listings int) (*evidence.Summary, error) {
	namesKnown := slices.ContainsFunc(hints, func(h hint) bool { return h.Bundle == known.Bundle })
	if known.Archived() && !isHole(known) && !namesKnown && !r.alone(len(hints)) { // Restored replicas archive it anew.
		known = new(*known)
		known.Bundle = wire.Hash{}
	}
	if known.Archived() && !r.cache.isReopened(known.Epoch) {
		return known, nil
	}
	slices.SortStableFunc(hints, func(a, b hint) int { return slices.Compare(extentOf(b.Summary), extentOf(a.Summary)) })
	most, second, least := claimedBy(1, hints), claimedBy(min(2, len(hints)), hints), hints[len(hints)-1]
	ahead := slices.DeleteFunc(slices.Clone(hints), func(h hint) bool { return !known.Unverified && extentOf(known).covers(extentOf(h.Summary)) })
	best, fresh := *known, false
	if len(ahead) > 0 {
		ctx := ctx
		// Only one replica claims more than is known. Limit the wait, so that it cannot hold up the reading by stalling.
		if len(ahead) == 1 && len(hints) > 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, rpc.AnswerTimeout)
			defer cancel()
		}
		fetched, err := r.fetchAny(ctx, known, second, ahead)
		if err == nil {
			best, fresh = *fetched, true
			best.Bundle = known.Bundle
		} else if known.Unverified || !extentOf(known).covers(second) {
			if !hasSeal(known) && !isHole(known) { // show the size and date that a replica gave, with no verdicts
				best.Cosignatures, best.Time, best.Length, best.Totals = least.Cosignatures, least.Time, least.Length, least.Totals
			}
			return &best, fmt.Errorf("the evidence of epoch %d: %w", known.Epoch, err)
		}
	}

	// The count is final once every listing says that the epoch is archived with the same bundle, and
	// none claims a fact that has not been fetched.
	sameBundle := !slices.ContainsFunc(hints, func(h hint) bool { return h.Bundle != least.Bundle })
	archived := least.Archived() && len(hints) == listings && sameBundle && !r.alone(listings)
	if archived && best.Closed() && extentOf(&best).covers(most) {
		if !known.Archived() && !fresh { // A checker that signed two votes may have had the other one counted.
			if fetched, err := r.fetchAny(ctx, &best, extentOf(&best), hints); err == nil {
				best = *fetched
			}
		}
		best.Bundle = least.Bundle
		if listings > 1 { // one replica could call an epoch archived early, to keep a third vote from being seen
			r.cache.put(&best)
		}
	}
	return &best, nil
}

// fetchAny returns the first count that any of the hints' replicas proves. It asks them in order, and
// moves on to the next when one fails or has taken rpc.AnswerTimeout.
func (r *Reader) fetchAny(ctx context.Context, known *evidence.Summary, need extent, hints []hint) (*evidence.Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		count *evidence.Summary
		err   error
	}
	answers := make(chan answer, len(hints))
	var errs []error
	for asked := 0; len(errs) < len(hints); {
		if asked < len(hints) {
			h := hints[asked]
			asked++
			go func() {
				c, err := r.fetch(ctx, known, need, h)
				answers <- answer{c, err}
			}()
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a.count, nil
			}
			errs = append(errs, a.err)
		case <-time.After(rpc.AnswerTimeout):
		}
	}
	return nil, errors.Join(errs...)
}

// fetch gets the evidence for a hint from the hint's replica, and counts the verdicts. It refuses
// evidence that has fewer verdicts than are already known, or less than is needed or the hint claimed.
// After a refusal the caller asks another replica, which may have more to show.
func (r *Reader) fetch(ctx context.Context, known *evidence.Summary, need extent, h hint) (c *evidence.Summary, err error) {
	replica := r.ledger.Pinned(h.replica)
	var e epochEvidence
	if h.Drawn {
		e.bundle, err = replica.Bundle(ctx, h.Epoch)
	} else {
		e, err = fetchSeals(ctx, replica, h.Epoch)
	}
	if err != nil {
		return nil, err
	}
	c = e.count(r.self.Accord())
	now, before := c.Verdicts(), known.Verdicts()
	switch {
	case c.Root != known.Root:
		return nil, fmt.Errorf("%s gave the evidence of another root", h.replica)
	case now.Match < before.Match || now.Mismatch < before.Mismatch || now.Missed < before.Missed,
		now.Unreplayed < before.Unreplayed:
		return nil, fmt.Errorf("%s left out verdicts that were verified before", h.replica)
	case !extentOf(c).covers(extentOf(h.Summary)):
		return nil, fmt.Errorf("%s cannot show all the votes that it counts", h.replica)
	case !extentOf(c).covers(need):
		return nil, fmt.Errorf("%s shows less than two replicas count", h.replica)
	}
	return c, nil
}
