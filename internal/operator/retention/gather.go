package retention

import (
	"context"
	"io"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file fetches shards from the vaults, for reader.go to decode. A stripe is the shards of one block, and some of
// them are enough to rebuild it.

// Stripes holds the intact shards that have been found of one stream, by block number.
type Stripes map[uint64][]shard.Shard

// A Search asks the vaults for some blocks of a stream, each with the earlier blocks of its segment.
type Search struct {
	Stream shard.Stream
	Blocks []uint64
	// Enough reports whether the shards found so far suffice, so that the search can stop.
	Enough func(Stripes) bool
}

// retryDelay is the wait before a vault that failed, or had nothing, is asked again. Retries go on for as long as
// some other vault has not answered. A vault whose disk hangs never answers, and without retries the search would
// wait for it even after the vaults that were down had come back.
const retryDelay = 500 * time.Millisecond

// Gather asks every vault, even one that is retiring, so that nobody needs to remember where a segment went. It returns as soon as it has
// enough shards, without waiting for slow vaults. Otherwise it returns what it has once every vault has answered or
// failed at least once, or when ctx ends.
func (s Search) Gather(ctx context.Context, self *node.Self) Stripes {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &vaultpb.ReadRequest{Stream: s.Stream.Append(nil), Blocks: s.Blocks}
	names := self.Admitted(audit.Vault)
	type answer struct {
		shards []shard.Shard
		first  bool // this is the vault's first answer, and not that of a retry
	}
	answers := make(chan answer)
	for _, name := range names {
		go func() {
			for first := true; ctx.Err() == nil; first = false {
				shards, err := readVault(ctx, vaultpb.NewVaultClient(self.RPC.Dial(name)), request)
				select {
				case answers <- answer{shards, first}:
				case <-ctx.Done():
				}
				gaveShards := err == io.EOF && len(shards) > 0
				if gaveShards || !sleep.For(ctx, retryDelay) {
					return
				}
			}
		}()
	}
	stripes := Stripes{}
	for answered := 0; answered < len(names); {
		var a answer
		select {
		case a = <-answers:
		case <-ctx.Done():
			return stripes
		}
		if a.first {
			answered++
		}
		for _, found := range a.shards {
			if found.Segment.Stream == s.Stream {
				stripes[found.Block] = append(stripes[found.Block], found)
			}
		}
		if s.Enough(stripes) {
			break
		}
	}
	return stripes
}

// readVault returns the intact shards that one vault sends. The error is io.EOF if the vault sent all that it has.
func readVault(ctx context.Context, vault vaultpb.VaultClient, request *vaultpb.ReadRequest) (shards []shard.Shard, err error) {
	call, err := vault.Read(ctx, request)
	for err == nil {
		var m *vaultpb.Shards
		m, err = call.Recv()
		for _, b := range m.GetShards() {
			if s, _, damaged := shard.Parse(b); damaged == nil && len(s.Data) > 0 {
				shards = append(shards, s)
			}
		}
	}
	return shards, err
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
