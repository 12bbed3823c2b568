package tap

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/link"
)

// This file turns what a gateway sends into records for the lane. A frame holds the next piece of
// several answers, and yields:
//
//   - one frame record, with the root of a Merkle tree that has a leaf for each piece;
//   - one exchange record for each answer that ends in the frame.
//
// A leaf and an exchange record both hold the exchange's digest: the hash of its request and of its
// whole answer so far (see [link.Transcript]).

// errGone replaces every error from a gateway's stream. The operator chooses the text of
// such an error, and could use it to get plaintext into the tap's log.
var errGone = errors.New("the gateway is gone")

// A commit is a frame, or a connection's end, whose records are on their way to the replicas.
type commit struct {
	received   time.Time
	index, end uint64       // its records are [index, end) in the lane; a frame record comes first
	frame      link.Frame   // with no pieces, for a connection's end
	exchanges  []*exchange  // one for each piece, or all that were open when the connection ended
	digests    []audit.Hash // for each piece, its exchange's digest up to that piece
	metadata   []audit.Hash // for each piece, the metadata's half of that digest, for the receipt
	hashes     []audit.Hash // the leaf hashes, with room for the tree above them
	tree       audit.Tree
}

// commits is a pool, to which a commit returns after its release. At a real model's pace each piece is
// a single token, and takes 250 bytes of a commit. Allocating those anew would start a garbage
// collection every second, and each collection scans the stack of every client's goroutine.
var commits = sync.Pool{New: func() any { return new(commit) }}

// recycle returns m to the pool. It keeps the slices' capacity, and drops their references to exchanges
// and text.
func (m *commit) recycle() {
	clear(m.frame.Pieces)
	clear(m.exchanges)
	*m = commit{
		frame: link.Frame{Pieces: m.frame.Pieces[:0]}, exchanges: m.exchanges[:0],
		digests: m.digests[:0], metadata: m.metadata[:0], hashes: m.hashes[:0],
	}
	commits.Put(m)
}

// commit checks and hashes a frame, and appends its records to the lane. It does not wait for the
// replicas: release does. If it returns an error, no part of the frame has been hashed or recorded.
func (c *conn) commit(data []byte) (*commit, error) {
	m := commits.Get().(*commit)
	m.received = time.Now()
	f := &m.frame
	if err := canon.Decode(data, f.Code); err != nil {
		return nil, err
	}
	if err := c.check(m); err != nil {
		return nil, err
	}
	c.frames = f.Number

	// Reading an exchange's transcript is likely to miss the processor's cache. This loop is separate from
	// the next, because in a tight loop those misses overlap.
	for i, x := range m.exchanges {
		x.transcript.Add(&f.Pieces[i])
	}
	var size uint32
	m.hashes = slices.Grow(m.hashes, 2*len(f.Pieces)+16) // and the nodes above them
	for i, x := range m.exchanges {
		p := &f.Pieces[i]
		text, metadata := x.transcript.Hashes()
		leaf := audit.Leaf{Digest: audit.Digest(text, metadata), Size: uint32(len(p.Text))}
		m.digests, m.metadata, m.hashes = append(m.digests, leaf.Digest), append(m.metadata, metadata), append(m.hashes, leaf.Hash())
		size += leaf.Size
		x.size += leaf.Size
		x.tokensLeft -= p.Steps.Len()
		x.last = f.Number
		if x.first == 0 {
			x.first = f.Number
			c.session.answered(x.admitted)
		}
	}
	m.tree = audit.NewTree(m.hashes)

	records := []audit.Record{{Kind: audit.FrameRecord, Conn: c.number, Frame: f.Number, Number: uint64(len(f.Pieces)), Size: size, Digest: m.tree.Root()}}
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	for i, x := range m.exchanges {
		if p := &f.Pieces[i]; p.Finish != audit.Open {
			r := c.end(x, p.Finish, m.digests[i])
			records, p.Finish = append(records, r), r.Finish // the client, too, is told why the tap cancelled
		}
	}
	m.index, m.end = c.session.append(records)
	return m, nil
}

// check fills in m.exchanges, with the exchange of each piece. It returns an error if the frame breaks
// the protocol.
func (c *conn) check(m *commit) error {
	f := &m.frame
	if f.Number != c.frames+1 {
		return errors.New("a frame is out of order")
	}
	c.session.mu.Lock()
	for i := range f.Pieces {
		m.exchanges = append(m.exchanges, c.open[f.Pieces[i].Exchange])
	}
	c.session.mu.Unlock()

	for i, x := range m.exchanges {
		p := &f.Pieces[i]
		if err := p.Check(); err != nil {
			return err
		}
		switch {
		case x == nil:
			return errors.New("a piece is for no open exchange")
		case x.checked == f.Number:
			return errors.New("a frame has two pieces of one exchange")
		case p.Steps.Len() > x.tokensLeft:
			return errors.New("an answer is longer than max_tokens")
		case !x.stream && p.Finish == audit.Open:
			return errors.New("an unstreamed answer comes in pieces")
		case x.first != 0 && (p.Model != audit.Hash{} || p.Finish.Refusal()):
			return errors.New("a later piece names a model or refuses")
		}
		x.checked = f.Number
	}
	return nil
}

// disconnect records the end of the connection, and of every exchange still open on it. The commit that
// it returns has no pieces, so release sends those exchanges' clients an error.
func (c *conn) disconnect() *commit {
	s := c.session
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(other *conn) bool { return other == c })
	m := new(commit)
	var records []audit.Record
	for _, number := range slices.Sorted(maps.Keys(c.open)) {
		x := c.open[number]
		m.exchanges = append(m.exchanges, x)
		records = append(records, c.end(x, audit.Disconnected, x.transcript.Digest()))
	}
	if c.frames > 0 || len(records) > 0 { // a connection that carried nothing is not worth a record
		m.index, m.end = s.append(append(records, audit.Record{Kind: audit.DisconnectRecord, Conn: c.number, Frame: c.frames}))
		s.announce(c)
	}
	return m
}

// end closes an exchange and returns its record. The caller holds session.mu, and must append the record
// before it unlocks.
//
// A gateway can say only that it cancelled an exchange. If the tap had asked for that, the record gives
// the tap's reason instead, such as ClientGone. The same goes for an exchange that the tap had cancelled
// when the connection ended.
func (c *conn) end(x *exchange, reason audit.FinishReason, digest audit.Hash) audit.Record {
	if x.cancelled != audit.Open && (reason == audit.Cancelled || reason == audit.Disconnected) {
		reason = x.cancelled
	}
	// Count the input that the operator received without answering, under the party that ended the
	// exchange. The accord has a budget for it.
	if x.size == 0 {
		c.session.counters.Unanswered[reason.By()] += uint64(x.input)
	}
	c.session.open.Remove(x.inOpen)
	x.inOpen = nil
	delete(c.open, x.number)
	return audit.Record{Kind: audit.ExchangeRecord, Finish: reason, Conn: c.number, First: x.first, Frame: x.last, Number: x.number, Size: x.size, Digest: digest}
}

// append stamps each record with the lane's running totals of exchanges and bytes, and adds the records
// to the lane together, so that they fall in the same epoch. It returns the range of indexes that they
// occupy. The caller holds s.mu.
func (s *session) append(records []audit.Record) (first, end uint64) {
	for i := range records {
		s.counters.Totals = s.counters.After(&records[i])
		records[i].Totals = s.counters.Totals
	}
	s.counters.Oldest = s.counters.Admitted + 1
	if e := s.open.Front(); e != nil {
		s.counters.Oldest = e.Value.(*exchange).number
	}
	s.appended = true
	first = s.writer.Append(records, s.counters)
	return first, first + uint64(len(records))
}
