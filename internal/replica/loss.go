package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Once a majority of the replicas' disks is lost, nobody knows which epochs were published, or with which roots. The
// replicas must then never publish again under this accord, or an epoch could get a second root.
//
// Replicas can see for themselves that disks are empty or damaged. They cannot see that a majority were restored from old copies,
// so other nodes remind them of what a majority has signed (remind.go). A replica which finds that a majority knows
// nothing of that marks its own store, and stops for good.
//
// That can only follow a cold start, in which too few replicas kept running to vouch for the disks. Package recovery
// says whom a replica then waits for.

const lossRemedy = `if the accord is new, stop each replica, empty its data folder and run "tapseal genesis"; otherwise put back the replicas' own disks, ` +
	`never older copies, or have the office and the operator accept the loss with "tapseal loss" (see docs/operate/replicas.md)`

// A guard says whether this replica's disk can be trusted enough to count in a majority, and to publish.
type guard struct {
	*base
	heard    atomic.Pointer[hearing] // replaced at a cold start
	bookmark atomic.Pointer[bookmark]
	freed    atomic.Pointer[freedSlot] // see [guard.checkMayDecide]

	shown   atomic.Uint64 // a revision up to which an office or a checker has had copies
	showing sharedCall

	unconfirmed atomic.Pointer[heldSeal] // by the last attempt of [reminders.confirmCurrent], or nil

	exposed      sync.Map      // the lanes whose taps have said, since the last bookmark, that their disks are failing
	newlyExposed chan struct{} // rung if that bookmark does not say so
}

func newGuard(b *base) *guard {
	g := &guard{base: b, newlyExposed: make(chan struct{}, 1)}
	g.heard.Store(newHearing())
	g.bookmark.Store(&bookmark{replaced: make(chan struct{})})
	return g
}

// checkReady returns an error unless this replica may count in a majority.
func (g *guard) checkReady() error {
	return cmp.Or(g.lost(), g.lanes.Err(), g.check(g.local(), recovery.Answer))
}

// checkMaySign is like checkReady, and also returns an error once an amendment has retired this replica's key.
func (g *guard) checkMaySign() error { return cmp.Or(g.checkReady(), context.Cause(g.self.Current())) }

// fitToKeepTime returns an error unless this replica could archive an epoch, and has copied the facts that say how far ledger
// time had come. That time stands still unless a majority is fit.
func (g *guard) fitToKeepTime() error {
	if !g.local().IsWhole() {
		return lanes.ErrCatchingUp
	}
	return cmp.Or(g.lost(), g.checkTimeMayRun(g.local()), g.lanes.HasRoom(lanes.Permanent))
}

// checkNotRolledBack returns an error if the store records that it was found to be an old copy.
func checkNotRolledBack(state rules.State) error {
	if why, marked := state.RolledBack(); marked {
		return fmt.Errorf(`%w: a majority of the replicas' disks went back in time: %s; `+
			`the office and the operator must accept the loss with "tapseal loss" (see docs/operate/replicas.md)`, quorum.ErrHistoryLost, why)
	}
	return nil
}

// lost returns an error that wraps [quorum.ErrHistoryLost] and says what to do, if this replica knows of a loss.
func (g *guard) lost() error {
	if errors.Is(g.lanes.Err(), lanes.ErrDisksLost) {
		return fmt.Errorf("%w: a majority of the replicas' disks are empty or damaged: %s", quorum.ErrHistoryLost, lossRemedy)
	}
	return checkNotRolledBack(g.local())
}

// halted is like lost, but also returns an error while this replica awaits reminders.
func (g *guard) halted() error { return cmp.Or(g.lost(), g.check(g.local(), recovery.Answer)) }

// inheritColdNotes takes over what this replica's sources have noted about their history, as it catches up.
func (g *guard) inheritColdNotes(ctx context.Context, sources []string) error {
	notes := make([]rules.ColdNotes, len(sources))
	for i, name := range sources {
		var err error
		if notes[i], err = askColdNotes(ctx, g.dial(name)); err != nil {
			return fmt.Errorf("copying the notes of %s: %v", name, err)
		}
	}
	g.change(
		func(state rules.State) kv.Txn { return state.JoinFounding(notes, rand.Uint64()|1) },
		func(state rules.State) kv.Txn { return state.Inherit(notes) },
		func(state rules.State) kv.Txn { return state.NotePresent(append(sources, g.self.Name)...) },
	)
	return nil
}

// learnColdNotes is like inheritColdNotes, for a replica that is running. It may have been cut off while the others had a cold start.
func (g *guard) learnColdNotes(ctx context.Context) error {
	notes, err := quorum.FromMajority(ctx, quorum.New(g.self), func(ctx context.Context, replica *quorum.Client) (rules.ColdNotes, error) {
		return quorum.Call(ctx, replica, askColdNotes)
	})
	if err == nil {
		g.change(
			func(state rules.State) kv.Txn { return state.Inherit(notes) },
			func(state rules.State) kv.Txn { return state.NotePresent(g.self.Name) },
		)
	}
	return err
}

func askColdNotes(ctx context.Context, replica pb.ReplicaClient) (notes rules.ColdNotes, _ error) {
	reply, err := replica.Saved(ctx, &pb.Cursor{ColdNotes: true})
	if err != nil || canon.Decode(reply.ColdNotes, notes.Code) != nil {
		return rules.ColdNotes{}, err
	}
	return notes, nil
}

func (g *guard) recordRollback(why string) error {
	g.change(func(rules.State) kv.Txn { return rules.RecordRollback(why) })
	return errors.Join(g.lost(), g.store.Sync())
}
