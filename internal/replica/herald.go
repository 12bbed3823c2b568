package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A herald tells the taps for whom the seal is waiting. The operator cannot ask the replicas, and must know whom to call.
type herald struct {
	*base
	guard     *guard
	stopwatch *rules.Stopwatch

	latest atomic.Pointer[signedWord] // nil unless the seal is waiting
}

type signedWord struct {
	wire.Extension
	encoded []byte
}

func (h *herald) start(t *tasks) { t.repeat("naming awaited nodes", rules.TickEvery, h.announce()) }

// announce returns the task that notices when the seal is waiting. Every seal waits for a moment, so a node counts as
// absent only once a running one would have been heard.
func (h *herald) announce() task {
	var waited time.Duration
	return func(_ context.Context, state rules.State) error {
		waits := h.guard.awaited(state)
		waited += rules.TickEvery
		if len(waits) == 0 {
			waited = 0
		}
		if waited < recovery.ReminderWait {
			h.latest.Store(nil)
			return nil
		}
		if waits[0].Reason == recovery.LacksThePledge && h.stopwatch.OpeningIsHeld(h.uptime()) { // Rule 6 of rules/deadline.go.
			h.change(func(state rules.State) kv.Txn { return state.NoteNoRoom(0) })
		}
		word := &signedWord{Extension: wire.Extension{Epoch: state.LastSealed() + 1, Awaited: recovery.Names(waits)}}
		if last := h.latest.Load(); last == nil || last.Epoch != word.Epoch || !slices.Equal(last.Awaited, word.Awaited) {
			h.sign(&word.Extension)
			word.encoded = wire.Marshal(&word.Extension)
			h.latest.Store(word)
		}
		return nil
	}
}

// word returns this replica's encoded [wire.Extension], or nil.
func (h *herald) word() []byte {
	if last := h.latest.Load(); last != nil {
		return last.encoded
	}
	return nil
}
