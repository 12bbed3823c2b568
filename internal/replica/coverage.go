package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
)

// Inspectors must be shown all the real time in which a link was not recorded, including that in which the replicas
// were down. So each replica keeps a watch of the open epoch (rules/watcher.go), and together they certify a timesheet
// for each sealed one (rules/timing.go).

// A timekeeper does both.
type timekeeper struct {
	*base
	copier   *copier
	decider  *decider
	observer *rules.Observer
	watcher  *rules.Watcher
}

func (t *timekeeper) start(tasks *tasks) {
	t.watcher.Boot = bootID()
	tasks.repeat("keeping watch", rules.LookEvery, t.keepWatch())
	tasks.repeat("certifying time", rules.TickEvery, t.certifyTime())
}

// saveWatchEvery is how often the open watch is saved. After a crash, about this much more of it counts as down.
const saveWatchEvery = time.Second

// keepWatch returns the task that looks at the lanes, and saves this replica's watches.
func (t *timekeeper) keepWatch() task {
	var saved time.Time
	caughtUp := false
	return func(_ context.Context, state rules.State) error {
		if !caughtUp && t.lanes.Err() == nil {
			// A final watch does not say how far ledger time had come, so the clock must read the open one first.
			state = t.local()
			caughtUp = state.WatchedUntil(t.self.Name, state.Now()) < state.Now()+rules.TickEvery
		}
		if !caughtUp {
			return nil
		}
		sights, err := t.sights(state)
		if err != nil {
			return err
		}
		state = t.local() // Reading the lanes may have taken a while, and the two clocks must be read together.
		now := t.uptime()
		watches := t.watcher.Look(state, now, sights)
		if !state.TimeIsOld && (len(watches) > 0 || time.Since(saved) >= saveWatchEvery) {
			watches, saved = append(watches, t.watcher.Open(state, now)), time.Now()
		}
		var facts []wire.Fact
		for _, w := range watches {
			t.sign(w)
			facts = append(facts, w)
		}
		t.save(facts...) // The task copying syncs them. To wait for a slow disk here would look like being down.
		return nil
	}
}

// sights returns what this replica sees of each tap.
func (t *timekeeper) sights(state rules.State) (map[string]rules.Sight, error) {
	sights := map[string]rules.Sight{}
	for _, tap := range state.Accord.Directory().NamesSince(wire.Tap, state.LastSealed()) {
		s := rules.Sight{Lane: state.LatestLane(tap), Calling: !t.observer.IsAway(tap, t.uptime())}
		if s.Lane > 0 {
			head, err := t.lanes.Head(wire.LaneID{Tap: tap, Number: s.Lane})
			if err != nil {
				return nil, err
			}
			s.Size, s.Credit = head.Size, head.Counters.Credit
		}
		sights[tap] = s
	}
	// A claim alone ends no lane, so a tap may still be writing an earlier one.
	for _, id := range slices.Backward(state.OpenLanes()) {
		if latest := sights[id.Tap]; latest.Size == 0 && id.Number < latest.Lane {
			head, _ := t.lanes.Head(id)
			sights[id.Tap] = rules.Sight{Lane: id.Number, Size: head.Size, Credit: head.Counters.Credit, Calling: latest.Calling}
		}
	}
	return sights, nil
}

// mostUntimed is for how many sealed epochs without a timesheet a reader is given watches.
const mostUntimed = 16

// ownWatches returns this replica's encoded watches of the epochs that have no timesheet, the last of them up to the
// present.
func (t *timekeeper) ownWatches(state rules.State) (encoded [][]byte, _ error) {
	open := t.watcher.Open(t.local(), t.uptime())
	if open == nil {
		return nil, errors.New("this replica has not begun to watch the links")
	}
	t.sign(open)
	for _, w := range append(state.FinalWatches(t.self.Name, mostUntimed), open) {
		encoded = append(encoded, wire.Marshal(w))
	}
	return encoded, nil
}

// certifyTime returns the task that proposes findings' dates and epochs' timesheets.
func (t *timekeeper) certifyTime() task {
	var due wait
	return func(ctx context.Context, state rules.State) (err error) {
		for began := time.Now(); state.LastTimed() < state.LastSealed() || t.observer.HasUndated(); {
			if time.Since(began) > quorum.CallTimeout/2 { // A round that ran out of time would be logged as held up.
				return nil
			}
			turn := t.decider.turn(lastSealer(state))
			if turn <= 0 { // The others can wait for the task copying.
				if state, err = t.copier.fresh(ctx); err != nil {
					return err
				}
			}
			slot := state.NextSlot(evidence.Time, 0)
			timing, awaited := t.observer.NextDating(state), false
			if timing == nil {
				timing, awaited = state.NextTimesheet()
			}
			if awaited {
				turn += takeOver
			}
			if timing == nil && state.BacklogEnd() == 0 || !due.isOver(slot, turn) {
				return nil
			}
			if state.BacklogEnd() > 0 {
				err = t.certifyBacklog(ctx, state)
			} else {
				err = t.decider.decide(ctx, slot, state.WithBacklog(timing))
			}
			if err != nil {
				return err
			}
			// The last sealer may be dead. A replica that has had to take over does not wait again for each further slot.
			state = t.local()
			if state.LastTimed() < state.LastSealed() && !awaited {
				due.slot = state.NextSlot(evidence.Time, 0)
			}
		}
		return nil
	}
}

// certifyBacklog gets a certificate for each timesheet of a state's backlog. Any replica may do so at any time.
func (t *timekeeper) certifyBacklog(ctx context.Context, state rules.State) error {
	request := &ballotpb.Backlog{End: state.BacklogEnd()}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	go func() { // A replica that has the certificates cosigns no more, so a silent one might be awaited in vain.
		t.await(asking, t.local(), func(state rules.State) bool { return state.LastTimed() >= request.End })
		stop()
	}()
	signed, err := fromMajority(asking, state.Accord, 0, func(name string) ([]wire.Signed, error) {
		reply, err := askVoter(ctx, t.decider, name, voter.CosignBacklog, ballotpb.BallotsClient.CosignBacklog, request)
		sheets := state.Backlog(request.End)
		if len(reply.GetSignatures()) != len(sheets) {
			return nil, cmp.Or(err, errors.New("it left some timesheets out"))
		}
		signatures := make([]wire.Signed, len(sheets))
		for i := 0; i < len(sheets) && err == nil; i++ {
			signatures[i], err = rules.SignatureIn(t.self.Accord(), sheets[i], name, reply.Signatures[i])
		}
		return signatures, err
	})
	if err != nil && t.local().LastTimed() < request.End {
		return fmt.Errorf("certifying the timesheets up to epoch %d: %v", request.End, err)
	} else if err != nil {
		return nil
	}
	var certificates []wire.Fact
	for i, sheet := range state.Backlog(request.End) {
		var signatures []wire.Signed
		for _, byOne := range signed {
			signatures = append(signatures, byOne[i])
		}
		certificates = append(certificates, rules.Certify(sheet, signatures))
	}
	t.save(certificates...)
	return t.copier.spread(ctx, t.local())
}

// CosignBacklog follows step 2 in rules/backlog.go.
func (v voter) CosignBacklog(ctx context.Context, req *ballotpb.Backlog) (*ballotpb.Cosignatures, error) {
	state, reply := v.local(), new(ballotpb.Cosignatures)
	err := v.guard.checkMaySign()
	if err == nil && state.BacklogEnd() != req.End {
		state, err = v.copier.fresh(ctx)
	}
	if err == nil {
		err = v.copier.spread(ctx, state)
	}
	if err != nil {
		return nil, toStatus(err)
	}
	for _, sheet := range state.Backlog(req.End) {
		e := sheet.Endorsement()
		v.sign(e)
		reply.Signatures = append(reply.Signatures, e.Signature[:])
	}
	return reply, nil
}
