package followup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// Run follows up each violation until ctx ends: it orders the link's reserves of that epoch and of the held ones
// before. It leaves half of each seal's quota to the inspectors. sealed returns the last epoch that is known to be
// sealed, so that Run need ask nobody under an accord that holds none.
func Run(ctx context.Context, self *node.Self, sealed func() uint64) {
	w := &watcher{Desk: NewDesk(ledger.New(self)), counted: map[uint64]*evidence.Summary{}}
	// Each round asks another replica, so that a liar cannot hide a failure.
	for failing := false; sleep.Beat(ctx, quorum.PollHold); w.client.AskAnother() {
		last := sealed()
		oldest := self.Accord().Unheld(last) + 1
		if oldest > last {
			continue
		}
		err := w.round(ctx, oldest)
		if err != nil && !failing && ctx.Err() == nil {
			self.Log.Warn("cannot follow up failed challenges; retrying", "error", err)
		}
		failing = err != nil
	}
}

type watcher struct {
	*Desk
	counted map[uint64]*evidence.Summary // from the verified bundles of the held epochs that have violations
	done    uint64                       // the open epoch, once nothing more can be ordered in it for those
}

func (w *watcher) round(ctx context.Context, oldest uint64) error {
	maps.DeleteFunc(w.counted, func(epoch uint64, _ *evidence.Summary) bool { return epoch < oldest })
	summaries, err := w.client.Epochs(ctx, oldest, 0)
	if err != nil {
		return err
	}
	var unread error // One epoch's trouble must not keep the others from being followed up.
	for _, said := range summaries {
		if known := w.counted[said.Epoch]; said.Failures() == 0 || known != nil && said.Failures() <= known.Failures() {
			continue
		}
		b, err := w.client.Bundle(ctx, said.Epoch) // A summary is one replica's word, on which no text is opened.
		if err != nil {
			unread = errors.Join(unread, err)
			continue
		}
		w.counted[said.Epoch], w.done = b.Count(w.client.Self.Accord()), 0
	}
	if len(w.counted) == 0 || w.done >= oldest+uint64(len(summaries)) {
		return unread
	}
	l, err := w.List(ctx)
	if err == nil {
		err = w.orderSuspects(ctx, l)
	}
	if err == nil {
		w.done = l.Open
	}
	return errors.Join(unread, err)
}

// choose returns the reserves that the violations call for, beginning with the earliest violation.
func (w *watcher) choose(l *Listing) (chosen []*Reserve) {
	for _, failedIn := range slices.Sorted(maps.Keys(w.counted)) {
		for _, link := range suspects(w.counted[failedIn]) {
			for i := range l.Reserves {
				r, room := &l.Reserves[i], l.Waiting+len(chosen) < l.Quota/2
				if room && r.Link == link && r.Epoch <= failedIn && r.State == Held && !slices.Contains(chosen, r) {
					chosen = append(chosen, r)
				}
			}
		}
	}
	return chosen
}

func (w *watcher) orderSuspects(ctx context.Context, l *Listing) error {
	chosen := w.choose(l)
	refusals, err := w.order(ctx, l, chosen) // Only the next seal can lift a refusal.
	for _, r := range chosen {
		if r.State == Ordered {
			w.client.Self.Log.Info("ordered a follow-up", "link", r.Link, "epoch", r.Epoch, "samples", r.Samples)
		}
	}
	if refusals != nil {
		w.client.Self.Log.Warn("the replicas refused some follow-ups", "error", refusals)
	}
	return err
}

// suspects returns the links that have violations in an epoch.
func suspects(s *evidence.Summary) (links []string) {
	for _, f := range s.Where.Failed {
		if f.Reason != evidence.NotReplayable && !slices.Contains(links, f.Tap) {
			links = append(links, f.Tap)
		}
	}
	return links
}
