package verify

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"sort"

	vrf "filippo.io/mostly-harmless/vrf-r255"
)

// Totals count exchanges with output, bytes of output, credit, and the work of long prompts.
type Totals struct{ Exchanges, Bytes, Credit, Work uint64 }

// An Entry is a lane's part of an epoch: the records from FromSize up to Size.
type Entry struct {
	Lane           Lane
	FromSize, Size uint64
	From, To       Totals
	Oldest         uint64 // every exchange with a lower number has ended by Size
	Root           Hash
	Closed         bool
	Choices        Choices

	counters [4 + 3*4 + 2 + 4 + 1]uint64 // those after Oldest
	extra    [7]uint64
}

// A Seal is a published cut.
type Seal struct {
	Epoch, Length  uint64
	Previous, Root Hash
	Earlier        []Hash // the compact range of the epoch log before this epoch
	LogRoot        Hash
	Latest         []Lane // each tap's highest lane so far
	Entries        []Entry
	Orders         []Order

	time                       uint64
	reported                   []Lane // those of which some report has records
	sinceFormat5, sinceFormat6 bool   // it is under the rules of that data format, or later ones
}

// A Record is what a challenge's proof shows of its lane.
type Record struct {
	Kind, Ending  uint8
	Frame, Number uint64
	Size          uint32
	Credit        uint64
	Nonce         [16]byte
	Digest        Hash
	Totals        Totals
}

// A Challenge is a sample and how it ended.
type Challenge struct {
	Lane             Lane
	ByByte, ByCredit bool // neither, if it is by request
	ByWork           bool
	FollowsUp        uint64 // the earlier epoch that it is from, or 0
	Position, Index  uint64
	Record           Record
	Blob             Hash
	Votes            map[string]Reason
	Verdict          Reason

	outright bool // two votes that are not provisional give it
}

// By returns the name of the challenge's basis.
func (c Challenge) By() string {
	switch {
	case c.FollowsUp > 0:
		return "follow-up"
	case c.ByByte:
		return "byte"
	case c.ByCredit:
		return "credit"
	case c.ByWork:
		return "work"
	}
	return "request"
}

// A Reason is the code in a vote.
type Reason uint8

// NotReplayable is the last reason, and the only one on which honest checkers can differ.
const NotReplayable Reason = 9

// Outcome is match, mismatch or reveal-missed.
func (r Reason) Outcome() string {
	const bad, missed = "mismatch", "reveal-missed"
	return []string{"pending", "match", bad, bad, bad, bad, missed, missed, bad, missed}[r]
}

// A Bundle is the evidence of a closed epoch.
type Bundle struct {
	Seal
	Seed       []byte
	At, Due    uint64
	Challenges []Challenge
}

// The parts of a bundle that can be unsound. Every error of [Accord.Bundle] wraps one.
var (
	ErrSeal    = errors.New("the seal")
	ErrDraw    = errors.New("the draw")
	ErrVerdict = errors.New("the verdicts")
)

// amendments reads the list that a bundle or a finding carries, and returns the number of the last.
func (a *Accord) amendments(r *reader) (last uint64) {
	r.each(func() {
		number := (&reader{data: r.data, at: r.at}).u64()
		r.require(number > last, "the amendments are repeated or out of order")
		last = number
		a.amendment(r)
	})
	return last
}

// Bundle checks an exported bundle whole.
func (a *Accord) Bundle(data []byte) (*Bundle, error) {
	r, b := &reader{data: data}, new(Bundle)
	r.require(r.name() == "bundle", "not a bundle")
	body := r.at
	version := r.u8()
	r.require(version == 3 || version == 4, fmt.Sprint("a bundle of format version ", version))
	a.amendments(r)
	previous := Seal{Root: a.ID}
	if r.bool() {
		previous = a.published(r)
	}
	b.Seal = a.published(r)
	if r.err == nil {
		r.err = b.Follows(previous)
	}
	if r.err != nil {
		return nil, fmt.Errorf("%w: %v", ErrSeal, r.err)
	}
	a.draw(r, b)
	answers, byWork := a.answerSamples(b.Seal, b.Seed)
	own, followUps := answers+a.creditSamples(b.Seal), b.followUps()
	count := own + uint64(len(followUps))
	r.require(uint64(r.u32()) == count, "the number of challenges is wrong")
	for i := uint32(0); r.err == nil && uint64(i) < count; i++ {
		var c Challenge
		if uint64(i) < own {
			c = b.pick(i, answers, byWork).prove(r)
		} else {
			c = followUps[uint64(i)-own].prove(r)
		}
		if r.err != nil {
			break
		}
		a.judge(r, b.Epoch, i, &c)
		if r.err != nil {
			return nil, fmt.Errorf("%w: challenge %d: %v", ErrVerdict, i, r.err)
		}
		b.Challenges = append(b.Challenges, c)
	}
	if version == 4 && r.bool() {
		epoch, timing := a.timing(r)
		r.require(epoch == b.Epoch && timing.bool() && timing.count() == b.Epoch, "the certificate is not of the epoch's timesheet")
	}
	ended := map[uint32]Reason{}
	if version == 4 {
		ended = a.endings(r, b.Epoch)
	}
	if len(b.Orders) > 0 {
		a.reopened(r, b.Seal)
	}
	for i, c := range b.Challenges {
		ending := ended[uint32(i)]
		if r.err == nil && ending != c.Verdict && (ending != 0 || c.Verdict == NotReplayable || !c.outright) {
			return nil, fmt.Errorf("%w: the replicas did not end challenge %d as its votes say", ErrVerdict, i)
		}
		delete(ended, uint32(i))
	}
	r.require(len(ended) == 0, "an ending has no challenge")
	a.signed(r, body, b.Epoch, "bundle", "replica")
	if r.end() != nil {
		return nil, fmt.Errorf("%w: %v", ErrDraw, r.err)
	}
	return b, nil
}

// endings reads an epoch's certificates of endings, and returns their verdicts by challenge.
func (a *Accord) endings(r *reader, epoch uint64) map[uint32]Reason {
	ended, next := map[uint32]Reason{}, uint64(0)
	r.each(func() {
		of, number, list := a.certificate(r, 3)
		list.each(func() {
			index := list.u32()
			ended[index] = Reason(list.u8())
		})
		r.require(of == epoch && number == next && list.end() == nil, "a certificate is not of the next endings")
		next++
	})
	return ended
}

func (r *reader) totals() Totals {
	t := Totals{Exchanges: r.u64(), Bytes: r.u64(), Credit: r.u64()}
	if t.Exchanges >= 1<<63 {
		t.Exchanges, t.Work = t.Exchanges-1<<63, r.u64()
		r.require(t.Work > 0, "a total of work is 0")
	}
	return t
}

func (a *Accord) published(r *reader) (s Seal) {
	body := r.at
	s.Epoch, s.Previous = r.u64(), r.hash()
	hasOrders := s.Epoch >= 1<<63
	s.sinceFormat5, s.sinceFormat6 = s.Epoch&(1<<62) != 0, s.Epoch&(1<<61) != 0
	r.require(s.sinceFormat5 || !s.sinceFormat6, "a seal's rules are unknown")
	s.Epoch %= 1 << 61
	r.require(a.fits(s.Epoch, r.hash()), "a seal names other terms than the accord's")
	r.each(func() { s.Earlier = append(s.Earlier, r.hash()) })
	r.require(len(s.Earlier) == bits.OnesCount64(s.Epoch-1), "the compact range has the wrong length")
	s.Length, s.time = r.u64(), r.u64()
	r.each(func() { s.Latest = append(s.Latest, r.lane()) })
	if hasOrders {
		r.each(func() { s.Orders = append(s.Orders, a.order(r)) })
		r.require(len(s.Orders) > 0, "an empty list of orders is not left out")
	}
	leaves := [][]byte{append(tag("epoch"), r.since(body)...)}
	r.each(func() {
		head := r.at
		e := a.head(r)
		e.FromSize, e.From, e.Closed = r.u64(), r.totals(), r.bool()
		s.Entries, leaves = append(s.Entries, e), append(leaves, r.since(head))
	})
	a.reasons(r, &s)
	a.signed(r, body, s.Epoch, "seal", "replica")
	r.require(r.at-body <= 1<<20, "a seal is too large")
	s.Root = treeRoot(leaves)
	s.LogRoot = fold(sum([]byte{0}, s.Root[:]), s.Earlier)
	signers, cosignatures := map[string]bool{}, 0
	r.each(func() {
		cosignatures++
		r.require(cosignatures <= a.replicas(), "there are more cosignatures than replicas")
		r.require(r.u64() == s.Epoch && r.hash() == s.LogRoot, "a cosignature is for another root")
		signer := r.name()
		r.require(a.signs(s.Epoch, "replica", signer, []byte(a.checkpointText(s.Epoch, s.LogRoot)), r.take(64)), "a cosignature is wrong")
		signers[signer] = true
	})
	r.require(a.isMajority(signers), "no majority cosigned")
	return s
}

// head reads a signed head into the fields of an entry.
func (a *Accord) head(r *reader) Entry {
	body := r.at
	e := Entry{Lane: r.lane()}
	afterLane := r.at
	e.Size, e.Root, e.To = r.u64(), r.hash(), r.totals()
	e.Oldest = r.u64()
	for i := range e.counters {
		e.counters[i] = r.u64()
	}
	if e.To.Credit > 0 {
		r.u64() // that of idle work
	}
	e.extra, e.Choices = r.rare()
	if e.Size == 0 {
		r.take(1 + 64)
		r.require(!slices.ContainsFunc(r.since(afterLane), func(b byte) bool { return b != 0 }), "an empty head is not all zeros")
	} else {
		r.require(a.signed(r, body, anyEpoch, "head", "tap") == e.Lane.Tap, "a head is signed by another tap")
	}
	return e
}

// LogRoot returns the root of the epoch log that holds the given roots, from that of epoch 1. There must be at least one.
func LogRoot(roots [][]byte) Hash { return treeRoot(roots) }

func treeRoot(leaves [][]byte) Hash {
	if len(leaves) == 1 {
		return sum([]byte{0}, leaves[0])
	}
	half := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := treeRoot(leaves[:half]), treeRoot(leaves[half:])
	return sum([]byte{1}, left[:], right[:])
}

// fold joins a hash to each of the subtrees on its left, nearest first.
func fold(h Hash, subtrees []Hash) Hash {
	for _, left := range subtrees {
		h = sum([]byte{1}, left[:], h[:])
	}
	return h
}

// continuesLog reports whether s has the compact range that results from adding the previous seal's root to its range.
func (s Seal) continuesLog(previous Seal) bool {
	k := bits.TrailingZeros64(previous.Epoch)
	merged := fold(sum([]byte{0}, previous.Root[:]), previous.Earlier[:k])
	return slices.Equal(s.Earlier, append([]Hash{merged}, previous.Earlier[k:]...))
}

// Follows checks that s takes up every lane exactly where the previous seal left it.
func (s Seal) Follows(previous Seal) error {
	if s.Epoch != previous.Epoch+1 || s.Previous != previous.Root {
		return fmt.Errorf("epoch %d does not name the root of epoch %d", s.Epoch, previous.Epoch)
	}
	if previous.LogRoot != (Hash{}) && !s.continuesLog(previous) {
		return fmt.Errorf("epoch %d does not continue the epoch log", s.Epoch)
	}
	before := map[Lane]Entry{}
	for _, e := range previous.Entries {
		before[e.Lane] = e
	}
	for i, e := range s.Entries {
		was := before[e.Lane]
		delete(before, e.Lane)
		if last := s.Entries[max(i-1, 0)].Lane; i > 0 && cmp.Or(cmp.Compare(last.Tap, e.Lane.Tap), cmp.Compare(last.Number, e.Lane.Number)) >= 0 {
			return fmt.Errorf("lane %s is out of order", e.Lane)
		}
		if was.Closed || e.FromSize != was.Size || e.From != was.To || e.Size < e.FromSize || e.To.Bytes < e.From.Bytes || e.To.Exchanges < e.From.Exchanges || e.To.Credit < e.From.Credit ||
			e.To.Work < e.From.Work {
			return fmt.Errorf("lane %s does not go on from where it was", e.Lane)
		}
	}
	for _, e := range before {
		if !e.Closed {
			return fmt.Errorf("lane %s vanished while open", e.Lane)
		}
	}
	if !s.numbersLanesOn(previous) {
		return fmt.Errorf("epoch %d skips a lane, or brings one back", s.Epoch)
	}
	return nil
}

// Totals is how much the epoch holds.
func (s Seal) Totals() (t Totals) {
	for _, e := range s.Entries {
		t.Exchanges += e.To.Exchanges - e.From.Exchanges
		t.Bytes += e.To.Bytes - e.From.Bytes
		t.Credit += e.To.Credit - e.From.Credit
		t.Work += e.To.Work - e.From.Work
	}
	return t
}

func (a *Accord) draw(r *reader, b *Bundle) {
	body := r.at
	r.require(r.u64() == b.Epoch && r.hash() == b.Root, "it is for another root")
	b.Seed = a.seed(r, b.Epoch, b.Root)
	b.At, b.Due = r.u64(), r.u64()
	a.signed(r, body, b.Epoch, "draw", "replica")
}

// seed reads the two proofs of a draw, and returns their outputs.
func (a *Accord) seed(r *reader, epoch uint64, root Hash) (seed []byte) {
	for _, public := range a.at(epoch).drawKeys {
		var output []byte
		proof, badProof := vrf.NewProof(r.take(80))
		key, err := vrf.NewPublicKey(public)
		if err = errors.Join(badProof, err); err == nil {
			output, err = key.Verify(proof, slices.Concat(a.domain("vrf"), u64(epoch), root[:]))
		}
		r.require(err == nil, "its proof is not the VRF of the sealed root")
		seed = append(seed, output...)
	}
	return seed
}

func scaled(samples uint32, amount, per uint64) uint64 {
	n := new(big.Int).SetUint64(amount)
	n.Div(n.Mul(n, big.NewInt(int64(samples))), new(big.Int).SetUint64(per))
	if !n.IsUint64() {
		return 1<<64 - 1
	}
	return n.Uint64()
}

func (a *Accord) creditSamples(s Seal) uint64 {
	if s.Totals().Credit == 0 {
		return 0
	}
	return a.samplesForLength(s)
}

func (a *Accord) samplesForLength(s Seal) uint64 {
	t, closed := a.at(s.Epoch), 0
	for _, e := range s.Entries {
		if e.Closed {
			closed++
		}
	}
	if t.volume != (Totals{}) && s.Length < t.epoch && closed >= 256 {
		return min(scaled(t.samples, s.Length, t.epoch)+2, uint64(t.samples))
	}
	return scaled(t.samples, min(max(s.Length, t.epoch), 64*t.epoch), t.epoch)
}

func (a *Accord) answerSamples(s Seal, seed []byte) (answers, byWork uint64) {
	if s.Totals().Exchanges == 0 && s.Totals().Bytes == 0 {
		return 0, 0
	}
	t := a.at(s.Epoch)
	length, all := min(max(s.Length, t.epoch), 64*t.epoch), s.Totals()
	n := a.samplesForLength(s)
	withShare := func(m uint64) (uint64, uint64) {
		return m, scaled(uint32(m), all.Work, max(all.Work+all.Exchanges, 1)) / 3
	}
	if t.volume == (Totals{}) {
		return withShare(n)
	}
	n = max(n, scaled(t.samples, all.Exchanges, t.volume.Exchanges), scaled(t.samples, all.Bytes, t.volume.Bytes))
	most := scaled(t.maxSamples, length, t.epoch)
	if t.volumeSamples == 0 && s.sinceFormat5 {
		n, share := withShare(min(n, most))
		byWork = min(max(share, scaled(t.samples, all.Work/48, t.volume.Exchanges)), most-n)
		return n + byWork, byWork
	} else if t.volumeSamples == 0 {
		return withShare(min(n, most))
	}
	product := func(x, y uint64) *big.Int {
		return new(big.Int).Mul(new(big.Int).SetUint64(x), new(big.Int).SetUint64(y))
	}
	both := uint64(sort.Search(int(most), func(m int) bool {
		h := uint64(m)
		return product(h/2, t.volume.Exchanges).Cmp(product(t.volumeSamples/2, all.Exchanges)) >= 0 &&
			product(h/2, t.volume.Bytes).Cmp(product(t.volumeSamples/2, all.Bytes)) >= 0
	}))
	per, room := t.volume.Exchanges, min(most-both, scaled(t.mostByWork, length, t.epoch))
	rounded := func(u uint64) uint64 {
		return uint64(sort.Search(int(room), func(w int) bool {
			covered := product(uint64(w), per)
			return covered.Add(covered, product(u, 1)).Cmp(product(t.volumeSamples/2, all.Work/8)) >= 0
		}))
	}
	return both + rounded(0), rounded(below(per, seed, math.MaxUint32))
}

// below returns the number under n that a seed gives to sample i.
func below(n uint64, seed []byte, i uint32) uint64 {
	for try := uint32(0); ; try++ {
		h := sum(tag("sample"), seed, u32(i), u32(try))
		if v := binary.BigEndian.Uint64(h[:]); v/n < math.MaxUint64/n {
			return v % n
		}
	}
}

// pick returns how the epoch's own sample i is drawn.
func (b *Bundle) pick(i uint32, answers, byWork uint64) pick {
	all, c := b.Totals(), Challenge{}
	c.ByCredit = uint64(i) >= answers
	c.ByWork = !c.ByCredit && answers-uint64(i) <= byWork
	c.ByByte = !c.ByCredit && !c.ByWork && (all.Exchanges == 0 || i%2 == 1 && all.Bytes > 0)
	return pick{c, b.Seed, i, b.Entries}
}

// prove works out the sample, and reads the proof of the record that holds it.
func (p pick) prove(r *reader) Challenge {
	c, all := p.Challenge, Seal{Entries: p.from}.Totals()
	count := func(t Totals) uint64 {
		if c.ByWork {
			return t.Work
		}
		if c.ByCredit {
			return t.Credit
		}
		if c.ByByte {
			return t.Bytes
		}
		return t.Exchanges
	}
	r.require(count(all) > 0, "a sample has nothing to be drawn from")
	if r.err != nil {
		return c
	}
	k := below(count(all), p.seed, p.number)
	var e Entry
	for _, e = range p.from {
		share := count(e.To) - count(e.From)
		if k < share {
			break
		}
		k -= share
	}
	c.Lane, c.Position, c.Index = e.Lane, count(e.From)+k, r.u64()

	leaf, x := r.at, &c.Record
	x.Kind, x.Ending = r.u8(), r.u8()
	parties := []byte{0, 0, 0, 0, 0, 3, 0, 3, 3, 3, 3, 3, 3, 3, 3, 0, 1, 1, 2, 2, 0} // by finish reason
	by := r.u8()
	r.require(int(x.Ending) < len(parties) && by%4 == parties[x.Ending], "a record has an unknown ending, or the wrong party for it")
	r.take(4 + 8) // conn and first
	x.Frame = r.u64()
	x.Number, x.Size, x.Credit, x.Nonce, x.Digest, x.Totals = r.u64(), r.u32(), r.u64(), [16]byte(r.take(16)), r.hash(), Totals{r.u64(), r.u64(), r.u64(), 0}
	x.Totals.Work = x.Credit>>40<<24 + x.Totals.Exchanges>>40
	x.Credit, x.Totals.Exchanges = x.Credit%(1<<40), x.Totals.Exchanges%(1<<40)
	r.require(by/4 == 0 || x.Kind == 2 && x.Size > 0 && by/4 <= 20, "a record has impossible work")
	record := r.since(leaf)
	r.require(includes(e.Root, e.Size, c.Index, sum([]byte{0}, record), r.path()), "a record is not under its lane's root")
	r.require(x.Credit == 0 || x.Kind == 2 && x.Credit <= 1<<36, "a record has impossible credit")
	if c.ByCredit {
		r.require(x.Kind == 2 && c.Position < x.Totals.Credit && x.Totals.Credit-c.Position <= x.Credit, "a record does not hold the drawn credit")
	} else if c.ByWork {
		r.require(by/4 > 0 && c.Position < x.Totals.Work && x.Totals.Work-c.Position <= 1<<(by/4), "a record does not hold the drawn work")
	} else if c.ByByte {
		r.require(x.Kind == 1 && x.Totals.Bytes-uint64(x.Size) <= c.Position && c.Position < x.Totals.Bytes, "a record does not hold the drawn byte")
	} else {
		r.require(x.Kind == 2 && x.Size > 0 && x.Totals.Exchanges == c.Position+1, "a record is not the drawn exchange")
	}
	return c
}

// judge reads a challenge's reveal and votes.
func (a *Accord) judge(r *reader, epoch uint64, index uint32, c *Challenge) {
	r.require(r.bool(), "it has no reveal")
	body, revealer := r.at, "tap"
	r.require(r.u64() == epoch && r.u32() == index, "its reveal is another's")
	c.Blob = r.hash()
	if c.Blob == (Hash{}) {
		revealer = "replica"
		signers, last := map[string]bool{}, ""
		r.each(func() {
			signer := r.name()
			lapse := slices.Concat(a.domain("lapse"), u64(epoch), u32(index), name(signer))
			r.require(signer > last && a.signs(epoch, "replica", signer, lapse, r.take(64)), "a lapse is out of order, or not signed by a replica")
			signers[signer], last = true, signer
		})
		r.require(a.isMajority(signers), "no majority signed that its deadline passed")
	}
	a.signed(r, body, epoch, "reveal", revealer)
	c.Votes = map[string]Reason{}
	var last, lastFirst string
	var given, outright [NotReplayable + 1]int
	r.each(func() {
		v := a.vote(r)
		r.require(v.on == subject{epoch, index, c.Blob}, "a vote is for another reveal")
		if lastFirst != "" || v.signer <= last { // the first vote of a checker that later gave up
			replaced := c.Votes[v.signer] == NotReplayable && v.reason != NotReplayable
			r.require(replaced && v.signer > lastFirst, "votes are out of order, or repeated")
			lastFirst = v.signer
		} else if r.err == nil {
			last, c.Votes[v.signer] = v.signer, v.reason
			given[v.reason]++
			if !v.provisional {
				outright[v.reason]++
			}
			if given[v.reason] == 2 {
				c.Verdict = v.reason
			}
		}
	})
	c.outright = outright[c.Verdict] >= 2
	r.require(c.Verdict != 0, "no two votes agree")
}

// A subject is what a vote is about.
type subject struct {
	epoch uint64
	index uint32
	blob  Hash
}

type vote struct {
	on     subject
	reason Reason
	tags   [3]string
	signer string

	provisional bool
}

// voteEpoch reads the start of a vote. nextlevel.go has another way.
var voteEpoch = (*reader).u64

func (a *Accord) vote(r *reader) vote {
	body := r.at
	v := vote{on: subject{voteEpoch(r), r.u32(), r.hash()}}
	const namesModel = 0x80 // in the reason's byte, if a model's number follows
	reason := r.u8()
	if reason&namesModel != 0 {
		r.require(r.u16() != 0, "a vote names model 0")
	}
	const provisional = 0x40
	v.reason, v.provisional = Reason(reason&^(namesModel|provisional)), reason&provisional != 0
	r.require(1 <= v.reason && v.reason <= NotReplayable, "a vote has an unknown reason")
	for i := range v.tags {
		v.tags[i] = string(r.take(12))
	}
	v.signer = a.signed(r, body, v.on.epoch, "vote", "checker")
	return v
}
