package evidence_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/evidencetest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A replica's own report can set an epoch's length to any nanosecond between two honest reports, and each length gives a valid
// seal with another root. Here it and the office try lengths until they expect one exchange of 2,000 among 20 samples.
//
// With every key of the draw, as when the office's was the only one, that always works. Without the checkers' key it does no
// better than chance, which is 1 time in 200.
func TestTheOfficeAndAReplicaCannotChooseSamplesByTryingSeals(t *testing.T) {
	const exchanges, attacks = 2000, 20
	c := nodetest.New(t, nodetest.Counts{wire.Replica: 4}, func(t *wire.Terms) { t.Policy.Samples, t.Policy.Epoch.Duration = 20, time.Hour })
	office, checkers := c.Secrets["office-0"].Draw, accord.CheckersDrawKey(c.Secrets["checker-0"])
	head := wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Size: 2 * exchanges}
	head.Counters.Totals = wire.Totals{Exchanges: exchanges, Bytes: 100 * exchanges}
	c.Sign(&head, "tap-0")

	// predict returns the seed of a seal's draw, supposing that the second key is the checkers'.
	predict := func(s *wire.Seal, second wire.Key) (seed []byte) {
		root := s.Root()
		for _, secret := range []wire.Key{office, second} {
			input := slices.Concat(c.Accord.Domain("vrf"), []byte{7: 1}, root[:])
			seed = append(seed, must(vrf.NewPrivateKey(secret[:])).Prove(input).Hash()...)
		}
		return seed
	}
	successes := func(second wire.Key) (n int) {
		for target := range uint64(attacks) {
			isTarget := func(s wire.Sample) bool { return s.By == wire.ByRequest && s.Position == target }
			seal := &wire.Seal{Epoch: 1, Previous: c.Accord.ID(), Length: time.Hour, Cut: []wire.Entry{{Head: head}}}
			c.Justify(seal, nil)
			for !slices.ContainsFunc(seal.Pick(predict(seal, second), seal.Bases(c.Accord, nil)), isTarget) {
				seal.Length++
			}
			c.Justify(seal, nil)
			seal.Reports[0].Length, seal.Reports[2].Length = time.Hour, time.Hour+time.Millisecond // the honest ones
			c.Sign(&seal.Reports[0], "replica-0")
			c.Sign(&seal.Reports[2], "replica-2")
			c.Sign(seal, "replica-1")
			if err := seal.Verify(c.Accord); err != nil {
				t.Fatal(err)
			}
			draw := must(evidence.NewDraw(c.Accord, seal, office, checkers))
			if slices.ContainsFunc(must(draw.Samples(c.Accord, seal)), isTarget) {
				n++
			}
		}
		return n
	}
	if n := successes(checkers); n != attacks {
		t.Errorf("with both keys the attack worked only %d times of %d, so this test shows nothing", n, attacks)
	}
	guess, _ := accord.NewDrawKey()
	if n := successes(guess); n > 4 { // Chance gives more once in 20 million runs.
		t.Errorf("with the office's key alone the attack worked %d times of %d", n, attacks)
	}
}

func TestOnlyTheAccordsKeysDraw(t *testing.T) {
	p := evidencetest.New(t)
	seal := p.Publish().Seal
	other, _ := accord.NewDrawKey()
	if _, err := evidence.NewDraw(p.Accord, &seal, other); err == nil {
		t.Error("a key that the accord does not name made half of a draw")
	}
	var seeds [][]byte
	for _, checker := range p.Accord.Checkers() {
		seeds = append(seeds, must(must(evidence.NewDraw(p.Accord, &seal, p.Secrets["office-0"].Draw, accord.CheckersDrawKey(p.Secrets[checker]))).Seed(p.Accord)))
	}
	if len(slices.CompactFunc(seeds, bytes.Equal)) != 1 {
		t.Error("the seed depends on which checker took part")
	}

	terms := *p.Accord.Latest()
	terms.CheckersDrawKey = terms.DrawKey
	if _, err := wire.NewAccord(terms); err == nil {
		t.Error("an accord gave the office both halves of the draw")
	}
	terms = *p.Accord.Latest()
	_, terms.OpeningKey, _ = accord.NewOpeningKey()
	if evidence.CheckChange(p.Accord, terms) == nil {
		t.Error("an amendment replaced the opening key, and kept the draw key that its old secret gives")
	}
}

func TestARememberedProofProvesNothingElse(t *testing.T) {
	p := evidencetest.New(t)
	seal := p.Publish().Seal
	draw := must(evidence.NewDraw(p.Accord, &seal, p.Secrets["office-0"].Draw, accord.CheckersDrawKey(p.Secrets["checker-0"])))
	first := must(draw.Seed(p.Accord))
	want := slices.Clone(first)
	clear(first)
	if again := must(draw.Seed(p.Accord)); !bytes.Equal(again, want) {
		t.Error("the second check gave another seed")
	}
	for name, change := range map[string]func(*wire.Draw){
		"epoch": func(d *wire.Draw) { d.Epoch++ },
		"proof": func(d *wire.Draw) { d.Checkers[40] ^= 1 },
		"key":   func(d *wire.Draw) { d.Office, d.Checkers = d.Checkers, d.Office },
	} {
		changed := *draw
		change(&changed)
		if _, err := changed.Seed(p.Accord); err == nil {
			t.Errorf("it was accepted with another %s", name)
		}
	}
}
