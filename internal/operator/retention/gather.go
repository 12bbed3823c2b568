package retention

import (
	"context"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// Stripes holds the intact shards found of a track, by block. Block numbers do
// not repeat within a track.
type Stripes map[uint64][]shard.Shard

// Gather asks every vault for its shards of the segment that holds a block, up to
// that block. It returns as soon as enough is satisfied, so a slow vault is not
// waited for, or else when all have answered or ctx ends. Asking all of them means
// that nobody need remember where a segment went.
func Gather(ctx context.Context, self *node.Self, track shard.Track, block uint64, enough func(Stripes) bool) Stripes {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &vaultpb.ReadRequest{Track: track.Append(nil), Block: block}
	names := self.Accord().Names(audit.Vault)
	answers := make(chan []shard.Shard, len(names))
	for _, name := range names {
		go func() { answers <- ask(ctx, vaultpb.NewVaultClient(self.Dial(name)), request) }()
	}
	stripes := Stripes{}
	for range names {
		for _, s := range <-answers {
			if s.Segment.Track == track {
				stripes[s.Block] = append(stripes[s.Block], s)
			}
		}
		if enough(stripes) {
			break
		}
	}
	return stripes
}

// ask returns what one vault gives. An error only means fewer shards.
func ask(ctx context.Context, vault vaultpb.VaultClient, request *vaultpb.ReadRequest) (shards []shard.Shard) {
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
