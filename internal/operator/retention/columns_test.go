package retention

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

type entry struct {
	piece []byte // in the link's encoding, which is the naive twin of the columns
	from  *origin
}

func drawEntry(t *rapid.T) (p link.Piece, from *origin) {
	p.Exchange = rapid.Uint64().Draw(t, "exchange")
	p.Model[0] = byte(rapid.IntRange(0, 1).Draw(t, "model"))
	for range rapid.IntRange(0, 5).Draw(t, "tokens") {
		token := rapid.SliceOfN(rapid.Byte(), 1, 255).Draw(t, "token")
		p.Text, p.Steps = append(p.Text, token...), p.Steps.Append(rapid.SampledFrom([]int{1, 2, 65535}).Draw(t, "batch"), len(token))
	}
	if p.Ending = audit.Ending(rapid.IntRange(0, int(audit.Unavailable)).Draw(t, "ending")); p.Ending != audit.Open {
		p.State[31] = rapid.Byte().Draw(t, "state")
	}
	if kind := rapid.IntRange(-1, int(shard.Bulk)).Draw(t, "origin"); kind >= 0 {
		if from = (&origin{Kind: shard.Kind(kind), Block: rapid.Uint64().Draw(t, "block")}); from.Kind == shard.Frames {
			from.Transcript = rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "transcript")
		}
	}
	return p, from
}

func TestColumnsGiveBackTheWantedPieces(t *testing.T) {
	var e frameEncoder
	rapid.Check(t, func(t *rapid.T) {
		wanted := func(exchange uint64) bool { return exchange%3 != 0 }
		var want, got []entry
		e.reset()
		for range rapid.IntRange(1, 20).Draw(t, "pieces") {
			p, from := drawEntry(t)
			if e.add(&p, from); wanted(p.Exchange) {
				want = append(want, entry{canon.Encode(p.Code), from})
			}
		}
		e.endRun()
		err := e.columns.each(wanted, func(p *link.Piece, from *origin) {
			if from != nil {
				from = new(*from)
			}
			got = append(got, entry{canon.Encode(p.Code), from})
		})
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	})
}

func FuzzSegment(f *testing.F) {
	var e frameEncoder
	e.add(&link.Piece{Exchange: 9, Text: []byte("hi"), Steps: link.Steps{0, 4, 2}, Ending: audit.Stop}, &origin{Transcript: []byte("x")})
	e.endRun()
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
			_ = frames[i].each(func(uint64) bool { return true }, func(p *link.Piece, _ *origin) {
				if !bytes.Contains(b, p.Text) {
					t.Fatal("a piece has text that the segment lacks")
				}
			})
		}
	})
}

func TestConfirmationsKeepOrderAndAFailureSticks(t *testing.T) {
	var o order
	first, second, third := o.add(), o.add(), o.add()
	third.settle(nil)
	second.settle(ErrTooFewVaults)
	select {
	case <-third.Done():
		t.Fatal("a write was confirmed before an earlier one")
	default:
	}
	first.settle(nil)
	if err := first.Wait(t.Context()); err != nil {
		t.Errorf("the first failed with %v", err)
	}
	if err := third.Wait(t.Context()); !errors.Is(err, ErrTooFewVaults) {
		t.Errorf("after a failure came %v", err)
	}
}
