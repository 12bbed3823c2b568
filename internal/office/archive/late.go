package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file archives the votes that came too late for their epoch's bundle, in a fuller bundle beside it. No file is
// ever replaced, so that one's name has its number of votes.

// lateVotes is what is known of one epoch's.
type lateVotes struct {
	total int  // of the fullest bundle, or 0 if that is the archived one
	news  bool // a replica has listed one since that was counted

	// The wait doubles with each fuller bundle, or a checker could fill the folder by giving its votes one at a time.
	counted time.Time
	wait    time.Duration
}

// followLateVotes notes the epoch of each late vote that one replica lists, until ctx ends.
func (a *archiver) followLateVotes(ctx context.Context, replica string) {
	for cursor := uint64(0); a.pause(ctx); {
		facts, next, err := a.ledger.Pinned(replica).Incidents(ctx, cursor)
		if err != nil { // The others list the same votes.
			continue
		}
		cursor = next
		for _, f := range facts {
			if v, ok := f.(*evidence.Vote); ok {
				a.listed.Store(v.Epoch, nil)
			}
		}
	}
}

// countLateVotes brings a.late up to date. A listing is one replica's word, so it goes by a majority's bundles.
func (a *archiver) countLateVotes(ctx context.Context) (firstErr error) {
	for epoch := range a.listed.Range {
		a.listed.Delete(epoch)
		l := cmp.Or(a.late[epoch.(uint64)], new(lateVotes))
		a.late[epoch.(uint64)], l.news = l, true
	}
	left := checksPerPass
	for epoch, l := range a.late {
		if !l.news || epoch > a.frozen || time.Since(l.counted) < l.wait || left == 0 {
			continue
		}
		left--
		total, err := a.votesWithLate(ctx, epoch)
		l.news, l.counted, firstErr = err != nil, time.Now(), cmp.Or(firstErr, err)
		if total > l.total {
			l.total, l.wait = total, max(2*l.wait, time.Second)
		}
	}
	return firstErr
}

func (a *archiver) votesWithLate(ctx context.Context, epoch uint64) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	final, err := a.ledger.FinalBundle(ctx, epoch)
	if err != nil {
		return 0, err
	}
	full, err := a.ledger.WithLateVotes(ctx, final)
	if full == nil {
		return 0, err
	}
	return ledger.VotesIn(full), nil
}

func (a *archiver) lateDocuments() (documents []document) {
	for _, epoch := range slices.Sorted(maps.Keys(a.late)) {
		if votes := a.late[epoch].total; votes > 0 {
			documents = append(documents, document{
				name:  fmt.Sprintf("%s.late-%d", bundleName(epoch), votes),
				fetch: func(ctx context.Context) ([]byte, error) { return a.encoded(a.ledger.Bundle(ctx, epoch)) },
				check: func(ctx context.Context, data []byte) error { return a.checkBundle(ctx, epoch, votes, data) },
			})
		}
	}
	return documents
}
