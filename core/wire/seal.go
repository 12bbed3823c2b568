package wire

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines how an epoch ends. A [Seal] lists the signed head of each tap's lane, and that list
// is called the cut. The records between the previous cut and this one are the epoch's traffic. Each
// replica then signs the log of all roots up to this seal's (epochlog.go) in a [Cosignature], and a
// majority of those makes the seal [Published].

// An Entry is one lane's part of an epoch: the records from FromSize up to Head.Size.
type Entry struct {
	Head     Head
	FromSize uint64 // the lane's size at the end of the previous epoch
	From     Totals // the lane's totals at that size
	Closed   bool   // the lane ends at Head, and is in no later cut
}

func (e *Entry) Code(c *canon.Coder) {
	CodeSigned(&e.Head, c)
	c.U64(&e.FromSize)
	e.From.Code(c)
	c.Bool(&e.Closed)
}

// Added returns how many exchanges and bytes, and how much credit, the lane adds to the epoch.
func (e *Entry) Added() Totals {
	from, to := e.From, e.Head.Counters.Totals
	return Totals{to.Exchanges - from.Exchanges, to.Bytes - from.Bytes, to.Credit - from.Credit, to.Work - from.Work}
}

// A Seal ends an epoch by fixing its cut: the head of every lane that was open in it. The replica that
// made the seal signs it, but everything in it follows from its Reports: see reasons.go.
type Seal struct {
	Epoch     uint64        // from 1
	Rules     RuleSet       // by which the epoch is judged; never Format3Rules
	Previous  Hash          // the root of the epoch before; for the first, the accord's identity
	Version   Hash          // of the accord, with the amendments that the ledger held when the epoch ended
	Earlier   CompactRange  // of the epoch log, up to the epoch before
	Length    time.Duration // how long the epoch lasted: the median of the reports
	UnixMilli uint64        // when it ended, likewise; no verdict depends on it, but the compute claim does
	Latest    []LaneID      // each tap's highest lane in this seal or an earlier one, in order
	Cut       []Entry       // in the order of LaneID.Compare
	Orders    []Order       // the reserves of earlier epochs that this one opens, in the order of their keys

	// The seal's reasons, which are not part of its root.
	Reports []HeadReport // of a majority of the replicas
	Forks   []Fork       // for each lane that is cut below its highest report
	Signed
}

func (*Seal) Kind() string       { return "seal" }
func (s *Seal) KeyEpoch() uint64 { return s.Epoch }
func (s *Seal) Key() string      { return fmt.Sprintf("seal/%010d", s.Epoch) }

func (s *Seal) header(c *canon.Coder) {
	const hasOrders = 1 << 63 // is set in the epoch's number if they follow
	epoch := s.Epoch | hasOrders*uint64(min(len(s.Orders), 1))
	CodeEpoch(c, &epoch, &s.Rules)
	if c.Reading() {
		s.Epoch, s.Orders = epoch&^hasOrders, nil
	}
	s.Previous.Code(c)
	s.Version.Code(c)
	s.Earlier.Code(c)
	CodeDuration(c, &s.Length)
	c.U64(&s.UnixMilli)
	canon.List(c, &s.Latest, (*LaneID).Code)
	if epoch&hasOrders != 0 {
		canon.List(c, &s.Orders, CodeSigned)
		c.Require(len(s.Orders) > 0, "an empty list of orders is not left out")
	}
}

func (s *Seal) Body(c *canon.Coder) {
	s.header(c)
	canon.List(c, &s.Cut, (*Entry).Code)
	canon.List(c, &s.Reports, CodeSigned)
	canon.List(c, &s.Forks, (*Fork).Code)
}

// Root returns the epoch's root, which is the Merkle root over the seal's header and entries. It does
// not depend on which replica signed the seal.
func (s *Seal) Root() Hash { return s.Tree().Root() }

// Bare returns the seal with only what its root covers.
func (s Seal) Bare() Seal {
	s.Reports, s.Forks, s.Signed = nil, nil, Signed{}
	return s
}

// Tree returns the Merkle tree over the seal's header and entries.
func (s *Seal) Tree() Tree {
	leaves := []Hash{LeafHash(canon.Append([]byte(TagPrefix+"epoch\n"), s.header))}
	for i := range s.Cut {
		leaves = append(leaves, LeafHash(canon.Encode(s.Cut[i].Code)))
	}
	return NewTree(leaves)
}

// Totals returns how many exchanges and bytes, and how much credit, the epoch holds.
func (s *Seal) Totals() (t Totals) {
	for i := range s.Cut {
		t = t.Plus(s.Cut[i].Added())
	}
	return t
}

// Entry returns a lane's entry in the cut, or nil.
func (s *Seal) Entry(lane LaneID) *Entry {
	i, ok := slices.BinarySearchFunc(s.Cut, lane, func(e Entry, id LaneID) int { return e.Head.Lane.Compare(id) })
	if !ok {
		return nil
	}
	return &s.Cut[i]
}

// Covers reports whether a lane's output, up to a total of so many bytes, is in this epoch or earlier ones, or will be in none.
func (s *Seal) Covers(lane LaneID, bytes uint64) bool {
	e := s.Entry(lane)
	return s.ClosedEarlier(lane) || e != nil && (e.Closed || e.Head.Counters.Bytes >= bytes)
}

// MaxSeal is the most bytes that a signed seal may have. The root covers neither the reports nor the signer, so without
// a limit one replica could pass off a padded copy of a true seal, too large for anybody to fetch.
const MaxSeal = 1 << 20

// Verify checks that a has the terms that the seal names, that the cut is well formed, that each tap signed its head,
// that a majority's reports call for this very seal, and that a replica signed it.
// See [evidence.CheckFollows] for the checks against the previous epoch.
func (s *Seal) Verify(a *Accord) error {
	if s.Epoch == 0 || s.Epoch == 1 && s.Previous != a.ID() {
		return errors.New("epochs start at 1, from the accord's identity")
	}
	if size := len(canon.Encode(func(c *canon.Coder) { CodeSigned(s, c) })); size > MaxSeal {
		return fmt.Errorf("the seal has %d bytes, and may have %d", size, MaxSeal)
	}
	if err := a.CheckVersion(s); err != nil {
		return err
	}
	if err := s.Earlier.CheckPrecedes(s.Epoch); err != nil {
		return err
	}
	limit := math.MaxInt64 / uint64(len(s.Cut)+1) // so that the epoch's totals cannot overflow
	for i := range s.Cut {
		e := &s.Cut[i]
		if i > 0 && s.Cut[i-1].Head.Lane.Compare(e.Head.Lane) >= 0 {
			return fmt.Errorf("lane %s is out of order in the cut", e.Head.Lane)
		}
		to := e.Head.Counters
		if e.FromSize > e.Head.Size || e.From.Exchanges > to.Exchanges || e.From.Bytes > to.Bytes ||
			e.From.Credit > to.Credit || e.From.Work > to.Work {
			return fmt.Errorf("the cut lowers lane %s", e.Head.Lane)
		}
		if added := e.Added(); max(added.Exchanges, added.Bytes, added.Credit, added.Work) > limit {
			return fmt.Errorf("lane %s claims impossible totals", e.Head.Lane)
		}
		if err := e.Head.Verify(a); err != nil {
			return err
		}
	}
	if err := s.verifyReasons(a); err != nil {
		return err
	}
	return a.CheckSigned(s)
}

// A Cosignature is one replica's signature on the epoch log, as it is once an epoch is sealed. It signs
// the text of the epoch's checkpoint: see [evidence.Checkpoint].
type Cosignature struct {
	Epoch   uint64 // which is the log's size
	LogRoot Hash
	Signed
}

func (*Cosignature) Kind() string             { return "cosignature" }
func (s *Cosignature) KeyEpoch() uint64       { return s.Epoch }
func (s *Cosignature) Key() string            { return fmt.Sprintf("seal/%010d/%s", s.Epoch, s.Signer) }
func (s *Cosignature) Verify(a *Accord) error { return a.CheckSigned(s) }

func (s *Cosignature) Body(c *canon.Coder) {
	c.U64(&s.Epoch)
	s.LogRoot.Code(c)
}

// Published is a seal with the cosignatures of a majority of replicas.
type Published struct {
	Seal         Seal
	Cosignatures []Cosignature
}

func (*Published) Kind() string      { return "published" }
func (p *Published) Key() string     { return fmt.Sprintf("published/%010d", p.Seal.Epoch) }
func (p *Published) signed() *Signed { return &p.Seal.Signed }

// Body is for replicas that pass a published seal to each other as one fact, which ends in the seal's own signature.
func (p *Published) Body(c *canon.Coder) {
	canon.List(c, &p.Cosignatures, CodeSigned)
	p.Seal.Body(c)
}

func (p *Published) Code(c *canon.Coder) {
	CodeSigned(&p.Seal, c)
	canon.List(c, &p.Cosignatures, CodeSigned)
}

// Verify checks the seal, and that a majority of replicas cosigned its root.
func (p *Published) Verify(a *Accord) error {
	if err := p.Seal.Verify(a); err != nil {
		return err
	}
	return p.VerifyRoot(a)
}

// VerifyRoot is like Verify, but takes the majority's word that the seal is sound, and so checks no head's signature.
// It says nothing of what [Seal.Bare] leaves out.
func (p *Published) VerifyRoot(a *Accord) error {
	if len(p.Cosignatures) > len(a.Replicas()) { // Every summary and proof of the epoch would repeat the padding.
		return fmt.Errorf("epoch %d has more cosignatures than there are replicas", p.Seal.Epoch)
	}
	if err := errors.Join(a.CheckVersion(&p.Seal), p.Seal.Earlier.CheckPrecedes(p.Seal.Epoch)); err != nil {
		return err
	}
	return a.CheckCosigned(p.Seal.Epoch, p.Seal.LogRoot(), p.Cosignatures)
}

// CheckCosigned verifies that a majority of distinct replicas cosigned the log's root, and that none of
// the cosignatures is for another root or epoch.
func (a *Accord) CheckCosigned(epoch uint64, root Hash, cosignatures []Cosignature) error {
	signers := map[string]bool{}
	for _, co := range cosignatures {
		if co.Epoch != epoch || co.LogRoot != root {
			return fmt.Errorf("%s cosigned another root than that of epoch %d", co.Signer, epoch)
		}
		if err := co.Verify(a); err != nil {
			return err
		}
		signers[co.Signer] = true
	}
	if len(signers) < a.Majority() {
		return fmt.Errorf("epoch %d is cosigned by %d replicas, and needs %d", epoch, len(signers), a.Majority())
	}
	return nil
}

// Origin returns the first line of the accord's checkpoints, which names the log that they belong to.
func (a *Accord) Origin() string { return "tapseal/" + a.id.String() }

// CheckpointText returns the text that a [Cosignature] signs.
func (a *Accord) CheckpointText(epoch uint64, root Hash) string {
	return fmt.Sprintf("%s\n%d\n%s\n", a.Origin(), epoch, base64.StdEncoding.EncodeToString(root[:]))
}
