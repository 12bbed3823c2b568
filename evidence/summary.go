package evidence

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// Verdicts counts challenges by how they ended. Of those whose outcome is [RevealMissed], Unreplayed counts the ones
// that were [NotReplayable], which are no violation, and Missed counts the rest.
type Verdicts struct {
	Challenges, Match, Mismatch, Missed, Unreplayed uint32
}

// Pending returns how many challenges have no verdict yet.
func (v Verdicts) Pending() uint32 {
	return v.Challenges - v.Match - v.Mismatch - v.Missed - v.Unreplayed
}

// Count adds one challenge.
func (v *Verdicts) Count(verdict Reason) {
	v.Challenges++
	switch outcome := verdict.Outcome(); {
	case verdict == NotReplayable:
		v.Unreplayed++
	case outcome == Match:
		v.Match++
	case outcome == Mismatch:
		v.Mismatch++
	case outcome == RevealMissed:
		v.Missed++
	}
}

func (v *Verdicts) code(c *canon.Coder) {
	const moreFollows = 1 << 31 // is set in Missed if Unreplayed follows
	c.U32(&v.Challenges)
	c.U32(&v.Match)
	c.U32(&v.Mismatch)
	missed := v.Missed | moreFollows*min(v.Unreplayed, 1)
	c.U32(&missed)
	if c.Reading() {
		v.Missed, v.Unreplayed = missed&^moreFollows, 0
	}
	if missed&moreFollows != 0 {
		c.U32(&v.Unreplayed)
		c.Require(v.Unreplayed > 0, "an empty count is not left out")
	}
	ended := uint64(v.Match) + uint64(v.Mismatch) + uint64(v.Missed) + uint64(v.Unreplayed)
	c.Require(ended <= uint64(v.Challenges), "more verdicts than challenges")
}

// Participation counts one checker's votes in an epoch.
type Participation struct {
	Checker  string
	Votes    uint32
	Dissents uint32 // votes that differ from the verdict
}

// Unfinished counts the answers that had output but no record when an epoch was sealed. Their bytes are in the draw, but
// no sample by request can fall on them.
type Unfinished struct {
	Unended uint64 // in lanes that have ended; each counts in one epoch only, and may never have a record
	Open    uint64 // in the other lanes, whichever epoch they began in

	UnendedWork, OpenWork uint64 // their prompts' work, on which no sample by work can fall
}

// UnfinishedAt returns the answers that had begun at the cut, and had not ended. With only one seal, it cannot tell
// when a lane ended, and so takes each for open until it is closed.
func UnfinishedAt(s *wire.Seal) (u Unfinished) {
	for i := range s.Cut {
		u.add(&s.Cut[i], s.Cut[i].Closed, new(wire.Entry))
	}
	return u
}

// UnfinishedIn is like [UnfinishedAt], for a reader that has the seal before, which is nil for the first epoch.
func UnfinishedIn(s, prev *wire.Seal) (u Unfinished) {
	prev = cmp.Or(prev, new(wire.Seal))
	for i := range s.Cut {
		counted := prev.Entry(s.Cut[i].Head.Lane)
		if counted == nil || !hasEnded(prev, counted) {
			counted = new(wire.Entry)
		}
		u.add(&s.Cut[i], hasEnded(s, &s.Cut[i]), counted)
	}
	return u
}

// add adds a lane's unfinished answers, less those of an earlier entry that have been counted as unended.
func (u *Unfinished) add(e *wire.Entry, ended bool, counted *wire.Entry) {
	answers, work := &u.Open, &u.OpenWork
	if ended {
		answers, work = &u.Unended, &u.UnendedWork
	}
	from, to := &counted.Head.Counters, &e.Head.Counters
	*answers += Growth(Growth(from.Exchanges, from.Begun), Growth(to.Exchanges, to.Begun))
	*work += Growth(Growth(from.Work, from.Extra.BegunWork), Growth(to.Work, to.Extra.BegunWork))
}

// Service says what clients got in an epoch, and what idle work earned, from the taps' [wire.Counters].
type Service struct {
	Delivered uint64               // bytes of output, without padding
	Refused   [wire.Parties]uint64 // requests that got no output, by who ended them
	CutShort  [wire.Parties]uint64 // answers that were not complete, likewise

	OverAge    uint64               // how many of the refused and the cut short ran until Policy.MaxAge
	TurnedAway [wire.Parties]uint64 // requests that the taps refused themselves
	Unserved   time.Duration        // see [wire.Counters.Unserved]; added up over the links
	Shed       uint64               // see [wire.Counters.Shed]

	IdleCredit uint64        // the rest of the epoch's credit is that of answers
	Unearned   uint64        // see [wire.Counters.Unearned]
	Withheld   wire.Withheld // see [wire.Extra.Withheld]
	Undrawn    uint64        // the most that any lane added to [wire.Extra.Undrawn]

	Choices     wire.Choices // zero unless the accord sets a [wire.Schedule]
	MostOwnBits uint64       // the highest [wire.Choices.OwnBits] of any one link
}

// ServiceOf returns what the taps counted between prev, the seal before s, and s. For the first epoch, pass nil.
func ServiceOf(s *wire.Seal, prev *wire.Seal) (v Service) {
	for i := range s.Cut {
		from, to := new(wire.Counters), &s.Cut[i].Head.Counters
		if prev != nil && prev.Entry(s.Cut[i].Head.Lane) != nil {
			from = &prev.Entry(s.Cut[i].Head.Lane).Head.Counters
		}
		v.Delivered += Growth(from.Delivered, to.Delivered)
		v.IdleCredit += min(Growth(from.IdleCredit, to.IdleCredit), s.Cut[i].Added().Credit)
		v.Unearned += min(Growth(from.Unearned, to.Unearned), math.MaxUint64-v.Unearned)
		v.Withheld.Idle += Growth(from.Extra.Withheld.Idle, to.Extra.Withheld.Idle)
		v.Withheld.Served += Growth(from.Extra.Withheld.Served, to.Extra.Withheld.Served)
		v.Undrawn = max(v.Undrawn, Growth(from.Extra.Undrawn, to.Extra.Undrawn))
		addGrowth(&v.Choices, from.Choices, to.Choices)
		if s.Cut[i].Closed && to.Choices != (wire.Choices{}) { // the operator can choose the tick at which a tap loses its power
			addGrowth(&v.Choices, wire.Choices{}, wire.Choices{Errors: 1})
		}
		v.Shed += Growth(from.Shed, to.Shed)
		v.OverAge += Growth(from.OverAge, to.OverAge)
		v.Unserved = SaturatingAdd(v.Unserved, max(0, to.Unserved-from.Unserved))
		for by := range wire.Parties {
			v.TurnedAway[by] += Growth(from.TurnedAway[by], to.TurnedAway[by])
			v.Refused[by] += Growth(from.Refused[by], to.Refused[by])
			v.CutShort[by] += Growth(from.CutShort[by], to.CutShort[by])
		}
	}
	for _, bits := range OwnBits(s, prev) {
		v.MostOwnBits = max(v.MostOwnBits, bits)
	}
	return v
}

// A Summary is a published epoch's root, with one replica's count of its verdicts.
//
// The cosignatures prove the root. Everything else is only as trustworthy as the replica that signed
// the summary. Before acting on the counts, fetch the epoch's bundle and recount them from the signed
// votes with [Bundle.Count].
//
// The ledger keeps the summary of each archived epoch for ever. For a newer epoch, a replica signs one
// on request.
type Summary struct {
	Epoch        uint64
	Rules        wire.RuleSet // the encoding does not tell Format3Rules from Format4Rules
	Root         wire.Hash
	Previous     wire.Hash
	Earlier      wire.CompactRange // the seal's, which leads from Root to what was cosigned
	Cosignatures []wire.Cosignature
	Time         time.Time // of the seal: the median of the replicas' wall clocks; no verdict depends on it
	Length       time.Duration
	Totals       wire.Totals
	Unfinished   Unfinished
	Service      Service // a reader knows it only once the epoch is drawn

	Drawn         bool
	Reveals       uint32 // challenges that have been revealed or have missed their deadline
	ByRequest     Verdicts
	ByByte        Verdicts
	ByCredit      Verdicts
	ByWork        Verdicts
	FollowUps     Verdicts        // these are of earlier epochs' traffic, and never enter a bound
	Participation []Participation // in the accord's order of checkers

	Bundle wire.Hash // the SHA-256 of the evidence bundle, or zero until the epoch is archived
	wire.Signed

	// FailedAnswersByCredit is neither encoded nor signed. It has those failed challenges of ByCredit that fell in an answer,
	// and not in idle work.
	FailedAnswersByCredit Verdicts

	// Where is neither encoded nor signed. It divides the challenges by link and by model, and lists those that failed.
	Where Breakdown

	// Interruptions is neither encoded nor signed. A reader knows it only once the epoch is drawn.
	Interruptions Interruptions

	// Findings is neither encoded nor signed. A reader sets it to those that the epoch's own evidence gives.
	Findings []*Finding

	// Unverified is neither encoded nor signed. A reader sets it if it could not get the epoch's seal. Time, Length and
	// Totals are then one replica's word, which may be shown, but must not decide what a period includes.
	Unverified bool

	// Timesheet is neither encoded nor signed. It is nil if the reader has none, as with a bundle of format 3.
	Timesheet *Timesheet
}

func (*Summary) Kind() string       { return "summary" }
func (s *Summary) KeyEpoch() uint64 { return s.Epoch }
func (s *Summary) Key() string      { return fmt.Sprintf("archive/%010d", s.Epoch) }

func (s *Summary) Body(c *canon.Coder) {
	wire.CodeEpoch(c, &s.Epoch, &s.Rules)
	s.Root.Code(c)
	s.Previous.Code(c)
	s.Earlier.Code(c)
	// Summaries are kept for ever, so a cosignature's body is left out. It follows from the fields above.
	canon.List(c, &s.Cosignatures, func(co *wire.Cosignature, c *canon.Coder) {
		c.Name(&co.Signer)
		c.Fixed(co.Signature[:])
		if c.Reading() {
			co.Epoch, co.LogRoot = s.Epoch, s.LogRoot()
		}
	})
	codeTime(c, &s.Time)
	wire.CodeDuration(c, &s.Length)
	s.Totals.Code(c)
	codeCount(c, &s.Unfinished.Unended)
	codeCount(c, &s.Unfinished.Open)
	codeCount(c, &s.Service.Delivered)
	for _, counts := range [...]*[wire.Parties]uint64{&s.Service.Refused, &s.Service.CutShort} {
		for i := range counts {
			codeCount(c, &counts[i])
		}
	}
	codeCount(c, &s.Service.OverAge)
	for i := range s.Service.TurnedAway {
		codeCount(c, &s.Service.TurnedAway[i])
	}
	wire.CodeDuration(c, &s.Service.Unserved)
	if s.Totals.Credit > 0 {
		codeCount(c, &s.Service.IdleCredit)
	}
	wire.CodeRareCounts(c, nil, &s.Service.Shed, &s.Service.Unearned, &s.Service.Choices)
	if s.Service.Choices != (wire.Choices{}) {
		c.U64(&s.Service.MostOwnBits)
	}
	const drawn, followedUp = 1, 2
	stage := uint8(0)
	if s.Drawn {
		stage = drawn + uint8(min(s.FollowUps.Challenges, 1))
	}
	canon.Enum(c, &stage, followedUp)
	if c.Reading() {
		s.Drawn, s.FollowUps = stage >= drawn, Verdicts{}
	}
	c.U32(&s.Reveals)
	s.ByRequest.code(c)
	s.ByByte.code(c)
	s.ByCredit.code(c)
	if s.Totals.Work > 0 {
		s.ByWork.code(c)
	}
	if stage == followedUp {
		s.FollowUps.code(c)
		c.Require(s.FollowUps.Challenges > 0, "an empty count is not left out")
	}
	canon.List(c, &s.Participation, func(t *Participation, c *canon.Coder) {
		c.Name(&t.Checker)
		c.U32(&t.Votes)
		c.U32(&t.Dissents)
	})
	s.Bundle.Code(c)
	if s.Rules.Since(wire.Format5Rules) {
		codeCount(c, &s.Unfinished.UnendedWork)
		codeCount(c, &s.Unfinished.OpenWork)
		codeCount(c, &s.Service.Withheld.Idle)
		codeCount(c, &s.Service.Withheld.Served)
		codeCount(c, &s.Service.Undrawn)
	}
}

// codeCount encodes or decodes a number that is usually small: a byte that gives its length, and then its big-endian bytes
// with no leading zeros. A summary has many of these, and is kept for ever.
func codeCount(c *canon.Coder, n *uint64) {
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], *n)
	length := uint8((bits.Len64(*n) + 7) / 8)
	c.U8(&length)
	c.Require(length <= 8, "a count is too long")
	start := 8 - min(length, 8)
	c.Fixed(digits[start:])
	c.Require(length == 0 || digits[start] != 0, "a count has a leading zero")
	if c.Reading() {
		clear(digits[:start])
		*n = binary.BigEndian.Uint64(digits[:])
	}
}

// codeTime encodes or decodes a time as a signed number of milliseconds since 1970.
func codeTime(c *canon.Coder, t *time.Time) {
	ms := t.UnixMilli()
	canon.I64(c, &ms)
	if c.Reading() {
		*t = time.UnixMilli(ms).UTC()
	}
}

// SummaryOf returns the unsigned summary of a published epoch that has not been drawn.
func SummaryOf(p *wire.Published) *Summary {
	return &Summary{
		Epoch: p.Seal.Epoch, Root: p.Seal.Root(), Previous: p.Seal.Previous, Earlier: p.Seal.Earlier, Cosignatures: p.Cosignatures,
		Time: time.UnixMilli(int64(p.Seal.UnixMilli)).UTC(), Length: p.Seal.Length, Totals: p.Seal.Totals(),
		Unfinished: UnfinishedAt(&p.Seal), Rules: p.Seal.Rules,
	}
}

// Count returns an unsigned summary of the bundle's epoch, with the verdicts
// counted from the checkers' votes, and its findings. The bundle must have been verified.
func (b *Bundle) Count(a *wire.Accord) *Summary {
	s := SummaryOf(&b.Published)
	var prev *wire.Seal
	if b.Previous != nil {
		prev = &b.Previous.Seal
	}
	s.Drawn, s.Service, s.Findings = true, ServiceOf(&b.Published.Seal, prev), b.Findings(a)
	s.Where, s.Interruptions = b.breakdown(a), interruptionsOf(a, &b.Published.Seal, prev)
	s.Timesheet, s.Unfinished = b.Timing.Timesheet(), UnfinishedIn(&b.Published.Seal, prev)
	if b.format3 && s.Rules == wire.Format4Rules {
		s.Rules = wire.Format3Rules
	}
	for _, name := range a.At(s.Epoch).Checkers() {
		s.Participation = append(s.Participation, Participation{Checker: name})
	}
	bases := b.Draw.Bases(a, &b.Published.Seal)
	for i := range b.Challenges {
		ch := &b.Challenges[i]
		verdict := ch.Verdict()
		counts := &s.FollowUps
		if i < len(bases) {
			counts = s.By(bases[i])
		}
		counts.Count(verdict)
		outcome := verdict.Outcome()
		if counts == &s.ByCredit && !ch.Idle() && (outcome == Mismatch || outcome == RevealMissed) {
			s.FailedAnswersByCredit.Count(verdict)
		}
		if ch.Reveal != nil {
			s.Reveals++
		}
		for _, vote := range ch.Votes {
			at := slices.IndexFunc(s.Participation, func(t Participation) bool { return t.Checker == vote.Signer })
			if at < 0 {
				continue
			}
			s.Participation[at].Votes++
			if vote.Reason.Contradicts(verdict) {
				s.Participation[at].Dissents++
			}
		}
	}
	return s
}

// By returns the verdicts of the challenges that were drawn on one basis.
func (s *Summary) By(b wire.Basis) *Verdicts {
	return [...]*Verdicts{&s.ByRequest, &s.ByByte, &s.ByCredit, &s.ByWork}[b]
}

// Verdicts adds up the challenges that were drawn on every basis, and the follow-ups.
func (s *Summary) Verdicts() (sum Verdicts) {
	for _, v := range []Verdicts{s.ByRequest, s.ByByte, s.ByCredit, s.ByWork, s.FollowUps} {
		sum = Verdicts{
			sum.Challenges + v.Challenges, sum.Match + v.Match, sum.Mismatch + v.Mismatch,
			sum.Missed + v.Missed, sum.Unreplayed + v.Unreplayed,
		}
	}
	return sum
}

// Failures returns how many of the epoch's verdicts are violations: mismatches, and the operator's missed reveals.
func (s *Summary) Failures() uint32 { return s.Verdicts().Mismatch + s.Verdicts().Missed }

// Closed reports whether every challenge has a verdict.
func (s *Summary) Closed() bool { return s.Drawn && s.Verdicts().Pending() == 0 }

// Archived reports whether the epoch's bundle is final, and has replaced its draw, reveals and votes in
// the ledger.
func (s *Summary) Archived() bool { return s.Bundle != wire.Hash{} }

// State returns "sealed", "drawn" or "closed".
func (s *Summary) State() string {
	switch {
	case s.Closed():
		return "closed"
	case s.Drawn:
		return "drawn"
	}
	return "sealed"
}

// Verify checks the cosignatures and the replica's signature. It cannot check the counts.
func (s *Summary) Verify(a *wire.Accord) error {
	if err := s.Earlier.CheckPrecedes(s.Epoch); err != nil {
		return err
	}
	if err := a.CheckCosigned(s.Epoch, s.LogRoot(), s.Cosignatures); err != nil {
		return err
	}
	return a.CheckSigned(s)
}

// LogRoot returns the same hash as [wire.Seal.LogRoot].
func (s *Summary) LogRoot() wire.Hash { return s.Earlier.LogRoot(s.Root) }

// Diluted reports whether the epoch had more traffic than the ceiling on its samples covers. Each of its answers was then
// less likely to be drawn than the parties agreed.
func (s *Summary) Diluted(a *wire.Accord) bool {
	p := a.InForce(s.Epoch).Policy
	if !p.DeclaresVolume() {
		return false
	}
	most, n := p.MostSamples(s.Length), p.ForVolume(s.Totals)
	return n > most || s.Rules.Since(wire.Format5Rules) && p.ForWork(s.Totals) > most-n
}

// addGrowth adds what a lane counted between two of its heads. It saturates, so that an overflow cannot lower a bound.
func addGrowth(n *wire.Choices, from, to wire.Choices) {
	before, after := from.Counts(), to.Counts()
	for i, sum := range n.Counts() {
		*sum += min(Growth(*before[i], *after[i]), math.MaxUint64-*sum)
	}
}

// SaturatingAdd adds two durations that are not negative, and returns the largest duration if the sum
// overflows.
func SaturatingAdd(a, b time.Duration) time.Duration { return a + min(b, math.MaxInt64-a) }

// Growth returns to - from, or 0 if that would be negative, which it never is for an honest tap's counters.
func Growth(from, to uint64) uint64 { return to - min(from, to) }

// OwnBits returns, for each link, how much [wire.Choices.OwnBits] grew between prev, the seal before s, and s. For the
// first epoch, pass nil.
func OwnBits(s *wire.Seal, prev *wire.Seal) map[string]uint64 {
	bits := map[string]uint64{}
	for i := range s.Cut {
		head, from := &s.Cut[i].Head, uint64(0)
		if prev != nil && prev.Entry(head.Lane) != nil {
			from = prev.Entry(head.Lane).Head.Counters.Choices.OwnBits
		}
		bits[head.Lane.Tap] += Growth(from, head.Counters.Choices.OwnBits)
	}
	return bits
}
