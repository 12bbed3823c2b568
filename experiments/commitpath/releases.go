package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/load"
)

// round is the time between a connection's frames.
const round = 4 * time.Millisecond

// A design turns a frame's hashed pieces into records.
type design func(records []wire.Record, pieces []piece, leaves []wire.Leaf) []wire.Record

// perFrame is what a tap does.
func perFrame(records []wire.Record, pieces []piece, leaves []wire.Leaf) []wire.Record {
	records = append(records, wire.Record{Kind: wire.FrameRecord, Number: uint64(len(leaves)), Digest: wire.FrameTree(wire.Nonce{}, leaves).Root()})
	for i, p := range pieces {
		records[0].Size += leaves[i].Size
		if p.Finish != wire.Open {
			records = append(records, wire.Record{Kind: wire.ExchangeRecord, Finish: p.Finish, Number: p.Exchange, Size: p.size, Digest: leaves[i].Digest})
		}
	}
	return records
}

// perRelease is the loser at its best: no tree in the tap, one record for a last piece and
// its exchange together, and still only one append, and so one signature, for a frame.
func perRelease(records []wire.Record, pieces []piece, leaves []wire.Leaf) []wire.Record {
	for i, p := range pieces {
		r := wire.Record{Kind: wire.FrameRecord, Number: p.Exchange, Size: leaves[i].Size, Digest: leaves[i].Digest}
		if p.Finish != wire.Open {
			r.Kind, r.Finish, r.Size = wire.ExchangeRecord, p.Finish, p.size
		}
		records = append(records, r)
	}
	return records
}

type releasesCmd struct {
	Pace []float64 `default:"0,4000,20" help:"Tokens a second in a stream. At 0, all but the first token come in one piece."`
}

// Run measures both designs at each pace. Rate counts requests here. Neither design makes receipts.
func (c releasesCmd) Run(ctx context.Context, s Settings) error {
	fmt.Printf("%-12s %6s %10s %10s %10s %11s %8s %8s\n", "a record per", "pace", "pieces/req", "records/req", "tap us/req", "replica us/req", "p50 ms", "p99 ms")
	var requests []request
	for prompt, tokens := range load.Prompts(1) {
		requests = append(requests, request{prompt, tokens})
		if len(requests) == 5003 {
			break
		}
	}
	for _, pace := range c.Pace {
		for i, d := range []design{perFrame, perRelease} {
			fmt.Printf("%-12s %6.0f ", []string{"frame", "release"}[i], pace)
			if err := measureDesign(ctx, s, d, requests, pace); err != nil {
				return err
			}
		}
	}
	return nil
}

func measureDesign(ctx context.Context, s Settings, d design, requests []request, pace float64) (err error) {
	if s.Dir, err = os.MkdirTemp(s.Dir, "releases"); err != nil {
		return err
	}
	defer os.RemoveAll(s.Dir)
	running, replicas, err := startServers("lanes", s)
	defer running.stop()
	s.Replicas = replicas
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writers, err := laneWriters(ctx, s, 0, s.Writers)
	if err != nil {
		return err
	}
	a, err := newAccord(s)
	if err != nil {
		return err
	}
	var links []*traffic
	for i, w := range writers {
		if err := w(make([]wire.Record, 1))(); err != nil {
			return err
		}
		links = append(links, newTraffic(a, requests, i*len(requests)/len(writers), s.Rate/float64(len(writers)), pace))
	}

	var mu sync.Mutex
	var ended, pieceCount, recordCount float64
	latency := hdr.New(1, time.Hour.Microseconds(), 2)
	var g errgroup.Group
	start, own, servers := time.Now(), cpu(os.Getpid()), running.cpu()
	for i, w := range writers {
		g.Go(func() error {
			var records []wire.Record
			var leaves []wire.Leaf
			for due := time.Duration(0); due < s.Duration; due += round {
				time.Sleep(due - time.Since(start))
				pieces, last := links[i].frame(), 0.0
				leaves = leaves[:0]
				if len(pieces) == 0 {
					continue
				}
				for j := range pieces {
					p := &pieces[j]
					p.transcript.Add(&p.Piece)
					leaves = append(leaves, wire.Leaf{Digest: p.transcript.Digest(wire.Nonce{}), Size: uint32(len(p.Text))})
					if p.Finish != wire.Open {
						last++
					}
				}
				records = d(records[:0], pieces, leaves)
				wait, counts := w(records), [2]int{len(pieces), len(records)}
				g.Go(func() error {
					err := wait()
					mu.Lock()
					defer mu.Unlock()
					ended, pieceCount, recordCount = ended+last, pieceCount+float64(counts[0]), recordCount+float64(counts[1])
					latency.RecordValue((time.Since(start) - due).Microseconds())
					return err
				})
			}
			return nil
		})
	}
	err = g.Wait()
	ms := func(q float64) float64 { return float64(latency.ValueAtQuantile(q)) / 1000 }
	fmt.Printf("%10.1f %11.2f %10.0f %14.0f %8.1f %8.1f\n", pieceCount/ended, recordCount/ended,
		(cpu(os.Getpid())-own)*1e6/ended, (running.cpu()-servers)*1e6/ended, ms(50), ms(99))
	return err
}

type request struct {
	prompt []byte
	tokens int
}

type stream struct {
	transcript *link.Transcript
	request    *request
	number     uint64
	sent       int // tokens
}

type piece struct {
	link.Piece
	transcript *link.Transcript
	size       uint32 // of the answer so far
}

// traffic is the pieces of one link: the reference load's sizes, evenly spaced, a fifth unstreamed, four bytes a token.
type traffic struct {
	accord   *wire.Accord
	requests []request
	next     int
	rate     float64 // requests a round
	owed     float64
	run      int        // tokens in a piece
	cohorts  [][]stream // one for each round between a stream's pieces
	turn     int
	pieces   []piece
}

var text, metadata = make([]byte, 4<<15), make([]byte, 1<<15)

// newTraffic returns a link that has been running for as long as its longest answers take.
func newTraffic(a *wire.Accord, requests []request, first int, rate, pace float64) *traffic {
	t := &traffic{accord: a, requests: requests, next: first, rate: rate * round.Seconds(), run: 1 << 15, cohorts: make([][]stream, 1)}
	if perRound := pace * round.Seconds(); pace > 0 {
		t.run, t.cohorts = max(1, int(perRound)), make([][]stream, max(1, int(1/perRound)))
	}
	for range len(t.cohorts) * (1 + 1000/t.run) {
		t.frame()
	}
	return t
}

// frame returns the next round's pieces. Like a tap, it hashes each new request.
func (t *traffic) frame() []piece {
	t.turn = (t.turn + 1) % len(t.cohorts)
	open := t.cohorts[t.turn]
	for t.owed += t.rate; t.owed >= 1; t.owed-- {
		t.next++
		r := &t.requests[t.next%len(t.requests)]
		x := link.Exchange{Number: uint64(t.next), Request: link.Request{Prompt: r.prompt}}
		open = append(open, stream{transcript: link.NewTranscript(t.accord, &x), request: r, number: x.Number})
	}
	kept := open[:0]
	t.pieces = t.pieces[:0]
	for _, s := range open {
		n := min(t.run, s.request.tokens-s.sent)
		if s.sent == 0 {
			n = 1
		}
		s.sent += n
		p := link.Piece{Exchange: s.number, Finish: wire.Length}
		if s.sent < s.request.tokens {
			p.Finish, kept = wire.Open, append(kept, s)
		}
		if s.number%5 == 0 { // unstreamed
			n = s.sent
			if p.Finish == wire.Open {
				continue
			}
		}
		p.Text, p.Metadata = text[:4*n], metadata[:n]
		t.pieces = append(t.pieces, piece{p, s.transcript, uint32(4 * s.sent)})
	}
	t.cohorts[t.turn] = kept
	return t.pieces
}
