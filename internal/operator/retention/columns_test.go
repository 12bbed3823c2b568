package retention

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

type entry struct {
	piece  []byte // in the link's encoding, which is the naive twin of the columns
	from   *origin
	server string
}

// randomEntry gives its numbers every length in bits, since the columns hold them as varints.
func randomEntry(random *rand.Rand) (p link.Piece, from *origin) {
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	text := func(longest int) []byte {
		b := make([]byte, []int{1, 1 + random.IntN(longest), longest}[random.IntN(3)])
		for i := range b {
			b[i] = byte(number())
		}
		return b
	}
	p.Exchange, p.Profile[0] = number(), byte(random.IntN(2))
	p.Server = []string{"", "http://engine"}[random.IntN(2)]
	for range random.IntN(6) {
		p.Text, p.Metadata = append(p.Text, text(255)...), append(p.Metadata, text(4)...)
	}
	p.Finish = wire.FinishReason(random.IntN(int(wire.LastPieceReason) + 1))
	if p.Finish.Complete() {
		p.Usage = wire.Usage{Prompt: uint32(number()), Completion: uint32(number()), Reasoning: uint32(number())}
	}
	if kind := random.IntN(int(shard.Bulk)+2) - 1; kind >= 0 {
		from = (&origin{Kind: shard.Kind(kind), Block: number()})
		if from.Kind == shard.Frames {
			if random.IntN(2) == 0 {
				from.Copy = copyRef{Block: number(), Through: number()}
			}
			from.Transcript = text(300)
		}
		if from.Kind == shard.Requests && random.IntN(2) == 0 {
			from.Transcript = text(300)
		}
	}
	return p, from
}

func TestColumnsGiveBackTheWantedPieces(t *testing.T) {
	var e frameEncoder
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		wanted := new(filter)
		for exchange := range uint64(64 * len(wanted)) {
			if exchange%3 == 0 {
				wanted.add(exchange)
			}
		}
		var want, got []entry
		e.reset()
		for range 1 + random.IntN(20) {
			p, from := randomEntry(random)
			if random.IntN(2) == 0 { // one token, as at a real model's pace
				p, from = link.Piece{Exchange: random.Uint64N(1 << random.IntN(16)), Text: []byte("token")[:random.IntN(6)], Metadata: []byte{byte(seed)}}, nil
			}
			e.add(&p, from)
			if wanted.has(p.Exchange) {
				want = append(want, entry{canon.Encode(p.Code), from, p.Server})
			}
		}
		err := e.columns.each(wanted, func(p *link.Piece, from *origin) {
			if from != nil {
				from = new(*from)
			}
			got = append(got, entry{canon.Encode(p.Code), from, p.Server})
		})
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, %v; want %v", seed, got, err, want)
		}
	}
}

func FuzzSegment(f *testing.F) {
	var e frameEncoder
	e.add(&link.Piece{Exchange: 9, Text: []byte("hi"), Metadata: []byte{4}, Finish: wire.Stop}, &origin{Transcript: []byte("x")})
	var frame []byte
	for _, column := range e.columns {
		frame = shard.AppendField(frame, column)
	}
	f.Add(frame)
	f.Add(shard.AppendField(nil, canon.Encode(new(link.Exchange).Code)))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = splitRequests(b)
		frames, _ := splitFrames(b)
		for i := range frames {
			_ = frames[i].each(new(filter), func(*link.Piece, *origin) { t.Fatal("an empty filter has an exchange") })
			_ = frames[i].each(nil, func(p *link.Piece, _ *origin) {
				if !bytes.Contains(b, p.Text) {
					t.Fatal("a piece has text that the segment lacks")
				}
			})
		}
	})
}

func TestConfirmationsKeepOrderAndAFailureSticks(t *testing.T) {
	var o sequence
	first, second, third := o.add(), o.add(), o.add()
	third.resolve(nil)
	second.resolve(ErrTooFewVaults)
	select {
	case <-third.Done():
		t.Fatal("a write was confirmed before an earlier one")
	default:
	}
	first.resolve(nil)
	if err := first.Wait(t.Context()); err != nil {
		t.Errorf("the first failed with %v", err)
	}
	if err := third.Wait(t.Context()); !errors.Is(err, ErrTooFewVaults) {
		t.Errorf("after a failure came %v", err)
	}
}
