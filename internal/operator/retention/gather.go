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

// Stripes holds the intact shards found of a track, by block. Block numbers do
// not repeat within a track.
type Stripes map[uint64][]shard.Shard

// A Search is for the segments that hold some blocks of a track, each up to its block.
type Search struct {
	Stream shard.Stream
	Blocks []uint64
	// Enough tells whether what has been found will do.
	Enough func(Stripes) bool
}

// retryDelay is the wait before a vault that failed or gave nothing is asked again, if another has yet to answer.
// One whose disk hangs never will, and must not hide that the others are back.
const retryDelay = 500 * time.Millisecond

// Gather returns as soon as it has enough, so a slow vault is not waited for, or else when
// every vault has answered or ctx ends. Asking all of them means that nobody need remember
// where a segment went.
func (s Search) Gather(ctx context.Context, self *node.Self) Stripes {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &vaultpb.ReadRequest{Stream: s.Stream.Append(nil), Blocks: s.Blocks}
	names := self.Accord().Names(audit.Vault)
	type answer struct {
		shards []shard.Shard
		first  bool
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
				if err == io.EOF && len(shards) > 0 || !sleep.For(ctx, retryDelay) {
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

// readVault returns what one vault gives, and io.EOF if that is all that it has.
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
