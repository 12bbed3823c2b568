package rules_test

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// This file goes on where liar_test.go stops. It takes two published epochs through their draws, reveals, misses and votes,
// while replica-0 lies. The liar leads Raft, so each honest replica has a ledger of its own, which gets only the writes that
// the liar lets through, and whatever it makes up. Meanwhile honest replicas and taps restart, and are cut off.
//
// The rules, the stopwatches and every Verify are the real ones. The taps, the vault and the checkers are small models.
// Here the operator opens each challenge at once or never. In liar_timing_test.go it is slow, or late.

const (
	liarName       = "replica-0"
	trialEpochs    = 2
	trialSamples   = 3
	trialDeadline  = 2 * time.Second
	trialStepCount = 80 // of audit.StandbyEvery each
)

// TestSimulationOfChallengesWithALiar requires that an epoch has one set of samples, that the vault stops offering only
// what was revealed, that any verdict which verifies is the true one, and that nobody honest is accused.
func TestSimulationOfChallengesWithALiar(t *testing.T) {
	worlds := trialWorlds(t)
	var reached [audit.RevealMissed + 1]atomic.Int64
	t.Cleanup(func() {
		match, mismatch, missed := reached[audit.Match].Load(), reached[audit.Mismatch].Load(), reached[audit.RevealMissed].Load()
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
		worlds = append(worlds, rulestest.Of(t, nodetest.New(t, nodetest.Counts{audit.Replica: replicas, audit.Tap: 2}, func(terms *audit.Terms) {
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

	seals      map[uint64]*audit.Seal
	honest     []*trialReplica
	taps       []*trialTap
	toTaps     []audit.Revealed  // what the liar may tell a tap
	challenges []*trialChallenge // by epoch, and then by index
}

// A trialChallenge is the truth about one challenge, with everything valid that was ever signed about it.
type trialChallenge struct {
	audit.Sample
	truth     audit.Reason
	delivered bool // the vault has been told that it is revealed, and never offers it again
	decided   bool
	withheld  bool // the vault has not handed in its opening yet
	late      bool // the vault withholds that for more than a deadline, so a miss is no lie

	reveal *audit.Reveal
	lapses map[string]audit.Signed
	votes  map[string]audit.Vote
}

type trialReplica struct {
	name    string
	view    *kv.View
	watch   *rules.Stopwatch
	disk    *kv.View       // its saved evidence
	copied  uint64         // the revision of view up to which it has saved that
	saved   audit.Revealed // what it tells others
	starved bool           // the liar lets no honest write through to it
	cutOff  bool           // from the taps
}

// A trialTap does what package tap/relay does: it believes only a majority, and says when it holds an opening.
type trialTap struct {
	name    string
	replies map[string]audit.Revealed
	nonces  map[string]audit.Hash
	settled uint64
}

func newTrialTap(name string) *trialTap {
	return &trialTap{name: name, replies: map[string]audit.Revealed{}, nonces: map[string]audit.Hash{}}
}

func newTrial(t *testing.T, w rulestest.World, seed int) *trial {
	w.Reset(t)
	s := &trial{World: &w, seed: seed, rand: rand.New(rand.NewPCG(uint64(seed), 9)), seals: map[uint64]*audit.Seal{}}
	replicas, lane := s.Accord.Names(audit.Replica), s.Lanes[s.Open("tap-0")]
	for epoch := uint64(1); epoch <= trialEpochs; epoch++ {
		lane.Add(20)
		s.Skip(simEpoch)
		s.Commit(s.ProposeSeal(simEpoch, 0))
		s.Cosign(replicas...)
		must(t, s.Draw(epoch))
		s.seals[epoch] = s.State().Seal(epoch)
		samples, err := s.State().Draw(epoch).Samples(s.Accord, s.seals[epoch])
		must(t, err)
		for _, sample := range samples {
			truth := oneOf(s, audit.Replayed, audit.Replayed, audit.Replayed, audit.TextDiffers, audit.DeadlinePassed)
			s.challenges = append(s.challenges, &trialChallenge{Sample: sample, truth: truth, lapses: map[string]audit.Signed{}, votes: map[string]audit.Vote{}})
		}
	}
	for _, name := range replicas[1:] {
		s.honest = append(s.honest, &trialReplica{name: name, view: s.View, watch: new(rules.Stopwatch), starved: s.chance(0.3)})
	}
	s.taps = []*trialTap{newTrialTap("tap-0"), newTrialTap("tap-1")}
	s.toTaps = []audit.Revealed{{}, {Settled: trialEpochs}, {Later: map[uint64][]byte{1: {0xff}, 2: {0xff}}}}
	return s
}

func oneOf[T any](s *trial, options ...T) T { return options[s.rand.IntN(len(options))] }

func (s *trial) chance(p float64) bool { return s.rand.Float64() < p }

func (s *trial) fatalf(format string, args ...any) {
	s.T.Fatalf("seed %d, at %v: %s", s.seed, s.now, fmt.Sprintf(format, args...))
}

func (s *trial) step() {
	s.now += audit.StandbyEvery
	for _, r := range s.honest {
		s.force(r, s.stateAt(r).NextTick(liarName, audit.StandbyEvery))
		s.runReplica(r)
	}
	for i, tap := range s.taps {
		if s.chance(0.01) {
			s.taps[i] = newTrialTap(tap.name)
		}
		s.runTap(s.taps[i])
	}
	s.scribble(oneOf(s, s.honest...), oneOf(s, s.challenges...))
	oneOf(s, s.forgeADraw, s.forgeAMiss, s.forgeAMiss, s.forgeAVerdict, s.forgeAVerdict, s.frameAReplica)(oneOf(s, s.challenges...))
}

// stateAt returns an honest replica's own ledger. The liar overhears what the replica signs.
func (s *trial) stateAt(r *trialReplica) rules.State {
	state := s.As(r.name)
	state.View = r.view
	state.Sign = func(st audit.Statement) {
		s.SignAs(st, r.name)
		if st, ok := st.(*audit.Lapse); ok {
			s.challenges[(st.Epoch-1)*trialSamples+uint64(st.Index)].lapses[r.name] = st.Signed
		}
	}
	return state
}

func (s *trial) force(r *trialReplica, txns ...kv.Txn) { r.view, _ = r.view.After(txns...) }

// propose sends an honest write to the replicas that the liar lets have it.
func (s *trial) propose(txns ...kv.Txn) {
	for _, r := range s.honest {
		if !r.starved {
			s.force(r, txns...)
		}
	}
}

// runReplica does what package replica's tasks watchReveals and judge do, after perhaps a fault.
func (s *trial) runReplica(r *trialReplica) {
	switch {
	case s.chance(0.02):
		r.watch = new(rules.Stopwatch)
	case s.chance(0.02):
		r.starved = s.chance(0.4)
	case s.chance(0.02):
		r.cutOff = s.chance(0.3)
	}
	state := s.stateAt(r)
	state.Saved = r.disk
	r.disk, r.copied = rulestest.CopyLedger(state, r.copied), r.view.Revision()
	state.Saved = r.disk
	must(s.T, r.watch.Follow(state, 0))
	r.saved = r.watch.Revealed()
	txns := r.watch.Lapses(state, r.name, s.peersOf(r))
	if s.chance(0.2) {
		epoch := oneOf(s, s.challenges...).Epoch
		txns = append(txns, state.EnforceDeadlines()...)
		s.frameAChecker(state, epoch)
	}
	s.force(r, txns...)
	s.propose(txns...)
}

// peersOf gives a replica the others' answers about their reveals. The liar is the first, and admits to none.
func (s *trial) peersOf(r *trialReplica) iter.Seq2[string, audit.Revealed] {
	return func(yield func(string, audit.Revealed) bool) {
		more := yield(liarName, audit.Revealed{})
		for _, peer := range s.honest {
			more = more && (peer == r || yield(peer.name, peer.saved))
		}
	}
}

// runTap takes and posts the vault's openings, calls each replica, and tells the vault what a majority has said.
func (s *trial) runTap(tap *trialTap) {
	standby := audit.Standby{Settled: tap.settled, Offered: trialEpochs}
	for _, c := range slices.Backward(s.challenges) {
		if c.delivered || c.withheld || c.truth == audit.DeadlinePassed {
			continue
		}
		standby.Waiting = c.Epoch
		if c.reveal == nil {
			c.reveal = &audit.Reveal{Epoch: c.Epoch, Index: c.Index, Blob: audit.Hash{1}} // one opening can serve several challenges
			s.SignAs(c.reveal, tap.name)
		}
		s.propose(rules.Create(rules.FactEntry(c.reveal)))
	}
	for _, r := range s.honest {
		if !r.cutOff {
			standby.Nonce, tap.nonces[r.name] = tap.nonces[r.name], audit.Hash{byte(s.rand.Uint32()), 1}
			r.watch.StandBy(s.now, tap.name, standby, tap.nonces[r.name])
			tap.replies[r.name] = r.saved
		}
	}
	tap.replies[liarName] = oneOf(s, s.toTaps...)

	majority := func(holds func(audit.Revealed) bool) bool {
		return len(slices.DeleteFunc(slices.Collect(maps.Values(tap.replies)), func(r audit.Revealed) bool { return !holds(r) })) >= s.Accord.Majority()
	}
	for majority(func(r audit.Revealed) bool { return r.Settled > tap.settled }) {
		tap.settled++
	}
	for _, c := range s.challenges {
		if c.Epoch <= tap.settled || majority(func(r audit.Revealed) bool { return audit.ChallengeSet(r.Later[c.Epoch]).Has(c.Index) }) {
			c.delivered = true
			if c.reveal == nil && len(c.lapses)+1 < s.Accord.Majority() {
				s.fatalf("the vault may prune challenge %d of epoch %d, which has no reveal", c.Index, c.Epoch)
			}
		}
	}
}

// scribble writes one lie about a challenge to a replica's ledger.
func (s *trial) scribble(r *trialReplica, c *trialChallenge) {
	state, prefix := s.stateAt(r), audit.EpochPrefix(c.Epoch)
	put := func(f audit.Fact) { s.force(r, kv.Txn{Put: []kv.Entry{rules.FactEntry(f)}}) }
	switch s.rand.IntN(6) {
	case 0, 1:
		s.force(r, kv.Txn{DeletePrefix: []string{prefix + oneOf(s, "reveal/", "reveal/", "reveal/", "vote/", "lapse/", "pace")}})
	case 2:
		s.force(r, state.TickTo(liarName, state.Now()+time.Hour))
	case 3: // a draw whose deadline passed long ago
		draw := state.Draw(c.Epoch)
		draw.At, draw.Due = 0, 0
		s.SignAs(draw, liarName)
		put(draw)
	case 4:
		reveal := &audit.Reveal{Epoch: c.Epoch, Index: c.Index, Blob: oneOf(s, audit.Hash{}, audit.Hash{2})}
		s.SignAs(reveal, liarName)
		for _, r = range s.honest {
			if s.chance(0.7) {
				put(reveal)
			}
		}
	case 5:
		for _, checker := range s.Accord.Names(audit.Checker) {
			put(&audit.Vote{Epoch: c.Epoch, Index: c.Index, Reason: oneOf(s, audit.Replayed, audit.TextDiffers), Signed: audit.Signed{Signer: checker}})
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
// another challenge. It shows the miss to the checkers, and writes it to the ledgers.
func (s *trial) forgeAMiss(c *trialChallenge) {
	own := &audit.Lapse{Epoch: c.Epoch, Index: c.Index}
	s.SignAs(own, liarName)
	lapses := maps.Clone(c.lapses)
	if len(lapses)+1 < s.Accord.Majority() && s.chance(0.3) {
		maps.Copy(lapses, oneOf(s, s.challenges...).lapses)
	}
	miss := &audit.Reveal{Epoch: c.Epoch, Index: c.Index, Lapses: []audit.Signed{own.Signed}}
	for repeat := s.chance(0.3); repeat && len(miss.Lapses)+len(lapses) < s.Accord.Majority(); {
		miss.Lapses = append(miss.Lapses, own.Signed)
	}
	for _, name := range slices.Sorted(maps.Keys(lapses)) {
		miss.Lapses = append(miss.Lapses, lapses[name])
	}
	s.SignAs(miss, liarName)
	if miss.Verify(s.Accord) != nil {
		return
	}
	if c.late {
		s.force(oneOf(s, s.honest...), kv.Txn{Put: []kv.Entry{rules.FactEntry(miss)}})
		return
	}
	if c.truth != audit.DeadlinePassed {
		s.fatalf("the operator is accused of missing challenge %d of epoch %d, which it opened", c.Index, c.Epoch)
	}
	c.reveal = miss
	s.propose(kv.Txn{Put: []kv.Entry{rules.FactEntry(miss)}})
}

// vote has the checkers vote on a challenge's reveal, if it has a valid one.
func (s *trial) vote(c *trialChallenge) {
	if c.reveal == nil || len(c.votes) > 0 {
		return
	}
	for _, checker := range s.Accord.Names(audit.Checker) {
		v := audit.Vote{Epoch: c.Epoch, Index: c.Index, Blob: c.reveal.Blob, Reason: c.truth}
		if c.truth == audit.Replayed {
			v.Tags = new(audit.Trace).Tags(s.Accord, c.Epoch, c.Index, checker)
		}
		s.SignAs(&v, checker)
		c.votes[checker] = v
		s.propose(rules.Create(rules.FactEntry(&v)))
	}
}

// forgeAVerdict shows a reader a challenge with its own votes or another's, which the liar may have altered.
func (s *trial) forgeAVerdict(c *trialChallenge) {
	s.vote(c)
	shown := audit.Challenge{Proof: s.Proofs[c.Epoch][c.Index], Reveal: c.reveal}
	from, altered := oneOf(s, c, oneOf(s, s.challenges...)), s.chance(0.2)
	for _, checker := range slices.Sorted(maps.Keys(from.votes)) {
		v := from.votes[checker]
		if altered {
			v.Epoch, v.Index, v.Reason = c.Epoch, c.Index, audit.BadOpening
		}
		shown.Votes = append(shown.Votes, v)
	}
	if shown.Verdict() == audit.Undecided || shown.Verify(s.Accord, s.seals[c.Epoch], c.Sample) != nil {
		return
	}
	if shown.Verdict() != c.truth {
		s.fatalf("challenge %d of epoch %d is %s, and can be shown as %s", c.Index, c.Epoch, c.truth, shown.Verdict())
	}
	c.decided = true
}

// frameAChecker requires that the votes in a replica's ledger, forged ones included, give no finding that verifies.
func (s *trial) frameAChecker(state rules.State, epoch uint64) {
	if state.CosignedSeal(epoch) == nil || state.Draw(epoch) == nil {
		return
	}
	for _, f := range state.Bundle(epoch, make([]audit.Proof, state.ChallengeCount(epoch))).Findings(s.Accord) {
		if f.Verify(s.Accord) == nil {
			s.fatalf("%s is accused: %s", f.Subject, f.Detail())
		}
	}
}

// frameAReplica asks an honest replica for its count of an epoch, and tries to disprove that with the true votes.
func (s *trial) frameAReplica(of *trialChallenge) {
	r := oneOf(s, s.honest...)
	// These replicas have no saved evidence, so they count their ledgers' votes, forged ones included.
	state := s.stateAt(r)
	f := &audit.Exhibit{Topic: audit.Topic{Cause: audit.Miscounted, Subject: r.name, Number: of.Epoch}, Summary: state.Summary(of.Epoch, state.CountVotes(of.Epoch))}
	state.Sign(f.Summary)
	for _, c := range s.challenges {
		if c.Epoch == of.Epoch && len(c.votes) > 0 {
			f.Votes = append(f.Votes, c.votes["checker-0"], c.votes["checker-1"])
		}
	}
	s.SignAs(f, liarName)
	if f.Verify(s.Accord) == nil {
		s.fatalf("%s, which is honest, is named a liar", r.name)
	}
}
