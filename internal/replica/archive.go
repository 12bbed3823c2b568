package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// When an epoch's verdicts are all in, its facts move into an evidence bundle: one file from which anybody can verify the
// verdicts. bundles.go makes that, and clean.go then deletes what is no longer needed.

// An archiver closes each epoch. It gets certificates for the verdicts, and then for the bundle.
type archiver struct {
	*base
	decider *decider
	bundler *bundler
	counts  *rules.VoteCountCache
}

func (a *archiver) start(t *tasks) {
	t.repeat("ending challenges", rules.TickEvery, a.endChallenges())
	t.repeat("archiving", rules.TickEvery, a.archive())
}

// endChallenges returns the task that proposes verdicts for the challenges on which two checkers agree.
func (a *archiver) endChallenges() task {
	var due wait
	return func(ctx context.Context, state rules.State) error {
		itsTurn := false
		for _, slot := range state.OpenSlots() {
			if slot.Matter != evidence.Endings {
				continue
			}
			endings := a.counts.Get(state, slot.Epoch).Endings
			if len(endings) == 0 {
				continue
			}
			if !itsTurn && !due.isOver(slot, a.decider.turn(lastSealer(state))) {
				break
			}
			itsTurn = true // for the whole of a backlog
			if err := a.decider.decide(ctx, slot, endings.Marshal()); err != nil {
				return err
			}
		}
		return nil
	}
}

// awaitEndings waits for the verdicts that a state's votes have made due, in the epochs from first to last: two equal
// votes and no verdict would puzzle a reader. It does not wait for later votes, since on a busy site some verdict is
// always due. Nor does it wait long, since a liar may stall a slot.
func (a *archiver) awaitEndings(ctx context.Context, asked rules.State, first, last uint64) rules.State {
	ctx, cancel := context.WithTimeout(ctx, 2*takeOver)
	defer cancel()
	state := asked
	for _, slot := range asked.OpenSlots() {
		if slot.Matter == evidence.Endings && first <= slot.Epoch && slot.Epoch <= last {
			due := a.counts.Get(asked, slot.Epoch).Endings
			state, _ = a.await(ctx, state, func(state rules.State) bool { return state.HasEnded(slot.Epoch, due) })
		}
	}
	return state
}

// chunkSize keeps every blob and message well inside the limits, however many samples there are.
const chunkSize = 4 << 20

// archive returns the task that proposes each epoch's bundle. The bundle is stored first, and its blobs are never deleted.
// So after a failure the task proposes the same one again, unless an amendment or an ending has come.
func (a *archiver) archive() task {
	var due wait
	var proposed struct {
		endings evidence.Slot // the next of its epoch
		data    []byte
		*evidence.Bundle
	}
	return func(ctx context.Context, state rules.State) error {
		for ; ; state = a.local() {
			slot, last := state.NextSlot(evidence.Archive, 0), cmp.Or(state.Archive(state.LastArchived()), new(rules.Archive))
			count, turn := a.counts.Get(state, slot.Epoch), a.decider.turn(last.Summary.Signer)
			if turn > 0 { // The other replica needs time to make the bundle, and each of the rest to verify it.
				turn += 2*takeOver + time.Duration(count.Challenges)*time.Millisecond
			}
			if !state.MayArchive(slot.Epoch, count) || !state.HasEverySeal() || !due.isOver(slot, turn) {
				return nil
			}
			endings := state.NextSlot(evidence.Endings, slot.Epoch)
			if proposed.endings != endings || uint64(len(proposed.Amendments)) != state.AmendmentCount() {
				bundle, err := a.bundler.bundleSoFar(ctx, state, slot.Epoch)
				if err != nil {
					return err
				}
				proposed.endings, proposed.data, proposed.Bundle = endings, bundle.Pack(), bundle
			}
			failpoint.At("freeze")
			chunks, err := a.lanes.PutBlobs(ctx, lanes.Permanent, slices.Collect(slices.Chunk(proposed.data, chunkSize))...)
			if err != nil {
				return err
			}
			failpoint.At("archive")
			if err := a.decider.decide(ctx, slot, state.ProposeArchive(proposed.Bundle, chunks)); err != nil {
				sleep.For(ctx, takeOver)
				return err
			}
			proposed.data, proposed.Bundle = nil, nil
		}
	}
}
