package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
)

// A reveal names one encrypted opening, which nobody can make again. If every replica loses it before the checkers have voted, the
// challenge can never end. So the tap keeps a spare of each that it has posted, in memory, until its epoch has all its verdicts.

const (
	maxSpares   = 32 << 20 // in bytes; later openings get none
	spareRounds = 10 * time.Second
)

// spares are the encrypted openings of one epoch, each with one of its challenges.
type spares struct {
	openings []quorum.Opening
	bytes    int
}

// keepSpare keeps an opening if there is room. The caller holds r.mu.
func (r *Relay) keepSpare(epoch uint64, o quorum.Opening) {
	total := len(o.Blob)
	for _, s := range r.spares {
		total += s.bytes
	}
	if s := r.spares[epoch]; total <= maxSpares {
		r.spares[epoch] = spares{append(s.openings, o), s.bytes + len(o.Blob)}
	}
}

// postSpares drops the spares that are no longer needed, and posts those of an epoch of which a majority says that an opening is lost.
func (r *Relay) postSpares(ctx context.Context) {
	for client := quorum.New(r.self); sleep.For(ctx, spareRounds); {
		r.mu.Lock()
		maps.DeleteFunc(r.spares, func(epoch uint64, _ spares) bool { return epoch <= r.status.Frozen || r.verdicts[epoch].complete() })
		var lost uint64
		for epoch := range r.spares {
			if epoch <= r.status.Settled && r.majority(func(a reply) bool { return a.LostOpening == epoch }) {
				lost = epoch
			}
		}
		openings := slices.Clone(r.spares[lost].openings)
		r.mu.Unlock()
		_, _ = client.Reveal(ctx, lost, openings...) // The next round tries again.
		client.AskAnother()
	}
}
