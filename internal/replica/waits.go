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

	"github.com/tapseal/tapseal/core/sleep"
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

// view returns what the rules of recovery look at.
func (g *guard) view(state rules.State) *recovery.View {
	heard := g.heard.Load()
	v := state.Recovery(heard.said, g.laneSize)
	v.Waited, _ = heard.waited()
	return v
}

// awaitWords returns nil once nothing holds up an action, or else what still does when ctx ends. adjust may change each view.
func (g *guard) awaitWords(ctx context.Context, a recovery.Action, adjust func(*recovery.View)) []recovery.Wait {
	for {
		heard, v := g.heard.Load().next(), g.view(g.local())
		adjust(v)
		waits := v.Waits(a)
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

// sealWaits returns the nodes without which this replica publishes no seal, or none. It is cheap while there are none.
// The replica may be serving meanwhile.
func (g *guard) sealWaits(state rules.State) []recovery.Wait {
	switch {
	case state.AwaitsReminders():
		return g.view(state).Waits(recovery.Serve)
	case state.DoubtsItsDisk():
		return g.view(state).Waits(recovery.Seal)
	case state.IsPledging() && !g.heard.Load().anyInTouch(): // Otherwise that takes only a moment.
		return g.view(state).Waits(recovery.Cosign)
	}
	return nil
}

// awaits reports whether this replica is waiting for a node after a cold start, or for that node's witnesses.
// The name "" stands for any node.
func (g *guard) awaits(name string) bool {
	if state := g.local(); state.AwaitsReminders() || state.DoubtsItsDisk() {
		for _, w := range g.sealWaits(state) {
			if name == "" || w.Node == name {
				return true
			}
		}
	}
	return false
}

// checkReminded returns an error while this replica may count in no majority, for want of some reminders.
func (g *guard) checkReminded(state rules.State) error {
	if !state.AwaitsReminders() {
		return nil
	}
	return fmt.Errorf("most replicas have restarted together, and their disks may be old copies: waiting to hear from %s",
		listWaits(g.view(state), recovery.Serve))
}

// checkNoDoubt returns an error while this replica may publish no seal, for want of some reminders.
func (g *guard) checkNoDoubt(state rules.State) error {
	if !state.DoubtsItsDisk() {
		return nil
	}
	return fmt.Errorf("most replicas have restarted together, so no epoch is sealed until they have heard from %s: "+
		"start each, on an empty folder if its disk is lost", listWaits(g.view(state), recovery.Seal))
}

// listWaits names the nodes that hold up an action, for a person.
func listWaits(v *recovery.View, a recovery.Action) string {
	waits := v.Waits(a)
	for i, w := range waits {
		switch w.Reason {
		case recovery.AsksWitnesses:
			waits[i].Node = "the witnesses of " + w.Node
		case recovery.WitnessIsAhead:
			for _, n := range v.Nodes {
				if n.Name == w.Node {
					waits[i].Node += fmt.Sprintf(" (whose witness holds epoch %d, which the replicas lack; "+
						"if that is false, restart the office without it)", n.Witnessed)
				}
			}
		}
	}
	return strings.Join(recovery.Names(waits), ", ")
}

// endWaitIfOver notes on the disk which of a cold start's waits are over, so that no later silence brings them back.
func (g *guard) endWaitIfOver() {
	if state := g.local(); state.AwaitsReminders() && len(g.view(state).Waits(recovery.Serve)) == 0 {
		g.change(func(rules.State) kv.Txn { return rules.EndWait() })
	}
	if state := g.local(); state.DoubtsItsDisk() && len(g.view(state).Waits(recovery.Seal)) == 0 && g.settleOwed() == nil {
		g.change(rules.State.EndDoubt) // A loss is measured first, so that its epoch cannot pass.
	}
}

// mayReveal reports whether this replica may endorse reveals.
func (g *guard) mayReveal(state rules.State) bool {
	return !state.AwaitsReminders() && (!state.DoubtsItsDisk() || len(g.view(state).Waits(recovery.Reveal)) == 0)
}

// awaitOffices returns nil once the offices have had their chance to show that the disks are old copies.
func (g *guard) awaitOffices(ctx context.Context) error {
	if len(g.awaitWords(ctx, recovery.Extend, func(*recovery.View) {})) > 0 {
		return errors.New("waiting for the office's reminder")
	}
	return nil
}
