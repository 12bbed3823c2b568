package formats

import (
	"encoding/hex"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// computeExample returns the vectors of the worked example under an accord that accounts for compute. One of its answers
// earns credit, and a third frame has the results of one seed.
func computeExample(t *testing.T) object {
	terms := *fixedAccord().Latest()
	terms.Policy.Compute = nodetest.Compute()
	profile := &terms.Models[0].Profile
	profile.TokenWork, profile.PromptWork = 1000, 500
	profile.KnownAnswers = append(profile.KnownAnswers, wire.KnownAnswer{MaxTokens: 1, Temperature: 1, Seed: 1, Salted: true})
	a, c := must(wire.NewAccord(terms)), terms.Policy.Compute
	e := &epoch{accord: a, legacy: true, vectors: object{}}
	records := e.serve()
	for i := range records {
		r := &records[i]
		if r.Kind == wire.ExchangeRecord && r.Finish.Complete() {
			o := &e.served[r.Number-1]
			if _, fresh := o.Exchange.Nonce(); fresh {
				r.Credit = c.ServedCredit(profile, o.Answer.Usage, len(o.Answer.Metadata))
			}
		}
	}

	seed := &link.Opening{Exchange: link.Exchange{
		TextSalt: fixed("seed"), MetaSalt: fixed("seed's second salt"), Legacy: e.legacy, Request: link.SeedRequest(c.Idle),
	}}
	work := must(inference.IdleWorkOf(&seed.Exchange))
	var results link.IdleResults
	for _, unit := range []int{0, 1, 3, 4, 5, 6, 7, 8} {
		inference.SetResult(&results, unit, idle.Compute(work.Shape, work.Seed(unit)))
	}
	seed.Answer = *inference.IdleAnswer(results, 0)
	frameNonce, endNonce := wire.Nonce{3}, wire.Nonce{4}
	leaves := []wire.Leaf{{Digest: seed.Transcript(a).Digest(frameNonce)}}
	records = append(records,
		wire.Record{Kind: wire.FrameRecord, Conn: 1, Frame: 3, Number: 1, Nonce: frameNonce, Digest: wire.FrameTree(frameNonce, leaves).Root()},
		wire.Record{
			Kind: wire.ExchangeRecord, Finish: wire.Worked, Conn: 1, First: 3, Frame: 3, Number: uint64(len(e.served) + 1),
			Credit: c.Credit(8, c.Idle.Operations()), Nonce: endNonce, Digest: seed.Transcript(a).Digest(endNonce),
		})
	var totals wire.Totals
	for i := range records {
		totals = totals.After(&records[i])
		records[i].Totals = totals
	}
	e.seal(records)
	e.judge(records)
	if err := verify(a, wire.Marshal(&e.bundle)); err != nil {
		t.Fatal(err)
	}

	var drawn []object
	last := &records[len(records)-1]
	for _, s := range must(e.bundle.Draw.Samples(a, &e.bundle.Published.Seal)) {
		if s.Holds(last) {
			unit := inference.DrawnUnit(s, last, results.Done())
			bit := work.DrawnBand(must(e.bundle.Draw.Seed(a)), s, unit) // if the units had bands
			drawn = append(drawn, object{"index": s.Index, "unit": unit, "seed": work.Seed(unit), "bit": bit})
		}
	}
	if len(drawn) == 0 {
		t.Fatal("no sample falls in the seed: give it more units")
	}
	opening := link.Join(map[uint32]*link.Opening{drawn[0]["index"].(uint32): seed})
	return object{
		"accord_toml": "version = 3\n" + string(must(toml.Marshal(*a.Latest()))), "accord_id": a.ID(), "bundle": e.vectors["bundle"],
		"samples": e.vectors["samples"], "seed_opening": hex.EncodeToString(canon.Encode(opening.Code)), "drawn_units": drawn,
	}
}
