package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A pack is an object that holds a few seconds of one vault's shards. An object for each segment would need no index,
// but would be about a thousand objects a second at the full load.
//
// A pack begins with its index, a JSON list of runs. Its name gives the uploader, the time by its clock, and the
// length of the index. So one listing for each vault finds the packs that are new, unless a clock is set back.
const packName = "%s/%020d-%d"

// storeTimeout limits each call of the store.
const storeTimeout = 30 * time.Second

// A run is consecutive blocks of one segment, which lie together in a pack.
type run struct {
	Segment      shard.Segment
	First, Last  uint64
	Offset, Size int // counted from the end of the index

	pack      string
	indexSize int
}

// packs writes and reads a bucket. It keeps the indexes of all packs in memory, and reads them again after a start.
type packs struct {
	client *minio.Client
	bucket string
	vaults []string

	refreshMu sync.Mutex        // held during a refresh; guards the next two fields
	refreshed time.Time         // when the last successful refresh began
	newest    map[string]string // by vault: the name of its last pack whose index has been read

	mu   sync.Mutex
	runs map[shard.Stream][]run // sorted by the segment's start
}

func newPacks(client *minio.Client, bucket string, vaults []string) *packs {
	return &packs{client: client, bucket: bucket, vaults: vaults, newest: map[string]string{}, runs: map[shard.Stream][]run{}}
}

// upload writes one pack. It reorders entries. If it fails, the pack may exist all the same, which does no harm.
func (p *packs) upload(ctx context.Context, vault string, entries []entry) error {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(a.Segment.Compare(b.Segment), cmp.Compare(a.Block, b.Block)) })
	var runs []run
	body, size := make([][]byte, 1, 1+len(entries)), 0
	for i, e := range entries {
		if i == 0 || e.Segment != entries[i-1].Segment || e.Block > entries[i-1].Block+1 {
			runs = append(runs, run{Segment: e.Segment, First: e.Block, Offset: size})
		}
		r := &runs[len(runs)-1]
		r.Last, r.Size = e.Block, r.Size+len(e.encoded)
		body, size = append(body, e.encoded), size+len(e.encoded)
	}
	index, err := json.Marshal(runs)
	if err != nil {
		return err
	}
	body[0] = index
	name, pack := fmt.Sprintf(packName, vault, time.Now().UnixNano(), len(index)), bytes.Join(body, nil)

	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	// Each shard has its own checksum, so the body is not hashed again.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true}
	if _, err := p.client.PutObject(ctx, p.bucket, name, bytes.NewReader(pack), int64(len(pack)), options); err != nil {
		return err
	}
	p.add(name, len(index), runs)
	return nil
}

// add records a pack's runs, except those that are known already.
func (p *packs) add(name string, indexSize int, runs []run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range runs {
		r.pack, r.indexSize = name, indexSize
		same, end := p.segment(r.Segment.Stream, r.Segment.Start)
		if !slices.Contains(same, r) {
			p.runs[r.Segment.Stream] = slices.Insert(p.runs[r.Segment.Stream], end, r)
		}
	}
}

// segment returns the runs of the last segment that begins at or before a block, and the position after them in
// p.runs. The caller holds mu.
func (p *packs) segment(stream shard.Stream, block uint64) (_ []run, end int) {
	runs := p.runs[stream]
	end = sort.Search(len(runs), func(i int) bool { return runs[i].Segment.Start > block })
	first := end
	for first > 0 && runs[first-1].Segment == runs[end-1].Segment {
		first--
	}
	return runs[first:end], end
}

// has reports whether the store is known to hold a block.
func (p *packs) has(e entry) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	runs, _ := p.segment(e.Segment.Stream, e.Block)
	return slices.ContainsFunc(runs, func(r run) bool { return r.First <= e.Block && e.Block <= r.Last })
}

// refresh reads the indexes of new packs, unless another refresh began at most maxAge before the call.
func (p *packs) refresh(ctx context.Context, maxAge time.Duration) error {
	since := time.Now().Add(-maxAge)
	p.refreshMu.Lock()
	defer p.refreshMu.Unlock()
	if p.refreshed.After(since) {
		return nil
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for _, vault := range p.vaults {
		for object := range p.client.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: vault + "/", StartAfter: p.newest[vault], Recursive: true}) {
			if object.Err != nil {
				return object.Err
			}
			if err := p.readIndex(ctx, vault, object.Key); err != nil {
				return fmt.Errorf("%s: %w", object.Key, err)
			}
			p.newest[vault] = object.Key
		}
	}
	if ctx.Err() == nil { // A listing that is cancelled just ends.
		p.refreshed = began
	}
	return ctx.Err()
}

func (p *packs) readIndex(ctx context.Context, vault, name string) error {
	var number, indexSize int
	if _, err := fmt.Sscanf(name, vault+"/%d-%d", &number, &indexSize); err != nil {
		return err
	}
	index, err := p.get(ctx, name, 0, indexSize)
	if err != nil {
		return err
	}
	var runs []run
	if err := json.Unmarshal(index, &runs); err != nil {
		return err
	}
	p.add(name, indexSize, runs)
	return nil
}

func (p *packs) get(ctx context.Context, name string, offset, size int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+size-1)); err != nil {
		return nil, err
	}
	body, _, _, err := minio.Core{Client: p.client}.GetObject(ctx, p.bucket, name, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	b := make([]byte, size)
	_, err = io.ReadFull(body, b)
	return b, err
}

// read fetches what the store has of a block's segment, up to that block.
func (p *packs) read(ctx context.Context, stream shard.Stream, block uint64) ([]entry, error) {
	runs, complete := p.runsThrough(stream, block)
	if !complete {
		if err := p.refresh(ctx, 0); err != nil {
			return nil, err
		}
		runs, _ = p.runsThrough(stream, block)
	}
	found := make([][]entry, len(runs))
	var gets errgroup.Group
	for i, r := range runs {
		gets.Go(func() error {
			b, err := p.get(ctx, r.pack, r.indexSize+r.Offset, r.Size)
			found[i] = slices.DeleteFunc(parseEntries(b), func(e entry) bool { return e.Block > block })
			return err
		})
	}
	err := gets.Wait()
	return slices.Concat(found...), err
}

// runsThrough returns runs that cover a block's segment up to that block, and whether they leave no gap.
func (p *packs) runsThrough(stream shard.Stream, block uint64) (needed []run, complete bool) {
	p.mu.Lock()
	runs, _ := p.segment(stream, block)
	runs = slices.Clone(runs)
	p.mu.Unlock()
	if len(runs) == 0 {
		return nil, false
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.First, b.First) })
	next, complete := runs[0].Segment.Start, true
	for _, r := range runs {
		if next <= block && r.First <= block && r.Last >= next {
			needed, complete, next = append(needed, r), complete && r.First <= next, r.Last+1
		}
	}
	return needed, complete && next > block
}
