package register

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// SnapshotHeader begins a snapshot's file. A version follows, and then the snapshot's length, the snapshot and the
// office's signature.
const SnapshotHeader = "tapseal snapshot\n"

const snapshotVersion = 1

// A Snapshot is the office's statement of the roster, and of how far each site's log had come. Each site's log stays
// its own, since a register that had lost its disk could not rebuild the order of a merged one.
type Snapshot struct {
	Roster evidence.Roster
	Made   time.Time
	Span   *recount.Span // set if the sites' dossiers follow: see dossier.go
	Sites  []Checkpoint  // one for each in the roster's latest edition

	trusted evidence.Roster // with which it was read
}

// A Checkpoint is one site's part of a snapshot. It is zero if the register knows nothing of the site.
type Checkpoint struct {
	Accord       *wire.Accord
	Cosignatures []wire.Cosignature // of its latest epoch, if it has one
	Dossier      wire.Hash          // the Sum of its dossier, if one follows
	Violation    bool               // the register has seen one in the span, or ever; only a dossier proves that
	InSpan       bool               // the register has it in the span, even if it had left by the roster
}

func (s *Snapshot) code(c *canon.Coder) {
	c.Nested(s.Roster.Marshal, func(data []byte) (err error) {
		s.Roster, err = evidence.Roster{}.MergeEncoded(data)
		return err
	})
	recount.CodeDate(c, &s.Made)
	canon.Optional(c, &s.Span, (*recount.Span).Code)
	canon.ListUpTo(c, evidence.MaxSites, &s.Sites, (*Checkpoint).code)
}

func (p *Checkpoint) code(c *canon.Coder) {
	known := p.Accord != nil
	c.Bool(&known)
	if !known {
		return
	}
	var loss *wire.Loss
	if !c.Reading() {
		loss = p.Accord.Loss()
	}
	codeLoss(&loss, c)
	c.Nested(func() []byte { return evidence.MarshalAccord(p.Accord) }, func(data []byte) (err error) {
		p.Accord, err = evidence.ParseAccord(data)
		if err == nil && loss != nil {
			p.Accord, err = withLoss(p.Accord, loss)
		}
		return err
	})
	canon.List(c, &p.Cosignatures, wire.CodeSigned)
	p.Dossier.Code(c)
	const violation, inSpan = 1, 2
	var seen uint8
	if p.Violation {
		seen = violation
	} else if p.InSpan {
		seen = inSpan
	}
	canon.Enum(c, &seen, inSpan)
	if c.Reading() {
		p.Violation, p.InSpan = seen == violation, seen == inSpan
	}
}

// codeLoss codes a byte, which is 0 for no loss, 1 for one without violations and 2 for one with some, and then the loss.
func codeLoss(loss **wire.Loss, c *canon.Coder) {
	var form uint8
	if *loss != nil {
		form = 1 + uint8(min((*loss).Violations, 1))
	}
	canon.Enum(c, &form, 2)
	if form == 0 {
		return
	}
	*loss = cmp.Or(*loss, new(wire.Loss))
	l := *loss
	if form == 2 {
		c.U64(&l.Violations)
		c.Require(l.Violations > 0, "a loss counts no violations")
	}
	l.Predecessor.Code(c)
	canon.List(c, &l.Earlier, (*wire.Hash).Code)
	c.U64(&l.Epoch)
	l.Root.Code(c)
	c.Fixed(l.Office[:])
	c.Fixed(l.Operator[:])
}

func withLoss(a *wire.Accord, loss *wire.Loss) (*wire.Accord, error) {
	first, err := a.At(0).WithLoss(loss)
	if err != nil {
		return nil, err
	}
	return first.Merge(a.Amendments())
}

// Root returns the hash that the office signs, which fixes the snapshot and all its dossiers.
func (s *Snapshot) Root() wire.Hash { return sha256.Sum256(canon.Encode(s.code)) }

func (s *Snapshot) message() []byte {
	root := s.Root()
	return append([]byte(wire.TagPrefix+"snapshot\n"), root[:]...)
}

// Sign returns the snapshot's file, without any dossiers.
func (s *Snapshot) Sign(office ed25519.PrivateKey) []byte {
	body := append(canon.Encode(s.code), ed25519.Sign(office, s.message())...)
	head := binary.BigEndian.AppendUint32(append([]byte(SnapshotHeader), snapshotVersion), uint32(len(body)))
	return append(head, body...)
}

// Snapshot returns a snapshot of the latest readings. The period is the one in which it reports violations.
func (r *Register) Snapshot(p recount.Span) *Snapshot {
	s := &Snapshot{Made: time.Now().UTC().Truncate(time.Microsecond)}
	j := r.Judge(p)
	s.Roster = j.Roster
	for _, site := range j.Roster.Latest().Sites {
		v := cmp.Or(j.Views[site.Name], j.Others[site.Name])
		s.Sites = append(s.Sites, Checkpoint{
			Accord: v.Accord, Cosignatures: lastCosigned(v.Reading), Violation: j.Sites[site.Name] == standing.NotCompliant,
			InSpan: j.Views[site.Name] != nil,
		})
	}
	return s
}

func lastCosigned(r *recount.Reading) []wire.Cosignature {
	if len(r.Epochs) == 0 {
		return nil
	}
	return r.Epoch(r.Last()).Cosignatures
}

// ErrOtherRoster means that a snapshot is of another roster than the one that it was read with.
var ErrOtherRoster = errors.New("it is of another roster")

// ReadSnapshot verifies a snapshot, and reads nothing after its signature.
func ReadSnapshot(trusted evidence.Roster, from io.Reader) (*Snapshot, error) {
	head := make([]byte, len(SnapshotHeader)+5)
	if _, err := io.ReadFull(from, head); err != nil {
		return nil, err
	}
	if rest, ok := bytes.CutPrefix(head, []byte(SnapshotHeader)); !ok {
		return nil, errors.New("it is not a snapshot")
	} else if rest[0] != snapshotVersion {
		return nil, fmt.Errorf("it is a snapshot of version %d: %w", rest[0], recount.ErrDossierVersion)
	}
	length := int64(binary.BigEndian.Uint32(head[len(head)-4:]))
	body, err := io.ReadAll(io.LimitReader(from, length))
	if err != nil || int64(len(body)) < length {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	s, signature := &Snapshot{trusted: trusted}, make([]byte, ed25519.SignatureSize)
	if err := canon.Decode(body, func(c *canon.Coder) { s.code(c); c.Fixed(signature) }); err != nil {
		return nil, err
	}
	if s.Roster.ID() != trusted.ID() {
		return nil, ErrOtherRoster
	}
	if _, err := trusted.Merge(s.Roster); err != nil {
		return nil, err
	}
	edition := s.Roster.Latest()
	if !ed25519.Verify(edition.Office[:], s.message(), signature) {
		return nil, errors.New("the office did not sign it")
	}
	if len(s.Sites) != len(edition.Sites) {
		return nil, errors.New("it does not have the roster's sites")
	}
	for i, site := range edition.Sites {
		if err := s.Sites[i].verify(site); err != nil {
			return nil, fmt.Errorf("%s: %w", site.Name, err)
		}
	}
	return s, nil
}

func (p *Checkpoint) verify(site evidence.Site) error {
	if p.Accord == nil {
		return nil
	} else if p.Accord.ID() != site.Accord {
		return errors.New("it has another accord than in the roster")
	}
	if err := evidence.CheckReadable(p.Accord); err != nil {
		return err
	}
	if err := accord.CheckHasItsLoss(p.Accord); err != nil || len(p.Cosignatures) == 0 {
		return err
	}
	return p.Accord.CheckCosigned(p.Cosignatures[0].Epoch, p.Cosignatures[0].LogRoot, p.Cosignatures)
}
