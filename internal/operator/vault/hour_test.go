//go:build linux

package vault

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var (
	hourLength = flag.Duration("hour", time.Hour, "how much traffic BenchmarkTheEndOfAnHour stores first")
	hourShard  = flag.Int("hour.shard", 200, "the size of its shards; 1,100 is real, and takes 20 GB an hour")
	hourSpread = flag.Duration("hour.spread", 18*time.Second, "over how long its samples are opened")
)

// These describe the reference deployment's load, as one vault sees it.
const (
	hourVaults, hourLinks, hourSamples = 27, 64, 3000

	round = 8 * time.Millisecond
	turn  = 1140 // rounds for which a link keeps its vaults
)

var blocksPerSegment = [...]uint64{shard.Frames: 190, shard.Requests: 12}

func hourStream(tap int, kind shard.Kind) shard.Stream {
	return shard.Stream{Conn: link.ConnID{Lane: wire.LaneID{Tap: fmt.Sprint("tap-", tap), Number: 1}, Conn: 1}, Kind: kind}
}

// hourIndex returns how far round the ring the vault is from the start of a block's stripe.
func hourIndex(tap int, block uint64) int {
	return int(rand.NewPCG(uint64(tap), block/turn).Uint64() % hourVaults)
}

// appendRound appends what the vault gets in the numbered round: a block of each stream of a third of the links.
func appendRound(shards [][]byte, block uint64, data []byte) [][]byte {
	for tap := range hourLinks {
		index := hourIndex(tap, block)
		if index >= shard.Widest {
			continue
		}
		for kind, blocks := range blocksPerSegment {
			start := block / blocks * blocks
			s := shard.Shard{
				Segment: shard.Segment{Stream: hourStream(tap, shard.Kind(kind)), Start: start},
				Block:   block, Limit: start + blocks, Shape: shard.ShapeFor(hourVaults), Index: index, Data: data,
				Placement: shard.Placement{First: uint32((hourVaults - index) % hourVaults)},
			}
			shards = append(shards, s.Append(nil))
			s.Data = nil
			if block+1 == start+blocks {
				shards = append(shards, s.Append(nil))
			}
		}
	}
	return shards
}

// A mirror stands in for a peer, and serves the vault's own store from some file on. The process therefore sends
// and receives as many inventories as a vault among real peers does.
type mirror struct {
	server
	from uint64
}

func (m mirror) Inventory(ctx context.Context, request *vaultpb.InventoryRequest) (*vaultpb.InventoryPage, error) {
	if request.From == nil {
		request.From = &vaultpb.Cursor{RunId: m.runID, File: m.from}
	}
	return m.server.Inventory(ctx, request)
}

// BenchmarkTheEndOfAnHour times the appends of one vault that holds an hour of the reference load: at rest, while
// it serves a draw and then a neighbour's repair from a cold disk, and while it drops the epoch.
//
//	go test ./internal/operator/vault -run '^$' -bench EndOfAnHour -benchtime 1x -cpu 2
func BenchmarkTheEndOfAnHour(b *testing.B) {
	cluster := nodetest.New(b, nodetest.Counts{wire.Vault: hourVaults})
	self, data, rounds := cluster.Self("vault-0"), make([]byte, *hourShard), uint64(*hourLength/round)
	v, err := Open(self, 0)
	if err != nil {
		b.Fatal(err)
	}
	var shards [][]byte
	for block := range rounds {
		shards = appendRound(shards, block, data)
		if len(shards) > 2000 || block == rounds-1 {
			if err := v.store.Put(shards...); err != nil {
				b.Fatal(err)
			}
			_ = v.store.SaveIndexes()
			shards = nil
		}
	}
	stored := v.store.Stats()
	b.Logf("%d files, %d MB", stored.Files, stored.Bytes>>20)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	running.Go(func() { _ = v.Serve(ctx) })
	for i := 1; i < hourVaults; i++ {
		peer := cluster.Self(fmt.Sprint("vault-", i))
		srv := peer.RPC.Server(access)
		vaultpb.RegisterVaultServer(srv, mirror{server{Vault: v}, uint64(stored.Files - 1)})
		running.Go(func() { _ = peer.RPC.Serve(ctx, srv) })
	}
	var mu sync.Mutex
	var waits []time.Duration
	running.Go(func() {
		for block, due := rounds, time.Now(); sleep.For(ctx, time.Until(due)); {
			var group []*store.Write
			for ; !due.After(time.Now()); block, due = block+1, due.Add(round) {
				sent := due
				w := &store.Write{Done: func(error) {
					mu.Lock()
					defer mu.Unlock()
					waits = append(waits, time.Since(sent))
				}}
				for _, encoded := range appendRound(nil, block, data) {
					_ = w.Add(encoded)
				}
				group = append(group, w)
			}
			v.store.Commit(group)
		}
	})
	measure := func(name string, during func()) {
		evict(Folder(self.Dir))
		mu.Lock()
		waits = nil
		mu.Unlock()
		began, used := time.Now(), processorTime()
		during()
		time.Sleep(time.Second / 2) // for the appends that it held up
		took := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		slices.Sort(waits)
		at := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() * 1000 }
		b.Logf("%-6s %5.1f s, %.2f cores; appends p50 %.1f, p90 %.1f, p99 %.1f, worst %.0f ms",
			name, took.Seconds(), (processorTime()-used).Seconds()/took.Seconds(), at(50), at(90), at(99), at(100))
	}

	time.Sleep(2 * time.Second)
	measure("rest", func() { time.Sleep(25 * time.Second) })
	client := vaultpb.NewVaultClient(self.RPC.Dial(self.Name))
	measure("reveal", func() { readDraw(b, client, rounds) })
	measure("repair", func() { readForRepair(b, client, rounds) })
	measure("prune", func() {
		seal := new(wire.Seal)
		for tap := range hourLinks {
			seal.Cut = append(seal.Cut, wire.Entry{Head: wire.Head{Lane: hourStream(tap, 0).Conn.Lane, Counters: wire.Counters{Oldest: rounds}}})
		}
		for v.Settled(seal); v.store.Stats().Files > stored.Files/8; {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// readDraw asks a vault what all the ring's openers would: for each sample's frames, and then its request.
func readDraw(b *testing.B, vault vaultpb.VaultClient, rounds uint64) {
	var all errgroup.Group
	all.SetLimit(hourVaults * openers)
	random, began := rand.New(rand.NewPCG(1, 2)), time.Now()
	for i := range time.Duration(hourSamples) {
		time.Sleep(time.Until(began.Add(*hourSpread * i / hourSamples)))
		tap, block := random.IntN(hourLinks), random.Uint64N(rounds)
		all.Go(func() error {
			for kind := range blocksPerSegment {
				read(b, vault, hourStream(tap, shard.Kind(kind)), block)
			}
			return nil
		})
	}
	_ = all.Wait()
}

// readForRepair asks a vault for ten seconds what a wiped neighbour would: two thirds of all that it rebuilds.
func readForRepair(b *testing.B, vault vaultpb.VaultClient, rounds uint64) {
	const realShard = 1100
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(repairWorkers)
	limiter := rate.NewLimiter(repairRate(math.MaxInt64)*2/3/realShard, turn)
	for first := uint64(0); first < rounds && ctx.Err() == nil; first += turn {
		for tap := range hourLinks {
			for kind, blocks := range blocksPerSegment {
				var lasts []uint64
				for block := first + blocks - 1; block < first+turn && hourIndex(tap, first) < shard.Widest; block += blocks {
					lasts = append(lasts, block)
				}
				for batch := range slices.Chunk(lasts, min(repair.BatchSegments, 1+repair.BatchBlocks/int(blocks))) {
					if limiter.WaitN(ctx, len(batch)*int(blocks)) == nil {
						all.Go(func() error { read(b, vault, hourStream(tap, shard.Kind(kind)), batch...); return nil })
					}
				}
			}
		}
	}
	_ = all.Wait()
}

func read(b *testing.B, vault vaultpb.VaultClient, stream shard.Stream, blocks ...uint64) {
	call, err := vault.Read(b.Context(), &vaultpb.ReadRequest{Stream: stream.Append(nil), Blocks: blocks})
	for err == nil {
		_, err = call.Recv()
	}
	if err != io.EOF {
		b.Error(err)
	}
}

// evict takes a folder's files out of the kernel's memory.
func evict(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		if f, err := os.Open(path); err == nil {
			_ = f.Sync()
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
