package retention

import (
	"bytes"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/chunk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/tenant"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// unconnected returns a writer whose shards stay in the queues of nine vaults.
func unconnected(t testing.TB) *Writer {
	c := &Client{ctx: t.Context(), self: nodetest.New(t, nil).Self("gateway-0"), index: chunk.NewIndex(maxChunks)}
	r := &ring{accord: c.self.Accord(), codes: shard.CodesFor(shard.Widest, false)}
	for range shard.Widest {
		r.vaults = append(r.vaults, &vaultQueue{client: c, ctx: c.ctx})
	}
	c.refusal.Store(new(error))
	c.ring.Store(r)
	w := c.Writer(link.ConnID{})
	t.Cleanup(w.Close)
	return w
}

func TestLargerRequestsCannotTakeTheRoomOfSmallerOnes(t *testing.T) {
	c := unconnected(t).client
	sizes := []int{4 << 20, 270_000, 30_000, 4000}
	for refused, backlog := range []int64{0, maxUnconfirmed + 1, maxUnconfirmed} {
		c.addUnconfirmed(true, backlog)
		for i, size := range sizes {
			x := &link.Exchange{Request: link.Request{Prompt: make([]byte, size)}, Headers: link.Headers{"key"}}
			if _, err := c.sizeUp(x); (err != nil) != (i < refused) {
				t.Errorf("behind %d bytes of large requests, one of %d gets %v", c.largeBytes.Load(), size, err)
			}
		}
	}
}

func FuzzAPeersPack(f *testing.F) {
	example := &chunk.Pack{Chunks: make([]chunk.Chunk, 2)}
	example.Segment.Stream.Kind = shard.Shared
	f.Add(must(proto.Marshal(describe(example, true))))
	c := unconnected(f).client
	f.Fuzz(func(t *testing.T, b []byte) {
		var m vaultpb.Pack
		if proto.Unmarshal(b, &m) == nil && c.addPack("gateway-1", &m) == nil && c.index.Len() == 0 {
			t.Error("the index lacks a pack that was accepted")
		}
	})
}

// BenchmarkAnAgentsCall times all that a gateway computes to retain a prompt of 270 KB, of which 4% is new.
func BenchmarkAnAgentsCall(b *testing.B) {
	files, _ := filepath.Glob(filepath.Join(build.Default.GOROOT, "src/net/http/*.go"))
	var text []byte
	for _, name := range files {
		text = strconv.AppendQuote(text, string(must(os.ReadFile(name))))
	}
	for _, way := range []string{"recipe", "whole"} {
		b.Run(way, func(b *testing.B) {
			const each, window = 10_800, 25
			w := unconnected(b)
			var messages [][]byte
			for i := range b.N + window {
				b.StopTimer()
				content := bytes.ReplaceAll(text[i*each%(len(text)-each):][:each], []byte("err"), fmt.Appendf(nil, "%03x", i))
				messages = append(messages[max(0, len(messages)+1-window):], fmt.Appendf(nil, `,{"role":"%s"}`, content))
				x := &exchange{request: &link.Exchange{Request: link.Request{Prompt: bytes.Join(messages, nil)}}}
				l := &largeWrite{Writer: w, exchange: x, first: uint64(2 * i), last: uint64(2*i + 1), limit: 1}
				if i >= window {
					b.StartTimer()
				}
				var r *recipeWrite
				if way == "recipe" {
					r = l.writeRecipe(tenant.ID{1})
				} else {
					l.writeWhole()
				}
				x.hashRequest(w.client.self.Accord())
				for _, v := range w.client.ring.Load().vaults {
					v.mu.Lock()
					for _, p := range v.queued {
						p.stripe.resolve(nil)
					}
					v.queued, v.queuedBytes = nil, 0
					v.mu.Unlock()
				}
				if r == nil {
					continue
				}
				packs, err := r.await()
				if err != nil {
					b.Fatal(err)
				}
				for _, p := range packs {
					w.client.index.Add(p)
				}
			}
		})
	}
}

func TestOneKeyCannotFillTheIndexUnderManyNames(t *testing.T) {
	c, index := unconnected(t).client, chunk.NewIndex(1000)
	add := func(h link.Headers) (name chunk.Name) {
		id := tenant.Of(&h)
		name = chunk.Name(id[:])
		index.Add(&chunk.Pack{Tenant: c.roomOf(&h), Chunks: []chunk.Chunk{{Name: name}}})
		return name
	}
	quiet := add(link.Headers{"Bearer ann"})
	for i := range 400 {
		madeUp := strconv.Itoa(i)
		add(link.Headers{fmt.Sprintf("bearer %*s", i, "bob"), 3: madeUp, 4: madeUp})
		add(link.Headers{madeUp, link.XAPIKey: "bob"})
	}
	if index.Find(quiet, 0).Pack == nil {
		t.Error("another key's chunk is pushed out")
	}
}

func TestEndMarksAloneAreNoReasonForAMessage(t *testing.T) {
	c := unconnected(t).client
	p, shards := c.choosePlacement(), make([][]byte, shard.Widest)
	c.queue(p, shards, nil)
	alone := p.vaults[0].awaited()
	c.queue(p, shards, new(sequence).add())
	if alone || !p.vaults[0].awaited() {
		t.Errorf("a queue is awaited with a mark: %t, and with a block too: %t", alone, p.vaults[0].awaited())
	}
}

func TestLargeRequestsWaitForARoundOnlyWhenTheyAreMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := new(Client), &vaultQueue{ctx: t.Context()}
		c.ring.Store(&ring{vaults: []*vaultQueue{v}})
		v.enqueue(queuedShard{stripe: &stripe{conf: new(sequence).add()}})
		flushed := func() (did bool) { // A flush leaves a queue with no stream behind.
			synctest.Wait()
			v.mu.Lock()
			defer v.mu.Unlock()
			did, v.behind = v.behind, false
			return did
		}
		for range 10 {
			time.Sleep(largeRound + time.Millisecond)
			c.flushLarge()
			if !flushed() {
				t.Error("a lone request waits")
			}
			time.Sleep(largeRound)
			flushed()
		}
		const rounds, inRound = 20, 8
		flushes := 0
		for range rounds * inRound {
			c.flushLarge()
			time.Sleep(largeRound / inRound)
			if flushed() {
				flushes++
			}
		}
		if flushes < rounds || flushes > rounds+1 {
			t.Errorf("%d rounds had %d flushes", rounds, flushes)
		}
		time.Sleep(largeRound)
	})
}

// A frame that refuses a request saves its transcript. The tap's is given here as that of another prompt, to show which it took.
func TestAFrameNeverHashesALargePromptItself(t *testing.T) {
	for _, retained := range []bool{true, false} {
		w := unconnected(t)
		large := &link.Exchange{Number: 1, Request: link.Request{Model: "nano", Prompt: make([]byte, 1<<20)}}
		large.Hashed = link.NewTranscript(w.client.self.Accord(), &link.Exchange{Number: 1})
		if retained {
			w.Request(large)
		} else {
			w.RequestLater(large)
		}
		x := w.arrived[0]
		w.Request(&link.Exchange{Number: 2, Request: link.Request{Model: "nano", Prompt: []byte("hi")}})
		w.Frame(&link.Frame{Number: 1, Pieces: []link.Piece{{Exchange: 1, Finish: wire.Overloaded}, {Exchange: 2, Text: []byte("word"), Metadata: []byte{1}}}})
		if x.transcript.Digest(wire.Nonce{}) != large.Hashed.Digest(wire.Nonce{}) {
			t.Errorf("retained %t: the frame hashed the prompt, while every link waited", retained)
		}
	}
}
