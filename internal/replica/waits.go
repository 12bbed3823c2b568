package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file asks package recovery whom this replica waits for, and puts the answer into words.

// A hearing is what a replica has heard since its cold start, or since the process began. It is safe for concurrent use.
type hearing struct {
	mu      sync.Mutex
	words   map[string]recovery.Word
	copied  map[string]time.Time // when each office's and checker's copies of recent facts were last up to date
	changed sleep.Signal
	since   time.Time // when the replica could first take reminders, or zero
}

func newHearing() *hearing {
	return &hearing{words: map[string]recovery.Word{}, copied: map[string]time.Time{}}
}

// said returns what a node's last reminder has shown.
func (h *hearing) said(name string) recovery.Word {
	h.mu.Lock()
	defer h.mu.Unlock()
	word := h.words[name]
	word.InTouch = isRecent(h.copied[name])
	return word
}

// isRecent reports whether a running node could have sent its last reminder at that time.
func isRecent(at time.Time) bool { return time.Since(at) < recovery.ReminderWait }

// anyInTouch reports whether some office or checker is [recovery.Word.InTouch].
func (h *hearing) anyInTouch() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(h.copied)), isRecent)
}

// note keeps the word of a node that has found nothing missing, and reports whether that is its first.
func (h *hearing) note(name string, word recovery.Word) (first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.words[name]
	word.Heard, word.Synced = true, max(word.Synced, last.Synced) // A listing may begin again.
	h.words[name] = word
	if word.InTouch {
		h.copied[name] = time.Now()
	}
	h.changed.Broadcast()
	return !last.Heard
}

// next returns a channel that is closed at the next note.
func (h *hearing) next() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.changed.Next()
}

// begin starts the clock of [hearing.waited].
func (h *hearing) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.since = time.Now()
}

func (h *hearing) waited() (_ time.Duration, begun bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.since.IsZero() {
		return 0, false
	}
	return time.Since(h.since), true
}

// waits returns the nodes that hold up an action. It is the one place that asks the table, and is cheap while the replica
// is in no doubt. A caller that knows more than the store and the reminders do may adjust the view.
func (g *guard) waits(state rules.State, a recovery.Action, adjust ...func(*recovery.View)) []recovery.Wait {
	if notes := state.RecoveryNotes(); !notes.MayWait(a) {
		return nil
	}
	heard := g.heard.Load()
	v := state.Recovery(heard.said, g.laneSize)
	v.Waited, _ = heard.waited()
	for _, change := range adjust {
		change(v)
	}
	return v.Waits(a)
}

// awaitWords is like waits, but returns only once nothing holds up the action, or ctx has ended.
func (g *guard) awaitWords(ctx context.Context, a recovery.Action, adjust ...func(*recovery.View)) []recovery.Wait {
	for {
		heard := g.heard.Load().next()
		waits := g.waits(g.local(), a, adjust...)
		if len(waits) == 0 || ctx.Err() != nil {
			return waits
		}
		select {
		case <-heard:
		case <-time.After(rules.TickEvery / 4): // Some waits end with time.
		case <-ctx.Done():
		}
	}
}

// check returns an error while a cold start holds up [recovery.Answer], [recovery.Audit] or [recovery.Seal]. A wait is over
// only once [guard.endWaitIfOver] has noted that.
func (g *guard) check(state rules.State, a recovery.Action) error {
	if err := waitError(g.waits(state, a)); err != nil {
		return err
	}
	if state.AwaitsReminders() || a == recovery.Seal && state.DoubtsItsDisk() {
		return errors.New("most replicas have restarted together, and this one is about to go on")
	}
	return nil
}

// checkMayDecide returns an error unless this replica may endorse or cosign a value for a slot.
//
// An amendment that gives up an awaited node must get through the wait. Its slot may already have a seal that was half
// decided when the replicas stopped. That seal is finished only once amendments have given up every awaited node, since
// any other may remember a rival.
func (g *guard) checkMayDecide(state rules.State, slot evidence.Slot, value []byte) error {
	action := recovery.Audit
	if slot.Matter == evidence.Chain {
		action = recovery.Seal
	}
	err := g.check(state, action)
	if err == nil {
		return nil
	}
	waits, freed := g.waits(state, action), g.freed.Load()
	if freed == nil || freed.slot != slot {
		freed = &freedSlot{slot: slot}
	}
	given, passes := state.GivenUp(slot, value, waits)
	if len(given) > 0 {
		freed = &freedSlot{slot, slices.Compact(slices.Sorted(slices.Values(slices.Concat(freed.givenUp, given))))}
		g.freed.Store(freed)
	}
	if passes {
		return nil
	}
	if left := slices.DeleteFunc(waits, func(w recovery.Wait) bool { return slices.Contains(freed.givenUp, w.Node) }); freed.givenUp != nil {
		err = waitError(left)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", rules.ErrNotYet, err)
	}
	return nil
}

// A freedSlot is one for which amendments have been proposed that give up some awaited nodes. It is never changed.
type freedSlot struct {
	slot    evidence.Slot
	givenUp []string
}

// checkTimeMayRun returns an error while ledger time must stand still. A freed slot needs it for its ballots.
func (g *guard) checkTimeMayRun(state rules.State) error {
	if freed := g.freed.Load(); freed != nil && !state.IsDecided(freed.slot) {
		return nil
	}
	return g.check(state, recovery.Audit)
}

// awaited returns the nodes for whose absence this replica publishes no seal, or none.
func (g *guard) awaited(state rules.State) []recovery.Wait {
	waits := g.waits(state, recovery.Seal)
	if len(waits) == 0 && !g.heard.Load().anyInTouch() { // Otherwise a pledge takes only a moment.
		waits = g.waits(state, recovery.Cosign)
	}
	if held := g.unconfirmed.Load(); len(waits) == 0 && held != nil && held.epoch > state.LastSealed() {
		return held.waits
	}
	return waits
}

// A heldSeal is one that this replica could not propose.
type heldSeal struct {
	epoch uint64
	waits []recovery.Wait
}

// awaits reports whether a node is one of those. The name "" stands for any node.
func (g *guard) awaits(name string) bool {
	return slices.ContainsFunc(g.awaited(g.local()), func(w recovery.Wait) bool { return name == "" || w.Node == name })
}

// waitError names the nodes that hold up an action, and says what to do. It returns nil if there are none.
func waitError(waits []recovery.Wait) error {
	if len(waits) == 0 {
		return nil
	}
	waits = slices.Clone(waits)
	for i, w := range waits {
		switch w.Reason {
		case recovery.AsksWitnesses:
			waits[i].Node = "the witnesses of " + w.Node
		case recovery.WitnessIsAhead:
			waits[i].Node += " (whose witness holds an epoch that the replicas lack; if that is false, restart the office without it)"
		}
	}
	names := strings.Join(recovery.Names(waits), ", ")
	switch waits[0].Reason {
	case recovery.LacksThePledge:
		return fmt.Errorf("nothing is decided until an office or a checker answers: start one of %s", names)
	case recovery.MayKnowOfASnapshot:
		return fmt.Errorf("a replica is absent, so the seal waits to hear from %s: start that replica, or enough of those for two to run", names)
	case recovery.NobodyHasACopy:
		return fmt.Errorf("it is saved, but not confirmed until an office or a checker has a copy: start one of %s, or mend its disk", names)
	}
	return fmt.Errorf("most replicas have restarted together, and their disks may be old copies: waiting to hear from %s: "+
		"start each, on an empty folder if its disk is lost, or replace its key if that is gone", names)
}

// endWaitIfOver notes on the disk which of a cold start's waits are over, so that no later silence brings them back.
func (g *guard) endWaitIfOver() {
	if state := g.local(); state.AwaitsReminders() && len(g.waits(state, recovery.Answer)) == 0 {
		g.change(func(rules.State) kv.Txn { return rules.EndWait() })
	}
	if state := g.local(); state.DoubtsItsDisk() && len(g.waits(state, recovery.Seal)) == 0 {
		g.endDoubt()
	}
}

// endDoubt first measures any loss, so that its epoch cannot pass.
func (g *guard) endDoubt() {
	size, err := g.sureSizes() // Only what an absent replica may have brought needs them.
	if (err == nil || !g.local().LacksAReplica()) && g.settleOwed() == nil {
		g.change(func(state rules.State) kv.Txn { return state.EndDoubt(size) })
	}
}

// followTheOthers is the task that ends this replica's doubt once a majority has none. They may have heard from a node that
// has died since. They go on whatever this one does, so its waiting would only leave them no replica to spare.
func (c companion) followTheOthers(ctx context.Context, state rules.State) error {
	if !state.DoubtsItsDisk() || c.guard.checkReady() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	sure, _ := fromEach(c.others(), func(name string) (bool, error) { return c.isSure(ctx, name), nil })
	if len(slices.DeleteFunc(sure, func(is bool) bool { return !is })) >= state.Accord.Majority() {
		c.guard.endDoubt()
	}
	return nil
}

// isSure copies another replica's facts, and reports whether it is in no doubt. One that is still catching up has yet to
// note its doubt, so the same process must have caught up before its notes are read.
func (c companion) isSure(ctx context.Context, name string) bool {
	before, err := c.copier.copyPeer(ctx, name, 0)
	if err != nil || before == 0 {
		return false
	}
	notes, _ := askColdNotes(ctx, c.dial(name))
	after, err := c.copier.copyPeer(ctx, name, 0)
	return notes.IsSure() && err == nil && after == before
}
