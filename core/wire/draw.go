package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/canon"
)

// A Draw fixes an epoch's samples. It holds two proofs of a verifiable random function (VRF) of the epoch's root: one
// under the office's key, and one under the key that the checkers share. Each has only one valid output, so nobody can
// choose it, and the samples depend on both. The replica that accepts the draw adds the times and signs it.
//
// One key would not do. A replica can choose among many valid seals, so together with the key's holder it could try them
// until the samples suited. The checkers use their key only on a seal that a majority has cosigned.
type Draw struct {
	Epoch            uint64
	Root             Hash
	Office, Checkers VRFProof      // each is zero until its party has added it
	At               time.Duration // the ledger time at which the draw was accepted
	// Due is the ledger time by which the operator should have posted the openings, which are the
	// encrypted texts of the sampled exchanges. An operator that is still delivering gets longer: the
	// remaining openings count as missed only once none has arrived for a time of Due - At.
	Due time.Duration
	Signed
}

// A VRFProof is one party's half of a [Draw].
type VRFProof [80]byte

func (*Draw) Kind() string       { return "draw" }
func (d *Draw) KeyEpoch() uint64 { return d.Epoch }
func (d *Draw) Key() string      { return EpochPrefix(d.Epoch) + "draw" }

// CodeInput encodes the argument of the VRF.
func (d *Draw) CodeInput(c *canon.Coder) {
	c.U64(&d.Epoch)
	d.Root.Code(c)
}

func (d *Draw) Body(c *canon.Coder) {
	d.CodeInput(c)
	c.Fixed(d.Office[:])
	c.Fixed(d.Checkers[:])
	CodeDuration(c, &d.At)
	CodeDuration(c, &d.Due)
}

// validProofs is like validSignatures, for the VRF. A draw is checked again with each page of its challenges, and its bundle.
var validProofs [64]atomic.Pointer[validProof]

type validProof struct {
	of     Hash // of the key, the proof and the input
	output string
}

// output checks one party's proof under its public key, and returns the VRF's output.
func (d *Draw) output(a *Accord, party string, public Key, proof VRFProof) ([]byte, error) {
	input := canon.Append(a.Domain("vrf"), d.CodeInput)
	of := Hash(sha256.Sum256(slices.Concat(public[:], proof[:], input)))
	slot := &validProofs[int(of[0])%len(validProofs)]
	if known := slot.Load(); known != nil && known.of == of {
		return []byte(known.output), nil
	}
	key, err := vrf.NewPublicKey(public[:])
	if err != nil {
		return nil, fmt.Errorf("the accord's draw key for %s: %w", party, err)
	}
	if proof, err := vrf.NewProof(proof[:]); err == nil {
		if output, err := key.Verify(proof, input); err == nil {
			slot.Store(&validProof{of, string(output)})
			return output, nil
		}
	}
	return nil, fmt.Errorf("the draw of epoch %d has no valid proof by %s", d.Epoch, party)
}

// VerifyCheckers checks the checkers' proof alone.
func (d *Draw) VerifyCheckers(a *Accord) error {
	_, err := d.output(a, "the checkers", a.InForce(d.Epoch).CheckersDrawKey, d.Checkers)
	return err
}

// Seed checks both proofs and returns their outputs, one after the other. The samples are derived from that.
func (d *Draw) Seed(a *Accord) ([]byte, error) {
	terms := a.At(d.Epoch)
	first, err := d.output(a, "the office", terms.terms.DrawKey, d.Office)
	if err != nil {
		return nil, err
	}
	second, err := d.output(a, "the checkers", terms.terms.CheckersDrawKey, d.Checkers)
	if err != nil {
		return nil, err
	}
	return append(first, second...), nil
}

// Verify checks both proofs and the replica's signature.
func (d *Draw) Verify(a *Accord) error {
	if _, err := d.Seed(a); err != nil {
		return err
	}
	return a.CheckSigned(d)
}

// A Basis is the population from which a sample is drawn uniformly. Drawing answers by both of the first two means that a cheat
// can hide neither in a few huge answers nor in many tiny ones.
type Basis uint8

const (
	ByRequest Basis = iota // exchange records with output
	ByByte                 // bytes of output
	ByCredit               // accelerator-microseconds of credit, which exchange records hold
	ByWork                 // the sizes of long prompts, which exchange records hold; see work.go

	// BasisCount is the number of bases.
	BasisCount = int(ByWork) + 1
	// ByFollowUp is no population. Readers show and count follow-ups under it, whatever their own bases.
	ByFollowUp = Basis(BasisCount)
)

func (b Basis) String() string {
	return [...]string{"request", "byte", "credit", "work", "follow-up"}[b]
}

// Population returns how many exchanges, bytes, microseconds of credit or units of work there are to draw from.
func (b Basis) Population(t Totals) uint64 {
	return [...]uint64{t.Exchanges, t.Bytes, t.Credit, t.Work}[b]
}

// A Sample is one drawn exchange, byte or microsecond of credit.
type Sample struct {
	Epoch    uint64
	Index    uint32 // the sample's number in its epoch, from 0
	By       Basis
	Lane     LaneID
	Position uint64 // which one, counted from 0 at the start of the lane

	FollowsUp uint64 // the earlier epoch whose reserve it is from, or 0
}

// Samples checks that d is the draw for the sealed epoch s, and returns its samples, with the follow-ups last.
func (d *Draw) Samples(a *Accord, s *Seal) ([]Sample, error) {
	if d.Epoch != s.Epoch || d.Root != s.Root() {
		return nil, fmt.Errorf("the draw is not for the root of epoch %d", s.Epoch)
	}
	seed, err := d.Seed(a)
	if err != nil {
		return nil, err
	}
	return s.appendFollowUps(a, s.Pick(seed, s.Bases(a, seed)))
}

// Bases returns the [Seal.Bases] of a draw that has been verified.
func (d *Draw) Bases(a *Accord, s *Seal) []Basis {
	var seed []byte
	if a.InForce(s.Epoch).Policy.VolumeSamples > 0 && s.Totals().Work > 0 { // The seed is slow to compute.
		seed, _ = d.Seed(a)
	}
	return s.Bases(a, seed)
}

// Bases returns the basis of each of the epoch's own samples. Those of its answers come first. They are by request at
// an even index and by byte at an odd one, unless the epoch has only one kind to draw from. The last of them are
// by work, if it has long prompts. The rest are by credit. Their number does not depend on the draw's seed.
func (s *Seal) Bases(a *Accord, seed []byte) []Basis {
	bases, total := make([]Basis, s.answerSamples(a)), s.Totals()
	firstByWork := len(bases) - int(total.WorkSamples(uint32(len(bases))))
	if p := a.InForce(s.Epoch).Policy; p.VolumeSamples > 0 {
		firstByWork = max(len(bases)-int(s.forWork(p, seed)), int(p.ForVolume(total)))
	} else if p.DeclaresVolume() && s.Rules.Since(Format5Rules) {
		firstByWork = int(s.forTraffic(p))
	}
	for i := range bases {
		bases[i] = Basis(i % 2)
		if i >= firstByWork {
			bases[i] = ByWork
		} else if bases[i].Population(total) == 0 {
			bases[i] = 1 - bases[i]
		}
	}
	return append(bases, slices.Repeat([]Basis{ByCredit}, s.creditSamples(a))...)
}

// Pick expands a seed into one independent sample for each of the bases, drawn with replacement. The epoch must have
// something to draw on each.
func (s *Seal) Pick(seed []byte, bases []Basis) []Sample {
	// before[i] is the sum of what lanes 0 to i-1 add to the epoch.
	before := make([]Totals, len(s.Cut)+1)
	for i := range s.Cut {
		before[i+1] = before[i].Plus(s.Cut[i].Added())
	}
	total := before[len(s.Cut)]
	samples := make([]Sample, len(bases))
	for i, by := range bases {
		k := uniform(seed, uint32(i), by.Population(total))
		lane := sort.Search(len(s.Cut), func(j int) bool { return by.Population(before[j+1]) > k })
		e := &s.Cut[lane]
		position := by.Population(e.From) + k - by.Population(before[lane])
		samples[i] = Sample{Epoch: s.Epoch, Index: uint32(i), By: by, Lane: e.Head.Lane, Position: position}
	}
	return samples
}

// uniform returns a uniformly distributed number below n for the sample with the given index. It derives
// the number from a hash of the seed, and tries again on the few hashes that would bias the result.
func uniform(seed []byte, index uint32, n uint64) uint64 {
	prefix := binary.BigEndian.AppendUint32(append([]byte(TagPrefix+"sample\n"), seed...), index)
	for try := uint32(0); ; try++ {
		h := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, try))
		if v := binary.BigEndian.Uint64(h[:]); v/n < math.MaxUint64/n {
			return v % n
		}
	}
}

// Holds reports whether r, a record of the sample's lane, contains the sample.
func (s Sample) Holds(r *Record) bool {
	if s.By == ByCredit {
		return r.Kind == ExchangeRecord && s.Position < r.Totals.Credit && r.Totals.Credit-s.Position <= r.Credit
	}
	if s.By == ByWork {
		return r.Kind == ExchangeRecord && s.Position < r.Totals.Work && r.Totals.Work-s.Position <= r.Work
	}
	if s.By == ByRequest {
		return r.Kind == ExchangeRecord && r.Size > 0 && r.Totals.Exchanges == s.Position+1
	}
	return r.Kind == FrameRecord && s.Position < r.Totals.Bytes && r.Totals.Bytes-s.Position <= uint64(r.Size)
}

// Piece returns the index of the piece that holds the sampled byte, or -1 if none does. r must be a
// frame's record, and leaves must be that frame's leaves, of which there is one for each piece.
func (s Sample) Piece(r *Record, leaves []Leaf) int {
	end := r.Totals.Bytes - uint64(r.Size)
	for i, l := range leaves {
		end += uint64(l.Size)
		if s.Position < end {
			return i
		}
	}
	return -1
}

// A Proof shows which record of a sealed lane holds a sample.
type Proof struct {
	Index  uint64 // of the record in its lane
	Record Record
	Path   []Hash // the record's inclusion path to the lane's head in the epoch's cut
}

func (p *Proof) Code(c *canon.Coder) {
	c.U64(&p.Index)
	p.Record.Code(c)
	canon.List(c, &p.Path, (*Hash).Code)
}

// Marshal returns the proof's encoding.
func (p *Proof) Marshal() []byte { return canon.Encode(p.Code) }

// Unmarshal decodes a proof, which it does not check.
func (p *Proof) Unmarshal(data []byte) error { return canon.Decode(data, p.Code) }

// Check verifies that the proof's record is in the sealed lane and holds the sample.
func (p *Proof) Check(s *Seal, sample Sample) error {
	e := s.EntryOf(sample)
	if e == nil || !sample.Holds(&p.Record) {
		return errors.New("the record is not the one that was drawn")
	}
	if err := CheckPath(LeafHash(p.Record.Append(nil)), p.Index, e.Head.Size, p.Path, e.Head.Root); err != nil {
		return fmt.Errorf("the record is not in lane %s: %w", sample.Lane, err)
	}
	return nil
}
