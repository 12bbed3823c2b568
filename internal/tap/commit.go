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

// errGone stands for any error of a gateway's pipe: what the operator says of it is not for the tap's log.
var errGone = errors.New("the gateway is gone")

// A commit is a frame, or a connection's end, whose records are on their way to the replicas.
type commit struct {
	received   time.Time
	index, end uint64       // of its records in the lane; the first is the frame's
	frame      link.Frame   // with no pieces, for a connection's end
	exchanges  []*exchange  // one for each piece, or all that a disconnection cut off
	digests    []audit.Hash // one for each piece
	metadata   []audit.Hash // likewise
	hashes     []audit.Hash // the tree's memory
	tree       audit.Tree
}

// commits are reused once they are released. At a real model's pace a piece is one token, and its
// 250 bytes here would otherwise have the collector scan every client's stack each second.
var commits = sync.Pool{New: func() any { return new(commit) }}

func (m *commit) recycle() {
	clear(m.frame.Pieces)
	clear(m.exchanges)
	*m = commit{
		frame: link.Frame{Pieces: m.frame.Pieces[:0]}, exchanges: m.exchanges[:0],
		digests: m.digests[:0], metadata: m.metadata[:0], hashes: m.hashes[:0],
	}
	commits.Put(m)
}

// commit checks and hashes a frame, and appends its records. If it fails, nothing has changed.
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

	// In a loop of their own, the cache misses of thousands of cold transcripts overlap.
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
		if x.last = f.Number; x.first == 0 {
			x.first = f.Number
			c.shift.answered(x.admitted)
		}
	}
	m.tree = audit.NewTree(m.hashes)

	records := []audit.Record{{Kind: audit.FrameRecord, Conn: c.number, Frame: f.Number, Number: uint64(len(f.Pieces)), Size: size, Digest: m.tree.Root()}}
	c.shift.mu.Lock()
	defer c.shift.mu.Unlock()
	for i, x := range m.exchanges {
		if p := &f.Pieces[i]; p.Ending != audit.Open {
			r := c.end(x, p.Ending, m.digests[i])
			records, p.Ending = append(records, r), r.Ending // the client, too, is told why the tap cancelled
		}
	}
	m.index, m.end = c.shift.append(records)
	return m, nil
}

// check finds the exchange of each of m's pieces, or how the frame breaks the protocol.
func (c *conn) check(m *commit) error {
	f := &m.frame
	if f.Number != c.frames+1 {
		return errors.New("a frame is out of order")
	}
	c.shift.mu.Lock()
	for i := range f.Pieces {
		m.exchanges = append(m.exchanges, c.open[f.Pieces[i].Exchange])
	}
	c.shift.mu.Unlock()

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
		case !x.stream && p.Ending == audit.Open:
			return errors.New("an unstreamed answer comes in pieces")
		case x.first != 0 && (p.Model != audit.Hash{} || p.Ending.Refusal()):
			return errors.New("a later piece names a model or refuses")
		}
		x.checked = f.Number
	}
	return nil
}

// disconnect records the end of the connection, and of every exchange still open on it.
func (c *conn) disconnect() *commit {
	s := c.shift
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

// end closes an exchange and returns its record, which the caller appends before it unlocks shift.mu.
func (c *conn) end(x *exchange, ending audit.Ending, digest audit.Hash) audit.Record {
	if x.cancelled != audit.Open && (ending == audit.Cancelled || ending == audit.Disconnected) {
		ending = x.cancelled
	}
	if x.size == 0 {
		c.shift.tally.Unanswered[ending.By()] += uint64(x.input)
	}
	c.shift.open.Remove(x.inOpen)
	x.inOpen = nil
	delete(c.open, x.number)
	return audit.Record{Kind: audit.ExchangeRecord, Ending: ending, Conn: c.number, First: x.first, Frame: x.last, Number: x.number, Size: x.size, Digest: digest}
}

// append fills in the records' totals and hands them to the lane as one, so that no cut
// falls between them. It returns the range that they take. The caller holds s.mu.
func (s *shift) append(records []audit.Record) (first, end uint64) {
	for i := range records {
		s.tally.Totals = s.tally.After(&records[i])
		records[i].Totals = s.tally.Totals
	}
	s.tally.Oldest = s.tally.Admitted + 1
	if e := s.open.Front(); e != nil {
		s.tally.Oldest = e.Value.(*exchange).number
	}
	s.appended = true
	first = s.writer.Append(records, s.tally)
	return first, first + uint64(len(records))
}
