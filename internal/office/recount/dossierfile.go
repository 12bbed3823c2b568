package recount

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A dossier's file is DossierHeader, a version, and records that each follow their length: a dossierHead, an
// epochEvidence for each epoch in any order, and a dossierEnd.

// DossierHeader begins every dossier.
const DossierHeader = "tapseal dossier\n"

const dossierVersion = 1

// ErrDossierVersion means that a dossier may be sound, but that this release cannot tell.
var ErrDossierVersion = errors.New("verify it with the release that wrote it, or a later one")

type dossierHead struct {
	accord     wire.Hash
	amendments []wire.Amendment
	Span
	testimonies []evidence.Testimony
	facts       [][]byte // each that any testimony lists, once
}

func (h *dossierHead) code(c *canon.Coder) {
	h.accord.Code(c)
	canon.List(c, &h.amendments, wire.CodeSigned)
	h.Span.Code(c)
	canon.List(c, &h.testimonies, wire.CodeSigned)
	canon.List(c, &h.facts, func(fact *[]byte, c *canon.Coder) { c.Bytes(fact) })
}

// Code encodes or decodes the span.
func (s *Span) Code(c *canon.Coder) {
	CodeDate(c, &s.From)
	CodeDate(c, &s.To)
	wire.CodeDuration(c, &s.Last)
	c.Require(s.Last == 0 || s.From.IsZero() && s.To.IsZero(), "a period has dates or a length, and not both")
}

// CodeDate encodes or decodes a date, to the microsecond.
func CodeDate(c *canon.Coder, t *time.Time) {
	micros := t.UnixMicro()
	canon.I64(c, &micros)
	if c.Reading() {
		*t = time.UnixMicro(micros).UTC()
	}
}

// An epochEvidence is an epoch's bundle, or else, if it is not drawn yet, its seal and the one before.
type epochEvidence struct {
	bundle              *evidence.Bundle
	published, previous *wire.Published
}

// code describes an encoding that leaves out the accord's amendments.
func (e *epochEvidence) code(a *wire.Accord) func(*canon.Coder) {
	return func(c *canon.Coder) {
		canon.Optional(c, &e.bundle, func(b *evidence.Bundle, c *canon.Coder) {
			c.Nested(b.Pack, func(data []byte) error {
				unpacked, err := evidence.Unpack(a, data)
				if err == nil {
					*b = *unpacked
				}
				return err
			})
		})
		if e.bundle == nil {
			canon.Optional(c, &e.published, (*wire.Published).Code)
			canon.Optional(c, &e.previous, (*wire.Published).Code)
			c.Require(e.published != nil, "an epoch with no seal")
		}
	}
}

func (e *epochEvidence) verify(a *wire.Accord) error {
	if e.bundle != nil {
		return e.bundle.VerifySoFar(a)
	}
	if err := e.published.Verify(a); err != nil {
		return err
	}
	if e.previous == nil {
		return evidence.CheckFollows(&e.published.Seal, nil)
	}
	if err := e.previous.Verify(a); err != nil {
		return err
	}
	return evidence.CheckFollows(&e.published.Seal, &e.previous.Seal)
}

// count returns the summary that verified evidence gives.
func (e *epochEvidence) count(a *wire.Accord) *evidence.Summary {
	if e.bundle != nil {
		return e.bundle.Count(a)
	}
	s := evidence.SummaryOf(e.published)
	s.Findings = evidence.BudgetFindings(e.published, a, e.previous)
	var previous *wire.Seal
	if e.previous != nil {
		previous = &e.previous.Seal
		s.Unfinished = evidence.UnfinishedIn(&e.published.Seal, previous)
	}
	s.Service = evidence.ServiceOf(&e.published.Seal, previous)
	return s
}

// A dossierEnd is the exporter's signature. It says who chose the period. No claim rests on it.
type dossierEnd struct {
	Epoch uint64    // that was open
	Sum   wire.Hash // the SHA-256 of all of the file before this record
	wire.Signed
}

func (*dossierEnd) Kind() string       { return "dossier" }
func (e *dossierEnd) KeyEpoch() uint64 { return e.Epoch }

func (e *dossierEnd) Body(c *canon.Coder) {
	c.U64(&e.Epoch)
	e.Sum.Code(c)
}

func (e *dossierEnd) Verify(a *wire.Accord) error {
	return a.CheckSigned(e)
}

type summing struct{ hash hash.Hash }

// sum returns the SHA-256 of the file so far.
func (s summing) sum() wire.Hash { return wire.Hash(s.hash.Sum(nil)) }

// A dossierWriter is safe for concurrent use.
type dossierWriter struct {
	summing
	mu     sync.Mutex
	to     io.Writer
	prefix []byte // what is still to be written before the next record
}

func newDossierWriter(to io.Writer) *dossierWriter {
	h := sha256.New()
	return &dossierWriter{summing: summing{h}, to: io.MultiWriter(to, h), prefix: append([]byte(DossierHeader), dossierVersion)}
}

func (w *dossierWriter) write(record []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := w.to.Write(binary.BigEndian.AppendUint64(w.prefix, uint64(len(record))))
	w.prefix = nil
	if err == nil {
		_, err = w.to.Write(record)
	}
	return err
}

type dossierReader struct {
	summing
	from io.Reader
}

func newDossierReader(from io.Reader) (*dossierReader, error) {
	h := sha256.New()
	r := &dossierReader{summing{h}, io.TeeReader(from, h)}
	start, err := r.next(int64(len(DossierHeader)) + 1)
	if err != nil {
		return nil, err
	}
	if version, ok := bytes.CutPrefix(start, []byte(DossierHeader)); !ok {
		return nil, errors.New("it is not a dossier")
	} else if version[0] != dossierVersion {
		return nil, fmt.Errorf("it is a dossier of format version %d: %w", version[0], ErrDossierVersion)
	}
	return r, nil
}

func (r *dossierReader) read() ([]byte, error) {
	length, err := r.next(8)
	if err != nil {
		return nil, err
	}
	return r.next(int64(min(binary.BigEndian.Uint64(length), 1<<62)))
}

// next takes memory only as the bytes come, since a length may be false.
func (r *dossierReader) next(n int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r.from, n))
	if err == nil && int64(len(data)) < n {
		err = errors.New("it ends too soon, as a copy or a download that was cut short does")
	}
	return data, err
}
