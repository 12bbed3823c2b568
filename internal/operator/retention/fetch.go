package retention

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file fetches and decrypts a segment's blocks, from the segment itself or with the help of its twin (see
// [shard.Tally]).

// twinDelay is how long a reader waits for a segment before it looks for a twin too. Few segments have one.
const twinDelay = 100 * time.Millisecond

// errGone means that so many vaults have searched their disks in vain that the others cannot have enough shards.
var errGone = fmt.Errorf("%w are left", shard.ErrTooFew)

// Gone reports whether an [Opener]'s error establishes that the sample's shards are lost. Any other error leaves that unknown. Shards
// that cannot be decrypted or decoded may need only a key to be put back, or a bug of ours to be mended.
func Gone(err error) bool { return errors.Is(err, errGone) }

// bothFailed returns the error of a read that failed in two places, either of which would have done. earlier may be nil.
func bothFailed(earlier, later error) error {
	if earlier == nil || Gone(earlier) {
		return later
	}
	return earlier
}

// A blockRun is the decrypted blocks of a segment from start through last, joined.
type blockRun struct {
	data        []byte
	start, last uint64
	err         error
}

// wholeSegment is a block number beyond the end of every segment.
const wholeSegment = math.MaxUint64

// fetch returns the segment that holds a block, through that block and as many later ones as came with it. Those cost
// little more, and other samples may need them.
func (r *reader) fetch(ctx context.Context, stream shard.Stream, block uint64) blockRun {
	if stream.Kind == shard.Copies || stream.Kind == shard.Shared || !everHedged(r.self.Accord()) {
		return r.fetchSide(ctx, stream, block, wholeSegment)
	}
	run, err := either(ctx, func(ctx context.Context) (blockRun, error) {
		run := r.fetchSide(ctx, stream, block, wholeSegment)
		return run, run.err
	}, func(ctx context.Context) (blockRun, error) {
		run := r.fetchWithTwin(ctx, stream, block)
		return run, run.err
	})
	run.err = err
	return run
}

// either returns the first success of two ways to read something. It tries the rare one once the usual one has failed,
// or after twinDelay, since a search does not end while a vault hangs.
func either[T any](ctx context.Context, usual, rare func(context.Context) (T, error)) (none T, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results, searches := make(chan result, 2), 2
	try := func(read func(context.Context) (T, error)) {
		value, err := read(ctx)
		results <- result{value, err}
	}
	go try(usual)
	select {
	case r := <-results:
		if r.err == nil {
			return r.value, nil
		}
		failure, searches = r.err, 1
	case <-time.After(twinDelay):
	}
	go try(rare)
	for range searches {
		r := <-results
		if r.err == nil {
			return r.value, nil
		}
		failure = bothFailed(failure, r.err)
	}
	return none, failure
}

// everHedged reports whether a gateway may have written a twin under any version of the accord.
func everHedged(a *wire.Accord) bool {
	for terms := range a.Since(0) {
		if vaults := len(terms.Own().Names(wire.Vault)); hasTwins(vaults, shard.CodesFor(vaults, terms.HasRacks())) {
			return true
		}
	}
	return false
}

// fetchWithTwin is like fetch, but takes from the original only the blocks that come before the twin.
func (r *reader) fetchWithTwin(ctx context.Context, stream shard.Stream, block uint64) blockRun {
	twin := r.fetchSide(ctx, stream.Twin(), block, wholeSegment)
	if twin.err != nil {
		return twin
	}
	start, rest, ok := shard.CutTwinPrefix(twin.data)
	if !ok {
		return blockRun{err: errMalformed}
	}
	run := blockRun{start: start}
	if start < twin.start {
		run = r.fetchSide(ctx, stream, twin.start-1, twin.start-1)
	}
	run.data, run.last = append(run.data, rest...), twin.last
	return run
}

// search returns enough shards to read some blocks of a stream.
func (r *reader) search(ctx context.Context, stream shard.Stream, blocks ...uint64) (Stripes, error) {
	search, rings := Search{Stream: stream, Blocks: blocks, sources: &r.Cache.sources}, r.Cache.rings.Of(r.self.Accord())
	search.Enough = func(s Stripes) bool {
		return !slices.ContainsFunc(blocks, func(block uint64) bool { return !s.readable(block) })
	}
	search.gone = func(s Stripes, more []string) bool {
		return slices.ContainsFunc(blocks, func(block uint64) bool { return s.gone(rings, block, more) })
	}
	stripes, gone := search.gather(ctx, r.self)
	if gone {
		return nil, errGone
	} else if !search.Enough(stripes) {
		return nil, shard.ErrTooFew
	}
	return stripes, nil
}

// fetchSide is like fetch, but reads only the given stream, and returns no block after atMost.
func (r *reader) fetchSide(ctx context.Context, stream shard.Stream, block, atMost uint64) blockRun {
	stripes, err := r.search(ctx, stream, block)
	if err != nil {
		return blockRun{err: err}
	}
	run := blockRun{start: stripes[block][0].Segment.Start}
	coder := coderFor(r.self.Secrets, stripes[run.start])
	size := len(lastBlock)
	for _, stripe := range stripes {
		size += len(stripe[0].Data) * stripe[0].Shape.Data
	}
	run.data = make([]byte, 0, size)
	for b := run.start; b <= atMost; b++ {
		data := run.data
		if stream.Kind == shard.Copies && b > run.start {
			data = append(data, lastBlock...) // Each block of a copy is a zstd stream of its own.
		}
		data, err := coder.Join(data, stripes[b])
		if err != nil && b <= block {
			return blockRun{err: err}
		} else if err != nil {
			break
		}
		run.data, run.last = data, b
	}
	return run
}
