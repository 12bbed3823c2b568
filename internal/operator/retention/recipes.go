package retention

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/chunk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file reads what large.go writes.

// packStreams is how many streams' packs an opening fetches at once.
const packStreams = 8

// large returns the large request that ends at a block, from its recipe or from its whole copy. Either may be all
// that was confirmed, so the request is gone only if both are.
func (r *reader) large(block uint64) (*decodedSegment, error) {
	type result struct {
		segment *decodedSegment
		cost    Cost
	}
	way := func(read func(*reader, uint64) (*decodedSegment, error)) func(context.Context) (result, error) {
		opener := &Opener{Timeout: r.Timeout, Cache: r.Cache} // The slower way may outlast this call.
		return func(ctx context.Context) (result, error) {
			own := &reader{opener, ctx, r.self, r.conn}
			s, err := read(own, block)
			return result{s, own.Cost}, err
		}
	}
	whole := func(r *reader, block uint64) (*decodedSegment, error) { return r.decode(shard.Bulk, block) }
	found, err := either(r.ctx, way((*reader).fromRecipe), way(whole))
	if err != nil {
		r.Cost.Failed++
		return nil, err
	}
	r.Cost.Segments[shard.Bulk]++
	r.Cost.Bytes[shard.Bulk] += found.cost.TotalBytes()
	r.Cost.Segments[shard.Shared] += found.cost.Segments[shard.Shared]
	return found.segment, nil
}

// fromRecipe puts a request together. The result is what its whole copy would decode to.
func (r *reader) fromRecipe(block uint64) (*decodedSegment, error) {
	own := shard.Segment{Stream: shard.Stream{Conn: r.conn, Kind: shard.Shared}, Start: block}
	run, err := r.read(own.Stream, block)
	if err != nil {
		return nil, err
	}
	c := shard.Cursor{Rest: run.data}
	text := c.Field()
	recipe, err := chunk.ParseRecipe(c.Field())
	answerText, answerMetadata := c.Number(), c.Number()
	s := &decodedSegment{stream: shard.Stream{Conn: r.conn, Kind: shard.Bulk}, first: block, last: block}
	others := len(recipe.Packs) - 1
	if err != nil || others < 0 || recipe.Packs[others] != own || s.decodeBulk(c.Rest) != nil {
		return nil, errMalformed
	}
	texts, err := r.packs(recipe.Packs[:others])
	if err != nil {
		return nil, err
	}
	joined, err := recipe.Join(append(texts, text))
	c = shard.Cursor{Rest: joined}
	s.requests[0].Prompt = c.Take(uint64(len(joined)) - answerText - answerMetadata)
	s.answer.Text, s.answer.Metadata, s.size = c.Take(answerText), c.Take(answerMetadata), len(run.data)+len(joined)
	if err != nil || c.Failed {
		return nil, errMalformed
	}
	return s, nil
}

// Sources reads a recipe from the vaults, and returns the other segments that it names.
func Sources(ctx context.Context, self *node.Self, segment shard.Segment) ([]shard.Segment, error) {
	r := &reader{&Opener{Cache: new(Cache)}, ctx, self, segment.Stream.Conn}
	run, err := r.read(segment.Stream, segment.Start)
	if err != nil {
		return nil, err
	}
	c := shard.Cursor{Rest: run.data}
	c.Field() // its own text
	recipe, err := chunk.ParseRecipe(c.Field())
	return slices.DeleteFunc(recipe.Packs, func(pack shard.Segment) bool { return pack == segment }), err
}

// packs returns the text of each of some packs. It asks for all those of one stream together.
func (r *reader) packs(packs []shard.Segment) ([][]byte, error) {
	blocks := map[shard.Stream][]uint64{}
	for _, p := range packs {
		blocks[p.Stream] = append(blocks[p.Stream], p.Start)
	}
	var mu sync.Mutex
	found := map[shard.Stream]Stripes{}
	searches, ctx := errgroup.WithContext(r.ctx)
	searches.SetLimit(packStreams)
	for stream, wanted := range blocks {
		searches.Go(func() error {
			ctx, cancel := r.limit(ctx)
			defer cancel()
			stripes, err := r.search(ctx, stream, wanted...)
			mu.Lock()
			defer mu.Unlock()
			found[stream] = stripes
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return nil, err
	}
	texts := make([][]byte, len(packs))
	for i, p := range packs {
		stripe := found[p.Stream][p.Start]
		b, err := coderFor(r.self.Secrets, stripe).Join(nil, stripe)
		if err != nil {
			return nil, err
		}
		r.Cost.Segments[shard.Shared]++
		r.Cost.Bytes[shard.Shared] += len(b)
		if b, err = r.Cache.decompress(b); err != nil {
			return nil, err
		}
		texts[i] = (&shard.Cursor{Rest: b}).Field()
	}
	return texts, nil
}
