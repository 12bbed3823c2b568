package retention

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// Stripes holds the intact shards found of a track, by block. Block numbers do
// not repeat within a track.
type Stripes map[uint64][]shard.Shard

// A Search is for the segments that hold some blocks of a track, each up to its block.
type Search struct {
	Track  shard.Track
	Blocks []uint64
	// Likely, if set, names vaults to ask before the others. It is only a hint.
	Likely []string
	// Enough tells whether what has been found will do.
	Enough func(Stripes) bool
}

// likelyPatience is how long the likely vaults have before the others are asked too.
const likelyPatience = 500 * time.Millisecond

// Gather returns as soon as it has enough, so a slow vault is not waited for, or else when
// every vault has answered or ctx ends. Asking all of them means that nobody need remember
// where a segment went.
func (s Search) Gather(ctx context.Context, self *node.Self) Stripes {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &vaultpb.ReadRequest{Track: s.Track.Append(nil), Blocks: s.Blocks}
	names := self.Accord().Names(audit.Vault)
	likely, askOthers := context.WithTimeout(ctx, likelyPatience)
	defer askOthers()
	answers := make(chan []shard.Shard, len(names))
	for _, name := range names {
		go func() {
			if !slices.Contains(s.Likely, name) {
				<-likely.Done()
			}
			answers <- ask(ctx, vaultpb.NewVaultClient(self.Dial(name)), request)
		}()
	}
	stripes := Stripes{}
	for answered := range names {
		if answered == len(s.Likely) {
			askOthers()
		}
		for _, found := range <-answers {
			if found.Segment.Track == s.Track {
				stripes[found.Block] = append(stripes[found.Block], found)
			}
		}
		if s.Enough(stripes) {
			cancel() // before askOthers, so that they are not asked
			break
		}
	}
	return stripes
}

// ask returns what one vault gives. An error only means fewer shards.
func ask(ctx context.Context, vault vaultpb.VaultClient, request *vaultpb.ReadRequest) (shards []shard.Shard) {
	if ctx.Err() != nil {
		return nil
	}
	stream, err := vault.Read(ctx, request)
	for err == nil {
		var m *vaultpb.Shards
		m, err = stream.Recv()
		for _, b := range m.GetShards() {
			if s, _, damaged := shard.Parse(b); damaged == nil && len(s.Data) > 0 {
				shards = append(shards, s)
			}
		}
	}
	return shards
}

// readable reports whether a block, and all before it in its segment, can be decoded.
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
