// Package lonedraw tries a draw from the checkers' half alone, for epochs that the office does not draw.
// journal/office-stops-drawing.md says why it lost.
package lonedraw

import (
	"slices"
	"testing"
	"time"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// One checker and one replica try an epoch's lengths until the checkers' half would draw a chosen user's exchange.
func TestACheckerAndAReplicaAimALoneDraw(t *testing.T) {
	const exchanges, attacks = 20_000, 100
	c := nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(t *wire.Terms) {
		t.Policy.Samples, t.Policy.Epoch.Duration = 100, time.Hour
	})
	secret := accord.CheckersDrawKey(c.Secrets["checker-0"])
	key, err := vrf.NewPrivateKey(secret[:])
	if err != nil {
		t.Fatal(err)
	}
	head := wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Size: 2 * exchanges}
	head.Counters.Totals = wire.Totals{Exchanges: exchanges, Bytes: 100 * exchanges}
	c.Sign(&head, "tap-0")
	alone := func(s *wire.Seal) []wire.Sample {
		input := canon.Append(c.Accord.Domain("vrf"), (&wire.Draw{Epoch: s.Epoch, Root: s.Root()}).CodeInput)
		return s.Pick(key.Prove(input).Hash(), s.Bases(c.Accord, nil))
	}

	var tries, hitAlone, hitWithOffice, agree, challenges int
	began := time.Now()
	for target := range uint64(attacks) {
		isTarget := func(s wire.Sample) bool { return s.By == wire.ByRequest && s.Position == target }
		seal := &wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Length: time.Hour, Cut: []wire.Entry{{Head: head}}}
		c.Justify(seal, nil)
		for tries++; !slices.ContainsFunc(alone(seal), isTarget); tries++ {
			seal.Length++
		}
		c.Justify(seal, nil)
		seal.Reports[0].Length, seal.Reports[2].Length = time.Hour, time.Hour+time.Millisecond // the honest ones
		c.Sign(&seal.Reports[0], "replica-0")
		c.Sign(&seal.Reports[2], "replica-2")
		c.Sign(seal, "replica-1")
		draw, err := evidence.NewDraw(c.Accord, seal, c.Secrets["office-0"].Draw, secret)
		if err != nil || seal.Verify(c.Accord) != nil {
			t.Fatal(err, seal.Verify(c.Accord))
		}
		both, err := draw.Samples(c.Accord, seal)
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(alone(seal), isTarget) {
			hitAlone++
		}
		if slices.ContainsFunc(both, isTarget) {
			hitWithOffice++
		}
		for i, sample := range alone(seal) {
			challenges++
			if sample == both[i] {
				agree++
			}
		}
	}
	t.Logf("%d tries and %v for each attack", tries/attacks, time.Since(began)/attacks)
	t.Logf("of %d attacks, %d hit in a lone draw, and %d with the office's half", attacks, hitAlone, hitWithOffice)
	t.Logf("the two draws agree in %d challenges of %d", agree, challenges)
	if hitAlone != attacks || hitWithOffice > 6 {
		t.Error("the office's half makes too little difference")
	}
}
