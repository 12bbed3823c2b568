package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/link"
)

func TestPiecesKeepTheirBytesWhileTheyGrowAndAreHeldOverReusedArenas(t *testing.T) {
	const exchanges = 20
	random := rand.New(rand.NewPCG(1, 2))
	some := func() []byte { return bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(15))) }
	c, want := new(conn), [exchanges]link.Piece{}
	var open [exchanges]exchange
	var spare arena
	for range 300 {
		for range 50 {
			p := link.Piece{Exchange: random.Uint64N(exchanges), Text: some(), Metadata: some()}
			e := &open[p.Exchange]
			if c.pieceOf(p.Exchange, e) == nil {
				e.pieceIndex, c.next = len(c.next), append(c.next, link.Piece{Exchange: p.Exchange})
			}
			c.arena.extend(c.pieceOf(p.Exchange, e), &p)
			want[p.Exchange].Extend(&p)
		}
		c.holds = map[uint64]*hold{}
		for range exchanges {
			number := random.Uint64N(exchanges)
			c.holds[number] = &hold{exchange: &open[number]}
		}
		pieces := c.next
		c.next, c.arena, spare = nil, spare[:0], c.arena
		for _, p := range c.putBackHeld(pieces) {
			if w := want[p.Exchange]; !bytes.Equal(p.Text, w.Text) || !bytes.Equal(p.Metadata, w.Metadata) {
				t.Fatalf("the piece of exchange %d has other bytes than it was given", p.Exchange)
			}
			want[p.Exchange] = link.Piece{}
		}
	}
}
