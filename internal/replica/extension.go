package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// An extender keeps the links in service while the seal waits for absent nodes. rules/extension.go has the rules.
type extender struct {
	*base
	guard     *guard
	stopwatch *rules.Stopwatch

	latest atomic.Pointer[signedExtension]
}

type signedExtension struct {
	wire.Extension
	encoded []byte
	seen    time.Time // when the seal was last waiting
}

func (e *extender) start(t *tasks) { t.repeat("extending service", rules.TickEvery, e.extend()) }

// extend returns the task that notices when the seal is waiting for absent nodes. Every seal waits for a moment, so a node
// counts as absent only once a running one would have been heard.
func (e *extender) extend() task {
	var waited time.Duration
	return func(_ context.Context, state rules.State) error {
		waits := e.guard.sealWaits(state)
		isPresent := func(w recovery.Wait) bool { return !w.Reason.IsAbsence() }
		if len(waits) == 0 || slices.ContainsFunc(waits, isPresent) {
			waited = 0
			if last := e.latest.Load(); last != nil { // The operator must not be told to call a party whose node is back.
				e.say(last.Epoch, nil, last.seen)
			}
			return nil
		}
		waited += rules.TickEvery
		if state.DoubtsItsDisk() { // The wait began with the cold start.
			waited = e.guard.view(state).Waited
		}
		if state.LacksAReplica() { // It was awaited for so long before this one caught up.
			waited = max(waited, replicaWait)
		}
		if waited >= recovery.ReminderWait && !state.AwaitsReminders() {
			e.extendFor(state, waits)
		}
		return nil
	}
}

// extendFor moves the open epoch's limit on, and signs the word of that for the taps.
func (e *extender) extendFor(state rules.State, waits []recovery.Wait) {
	epoch, awaited := state.LastSealed()+1, recovery.Names(waits)
	needsInspection := slices.ContainsFunc(waits, func(w recovery.Wait) bool {
		n, _ := state.Accord.Directory().Node(w.Node)
		return n.Role != wire.Tap && !n.Role.Inside() && w.Reason != recovery.LacksThePledge // The taps can hold that too.
	})
	if change := state.Extend(e.epochAge(state), !needsInspection); len(change.Put) > 0 {
		e.change(func(rules.State) kv.Txn { return change })
	}
	stuck := !e.guard.mayReveal(state) || e.guard.checkPledgeHeld(state) != nil
	if stuck && e.stopwatch.OpeningIsHeld(e.uptime()) { // Rule 6 of rules/deadline.go.
		e.change(func(state rules.State) kv.Txn { return state.NoteNoRoom(0) })
	}
	e.say(epoch, awaited, time.Now())
}

// say replaces this replica's word, which it signs only if that has changed.
func (e *extender) say(epoch uint64, awaited []string, seen time.Time) {
	word := signedExtension{Extension: wire.Extension{Epoch: epoch, Awaited: awaited}}
	if last := e.latest.Load(); last != nil && last.Epoch == epoch && slices.Equal(last.Awaited, awaited) {
		word = *last
	} else {
		e.sign(&word.Extension)
		word.encoded = wire.Marshal(&word.Extension)
	}
	word.seen = seen
	e.latest.Store(&word)
}

// word returns this replica's encoded [wire.Extension] of the open epoch, or nil. Like the limit, it outlasts the wait.
func (e *extender) word(state rules.State) []byte {
	last := e.latest.Load()
	if last == nil || last.Epoch != state.LastSealed()+1 || time.Since(last.seen) > state.OpenPolicy().Overdue.Duration {
		return nil
	}
	return last.encoded
}

// checkSealed returns an error if the open epoch is older than a limit.
func (e *extender) checkSealed(state rules.State, limit time.Duration) error {
	if e.epochAge(state) <= limit {
		return nil
	}
	overdue := fmt.Errorf("the seal of epoch %d is overdue", state.LastSealed()+1)
	if e.epochAge(state) <= state.ServiceLimitOf(state.LastSealed()+1) {
		overdue = fmt.Errorf("%w, though the links go on for now", overdue)
	}
	return errors.Join(overdue, e.guard.checkNoDoubt(state), e.guard.checkPledgeHeld(state))
}
