package vaulttest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/connectivity"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A Link is a lane with one connection. It retains exchanges as a gateway does, and makes the records that a tap
// would, with hashes that it computes independently. It is not safe for concurrent use.
type Link struct {
	*retention.Writer
	Lane wire.LaneID
	// Draws has a sample for each exchange record, and one for each piece with output.
	Draws []Draw
	// Key is the credential of the requests from now on. With one, large requests share their text.
	Key string

	accord      *wire.Accord
	next, frame uint64
	totals      wire.Totals
	open        map[uint64]*exchange
}

// A Draw is a sample with its record.
type Draw struct {
	Sample wire.Sample
	Record wire.Record
}

type exchange struct {
	*link.Transcript
	size int
}

// Link opens the lane of tap-0 that has the given number.
func (r *Ring) Link(c *retention.Client, lane uint64) *Link {
	id := wire.LaneID{Tap: "tap-0", Number: lane}
	l := &Link{Writer: c.Writer(link.ConnID{Lane: id, Conn: 1}), Lane: id, accord: r.Accord, next: 1, open: map[uint64]*exchange{}}
	r.t.Cleanup(l.Close)
	return l
}

// Ask retains a request, and returns its exchange's number and what Request returned.
func (l *Link) Ask(prompt []byte) (uint64, *retention.Confirmation) {
	x := l.Number(prompt)
	return x.Number, l.Request(x)
}

// Number is the tap's half of Ask: the writer is not yet given the request.
func (l *Link) Number(prompt []byte) *link.Exchange {
	x := &link.Exchange{Number: l.next, Request: link.Request{Model: "nano", MaxTokens: 32768, Prompt: prompt}}
	x.Headers[link.Authorization] = l.Key
	rand.Read(x.TextSalt[:])
	rand.Read(x.MetaSalt[:])
	l.next++
	l.open[x.Number] = &exchange{Transcript: link.NewTranscript(l.accord, x)}
	return x
}

// Renew calls [retention.Writer.Renew], and waits for its writes, for as long as it begins any.
func (l *Link) Renew(below uint64) *retention.Confirmation {
	begun, done := l.Writer.Renew(below)
	for _, write := range begun {
		<-write.Done()
	}
	if done == nil && len(begun) > 0 {
		return l.Renew(below)
	}
	return done
}

// Piece returns an exchange's next piece, with a token for every four bytes of text. Each
// token has a byte of metadata, of which six bits are random.
func (l *Link) Piece(number uint64, text string, finish wire.FinishReason) link.Piece {
	p := link.Piece{Exchange: number, Text: []byte(text), Metadata: make([]byte, (len(text)+3)/4), Finish: finish}
	rand.Read(p.Metadata)
	for i := range p.Metadata {
		p.Metadata[i] >>= 2
	}
	if finish.Complete() {
		var state wire.Hash
		rand.Read(state[:])
		p.Metadata, p.Usage = append(p.Metadata, state[:]...), wire.Usage{Prompt: 9, Completion: uint32(l.open[number].size+len(text)) / 4}
	}
	if l.open[number].size == 0 && p.Size() > 0 {
		_, p.Profile = l.accord.Model("nano")
	}
	return p
}

// Send retains the next frame, and adds the samples that could fall in it to l.Draws.
func (l *Link) Send(pieces ...link.Piece) *retention.Confirmation {
	l.frame++
	frame := wire.Record{Kind: wire.FrameRecord, Conn: 1, Frame: l.frame, Number: uint64(len(pieces))}
	rand.Read(frame.Nonce[:])
	var slots []link.Slot
	for i := range pieces {
		p, x := &pieces[i], l.open[pieces[i].Exchange]
		x.Add(p)
		x.size += int(p.Size())
		slots = append(slots, link.Slot{Piece: uint32(i), Size: p.Size()})
	}
	frame.Size = link.Arrange(frame.Nonce, slots)
	position := l.totals.Bytes
	leaves, lastBytes := make([]wire.Leaf, len(slots)), make([]uint64, len(slots))
	for i, s := range slots {
		leaves[i] = wire.Leaf{Digest: l.open[pieces[s.Piece].Exchange].Digest(frame.Nonce), Size: s.Size}
		position += uint64(s.Size)
		lastBytes[s.Piece] = position - 1 // for one piece, this is in the padding
	}
	l.totals = l.totals.After(&frame)
	frame.Digest, frame.Totals = wire.FrameTree(frame.Nonce, leaves).Root(), l.totals
	for i, p := range pieces {
		if p.Size() > 0 {
			l.Draws = append(l.Draws, Draw{wire.Sample{By: wire.ByByte, Lane: l.Lane, Position: lastBytes[i]}, frame})
		}
		if p.Finish == wire.Open {
			continue
		}
		x := l.open[p.Exchange]
		r := wire.Record{
			Kind: wire.ExchangeRecord, Conn: 1, Frame: l.frame, Number: p.Exchange,
			Size: wire.Padded(uint32(x.size)), Nonce: frame.Nonce, Digest: x.Digest(frame.Nonce),
		}
		delete(l.open, p.Exchange)
		if r.Size > 0 {
			l.Draws = append(l.Draws, Draw{wire.Sample{By: wire.ByRequest, Lane: l.Lane, Position: l.totals.Exchanges}, r})
			l.totals = l.totals.After(&r)
		}
	}
	return l.Frame(&link.Frame{Number: l.frame, Pieces: pieces})
}

// Cut returns the lane's entry in a seal made now, and the samples that were recorded since the last cut. It empties
// l.Draws.
func (l *Link) Cut() (wire.Entry, []Draw) {
	oldest := l.next
	for number := range l.open {
		oldest = min(oldest, number)
	}
	draws := l.Draws
	l.Draws = nil
	return wire.Entry{Head: wire.Head{Lane: l.Lane, Counters: wire.Counters{Totals: l.totals, Oldest: oldest}}}, draws
}

// Cost opens a draw with an empty cache, and returns what the opening fetched.
func (r *Ring) Cost(d Draw) retention.Cost {
	r.t.Helper()
	var opener retention.Opener
	_, err := opener.Open(r.t.Context(), r.reader, d.Sample, &d.Record)
	r.check(err)
	return opener.Cost
}

// Open opens every draw from the running vaults, and returns the first failure.
func (r *Ring) Open(draws ...Draw) error {
	if len(draws) == 0 {
		return errors.New("nothing to open")
	}
	for i, n := range r.nodes {
		if conn := r.reader.RPC.Dial(fmt.Sprint("vault-", i)); n.vault != nil {
			nodetest.Eventually(r.t, "a connection to "+n.self.Name, func() bool { conn.Connect(); return conn.GetState() == connectivity.Ready })
		}
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	openers := make(chan *retention.Opener, 8)
	for range cap(openers) {
		openers <- new(retention.Opener)
	}
	for _, d := range draws {
		opener := <-openers
		group.Go(func() error {
			defer func() { openers <- opener }()
			o, err := opener.Open(ctx, r.reader, d.Sample, &d.Record)
			if err == nil && !o.Opens(r.Accord, d.Sample, &d.Record) {
				err = errors.New("the opening does not fit the record")
			}
			if err != nil {
				return fmt.Errorf("sample by %s in frame %d: %w", d.Sample.By, d.Record.Frame, err)
			}
			return nil
		})
	}
	return group.Wait()
}
