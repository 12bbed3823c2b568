package retentioncodes

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

const (
	gateways = 4
	interval = 2 * time.Millisecond

	// Requests in a frame, for 10,000 and for 40,000 a second in all.
	quarterRate, fullRate = 5, 20
)

type exchange struct {
	request link.Exchange
	answer  link.Piece
}

// reference is 27 MB of the reference load, far more than a compressor remembers, with nano's answers.
var reference = sync.OnceValue(func() []exchange {
	engine := model.NewEngine(model.Options{MaxStreams: 1 << 20})
	defer engine.Close()
	all := make([]exchange, 5000)
	var answered sync.WaitGroup
	i := 0
	for prompt, tokens := range load.Prompts(1) {
		x := &all[i]
		x.request.Request = link.Request{
			Model: "nano", MaxTokens: uint32(tokens), Temperature: 1, TopP: 1, IgnoreEOS: true,
			Prompt: link.UserPrompt(string(prompt)),
		}
		rand.Read(x.request.TextSalt[:])
		rand.Read(x.request.MetaSalt[:])
		answered.Add(1)
		engine.Start(&x.request, func(p *link.Piece) { x.answer.Extend(p); answered.Done() })
		i++
		if i == len(all) {
			break
		}
	}
	answered.Wait()
	return all
})

func cpu() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

type outcome struct {
	latencies []time.Duration // from the call of Frame to its confirmation, sorted
	text      int64
	cpu       time.Duration // for each request
}

func (o *outcome) milliseconds(quantile float64) float64 {
	return o.latencies[int(quantile*float64(len(o.latencies)))].Seconds() * 1000
}

// write has each gateway send that many frames, on a schedule that does not wait for the vaults.
func write(b *testing.B, ring *vaulttest.Ring, shape shard.Shape, exchanges []exchange, frames, perFrame int, harm func()) (o outcome) {
	var text atomic.Int64
	var writers sync.WaitGroup
	start := make(chan struct{})
	o.latencies = make([]time.Duration, gateways*frames)
	for g := range gateways {
		client, err := NewClient(b.Context(), ring.Self("gateway-0"), shape)
		if err != nil {
			b.Fatal(err)
		}
		w := client.Writer(link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: uint32(g + 1)})
		defer w.Close()
		writers.Go(func() {
			<-start
			began, number := time.Now().Add(interval/gateways*time.Duration(g)), uint64(0)
			for i := range frames {
				time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
				frame := link.Frame{Number: uint64(i + 1)}
				for range perFrame {
					number++
					x := exchanges[(int(number)+g*len(exchanges)/gateways)%len(exchanges)]
					x.request.Number, x.answer.Exchange = number, number
					w.Request(&x.request)
					frame.Pieces = append(frame.Pieces, x.answer)
					text.Add(int64(len(x.request.Prompt) + len(x.answer.Text)))
				}
				called, confirmed := time.Now(), w.Frame(&frame)
				writers.Go(func() {
					if err := confirmed.Wait(b.Context()); err != nil {
						b.Error(err)
					}
					o.latencies[g*frames+i] = time.Since(called)
				})
			}
		})
	}
	harm()
	time.Sleep(time.Second) // for every stream to settle
	before := cpu()
	close(start)
	writers.Wait()
	o.text, o.cpu = text.Load(), (cpu()-before)/time.Duration(gateways*frames*perFrame)
	slices.Sort(o.latencies)
	return o
}

var shapes = []shard.Shape{Replication, {Data: 4, Parity: 2}, {Data: 7, Parity: 2}, {Data: 3, Parity: 3}, {Data: 6, Parity: 3}, {Data: 5, Parity: 4}}

func eachShape(b *testing.B, run func(*testing.B, *vaulttest.Ring, shard.Shape)) {
	for _, shape := range shapes {
		b.Run(fmt.Sprintf("%d+%d", shape.Data, shape.Parity), func(b *testing.B) {
			run(b, vaulttest.Start(b, 9), shape)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkHealthy writes 40,000 requests to nine vaults, then wipes the fullest and times its repair.
// Each shard crosses the network once, so the bytes sent are the bytes stored.
func BenchmarkHealthy(b *testing.B) {
	eachShape(b, func(b *testing.B, ring *vaulttest.Ring, shape shard.Shape) {
		o := write(b, ring, shape, reference(), 2000, quarterRate, func() {})
		ring.AwaitRepair(ring.All()...)
		b.ReportMetric(o.milliseconds(0.5), "p50-ms")
		b.ReportMetric(o.milliseconds(0.99), "p99-ms")
		b.ReportMetric(float64(o.cpu.Microseconds()), "cpu-us/request")
		b.ReportMetric(float64(ring.Bytes())/float64(o.text), "stored/text")
		timeRepair(b, ring)
	})
}

// timeRepair wipes the fullest vault, and times its repair.
func timeRepair(b *testing.B, ring *vaulttest.Ring) {
	fullest := slices.MaxFunc(ring.All(), func(i, j int) int { return int(ring.Metric(i, "bytes") - ring.Metric(j, "bytes")) })
	held := ring.Metric(fullest, "bytes")
	ring.Wipe(fullest)
	ring.Restart(fullest)
	nodetest.Eventually(b, "repair to begin", func() bool { return ring.Metric(fullest, "bytes") > 0 })
	began, before := time.Now(), cpu()
	nodetest.Eventually(b, "repair to end", func() bool { return ring.Metric(fullest, "repair_rounds_total") > 0 })
	b.ReportMetric(held/1e6/time.Since(began).Seconds(), "repair-MB/s")
	b.ReportMetric((cpu()-before).Seconds()*1000/(held/1e6), "repair-cpu-ms/MB")
}

// BenchmarkFullRate writes 80,000 requests in two seconds.
func BenchmarkFullRate(b *testing.B) {
	eachShape(b, func(b *testing.B, ring *vaulttest.Ring, shape shard.Shape) {
		o := write(b, ring, shape, reference(), 1000, fullRate, func() {})
		b.ReportMetric(o.milliseconds(0.5), "p50-ms")
		b.ReportMetric(o.milliseconds(0.99), "p99-ms")
		b.ReportMetric(float64(o.cpu.Microseconds()), "cpu-us/request")
		b.ReportMetric(float64(ring.Bytes())/float64(o.text), "stored/text")
	})
}

// slow stands in for a vault that acknowledges 50 to 100 ms late.
type slow struct {
	vaultpb.UnimplementedVaultServer
}

func (slow) Write(stream vaultpb.Vault_WriteServer) error {
	var received atomic.Uint64
	go func() {
		for m, err := stream.Recv(); err == nil; m, err = stream.Recv() {
			received.Add(uint64(len(m.Shards)))
		}
	}()
	for {
		ack := &vaultpb.Ack{Synced: received.Load()}
		time.Sleep(50 * time.Millisecond)
		if err := stream.Send(ack); err != nil {
			return err
		}
	}
}

// BenchmarkOneDownOneSlow uses just as many vaults as a stripe is wide, so that every stripe meets both.
func BenchmarkOneDownOneSlow(b *testing.B) {
	for _, shape := range shapes {
		b.Run(fmt.Sprintf("%d+%d", shape.Data, shape.Parity), func(b *testing.B) {
			ring := vaulttest.Start(b, shape.Width())
			o := write(b, ring, shape, reference(), 1000, quarterRate, func() {
				ring.Stop(0, 1)
				self := ring.Self("vault-1")
				srv := self.RPC.Server(rpc.Access{vaultpb.Vault_Write_FullMethodName: {wire.Gateway}})
				vaultpb.RegisterVaultServer(srv, slow{})
				go func() { _ = self.RPC.Serve(b.Context(), srv) }()
			})
			b.ReportMetric(o.milliseconds(0.5), "p50-ms")
			b.ReportMetric(o.milliseconds(0.99), "p99-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkIncompressible replaces each prompt with as much noise.
func BenchmarkIncompressible(b *testing.B) {
	for name, spell := range map[string]func([]byte) []byte{
		"bytes":  bytes.Clone,
		"base64": func(noise []byte) []byte { return base64.StdEncoding.AppendEncode(nil, noise) },
	} {
		b.Run(name, func(b *testing.B) {
			exchanges := slices.Clone(reference())
			for i := range exchanges {
				noise := make([]byte, len(exchanges[i].request.Prompt))
				rand.Read(noise)
				exchanges[i].request.Prompt = spell(noise)[:len(noise)]
			}
			ring := vaulttest.Start(b, 9)
			o := write(b, ring, shard.ShapeFor(9), exchanges, 500, quarterRate, func() {})
			ring.AwaitRepair(ring.All()...)
			b.ReportMetric(float64(ring.Bytes())/float64(o.text), "stored/text")
			b.ReportMetric(0, "ns/op")
		})
	}
}
