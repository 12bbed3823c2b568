package retention

import (
	"context"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/link"
)

// When several samples fall in one exchange, a vault reveals them together, as a joint opening (see [link.Join]).
// Locate lets it group the samples by exchange. It then calls Open for the sample that reaches furthest into the
// answer, and OpenFrom for the others, so that the exchange is read only once.

// Locate returns the exchange that a sample by byte falls in, and whether the sampled piece is that exchange's first.
// record is the record of the frame that holds the sampled byte. Locate reads one segment of frames and no request.
// It does not verify the frame against the record; Open does that.
func (op *Opener) Locate(ctx context.Context, self *node.Self, sample audit.Sample, record *audit.Record) (exchange uint64, first bool, err error) {
	r := &reader{op, ctx, self, link.ConnID{Lane: sample.Lane, Conn: record.Conn}}
	defer func() { r.clearCachesAfter(err) }()
	frames, err := r.frames(record.Frame)
	if err != nil {
		return 0, false, err
	}
	end := record.Totals.Bytes - uint64(record.Size)
	err = frames[len(frames)-1].each(func(uint64) bool { return exchange == 0 }, func(p *link.Piece, _ *origin) {
		end += uint64(len(p.Text))
		if sample.Position < end {
			exchange, first = p.Exchange, p.Model != audit.Hash{}
		}
	})
	if err == nil && exchange == 0 {
		err = errNotRecorded
	}
	return exchange, first, err
}

// A Source opens further samples of an exchange from one opening of it, without reading or hashing the request again.
type Source struct {
	opening *link.Opening
	// extents maps the exchange's digest after each token, and at its end, to the length of the answer at that
	// point. It is built when it is first needed.
	extents map[audit.Hash]link.Extent
}

// NewSource returns a source for the samples of o's exchange that reach no further into the answer than o does.
func NewSource(o *link.Opening) *Source { return &Source{opening: o} }

// OpenFrom is like Open for a sample that falls in the source's exchange. For a sample by byte, it reads what it
// needs to compute the Merkle leaves of the sampled frame. For a sample by request, it reads nothing. The result
// shares the source's request and answer.
func (op *Opener) OpenFrom(ctx context.Context, self *node.Self, source *Source, sample audit.Sample, record *audit.Record) (_ *link.Opening, err error) {
	r := &reader{op, ctx, self, link.ConnID{Lane: sample.Lane, Conn: record.Conn}}
	defer func() { r.clearCachesAfter(err) }()
	o := &link.Opening{Exchange: source.opening.Exchange}
	if sample.By == audit.ByByte {
		frames, err := r.frames(record.Frame)
		if err != nil {
			return nil, err
		}
		o.Leaves, _, err = r.leaves(frames)
		if err != nil {
			return nil, err
		}
	}
	digest, committed := link.Committed(sample, record, o.Leaves)
	extent, found := source.extent(self.Accord(), digest)
	if !committed || !found {
		return nil, errNotRecorded
	}
	o.Answer, _ = source.opening.Answer.Split(extent)
	return o, nil
}

// extent returns how much of the answer the exchange had when its digest was the given one.
func (s *Source) extent(a *audit.Accord, digest audit.Hash) (link.Extent, bool) {
	if s.extents == nil {
		whole := s.opening.Answer.Extent()
		extents := make([]link.Extent, 0, whole.Tokens+1)
		for tokens := range whole.Tokens {
			extents = append(extents, link.Extent{Tokens: tokens + 1})
		}
		extents = append(extents, whole)
		s.extents = make(map[audit.Hash]link.Extent, len(extents))
		for i, hashes := range link.HashPrefixes(a, &s.opening.Exchange, &s.opening.Answer, extents) {
			s.extents[hashes.Digest()] = extents[i]
		}
	}
	extent, ok := s.extents[digest]
	return extent, ok
}
