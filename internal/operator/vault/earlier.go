package vault

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

// If a tap restarts while every disk of the operator's is lost or put back on an old copy, no extent is left to say what the
// vaults should hold. But the replicas know each lane's last frame, and the tap passes that on. An empty or old disk lacks
// the last frame if it lacks anything, so a vault reads each such frame once.

const (
	// goneFor is how long a frame must stay gone to be called lost. Its tap may not have heard yet that
	// its epoch is settled.
	goneFor = 5 * time.Second
)

type lastFrame struct {
	lane   wire.LaneID
	record wire.Record // with the fields that a [replicapb.LastFrame] has
}

// frameState is what a vault knows of a lastFrame.
type frameState struct {
	named     time.Time // when its tap last named it
	tried     time.Time // when the last attempt to read it began
	checked   bool      // some attempt has ended
	found     bool
	goneSince time.Time // or zero
	lost      bool
}

// earlierFrames holds the unsettled last frames of the taps' earlier runs. The zero value is ready to use, and it is safe for
// concurrent use.
type earlierFrames struct {
	mu     sync.Mutex
	frames map[lastFrame]frameState
	heard  time.Time // when a tap first gave an answer with the replicas' word in it, or zero
}

// hear takes a tap's answer, or nil.
func (e *earlierFrames) hear(tap string, answer *replicapb.StoredLanes) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.frames == nil {
		e.frames = map[lastFrame]frameState{}
	}
	if answer.GetEarlierKnown() && e.heard.IsZero() {
		e.heard = time.Now()
	}
	for _, named := range answer.GetEarlier() {
		f := lastFrame{wire.LaneID{Tap: tap, Number: named.Lane}, wire.Record{
			Conn: named.Conn, First: named.First, Frame: named.Frame, Totals: wire.Totals{Bytes: named.TotalBytes},
		}}
		copy(f.record.Digest[:], named.Digest)
		state := e.frames[f]
		state.named = time.Now()
		e.frames[f] = state
	}
}

// due forgets the frames that are settled, and returns those that should be read now.
func (e *earlierFrames) due(w *watermarks) (frames []lastFrame) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.frames, func(f lastFrame, _ frameState) bool { return w.covers(f.lane, f.record.Totals.Bytes) })
	for f, state := range e.frames {
		if !state.found && time.Since(state.tried) >= askTapsEvery {
			state.tried = time.Now()
			e.frames[f], frames = state, append(frames, f)
		}
	}
	return frames
}

// note takes the outcome of reading a frame, and reports whether that has only now shown it to be lost. At the time
// needed, no vault can have pruned it.
func (e *earlierFrames) note(f lastFrame, err error, needed time.Time) (newlyLost bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	state := e.frames[f]
	switch {
	case err == nil:
		state = frameState{found: true}
	case !retention.Gone(err): // Peers may still be starting.
	case state.goneSince.IsZero():
		state.goneSince = time.Now()
	case !state.lost && state.named.Sub(state.goneSince) >= goneFor && needed.After(state.goneSince):
		state.lost, newlyLost = true, true
	}
	state.checked = true
	e.frames[f] = state
	return newlyLost
}

// checkedSince returns when a tap first gave the replicas' word. ok says that one has, and that the vault has tried to read every frame.
func (e *earlierFrames) checkedSince() (heard time.Time, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, state := range e.frames {
		if !state.checked {
			return e.heard, false
		}
	}
	return e.heard, !e.heard.IsZero()
}

// count returns how many of the frames are gone from the vaults, and how many of those are lost for certain.
func (e *earlierFrames) count() (gone, lost int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, state := range e.frames {
		if !state.goneSince.IsZero() {
			gone++
		}
		if state.lost {
			lost++
		}
	}
	return gone, lost
}

// goneWereAudited reports whether some watermarks cover every frame that is gone.
func (e *earlierFrames) goneWereAudited(audited *watermarks) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for f, state := range e.frames {
		if !state.goneSince.IsZero() && !audited.covers(f.lane, f.record.Totals.Bytes) {
			return false
		}
	}
	return true
}

// lastNeeded returns a time at which neither this vault nor a peer that answers had pruned a frame, or zero.
func (v *Vault) lastNeeded(f lastFrame) time.Time {
	state := v.repairState.Load()
	knowsAllPruned := !v.uninformed.Load() && v.watermarks.epoch.Load() >= state.PeersReleased
	if !knowsAllPruned || v.watermarks.covers(f.lane, f.record.Totals.Bytes) {
		return time.Time{}
	}
	return state.Began
}

// checkEarlier reads the frames, until ctx ends.
func (v *Vault) checkEarlier(ctx context.Context) {
	for sleep.Beat(ctx, sleep.Tick) {
		for _, f := range v.earlier.due(&v.watermarks) {
			opener := retention.Opener{Timeout: peerTimeout}
			err := opener.ReadFrame(ctx, v.self, f.lane, &f.record)
			if v.earlier.note(f, err, v.lastNeeded(f)) {
				v.self.Log.Error("confirmed data is lost: no vault has a frame that the replicas have recorded", "lane", f.lane)
			}
		}
	}
}
