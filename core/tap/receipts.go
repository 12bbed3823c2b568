package tap

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
)

// This file makes the receipts of a frame or a tick. A receipt is a client's proof that the bytes of its request and
// response were committed: the tap's signature on the root of a tree, and the path from the client's leaf to that root.

// encode turns each of m's pieces into the bytes that its client will get, and builds the tree of their receipts. It
// returns the nonce by which m's record commits that tree. It adds to undo, unless that is nil.
func (s *session) encode(m *commit, undo *undoLog) wire.Nonce {
	basis := new(releaseBasis)
	blind := &basis.blind
	cryptorand.Read(blind[:])
	m.order = m.order[:0]
	for i, x := range m.exchanges {
		if x.hasReceipts() && !m.pieces[i].repeated.withheld {
			m.order, m.treeIsShared = append(m.order, i), m.treeIsShared || x.streamed && m.frame.Pieces[i].Finish == wire.Open
		}
	}
	if len(m.order) == 0 {
		return wire.Nonce(blind[:])
	}
	// The order of the pieces is the operator's choice, and must not show in a receipt.
	rand.Shuffle(len(m.order), func(i, j int) { m.order[i], m.order[j] = m.order[j], m.order[i] })
	if undo != nil {
		undo.responses = sized(undo.responses, len(m.order))
	}
	for len(m.arenas)*wire.TreePart < len(m.order) {
		m.arenas = append(m.arenas, nil)
	}
	m.receipts = wire.BuildTree(len(m.order), m.receipts, inParts, func(leaves []wire.Hash, from int) {
		pieces, arena := m.order[from:][:len(leaves)], &m.arenas[from/wire.TreePart]
		for leaf, i := range pieces { // a loop of its own for speed: the processor then fetches many responses at once
			m.pieces[i].leaf = uint32(from + leaf)
			m.exchanges[i].prefetchForEncode(&m.frame.Pieces[i])
		}
		for leaf, i := range pieces {
			x, p, hashed := m.exchanges[i], &m.frame.Pieces[i], &m.pieces[i]
			if had := hashed.repeated.bytes; had > 0 {
				p = new(*p)
				p.Text = p.Text[had:]
			}
			if x.wantsCounts {
				p = x.withCounts(*p)
			}
			var saved *answer.Undo
			if undo != nil {
				saved = &undo.responses[from+leaf]
			}
			*arena = x.response.Encode(*arena, &hashed.part, p, saved)
			leaves[leaf] = x.response.Leaf(&hashed.part, blind)
		}
	})
	m.basis, basis.release = basis, wire.Release{Lane: s.id, Tag: s.tag, Pieces: uint32(len(m.order)), Root: m.receipts.Root()}
	basis.tree = m.receipts
	return basis.release.Nonce()
}

// prefetchForEncode reads what encode will use of an exchange and its piece: see fetchedTogether. The result means nothing.
//
//go:noinline
func (x *exchange) prefetchForEncode(p *link.Piece) int {
	return int(x.unitWork) + len(p.Text) + int(p.Finish) + x.response.Prefetch()
}

// hasReceipts reports whether the exchange has a client, whose request was admitted.
func (x *exchange) hasReceipts() bool {
	return !x.isSeed() && (x.scheduled == nil || x.scheduled.refusal == nil)
}

// A releaseBasis is what the receipts of a frame or a tick share. It never changes once its record has been appended.
type releaseBasis struct {
	release wire.Release // unsigned, and with its index not masked
	blind   wire.Hash
	tree    wire.Tree // of the receipts
}

// soFar is what a receipt needs, for the text that a stream's client has got, in case it gets no more.
//
// To copy a path for every token would take up to a twentieth of a tap's time. So a stream shares its latest frame's tree, and takes
// its own path only once it has stalled, since each of many stalled streams could otherwise keep another tree in memory.
type soFar struct {
	*releaseBasis
	length uint64
	leaf   uint32
	path   *[]wire.Hash // nil until it has stalled
}

// cover makes f that of piece i, which does not end its answer.
func (f *soFar) cover(m *commit, i int) {
	p := &m.pieces[i]
	*f = soFar{m.basis, p.part.Coverage.Length, p.leaf, nil}
}

// unshare has f let go of its frame's tree.
func (f *soFar) unshare() {
	if f.releaseBasis != nil && f.path == nil {
		f.path, f.releaseBasis = new(f.tree.AppendPath(nil, int(f.leaf))), &releaseBasis{release: f.release, blind: f.blind}
	}
}

// Forget is for [answer.Receipts].
func (x *exchange) Forget() { x.soFar = soFar{} }

// receipts is the memory in which a commit's receipts are written, one after another.
type receipts struct {
	wire.Receipt
	line []byte
}

var receiptMemory = sync.Pool{New: func() any { return new(receipts) }}

// of returns the encoded receipt of piece i. The next call overwrites it.
func (r *receipts) of(s *session, m *commit, i int) []byte {
	s.signRelease(m)
	x, p := m.exchanges[i], &m.pieces[i]
	r.Release, r.Leaf, r.Path = m.release, p.leaf, m.receipts.AppendPath(r.Path[:0], int(p.leaf))
	r.Vouchers, r.Preamble, r.Coverage = s.vouchers, x.preamble, p.part.Coverage
	if x.vouched && r.Finish == wire.Open { // A client checks the first, and saves the last.
		r.Vouchers = nil
	}
	x.vouched, r.line = true, r.Append(r.line[:0])
	return r.line
}

// place notes where m's records are in the lane.
func (m *commit) place(index, end uint64) {
	m.end = end
	if m.basis != nil {
		m.basis.release.Index = index
	}
}

// signRelease makes m.release, unless that has been done or m has no receipts.
func (s *session) signRelease(m *commit) {
	if m.release.Signer == "" && m.basis != nil {
		m.release = s.sign(m.basis.release)
	}
}

func (s *session) sign(r wire.Release) wire.Release {
	if s.ticker != nil {
		r.MaskIndex(s.ticker.mask)
	}
	s.self.Sign(&r)
	return r
}

// ReceiptSoFar is for [answer.Receipts]. Its record is committed already, so it needs no replica.
func (x *exchange) ReceiptSoFar() []byte {
	s, f := x.session, &x.soFar
	f.unshare()
	r := wire.Receipt{
		Release: s.sign(f.release), Vouchers: s.vouchers, Leaf: f.leaf, Path: *f.path,
		Preamble: x.preamble, Coverage: wire.Coverage{Blind: f.blind, Length: f.length},
	}
	return r.Append(nil)
}
