package rules_test

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// TestScenarios runs the files in testdata. Each holds commands, and after "----" the output that each must give.
// The output is what the command changed in the ledger, with the ledger time. The methods of scenario document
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
	args    []datadriven.CmdArg  // of the present command
	out     strings.Builder      // of the present command
	shown   rules.State          // the state up to which changes have been printed
	delayed map[string][]kv.Txn  // transactions that are on their way to the ledger, by name
	found   map[audit.Topic]bool // the findings that have been printed
}

func (s *scenario) run(t *testing.T, d *datadriven.TestData) string {
	command, ok := map[string]func(){
		"start": func() { s.start(t) }, "wait": s.wait, "tick": s.tick, "deliver": s.deliver,
		"open": s.open, "serve": s.serve, "crash": s.crash, "locate": s.locate,
		"seal": s.seal, "forge-seal": s.forgeSeal, "cosign": s.cosign, "publish": s.publish,
		"draw": s.draw, "reveal": s.reveal, "judge": s.judge, "deadlines": s.deadlines,
		"vote": s.vote, "archive": s.archive, "keys": s.keys,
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
func (s *scenario) lane() audit.LaneID {
	tap := s.text("tap", "tap-0")
	return audit.LaneID{Tap: tap, Number: s.number("lane", s.State().LatestLane(tap))}
}

func seconds(d time.Duration) string { return strconv.FormatFloat(d.Seconds(), 'f', -1, 64) + "s" }

func (s *scenario) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%s: %s\n", seconds(s.State().Now()), fmt.Sprintf(format, args...))
}

// printChanges prints what has happened in the ledger since the last call.
func (s *scenario) printChanges() {
	before, now := s.shown, s.State()
	s.shown = now
	opened, missed := map[uint64][]uint32{}, map[uint64][]uint32{}
	for e := range now.View.Since(before.View.Revision()) {
		switch f, _ := audit.ParseFact(e.Value); f := f.(type) {
		case *audit.LaneClaim:
			s.printf("lane %s is open", f.Lane)
		case *audit.Seal:
			s.printSeal(f)
		case *audit.Cosignature:
			s.printf("%s cosigns epoch %d", f.Signer, f.Epoch)
		case *audit.Draw:
			s.printf("epoch %d is drawn: %d challenges, due at %s", f.Epoch, now.ChallengeCount(f.Epoch), seconds(f.Due))
		case *audit.Reveal:
			if f.Missed() {
				missed[f.Epoch] = append(missed[f.Epoch], f.Index)
			} else {
				opened[f.Epoch] = append(opened[f.Epoch], f.Index)
			}
		case *audit.Summary:
			s.printf("epoch %d is archived", f.Epoch)
		}
	}
	for epoch := now.LastFrozen() + 1; epoch <= now.LastDrawn(); epoch++ {
		if len(opened[epoch]) > 0 {
			s.printf("epoch %d has openings for %v", epoch, opened[epoch])
		}
		if now.Unrevealed(epoch) > 0 && now.DeadlinePassed(epoch) && !before.DeadlinePassed(epoch) {
			s.printf("the deadline of epoch %d has passed", epoch)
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
	for epoch := before.LastPublished() + 1; epoch <= now.LastPublished(); epoch++ {
		s.printf("epoch %d is published", epoch)
	}
	for epoch := before.LastForgotten() + 1; epoch <= now.LastForgotten(); epoch++ {
		s.printf("epoch %d is forgotten", epoch)
	}
	if was, is := before.StalledEpoch(0), now.StalledEpoch(0); is != was && is > 0 {
		s.printf("SERVICE STOPS because of epoch %d", is)
	} else if is != was {
		s.printf("service resumes")
	}
}

func (s *scenario) printSeal(seal *audit.Seal) {
	s.printf("epoch %d is sealed: length %s, %d samples", seal.Epoch, seconds(seal.Length), seal.SampleCount(s.Accord))
	for _, e := range seal.Cut {
		closed := ""
		if e.Closed {
			closed = ", and closed"
		}
		fmt.Fprintf(&s.out, "  lane %s: records [%d, %d)%s\n", e.Head.Lane, e.FromSize, e.Head.Size, closed)
	}
}

// propose commits transactions. If the command has delay=NAME, they are instead kept for "deliver NAME",
// as if the replica had been paused just after it ran the rule.
func (s *scenario) propose(txns ...kv.Txn) {
	if name := s.text("delay", ""); name != "" {
		s.delayed[name] = txns
		s.printf("%q is on its way to the ledger", name)
		return
	}
	s.Commit(txns...)
}

// deliver NAME
//
// commits transactions that were delayed. It may be repeated.
func (s *scenario) deliver() {
	name := s.args[0].Key
	for _, result := range s.Commit(s.delayed[name]...) {
		if !result.OK {
			s.printf("%q fails its condition on %s", name, result.Conflict.Key)
		}
	}
}

// start [replicas=3] [taps=1] [epoch=60s] [samples=4] [deadline=100s] [overdue=180s]
//
// begins a new ledger at time 0, with a lane open for tap-0.
func (s *scenario) start(t *testing.T) {
	s.World = &rulestest.World{T: t}
	policy := accord.DefaultPolicy(s.duration("epoch", time.Minute), uint32(s.number("samples", 4)), s.duration("deadline", 100*time.Second))
	policy.Overdue.Duration = s.duration("overdue", 3*time.Minute)
	counts := nodetest.Counts{audit.Replica: int(s.number("replicas", 3)), audit.Tap: int(s.number("taps", 1))}
	s.World = rulestest.Of(t, nodetest.New(t, counts, func(terms *audit.Terms) { terms.Policy = policy }))
	s.shown, s.delayed = s.State(), map[string][]kv.Txn{}
	s.found = map[audit.Topic]bool{}
	s.StartObservers()
	s.Open("tap-0")
}

// wait until=TIME [no-standby] [no-room-from=EPOCH] [unattended]
//
// moves ledger time on a second at a time. After each second the coordinator watches the lanes, and judges.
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
			s.Commit(s.State().RecordNoRoom(s.number("no-room-from", 0), s.State().Now()+step)...)
		}
		s.Skip(step)
		s.Listen()
		s.judge()
		s.printChanges()
	}
}

// tick by=REPLICA elapsed=DURATION [latency=0s] [delay=NAME]
//
// writes one tick, for a replica that saw the last one that long ago in real time.
func (s *scenario) tick() {
	length := rules.TickLength(s.duration("elapsed", 0), s.duration("latency", 0))
	s.propose(s.State().NextTick(s.text("by", ""), length))
	if !s.has("delay") {
		s.printf("%s is the coordinator", s.State().Coordinator())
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
	s.propose(s.ProposeSeal(s.duration("age", s.Accord.Policy.Epoch.Duration), s.duration("previous-age", 0)))
}

// forge-seal (drop-lane | skip-record | other-parent | hide | close-unfenced | own-word)
//
// has a faulty replica write a seal that does not continue the last one, or that its reports do not call for.
func (s *scenario) forgeSeal() {
	state := s.State()
	last, id := state.Seal(state.LastSealed()), s.lane()
	from := rules.HeadIn(last, id)
	seal := &audit.Seal{Epoch: last.Epoch + 1, Previous: last.Root(), Earlier: last.Next().Earlier, Length: last.Length}
	if s.has("skip-record") {
		from = s.HeadAt(id, from.Size+1)
	}
	if s.has("other-parent") {
		seal.Previous[0]++
	}
	if !s.has("drop-lane") {
		seal.Cut = []audit.Entry{{Head: s.Head(id), FromSize: from.Size, From: from.Counters.Totals}}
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
	s.Commit(state.ForceSeal(seal))
}

// cosign by=(REPLICA, ...)
//
// has each replica check and cosign the seals that it has not.
func (s *scenario) cosign() {
	replicas, _ := s.values("by")
	for _, name := range replicas {
		err := s.TryCosign(name)
		s.printChanges()
		if err != nil {
			s.printf("%s: %v", name, err)
		}
	}
}

// publish [epochs=1] [age=EPOCH] [empty]
//
// is short for serve, seal and cosign, for the scenarios that are about what comes later.
func (s *scenario) publish() {
	for range s.number("epochs", 1) {
		if !s.has("empty") {
			s.Lanes[s.lane()].Add(1)
		}
		s.seal()
		s.Cosign("replica-0", "replica-1")
		s.shown = s.State()
		s.printf("epoch %d is published", s.State().LastPublished())
	}
}

// draw [epoch=NEXT] [delay=NAME]
//
// has the office ask for a draw.
func (s *scenario) draw() {
	epoch := s.number("epoch", s.State().LastDrawn()+1)
	if s.has("delay") {
		d := s.OfficeDraw(epoch)
		picked, err := s.State().AdmitDraw(d)
		must(s.T, err)
		s.propose(s.State().RecordDraw(*d, picked, nil))
	} else if err := s.Draw(epoch); err != nil {
		s.printf("refused: %v", err)
	}
}

// reveal [epoch=1] index=(INDEX, ...) [unnoticed] [delay=NAME]
//
// has a tap offer openings. The coordinator then judges at once, unless they are to go unnoticed for now.
func (s *scenario) reveal() {
	indexes, _ := s.values("index")
	for _, index := range indexes {
		blob := []byte("opening")
		r := &audit.Reveal{Epoch: s.number("epoch", 1), Index: uint32(s.parseNumber(index)), Blob: sha256.Sum256(blob)}
		s.SignAs(r, "tap-0")
		_, txn, err := s.State().Admit(rules.Offer{Caller: "tap-0", Data: audit.Marshal(r), Blobs: rules.NewBlobSet(blob)})
		if err != nil {
			s.printf("refused: %v", err)
			return
		}
		if txn != nil {
			s.propose(*txn)
		}
	}
	if !s.has("unnoticed") && !s.has("delay") {
		s.judge()
	}
}

// judge [no-standby] [delay=NAME]
//
// is one round of the coordinator's: it enforces deadlines.
// Before it, a majority signs the lapses that are due, unless no tap is standing by.
func (s *scenario) judge() {
	if !s.has("no-standby") {
		s.SignLapses()
	}
	s.propose(s.State().EnforceDeadlines()...)
}

// deadlines
//
// prints the deadline of each epoch that lacks openings.
func (s *scenario) deadlines() {
	state := s.State()
	for epoch := state.LastFrozen() + 1; epoch <= state.LastDrawn(); epoch++ {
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
	s.VoteAll(s.number("epoch", 1), audit.Replayed, 0, 1, 2)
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
	s.VoteAll(epoch, audit.Replayed, 0, 1, 2)
	s.Archive(epoch)
	s.Commit(s.State().Forget()...)
}

// keys
//
// prints every key in the ledger. Values are printed too, unless they hold a signature and so differ from run to run.
func (s *scenario) keys() {
	for e := range s.View.Range("", "") {
		if _, err := audit.ParseFact(e.Value); err == nil {
			fmt.Fprintf(&s.out, "%s (a fact)\n", e.Key)
		} else {
			fmt.Fprintf(&s.out, "%s = %x\n", e.Key, e.Value)
		}
	}
}
