package retention

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file fetches shards from the vaults, for reader.go to decode. A stripe is the shards of one block, and some of
// them are enough to rebuild it.

// Stripes holds the intact shards that have been found of one stream, by block number.
type Stripes map[uint64][]shard.Shard

// A Search asks the vaults for the segments that hold some blocks of a stream.
type Search struct {
	Stream shard.Stream
	Blocks []uint64
	// Enough reports whether the shards found so far suffice, so that the search can stop.
	Enough func(Stripes) bool

	// gone, if set, reports whether the shards found so far would not suffice even if some more vaults each had theirs.
	gone func(found Stripes, more []string) bool
	// sources, if set, remembers the vaults that supplied the last search that had enough. Neighbouring segments
	// usually lie on the same vaults, and those that were quickest are likely to be well, so they are asked first.
	sources *atomic.Pointer[[]string]
}

// askAllAfter is how long the vaults that a search asks first have to answer, before it asks the others too.
const askAllAfter = 50 * time.Millisecond

// retryDelay is the wait before a vault that failed, or had nothing, is asked again. Retries go on for as long as
// some other vault has not answered. A vault whose disk hangs never answers, and without retries the search would
// wait for it even after the vaults that were down had come back.
const retryDelay = 500 * time.Millisecond

// Gather returns as soon as it has enough shards, without waiting for slow vaults. Unless the last search's sources
// suffice, it asks every vault, even one that is retiring, so that nobody needs to remember where a segment went.
// If that gives too few, it returns what it has once every vault has answered or failed at least once, or when ctx ends.
func (s Search) Gather(ctx context.Context, self *node.Self) Stripes {
	stripes, _ := s.gather(ctx, self)
	return stripes
}

// gather is Gather, but also stops once it has established that the blocks are gone, and reports that. Only a vault that has
// read its disk and answered in full is known to have no more. Any other is assumed to have its shard.
func (s Search) gather(ctx context.Context, self *node.Self) (_ Stripes, gone bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names, answers := self.Admitted(wire.Vault), make(chan answer)
	var asked, sources []string
	inFull := map[string]bool{}
	ask := func(wanted []string) {
		for _, name := range names {
			if slices.Contains(wanted, name) && !slices.Contains(asked, name) {
				asked = append(asked, name)
				go s.keepAsking(ctx, self, name, answers)
			}
		}
	}
	if s.sources != nil && s.sources.Load() != nil {
		ask(*s.sources.Load())
	}
	stripes, late := Stripes{}, time.After(askAllAfter)
	for answered, short := 0, false; answered < len(names); {
		if short || answered == len(asked) {
			ask(names)
		}
		select {
		case <-ctx.Done():
			return stripes, false
		case <-late:
			short = true
		case a := <-answers:
			if a.first {
				answered++
			}
			delete(inFull, a.vault)
			if a.inFull {
				inFull[a.vault] = true
			}
			if stripes.add(s.Stream, a.shards) {
				sources = append(sources, a.vault)
				if s.Enough(stripes) {
					if s.sources != nil {
						s.sources.Store(&sources)
					}
					return stripes, false
				}
			} else {
				short = true
			}
			if s.gone != nil && s.gone(stripes, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return inFull[name] })) {
				return stripes, true
			}
		}
	}
	return stripes, false
}

// An answer is the intact shards that one vault sent.
type answer struct {
	vault  string
	shards []shard.Shard
	first  bool // this is the vault's first answer, and not that of a retry
	inFull bool // the vault has no more
}

// keepAsking asks one vault until it has sent some shards or ctx ends, and passes on each answer.
func (s Search) keepAsking(ctx context.Context, self *node.Self, vault string, answers chan<- answer) {
	request := &vaultpb.ReadRequest{Stream: s.Stream.Append(nil), Blocks: s.Blocks}
	for first := true; ctx.Err() == nil; first = false {
		encoded, unsure, err := readShards(ctx, self, vault, request)
		shards := make([]shard.Shard, 0, len(encoded))
		for _, b := range encoded {
			if s, _, damaged := shard.Parse(b); damaged == nil && len(s.Data) > 0 {
				shards = append(shards, s)
			}
		}
		select {
		case answers <- answer{vault, shards, first, err == nil && !unsure}:
		case <-ctx.Done():
		}
		gaveShards := err == nil && len(shards) > 0
		if gaveShards || !sleep.For(ctx, retryDelay) {
			return
		}
	}
}

// add adds those of some shards that belong to a stream, and reports whether there were any.
func (s Stripes) add(stream shard.Stream, shards []shard.Shard) (added bool) {
	for _, found := range shards {
		if found.Segment.Stream != stream {
			continue
		}
		stripe := s[found.Block]
		if stripe == nil {
			stripe = make([]shard.Shard, 0, found.Shape.Data)
		}
		s[found.Block], added = append(stripe, found), true
	}
	return added
}

// readable reports whether a block, and every earlier block of its segment, has enough shards to be decoded.
func (s Stripes) readable(block uint64) bool {
	if !shard.Enough(s[block]) {
		return false
	}
	for b := s[block][0].Segment.Start; b < block; b++ {
		if !shard.Enough(s[b]) {
			return false
		}
	}
	return true
}

// gone reports whether a block could not be read even if some more vaults each had their shards of its segment.
func (s Stripes) gone(rings *shard.Rings, block uint64, more []string) bool {
	if len(s[block]) == 0 { // Nothing says where it was stored.
		return len(more) < rings.FewestShards()
	}
	known := s[block][0]
	var possible uint // the indexes of the shards that those vaults may have
	for index := range known.Shape.Width() {
		if slices.ContainsFunc(more, func(vault string) bool { return rings.EverHome(vault, known.Placement, known.Shape, index) }) {
			possible |= 1 << index
		}
	}
	for b := known.Segment.Start; b <= block; b++ {
		indexes := possible
		for _, found := range s[b] {
			indexes |= 1 << found.Index
		}
		if bits.OnesCount(indexes) < known.Shape.Data {
			return true
		}
	}
	return false
}

// ReadShards returns the shards that one vault sends. If there is an error, the vault may have more.
func ReadShards(ctx context.Context, self *node.Self, vault string, request *vaultpb.ReadRequest) ([][]byte, error) {
	shards, unsure, err := readShards(ctx, self, vault, request)
	if err == nil && unsure {
		err = errors.New("the vault cannot read a file that may hold more")
	}
	return shards, err
}

// readShards also reports whether the vault says that it may have more, in a file that it cannot read.
func readShards(ctx context.Context, self *node.Self, vault string, request *vaultpb.ReadRequest) (shards [][]byte, unsure bool, err error) {
	call, err := vaultpb.NewVaultClient(self.RPC.Dial(vault)).Read(ctx, request)
	for err == nil {
		var m *vaultpb.Shards
		m, err = call.Recv()
		shards, unsure = append(shards, m.GetShards()...), unsure || m.GetUnsure()
	}
	if err == io.EOF {
		err = nil
	}
	return shards, unsure, err
}

// Statuses asks some vaults for their status, all at once. It leaves out those that do not answer in time.
func Statuses(ctx context.Context, self *node.Self, vaults []string, timeout time.Duration) map[string]*vaultpb.StatusReply {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses := map[string]*vaultpb.StatusReply{}
	var mu sync.Mutex
	parallel.Each(vaults, func(_ int, name string) {
		if status, err := vaultpb.NewVaultClient(self.RPC.Dial(name)).Status(ctx, new(vaultpb.StatusRequest)); err == nil {
			mu.Lock()
			defer mu.Unlock()
			statuses[name] = status
		}
	})
	return statuses
}
