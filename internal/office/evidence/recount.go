package evidence

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
)

// hedgeAfter is how long a replica has to deliver an epoch's evidence before the next is asked as well.
const hedgeAfter = 3 * time.Second

// A hint is what one replica says about one epoch. Only its root, which a majority cosigned, can be trusted.
type hint struct {
	replica string
	*audit.Summary
}

// recount returns every epoch that is known or that any listing has, counted from its votes.
// The known epochs and the listings all start at the same epoch.
//
// An epoch whose evidence cannot be had keeps its known count, or has no verdicts, and is reported
// in trouble: it must not hide what the other epochs prove. Two roots for one epoch are an error.
func (r *Reader) recount(ctx context.Context, listings []*listing, known []*audit.Summary) (epochs []*audit.Summary, trouble, err error) {
	var hints [][]hint
	for _, l := range listings {
		for i := range l.epochs {
			if i == len(hints) {
				hints = append(hints, nil)
			}
			hints[i] = append(hints[i], hint{l.replica, &l.epochs[i]})
		}
	}
	epochs = make([]*audit.Summary, max(len(known), len(hints)))
	copy(epochs, known)
	for i, told := range hints {
		first := told[0]
		if epochs[i] == nil {
			epochs[i] = cmp.Or(r.cache.get(first.Epoch, first.Root), &audit.Summary{Epoch: first.Epoch, Root: first.Root})
		}
		for _, h := range told {
			if h.Root != epochs[i].Root {
				return nil, nil, fmt.Errorf("epoch %d has the root %s, and %s gives %s", h.Epoch, epochs[i].Root, h.replica, h.Root)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	troubles := make([]error, len(hints))
	for i, told := range hints {
		group.Go(func() error {
			epochs[i], troubles[i] = r.recountOne(ctx, epochs[i], told, len(listings))
			return nil
		})
	}
	group.Wait()
	return epochs, cmp.Or(troubles...), ctx.Err()
}

// recountOne brings one epoch's count up to date, given the hints in some number of listings.
// It fails only if every hint tells of more than could be verified: a single one may be a lie.
func (r *Reader) recountOne(ctx context.Context, known *audit.Summary, hints []hint, listings int) (*audit.Summary, error) {
	if known.Archived() {
		return known, nil
	}
	slices.SortStableFunc(hints, func(a, b hint) int { return cmp.Compare(progress(b.Summary), progress(a.Summary)) })
	least := hints[len(hints)-1]
	ahead := slices.DeleteFunc(slices.Clone(hints), func(h hint) bool { return verified(known) && progress(h.Summary) <= progress(known) })
	best, bundle := *known, audit.Hash{}
	if len(ahead) > 0 {
		if len(ahead) < len(hints) { // the known count is recent enough, so a replica that stalls may not hold up the reading
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, hedgeAfter)
			defer cancel()
		}
		fetched, err := r.fetchAny(ctx, known, ahead)
		if err == nil {
			best, bundle = *fetched.Summary, fetched.bundle
		} else if len(ahead) == len(hints) {
			if !verified(known) { // the size and date are shown on the replica's word, with no verdict
				best.Cosignatures, best.Time, best.Length, best.Totals = least.Cosignatures, least.Time, least.Length, least.Totals
			}
			return &best, fmt.Errorf("the evidence of epoch %d: %w", known.Epoch, err)
		}
	}

	// The count is final once all agree that the epoch is archived, and nothing of it remains to be fetched.
	archived := least.Archived() && len(hints) == listings && !slices.ContainsFunc(hints, func(h hint) bool { return h.Bundle != least.Bundle })
	if archived && best.Closed() && (bundle == least.Bundle || progress(&best) >= progress(least.Summary)) {
		best.Bundle = least.Bundle
		if listings > 1 { // one replica could call an epoch archived early, to keep a third vote from being seen
			r.cache.put(&best)
		}
	}
	return &best, nil
}

// verified reports whether one of the reader's own summaries comes from a verified seal. Until then it has no previous root.
func verified(s *audit.Summary) bool { return s.Previous != audit.Hash{} }

// progress counts an epoch's draw, reveals and votes. It only ever rises.
func progress(s *audit.Summary) (facts uint64) {
	if !s.Drawn {
		return 0
	}
	for _, t := range s.Participation {
		facts += uint64(t.Votes)
	}
	return 1 + uint64(s.Reveals) + facts
}

// A count is a summary that the reader made itself, with the hash of the bundle that it came from, if any.
type count struct {
	*audit.Summary
	bundle audit.Hash
}

// fetchAny asks the replicas that gave the hints, in order, and returns the first count that one of them proves.
func (r *Reader) fetchAny(ctx context.Context, known *audit.Summary, hints []hint) (count, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		count
		err error
	}
	answers := make(chan answer, len(hints))
	var errs []error
	for asked := 0; len(errs) < len(hints); {
		if asked < len(hints) {
			h := hints[asked]
			asked++
			go func() {
				c, err := r.fetch(ctx, known, h)
				answers <- answer{c, err}
			}()
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a.count, nil
			}
			errs = append(errs, a.err)
		case <-time.After(hedgeAfter):
		}
	}
	return count{}, errors.Join(errs...)
}

// fetch has a replica prove its hint. It refuses evidence that lacks a known verdict, or
// that holds less than the replica said, since another replica may then have more to show.
func (r *Reader) fetch(ctx context.Context, known *audit.Summary, h hint) (c count, err error) {
	replica := r.ledger.Pinned(h.replica)
	if h.Drawn {
		bundle, err := replica.Bundle(ctx, h.Epoch)
		if err != nil {
			return count{}, err
		}
		c = count{bundle.Count(r.self.Accord()), sha256.Sum256(audit.Marshal(bundle))}
	} else {
		published, err := replica.Seal(ctx, h.Epoch)
		if err != nil {
			return count{}, err
		}
		c = count{Summary: published.Summary()}
	}
	now, before := c.Verdicts(), known.Verdicts()
	switch {
	case c.Root != known.Root:
		return count{}, fmt.Errorf("%s gave the evidence of another root", h.replica)
	case now.Match < before.Match || now.Mismatch < before.Mismatch || now.Missed < before.Missed:
		return count{}, fmt.Errorf("%s left out verdicts that were verified before", h.replica)
	case !c.Closed() && progress(c.Summary) < progress(h.Summary):
		return count{}, fmt.Errorf("%s cannot show all the votes that it counts", h.replica)
	}
	return c, nil
}
