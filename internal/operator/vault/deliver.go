package vault

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file hands an epoch's openings to the taps, which are the only way out of the operator's site. Any tap will do.

const (
	// deliverEvery is how long openings are gathered for one call. A tap posts only every 250 ms anyway.
	deliverEvery = 100 * time.Millisecond
	// callBytes limits the openings in one call. One that is larger goes by itself.
	callBytes = 4 << 20
	// leastTapTimeout is the shortest time that a tap gets to take some openings, and then to post them.
	leastTapTimeout = time.Second
	// tapRate is the bytes a second that a tap is first expected to take. One that is slower gets longer each time.
	tapRate = 8 << 20
)

// deliver hands postings to a tap until ctx ends.
//
// A tap keeps an opening only in memory, and may die or lose the replicas before it has posted it. So the vault keeps
// each posting until its challenges are settled, and hands it in again whenever that takes long. A tap ignores what it
// already has.
func (w *epochWork) deliver(ctx context.Context) {
	var held []posting // those that are due to be handed in come first
	tapTimeout := max(2*w.step, leastTapTimeout)
	for slow := 0; ; { // slow rises each time that a tap is too slow, and falls with each success
		for len(w.ready) > 0 {
			held = append(held, <-w.ready)
		}
		held = slices.DeleteFunc(held, posting.releaseIfSettled)
		slices.SortStableFunc(held, func(a, b posting) int { return a.handedIn.Compare(b.handedIn) })
		var blobs [][]byte
		size, sent := 0, 0
		for _, p := range held {
			size += len(p.blob)
			if time.Since(p.handedIn) < tapTimeout+timeAtTap(len(p.blob)) || len(blobs) > 0 && size > callBytes {
				break
			}
			blobs, sent = append(blobs, p.blob), size
		}
		if len(blobs) == 0 {
			w.undelivered.Store(false)
			if !sleep.For(ctx, deliverEvery) {
				return
			}
			continue
		}

		failpoint.At("reveal")
		w.undelivered.Store(true)
		longest := max(tapTimeout, w.window) + rpc.FairTime(sent)
		timeout := sleep.Backoff(tapTimeout+timeAtTap(sent), longest, slow)
		encrypted, err := w.courier.HandIn(ctx, w.epoch, timeout, blobs...)
		w.undelivered.Store(err != nil && !errors.Is(err, quorum.ErrRejected))
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, quorum.ErrFrozen): // That is one tap's word. If it is true, the next poll ends ctx.
			sleep.For(ctx, sleep.Tick)
			continue
		case errors.Is(err, quorum.ErrRejected):
			w.self.Log.Error("a tap refuses an opening; check that both run the same version", "epoch", w.epoch, "err", err)
			w.courier.AskAnother()
		case err != nil:
			w.self.Log.Warn("cannot hand in openings; retrying", "epoch", w.epoch, "err", err)
			// If every tap is slow, giving up on each in turn delivers nothing.
			if errors.Is(err, ledger.ErrSlowTap) && timeout < longest {
				slow++
			}
			sleep.For(ctx, sleep.Tick)
			continue
		}
		slow = max(slow-1, 0)
		w.keepPosted(ctx, held[:len(blobs)], encrypted)
		w.noteHandedIn(held[:len(blobs)])
		if len(blobs) == len(held) || size <= callBytes {
			sleep.For(ctx, deliverEvery)
		}
	}
}

// timeAtTap returns how much longer a tap needs for so many bytes.
func timeAtTap(bytes int) time.Duration { return time.Duration(bytes) * time.Second / tapRate }

// noteHandedIn records that a tap has just taken some postings.
func (w *epochWork) noteHandedIn(postings []posting) {
	for i := range postings {
		p := &postings[i]
		if p.handedIn.IsZero() {
			w.posted.Add(int64(len(p.tasks)))
			w.stayActive(time.Now().Add(w.step + leastTapTimeout))
		}
		p.handedIn = time.Now()
	}
}

// releaseIfSettled releases a posting whose challenges all have their reveals, and reports whether it did.
func (p posting) releaseIfSettled() bool {
	if slices.ContainsFunc(p.tasks, func(t *task) bool { return !t.settled() }) {
		return false
	}
	p.release()
	return true
}
