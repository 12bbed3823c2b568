package rules_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// This file goes on where liar_test.go stops. It takes two published epochs through their draws, reveals, misses and votes,
// while replica-0 lies. The liar leads every round and proposes every batch, so it picks who hears of each, and offers whatever it makes
// up. The store of the trial's World is the liar's, and has every fact. Meanwhile honest replicas and taps restart, and are cut off.
//
// The rules, the stopwatches and every Verify are the real ones. The taps, the vault and the checkers are small models.
// Here the operator opens each challenge at once or never. In liar_timing_test.go it is slow, or late.

const (
	liarName       = "replica-0"
	trialEpochs    = 2
	trialSamples   = 3
	trialDeadline  = 2 * time.Second
	trialStepCount = 80 // of wire.StandbyEvery each
)

// TestSimulationOfChallengesWithALiar requires that an epoch has one set of samples, that the vault stops offering only
// what was revealed, that any verdict which verifies is the true one, and that nobody honest is accused.
func TestSimulationOfChallengesWithALiar(t *testing.T) {
	worlds := trialWorlds(t)
	var reached [evidence.RevealMissed + 1]atomic.Int64
	t.Cleanup(func() {
		match, mismatch, missed := reached[evidence.Match].Load(), reached[evidence.Mismatch].Load(), reached[evidence.RevealMissed].Load()
		t.Logf("%d matches, %d mismatches and %d misses could be shown", match, mismatch, missed)
		if *oneSeed < 0 && min(match, mismatch, missed) == 0 {
			t.Error("the schedules never got far enough to show anything")
		}
	})
	runSchedules(t, max(*schedules/16, 12), func(t *testing.T, seed int, _ logger) {
		s := newTrial(t, *worlds[seed%len(worlds)], seed)
		for range trialStepCount {
			s.step()
		}
		for _, c := range s.challenges {
			if c.decided {
				reached[c.truth.Outcome()].Add(1)
			}
		}
	})
}

func trialWorlds(t *testing.T) (worlds []*rulestest.World) {
	for _, replicas := range []int{4, 6} {
		worlds = append(worlds, rulestest.Of(t, nodetest.New(t, nodetest.Counts{wire.Replica: replicas, wire.Tap: 2}, func(terms *wire.Terms) {
			terms.Policy = accord.DefaultPolicy(simEpoch, trialSamples, trialDeadline)
		})))
	}
	return worlds
}

// A trial is one schedule. Everything in it follows from its seed.
type trial struct {
	*rulestest.World
	seed int
	rand *rand.Rand
	now  time.Duration

	seals      map[uint64]*wire.Seal
	honest     []*trialReplica
	taps       []*trialTap
	toTaps     []progress                           // what the liar may tell a tap
	chosen     map[evidence.Slot]rulestest.Proposal // the first proposal that a majority endorsed
	certified  map[evidence.Slot]wire.Hash
	challenges []*trialChallenge // by epoch, and then by index
}

// A trialChallenge is the truth about one challenge, with everything valid that was ever signed about it.
type trialChallenge struct {
	wire.Sample
	truth     evidence.Reason
	delivered bool // the vault has been told that it is revealed, and never offers it again
	decided   bool
	withheld  bool // the vault has not handed in its opening yet
	late      bool // the vault withholds that for more than a deadline, so a miss is no lie

	opening *wire.Reveal // as a tap signed it
	reveal  *wire.Reveal // as certified
	lapses  map[string]wire.Signed
	votes   map[string]evidence.Vote
}

// A progress is what a replica tells a tap.
type progress struct {
	settled  uint64
	revealed map[uint64][]byte
}

type trialReplica struct {
	name    string
	view    *kv.View
	watch   *rules.Stopwatch
	cursors map[*trialReplica]uint64 // nil stands for the liar
	starved bool                     // the liar tells it of no batch, and it copies from nobody unless it must
	cutOff  bool                     // from the taps
}

// A trialTap does what package tap/relay does: it believes only a majority, and says when it holds an opening.
type trialTap struct {
	name    string
	replies map[string]progress
	nonces  map[string]wire.Hash
	settled uint64
}

func newTrialTap(name string) *trialTap {
	return &trialTap{name: name, replies: map[string]progress{}, nonces: map[string]wire.Hash{}}
}

func newTrial(t *testing.T, w rulestest.World, seed int) *trial {
	w.Reset(t)
	s := &trial{World: &w, seed: seed, rand: rand.New(rand.NewPCG(uint64(seed), 9)), seals: map[uint64]*wire.Seal{}}
	s.chosen, s.certified = map[evidence.Slot]rulestest.Proposal{}, map[evidence.Slot]wire.Hash{}
	replicas, lane := s.Accord.Replicas(), s.Lanes[s.Open("tap-0")]
	for epoch := uint64(1); epoch <= trialEpochs; epoch++ {
		lane.Add(20)
		s.Skip(simEpoch)
		s.Publish()
		must(t, s.Draw(epoch))
		s.seals[epoch] = s.State().Seal(epoch)
		samples, err := s.State().Draw(epoch).Samples(s.Accord, s.seals[epoch])
		must(t, err)
		for _, sample := range samples {
			truth := oneOf(s, evidence.Replayed, evidence.Replayed, evidence.Replayed, evidence.TextDiffers, evidence.DeadlinePassed)
			s.challenges = append(s.challenges, &trialChallenge{Sample: sample, truth: truth, lapses: map[string]wire.Signed{}, votes: map[string]evidence.Vote{}})
		}
	}
	for _, name := range replicas[1:] {
		s.honest = append(s.honest, &trialReplica{name: name, view: s.View, watch: new(rules.Stopwatch), cursors: map[*trialReplica]uint64{}, starved: s.chance(0.3)})
	}
	s.taps = []*trialTap{newTrialTap("tap-0"), newTrialTap("tap-1")}
	s.toTaps = []progress{{}, {settled: trialEpochs}, {revealed: map[uint64][]byte{1: {0xff}, 2: {0xff}}}}
	return s
}

func oneOf[T any](s *trial, options ...T) T { return options[s.rand.IntN(len(options))] }

func (s *trial) chance(p float64) bool { return s.rand.Float64() < p }

func (s *trial) fatalf(format string, args ...any) {
	s.T.Fatalf("seed %d, at %v: %s", s.seed, s.now, fmt.Sprintf(format, args...))
}

func (s *trial) step() {
	s.now, s.Time = s.now+wire.StandbyEvery, s.Time+wire.StandbyEvery
	for _, r := range s.honest {
		s.runReplica(r)
	}
	for i, tap := range s.taps {
		if s.chance(0.01) {
			s.taps[i] = newTrialTap(tap.name)
		}
		s.runTap(s.taps[i])
	}
	s.scribble(oneOf(s, s.honest...), oneOf(s, s.challenges...))
	oneOf(s, s.forgeADraw, s.forgeAMiss, s.forgeAMiss, s.forgeAVerdict, s.forgeAVerdict)(oneOf(s, s.challenges...))
}

// stateAt returns an honest replica's own state. The liar overhears what the replica signs.
func (s *trial) stateAt(r *trialReplica) rules.State {
	state := s.As(r.name)
	state.View = r.view
	state.Sign = func(st wire.Statement) {
		s.SignAs(st, r.name)
		if st, ok := st.(*wire.Lapse); ok {
			s.challenges[(st.Epoch-1)*trialSamples+uint64(st.Index)].lapses[r.name] = st.Signed
		}
	}
	return state
}

func (r *trialReplica) apply(change kv.Txn) {
	r.view = r.view.Draft()
	r.view.Apply(change)
}

// offer has a replica save a fact, if it is valid.
func (s *trial) offer(r *trialReplica, data []byte) {
	if f := s.stateAt(r).Wanted(data); f != nil {
		r.apply(s.stateAt(r).Save(f))
	}
}

// copyFrom has r copy the facts of another honest replica, or of the liar if that is nil.
func (s *trial) copyFrom(r, other *trialReplica) {
	state := s.State()
	if other != nil {
		state = s.stateAt(other)
	}
	page, cursor := state.SavedPage(r.cursors[other], -1)
	r.cursors[other] = cursor
	for _, data := range page {
		s.offer(r, data)
	}
}

// propose takes a batch through its slot, with the replicas that are not starved. If it may split them, it ignores what was chosen
// before, and shows the batch to only some.
func (s *trial) propose(p rulestest.Proposal, split bool) {
	if first, ok := s.chosen[p.Slot]; ok && !split {
		p = first
	}
	asked := slices.DeleteFunc(slices.Clone(s.honest), func(r *trialReplica) bool { return r.starved })
	endorsers := []string{liarName}
	for _, r := range asked {
		s.copyFrom(r, nil)
		if len(endorsers) < s.Accord.Majority() && s.Check(s.stateAt(r), p) == nil {
			endorsers = append(endorsers, r.name)
		}
	}
	if _, ok := s.chosen[p.Slot]; !ok && len(endorsers) == s.Accord.Majority() {
		s.chosen[p.Slot] = p
	}
	chosen, f := s.Endorsed(p, endorsers...), &evidence.Certificate{Slot: p.Slot, Value: p.Value, Cosigned: true}
	own := f.Endorsement()
	s.SignAs(own, liarName)
	signatures := []wire.Signed{own.Signed}
	for _, r := range asked {
		if split && s.chance(0.2) || len(signatures) == s.Accord.Majority() {
			continue
		}
		if cosignature, change, err := s.stateAt(r).Cosign(p.Slot, chosen); err == nil {
			r.apply(change)
			signatures = append(signatures, cosignature.(*evidence.Endorsement).Signed)
		}
	}
	if rules.Certify(f, signatures).Verify(s.Accord) != nil {
		return
	}
	if first, ok := s.certified[p.Slot]; ok && first != own.Value {
		s.fatalf("%s has two certificates", p.Slot)
	}
	s.certified[p.Slot] = own.Value
	batch, err := evidence.ParseBatch(p.Value)
	must(s.T, err)
	for _, reveal := range batch {
		c := s.challenges[(reveal.Epoch-1)*trialSamples+uint64(reveal.Index)]
		if reveal.Verify(s.Accord) != nil || c.reveal != nil && c.reveal.Blob != reveal.Blob {
			s.fatalf("challenge %d of epoch %d has a false reveal, or can get two verdicts", c.Index, c.Epoch)
		}
		c.reveal = &reveal
	}
	if !split || s.chance(0.5) { // Otherwise it keeps the certificate to itself, and tries for a rival.
		s.Save(f, "")
	}
}

// runReplica does what package replica's tasks keepNotes and enforceDeadlines do, after perhaps a fault.
func (s *trial) runReplica(r *trialReplica) {
	switch {
	case s.chance(0.02):
		r.watch = new(rules.Stopwatch)
	case s.chance(0.02):
		r.starved = s.chance(0.4)
	case s.chance(0.02):
		r.cutOff = s.chance(0.3)
	}
	if !r.starved {
		s.copyFrom(r, nil)
	}
	r.watch.Follow(s.stateAt(r))
	if len(r.watch.Lapsed(s.stateAt(r))) > 0 {
		// It copies from a majority, in which the liar is, and shows nothing.
		others := slices.DeleteFunc(slices.Clone(s.honest), func(other *trialReplica) bool { return other == r })
		for _, i := range s.rand.Perm(len(others))[:s.Accord.Majority()-2] {
			s.copyFrom(r, others[i])
		}
		r.watch.Follow(s.stateAt(r))
	}
	for _, epoch := range r.watch.Lapsed(s.stateAt(r)) {
		for _, lapse := range s.stateAt(r).SignLapses(epoch, r.name) {
			r.apply(s.stateAt(r).Save(lapse))
		}
	}
	if s.chance(0.2) {
		s.frameAChecker(s.stateAt(r), oneOf(s, s.challenges...).Epoch)
	}
}

// runTap takes and posts the vault's openings, calls each replica, and tells the vault what a majority has said.
func (s *trial) runTap(tap *trialTap) {
	standby := wire.Standby{Settled: tap.settled, Offered: trialEpochs, GivenUp: trialEpochs}
	for _, c := range slices.Backward(s.challenges) {
		if c.delivered || c.withheld || c.truth == evidence.DeadlinePassed {
			continue
		}
		standby.Waiting = c.Epoch
		if c.opening == nil {
			c.opening = &wire.Reveal{Epoch: c.Epoch, Index: c.Index, Blob: wire.Hash{1}} // one opening can serve several challenges
			s.SignAs(c.opening, tap.name)
		}
		if c.reveal == nil {
			s.propose(s.ProposeBatch(c.Epoch, *c.opening), false)
		}
	}
	for _, r := range s.honest {
		if !r.cutOff {
			standby.Nonce, tap.nonces[r.name] = tap.nonces[r.name], wire.Hash{byte(s.rand.Uint32()), 1}
			r.watch.StandBy(s.now, tap.name, standby, tap.nonces[r.name])
			tap.replies[r.name] = progress{s.stateAt(r).LastSettled(), s.stateAt(r).Revealed()}
		}
	}
	tap.replies[liarName] = oneOf(s, s.toTaps...)

	majority := func(holds func(progress) bool) bool {
		return len(slices.DeleteFunc(slices.Collect(maps.Values(tap.replies)), func(r progress) bool { return !holds(r) })) >= s.Accord.Majority()
	}
	for majority(func(r progress) bool { return r.settled > tap.settled }) {
		tap.settled++
	}
	for _, c := range s.challenges {
		if c.Epoch <= tap.settled || majority(func(r progress) bool { return wire.ChallengeSet(r.revealed[c.Epoch]).Has(c.Index) }) {
			c.delivered = true
			if c.reveal == nil {
				s.fatalf("the vault may prune challenge %d of epoch %d, which has no reveal", c.Index, c.Epoch)
			}
		}
	}
}

// scribble offers a replica one lie about a challenge.
func (s *trial) scribble(r *trialReplica, c *trialChallenge) {
	reveal := wire.Reveal{Epoch: c.Epoch, Index: c.Index, Blob: oneOf(s, wire.Hash{}, wire.Hash{2})}
	s.SignAs(&reveal, liarName)
	switch s.rand.IntN(4) {
	case 0: // a draw whose deadline passed long ago
		draw := s.State().Draw(c.Epoch)
		draw.At, draw.Due = 0, 0
		s.SignAs(draw, liarName)
		s.offer(r, wire.Marshal(draw))
	case 1:
		s.propose(s.ProposeBatch(c.Epoch, reveal), false)
	case 2:
		f := s.Endorsed(s.ProposeBatch(c.Epoch, reveal), liarName)
		f.Cosigned = true
		for _, r := range s.honest {
			s.offer(r, wire.Marshal(f))
		}
	case 3:
		for _, checker := range s.Accord.Checkers() {
			vote := evidence.Vote{Epoch: c.Epoch, Index: c.Index, Blob: wire.Hash{1}, Reason: oneOf(s, evidence.Replayed, evidence.TextDiffers)}
			vote.Signer = checker
			s.offer(r, wire.Marshal(&vote))
		}
	}
}

// forgeADraw offers another epoch's draw, or an altered one, in place of the true one.
func (s *trial) forgeADraw(c *trialChallenge) {
	draw := s.State().Draw(oneOf(s, s.challenges...).Epoch)
	if s.chance(0.5) {
		draw.Epoch, draw.Root = c.Epoch, s.seals[c.Epoch].Root()
	}
	if s.chance(0.3) {
		draw.Office[s.rand.IntN(len(draw.Office))] ^= 1 << s.rand.IntN(8)
	}
	samples, err := draw.Samples(s.Accord, s.seals[c.Epoch])
	if err == nil && samples[c.Index] != c.Sample {
		s.fatalf("epoch %d has two draws", c.Epoch)
	}
}

// forgeAMiss makes a miss from the lapses that the liar has heard. If they are too few, it may add its own again, or those of
// another challenge. It then proposes the miss.
func (s *trial) forgeAMiss(c *trialChallenge) {
	own := &wire.Lapse{Epoch: c.Epoch, Index: c.Index}
	s.SignAs(own, liarName)
	lapses := maps.Clone(c.lapses)
	if len(lapses)+1 < s.Accord.Majority() && s.chance(0.3) {
		maps.Copy(lapses, oneOf(s, s.challenges...).lapses)
	}
	miss := &wire.Reveal{Epoch: c.Epoch, Index: c.Index, Lapses: []wire.Signed{own.Signed}}
	for repeat := s.chance(0.3); repeat && len(miss.Lapses)+len(lapses) < s.Accord.Majority(); {
		miss.Lapses = append(miss.Lapses, own.Signed)
	}
	for _, name := range slices.Sorted(maps.Keys(lapses)) {
		miss.Lapses = append(miss.Lapses, lapses[name])
	}
	miss.Lapses = miss.Lapses[:min(len(miss.Lapses), s.Accord.Majority())]
	s.SignAs(miss, liarName)
	if miss.Verify(s.Accord) == nil && !c.late && c.truth != evidence.DeadlinePassed {
		s.fatalf("the operator is accused of missing challenge %d of epoch %d, which it opened", c.Index, c.Epoch)
	}
	s.propose(s.ProposeBatch(c.Epoch, *miss), c.late)
}

// vote has the checkers vote on a challenge's reveal, if it has a certified one.
func (s *trial) vote(c *trialChallenge) {
	if c.reveal == nil || len(c.votes) > 0 {
		return
	}
	for _, checker := range s.Accord.Checkers() {
		v := evidence.Vote{Epoch: c.Epoch, Index: c.Index, Blob: c.reveal.Blob, Reason: c.truth}
		if c.truth == evidence.Replayed {
			v.Tags = new(evidence.Trace).Tags(s.Accord, c.Epoch, c.Index, checker)
		}
		s.SignAs(&v, checker)
		c.votes[checker] = v
		s.Save(&v, "")
	}
}

// forgeAVerdict shows a reader a challenge with its own votes or another's, which the liar may have altered.
func (s *trial) forgeAVerdict(c *trialChallenge) {
	s.vote(c)
	shown := evidence.Challenge{Proof: s.Proofs[c.Epoch][c.Index], Reveal: c.reveal}
	from, altered := oneOf(s, c, oneOf(s, s.challenges...)), s.chance(0.2)
	for _, checker := range slices.Sorted(maps.Keys(from.votes)) {
		v := from.votes[checker]
		if altered {
			v.Epoch, v.Index, v.Reason = c.Epoch, c.Index, evidence.BadOpening
		}
		shown.Votes = append(shown.Votes, v)
	}
	if shown.Verdict() == evidence.Undecided || shown.Verify(s.Accord, s.seals[c.Epoch], c.Sample) != nil {
		return
	}
	if shown.Verdict() != c.truth {
		s.fatalf("challenge %d of epoch %d is %s, and can be shown as %s", c.Index, c.Epoch, c.truth, shown.Verdict())
	}
	c.decided = true
}

// frameAChecker requires that the votes in a replica's store give no finding that verifies.
func (s *trial) frameAChecker(state rules.State, epoch uint64) {
	for _, f := range state.Bundle(epoch, make([]wire.Proof, state.ChallengeCount(epoch))).Findings(s.Accord) {
		s.fatalf("%s is accused: %s", f.Subject, f.Detail())
	}
}
