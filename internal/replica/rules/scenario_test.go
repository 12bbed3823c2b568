package rules_test

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// TestScenarios runs the files in testdata. Each holds commands, and after "----" the output that each must give.
// The output is what the command changed in the store, with the ledger time. The methods of scenario document
// the commands. To write a scenario, leave the outputs empty, run the test with -rewrite, and check what it fills in.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		datadriven.RunTest(t, path, new(scenario).run)
	})
}

// A scenario is the state of one file as it runs.
type scenario struct {
	*rulestest.World
	args    []datadriven.CmdArg             // of the present command
	out     strings.Builder                 // of the present command
	shown   rules.State                     // the state up to which changes have been printed
	delayed map[string][]rulestest.Proposal // by name
	found   map[evidence.Topic]bool         // the findings that have been printed
}

func (s *scenario) run(t *testing.T, d *datadriven.TestData) string {
	command, ok := map[string]func(){
		"start": func() { s.start(t) }, "wait": s.wait, "deliver": s.deliver,
		"open": s.open, "serve": s.serve, "crash": s.crash, "locate": s.locate,
		"seal": s.seal, "forge-seal": s.forgeSeal, "publish": s.publish,
		"draw": s.draw, "reveal": s.reveal, "judge": s.judge, "deadlines": s.deadlines,
		"vote": s.vote, "archive": s.archive, "keys": s.keys,
		"prepare": func() { s.ballot(rules.Preparing) }, "lock": func() { s.ballot(rules.Locking) },
		"close": s.close, "rejoin": s.rejoin, "rounds": s.rounds,
	}[d.Cmd]
	if !ok {
		d.Fatalf(t, "unknown command %q", d.Cmd)
	}
	s.args = d.CmdArgs
	if s.World != nil {
		s.NoStandby = s.has("no-standby")
	}
	s.out.Reset()
	command()
	s.printChanges()
	if s.out.Len() == 0 {
		return "no change"
	}
	return s.out.String()
}

// values returns the values of the argument name=value or name=(value, value), and whether the command has it.
func (s *scenario) values(name string) ([]string, bool) {
	for _, arg := range s.args {
		if arg.Key == name {
			return arg.Vals, true
		}
	}
	return nil, false
}

func (s *scenario) has(name string) bool {
	_, ok := s.values(name)
	return ok
}

func (s *scenario) text(name, otherwise string) string {
	if values, ok := s.values(name); ok {
		return values[0]
	}
	return otherwise
}

func (s *scenario) parseNumber(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	must(s.T, err)
	return n
}

func (s *scenario) number(name string, otherwise uint64) uint64 {
	return s.parseNumber(s.text(name, fmt.Sprint(otherwise)))
}

func (s *scenario) duration(name string, otherwise time.Duration) time.Duration {
	d, err := time.ParseDuration(s.text(name, otherwise.String()))
	must(s.T, err)
	return d
}

// lane returns the lane named by tap=NAME and lane=NUMBER, which default to tap-0 and its latest.
func (s *scenario) lane() wire.LaneID {
	tap := s.text("tap", "tap-0")
	return wire.LaneID{Tap: tap, Number: s.number("lane", s.State().LatestLane(tap))}
}

func seconds(d time.Duration) string { return strconv.FormatFloat(d.Seconds(), 'f', -1, 64) + "s" }

func (s *scenario) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%s: %s\n", seconds(s.State().Now()), fmt.Sprintf(format, args...))
}

// printChanges prints what has happened since the last call.
func (s *scenario) printChanges() {
	before, now := s.shown, s.State()
	s.shown = now
	opened, missed := map[uint64][]uint32{}, map[uint64][]uint32{}
	for e := range now.View.Since(before.View.Revision()) {
		switch f, _ := evidence.ParseFact(e.Value); f := f.(type) {
		case *wire.LaneClaim:
			s.printf("lane %s is open", f.Lane)
		case *wire.Published:
			s.printSeal(&f.Seal)
		case *wire.Draw:
			s.printf("epoch %d is drawn: %d challenges, due at %s", f.Epoch, now.ChallengeCount(f.Epoch), seconds(f.Due))
		case *wire.Reveal:
			if f.Missed() {
				missed[f.Epoch] = append(missed[f.Epoch], f.Index)
			} else {
				opened[f.Epoch] = append(opened[f.Epoch], f.Index)
			}
		case *evidence.Certificate:
			if f.Decides(evidence.Archive) {
				s.printf("epoch %d is archived", f.Slot.Epoch)
			}
		}
	}
	for epoch := now.LastArchived() + 1; epoch <= now.LastDrawn(); epoch++ {
		if len(opened[epoch]) > 0 {
			s.printf("epoch %d has openings for %v", epoch, opened[epoch])
		}
		if len(missed[epoch]) > 0 {
			s.printf("epoch %d has MISSED %v", epoch, missed[epoch])
		}
	}
	for _, id := range now.OpenLanes() {
		if now.HasGap(id) && !before.HasGap(id) {
			s.printf("lane %s is fenced", id)
		}
	}
	for _, f := range s.Findings() {
		if !s.found[f.Topic()] {
			must(s.T, f.Verify(s.Accord))
			s.printf("FINDING %s about %s, epoch %d", f.Cause, f.Subject, f.Epoch)
		}
		s.found[f.Topic()] = true
	}
	for epoch := before.LastForgotten() + 1; epoch <= now.LastForgotten(); epoch++ {
		s.printf("epoch %d is forgotten", epoch)
	}
	if was, is := before.StalledEpoch(), now.StalledEpoch(); is != was && is > 0 {
		s.printf("SERVICE STOPS because of epoch %d", is)
	} else if is != was {
		s.printf("service resumes")
	}
}

func (s *scenario) printSeal(seal *wire.Seal) {
	s.printf("epoch %d is sealed: length %s, %d samples", seal.Epoch, seconds(seal.Length), seal.SampleCount(s.Accord))
	for _, e := range seal.Cut {
		closed := ""
		if e.Closed {
			closed = ", and closed"
		}
		fmt.Fprintf(&s.out, "  lane %s: records [%d, %d)%s\n", e.Head.Lane, e.FromSize, e.Head.Size, closed)
	}
}

// propose has the replicas decide on proposals. If the command has delay=NAME, they are instead kept for "deliver NAME",
// as if the replica had been paused just after it made them.
func (s *scenario) propose(proposals ...rulestest.Proposal) {
	if name := s.text("delay", ""); name != "" {
		s.delayed[name] = proposals
		s.printf("%q is on its way to the replicas", name)
		return
	}
	for _, p := range proposals {
		if err := s.Decide(p); err != nil {
			s.printf("refused: %v", err)
		}
	}
}

// deliver NAME
//
// has the replicas decide on proposals that were delayed. It may be repeated.
func (s *scenario) deliver() { s.propose(s.delayed[s.args[0].Key]...) }

// start [replicas=3] [taps=1] [epoch=60s] [samples=4] [deadline=100s] [overdue=180s]
//
// begins at time 0, with a lane open for tap-0.
func (s *scenario) start(t *testing.T) {
	s.World = &rulestest.World{T: t}
	policy := accord.DefaultPolicy(s.duration("epoch", time.Minute), uint32(s.number("samples", 4)), s.duration("deadline", 100*time.Second))
	policy.Overdue.Duration = s.duration("overdue", 3*time.Minute)
	counts := nodetest.Counts{wire.Replica: int(s.number("replicas", 3)), wire.Tap: int(s.number("taps", 1))}
	s.World = rulestest.Of(t, nodetest.New(t, counts, func(terms *wire.Terms) { terms.Policy = policy }))
	s.shown, s.delayed = s.State(), map[string][]rulestest.Proposal{}
	s.found = map[evidence.Topic]bool{}
	s.StartObservers()
	s.Open("tap-0")
}

// wait until=TIME [no-standby] [no-room-from=EPOCH] [unattended]
//
// moves ledger time on a second at a time. After each second the replicas watch the lanes, and judge.
// Meanwhile no tap may be standing by, or the replicas may lack room for the blobs of an epoch and all later ones.
// With unattended, time moves on in one step and no rule runs.
func (s *scenario) wait() {
	until := s.duration("until", 0)
	if s.has("unattended") {
		s.Skip(until - s.State().Now())
	}
	for s.State().Now() < until {
		step := min(time.Second, until-s.State().Now())
		if s.has("no-room-from") {
			later := s.State()
			later.Time += step
			s.Commit(later.NoteNoRoom(s.number("no-room-from", 0)))
		}
		s.Skip(step)
		s.Commit(s.State().NoteQueued())
		s.Listen()
		s.judge()
		s.printChanges()
	}
}

// open [tap=tap-0]
//
// claims a tap's next lane, as the tap does each time it starts.
func (s *scenario) open() { s.Open(s.lane().Tap) }

// serve [tap=tap-0] [lane=LATEST] [exchanges=1]
//
// commits two records to a lane for each exchange.
func (s *scenario) serve() {
	lane := s.Lanes[s.lane()]
	lane.Add(int(s.number("exchanges", 1)))
	s.printf("lane %s has %d records", s.lane(), len(lane.Records))
}

// crash [tap=tap-0]
//
// makes a tap fall silent.
func (s *scenario) crash() { s.Kill(s.lane()) }

// locate [tap=tap-0] [lane=LATEST] record=(INDEX, ...)
//
// says which epoch holds each record.
func (s *scenario) locate() {
	indexes, _ := s.values("record")
	for _, index := range indexes {
		var where string
		switch at := s.State().Locate(s.lane(), s.parseNumber(index), s.State().Seal); {
		case at.Unopened:
			where = "in a lane that was never opened"
		case at.ClosedBy > 0:
			where = fmt.Sprint("beyond the end of its lane, which was closed by epoch ", at.ClosedBy)
		case at.Expired:
			where = "expired"
		case at.Unsealed():
			where = "in no seal yet"
		default:
			where = fmt.Sprint("in epoch ", at.Epoch)
		}
		s.printf("record %s is %s", index, where)
	}
}

// seal [age=EPOCH] [previous-age=0s] [delay=NAME]
//
// cuts the lanes and seals the open epoch. The ages are those of [rules.State.BeginReport].
func (s *scenario) seal() {
	s.propose(s.ProposeSeal(s.duration("age", s.Accord.Latest().Policy.Epoch.Duration), s.duration("previous-age", 0)))
}

// forge-seal (drop-lane | skip-record | other-parent | hide | close-unfenced | own-word)
//
// has a faulty replica propose a seal that does not continue the last one, or that its reports do not call for.
func (s *scenario) forgeSeal() {
	state := s.State()
	last, id := state.Seal(state.LastSealed()), s.lane()
	from := rules.HeadIn(last, id)
	seal := &wire.Seal{Epoch: last.Epoch + 1, Previous: last.Root(), Earlier: last.Next().Earlier, Length: last.Length}
	if s.has("skip-record") {
		from = s.HeadAt(id, from.Size+1)
	}
	if s.has("other-parent") {
		seal.Previous[0]++
	}
	if !s.has("drop-lane") {
		seal.Cut = []wire.Entry{{Head: s.Head(id), FromSize: from.Size, From: from.Counters.Totals}}
	}
	s.Justify(seal, last)
	switch {
	case s.has("hide"):
		seal.Cut[0].Head = from
	case s.has("close-unfenced"):
		seal.Cut[0].Closed = true
	case s.has("own-word"):
		seal.Reports = seal.Reports[:1]
	}
	s.SignAs(seal, "replica-0")
	s.propose(rulestest.Proposal{Slot: state.NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)})
}

// publish [epochs=1] [age=EPOCH] [empty]
//
// is short for serve and seal, for the scenarios that are about what comes later.
func (s *scenario) publish() {
	for range s.number("epochs", 1) {
		if !s.has("empty") {
			s.Lanes[s.lane()].Add(1)
		}
		s.seal()
		s.shown = s.State()
		s.printf("epoch %d is published", s.State().LastSealed())
	}
}

// draw [epoch=NEXT]
//
// has the office ask for a draw.
func (s *scenario) draw() {
	if err := s.Draw(s.number("epoch", s.State().LastDrawn()+1)); err != nil {
		s.printf("refused: %v", err)
	}
}

// reveal [epoch=1] index=(INDEX, ...) [delay=NAME]
//
// has a tap offer openings.
func (s *scenario) reveal() {
	var batch evidence.Batch
	epoch, blob := s.number("epoch", 1), []byte("opening")
	indexes, _ := s.values("index")
	for _, index := range indexes {
		r := wire.Reveal{Epoch: epoch, Index: uint32(s.parseNumber(index)), Blob: sha256.Sum256(blob)}
		s.SignAs(&r, "tap-0")
		if err := s.State().AdmitReveal("tap-0", &r, blob); err != nil {
			s.printf("refused: %v", err)
			return
		}
		if s.State().Reveal(epoch, r.Index) == nil {
			batch = append(batch, r)
		}
	}
	if len(batch) > 0 {
		s.propose(s.ProposeBatch(epoch, batch...))
	}
}

// judge [no-standby] [delay=NAME]
//
// has a majority sign the lapses that are due, unless no tap is standing by, and proposes the misses.
func (s *scenario) judge() {
	if !s.has("no-standby") {
		s.propose(s.ProposeMisses()...)
	}
}

// deadlines
//
// prints the deadline of each epoch that lacks openings.
func (s *scenario) deadlines() {
	state := s.State()
	for epoch := state.LastArchived() + 1; epoch <= state.LastDrawn(); epoch++ {
		if lacks := state.Unrevealed(epoch); lacks > 0 {
			s.printf("epoch %d lacks %d, and its deadline is %s", epoch, lacks, seconds(state.Deadline(epoch)))
		} else {
			s.printf("epoch %d is settled", epoch)
		}
	}
}

// vote [epoch=1]
//
// has every checker vote that each of an epoch's openings matched.
func (s *scenario) vote() {
	s.VoteAll(s.number("epoch", 1), evidence.Replayed, 0, 1, 2)
	s.printf("the checkers have voted")
}

// archive
//
// takes the oldest epoch that is not archived through its draw, its openings and its votes, as far
// as it lacks them. It then archives the epoch, and forgets the epochs that have expired.
func (s *scenario) archive() {
	epoch := s.State().LastArchived() + 1
	if epoch > s.State().LastDrawn() {
		must(s.T, s.Draw(epoch))
	}
	s.RevealAll(epoch)
	s.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
	s.Archive(epoch)
	s.Forget()
}

// keys
//
// prints every key in the store. Values are printed too, unless they hold a signature and so differ from run to run.
func (s *scenario) keys() {
	for e := range s.View.Range("", "") {
		if _, err := evidence.ParseFact(e.Value); err == nil {
			fmt.Fprintf(&s.out, "%s (a fact)\n", e.Key)
		} else {
			fmt.Fprintf(&s.out, "%s = %x\n", e.Key, e.Value)
		}
	}
}
