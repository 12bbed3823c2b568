package retention

import (
	"context"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
)

// When several samples fall in one exchange, a vault reveals them together, as a joint opening (see [link.Join]).
// Locate lets it group the samples by exchange. It then calls Open for the sample that reaches furthest into the
// answer, and OpenFrom for the others, so that the exchange is read only once.

// Locate returns the exchange that a sample by byte falls in, and whether the sampled piece is that exchange's first.
// record is the record of the frame that holds the sampled byte. Locate reads one segment of frames and no request.
// It does not verify the frame against the record; Open does that.
func (op *Opener) Locate(ctx context.Context, self *node.Self, sample wire.Sample, record *wire.Record) (exchange uint64, first bool, err error) {
	r := op.reader(ctx, self, sample, record)
	frames, err := r.framesOf(record)
	if err != nil {
		return 0, false, err
	}
	pieces, _, sampled, err := frames[len(frames)-1].arrange(sample, record)
	if err != nil {
		return 0, false, err
	}
	return pieces[sampled].exchange, pieces[sampled].first, nil
}

// A Source opens further samples of an exchange from one opening of it, without reading or hashing the request again.
type Source struct {
	opening *link.Opening
	hashed  *link.Transcript // of the whole opening; computed when it is first needed
}

// NewSource returns a source for the samples of o's exchange that reach no further into the answer than o does.
func NewSource(o *link.Opening) *Source { return &Source{opening: o} }

// OpenFrom is like Open for a sample that falls in the source's exchange. For a sample by byte, it reads what it
// needs to compute the Merkle leaves of the sampled frame. For a sample by request, it reads nothing. The result
// shares the source's request and answer.
func (op *Opener) OpenFrom(ctx context.Context, self *node.Self, source *Source, sample wire.Sample, record *wire.Record) (*link.Opening, error) {
	r := op.reader(ctx, self, sample, record)
	if sample.By != wire.ByByte {
		if source.hashed == nil {
			source.hashed = source.opening.Transcript(self.Accord())
		}
		if source.hashed.Digest(record.Nonce) != record.Digest {
			return nil, errNotRecorded
		}
		return &link.Opening{Exchange: source.opening.Exchange, Answer: source.opening.Answer}, nil
	}

	frames, err := r.framesOf(record)
	if err != nil {
		return nil, err
	}
	leaves, sampled, err := r.leaves(frames, sample, record)
	if err != nil {
		return nil, err
	}
	// The tap committed both the source and these leaves, and it only ever adds to a transcript. So the sampled
	// leaf is the digest of a prefix of the source, and there is no need to hash that again.
	_, committed := link.Committed(sample, record, leaves)
	if !committed || sampled.exchange != source.opening.Exchange.Number || !sampled.extent.Within(source.opening.Answer.Extent()) {
		return nil, errNotRecorded
	}
	return &link.Opening{Exchange: source.opening.Exchange, Answer: source.opening.Answer.Prefix(sampled.extent), Leaves: leaves}, nil
}
