package link

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// This file tests what earns credit at a tap. Under nodetest.Compute a unit of idle work is worth a millisecond. A tap
// checks no results, so those of these tests are made up.

const millisecond = 1000 // of credit

func withCompute(terms *wire.Terms) { terms.Policy.Compute = nodetest.Compute() }

// seed waits for the tap's next seed.
func (r *rig) seed() exchange {
	r.t.Helper()
	select {
	case x := <-r.seeds:
		return x
	case <-time.After(timeout):
		r.t.Fatal("the tap handed out no seed")
		return exchange{}
	}
}

// worked returns the piece that claims the first units of a seed.
func (x exchange) worked(units int) link.Piece {
	var results link.IdleResults
	for unit := range units {
		inference.SetResult(&results, unit, wire.Hash{1})
	}
	return *inference.IdleAnswer(results, x.Number)
}

func TestASeedEarnsOnceAndIsNotTraffic(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute)
		first := r.seed()
		salts := map[wire.Salt]bool{first.TextSalt: true}
		for range link.IdleWindow - 1 {
			salts[r.seed().TextSalt] = true
		}
		_ = first.conn.send(first.conn.frame(first.worked(7)))
		replacement := r.seed()
		if salts[replacement.TextSalt] || len(salts) != link.IdleWindow || replacement.Number != link.IdleWindow+1 {
			t.Errorf("the tap repeated a seed, or handed out %d for a window of %d", replacement.Number-1, link.IdleWindow)
		}

		// The same results again cost the operator its connection, with the rest of the frame and all its other seeds.
		_ = first.conn.send(first.conn.frame(replacement.worked(100), first.worked(7)))
		got := r.sealedCounters(replacement.Number)
		if want := (wire.Counters{Totals: wire.Totals{Credit: 7 * millisecond}, IdleCredit: 7 * millisecond, Oldest: got.Oldest, Admitted: got.Admitted}); got != want {
			t.Errorf("the counters are %+v, want %+v", got, want)
		}
	})
}

func TestAnExpiredSeedEarnsNothingAndCountsAgainstNoBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) { terms.Policy.Compute.Expiry.Duration = 10 * time.Millisecond })
		x := r.seed()
		for number := uint64(0); number != x.Number; {
			select {
			case number = <-r.cancelled:
			case <-time.After(timeout):
				t.Fatal("the tap did not cancel an expired seed")
			}
		}
		next := r.seed()
		_ = x.conn.send(x.conn.frame(x.worked(7), next.worked(0)))
		got := r.sealedCounters(next.Number)
		if want := (wire.Counters{Oldest: got.Oldest, Admitted: got.Admitted}); got != want {
			t.Errorf("the counters are %+v", got)
		}
	})
}

// post is like ask, with further members in the request's body.
func (r *rig) post(members string) exchange {
	r.t.Helper()
	body := `{"model":"nano","stream":true,"max_tokens":20,` + members + `"messages":[{"role":"user","content":"hi"}]}`
	for end := time.Now().Add(timeout); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		refused := make(chan struct{})
		go func() {
			resp, err := r.http.Post(r.url, "application/json", strings.NewReader(body))
			if err == nil {
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
			close(refused)
		}()
		select {
		case x := <-r.started:
			return x
		case <-refused:
		}
	}
	r.t.Fatal("the tap admitted no request")
	return exchange{}
}

func TestOnlyCommittedTokensOfCompleteAnswersWithTheTapsNonceEarn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) {
			m := &terms.Models[0]
			m.TokenWork = terms.Policy.Compute.Rate / 1000 // a millisecond
			m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
		})
		answer := func(members string, tokens, committed uint32, finish wire.FinishReason) {
			x := r.post(members)
			p := x.piece("text", finish)
			p.Metadata = make([]byte, wire.MaxMetadata(committed, 1))
			if finish.Complete() {
				p.Usage.Completion = tokens
			}
			_ = x.conn.send(x.conn.frame(p))
		}
		answer(`"seed":1,`, 20, 20, wire.Length)
		answer(`"temperature":0,`, 20, 20, wire.Length)
		answer(``, 20, 20, wire.Aborted)
		answer(``, 9, 9, wire.Stop)
		answer(``, 20, 4, wire.Length)
		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 5 }).Counters
		if got.Credit != (8+4)*millisecond || got.IdleCredit != 0 {
			t.Errorf("the answers earned %d, and %d as idle work; want what eight and four tokens do", got.Credit, got.IdleCredit)
		}
	})
}

func TestASlowChatThatEarnsHasItsTimeExcusedButNotCredited(t *testing.T) {
	wantPromptExcused(t, 0)
}

// The same holds for a prompt that has a price, but may come from a cache.
func TestACachedPromptCannotEarn(t *testing.T) { wantPromptExcused(t, 1, wire.LateNonce) }

func wantPromptExcused(t *testing.T, price uint64, features ...wire.Feature) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) {
			m := &terms.Models[0]
			m.TokenWork = terms.Policy.Compute.Rate / 1000
			m.PromptWork, m.Accepts = price*m.TokenWork, append(m.Accepts, features...)
			m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
			terms.Policy.Compute.Accelerators = 1
		})
		x := r.post("")
		time.Sleep(200 * time.Millisecond) // in which the prompt is read
		_ = x.conn.send(x.conn.frame(x.piece("text", wire.Open)))
		time.Sleep(500 * time.Millisecond)
		p := x.piece("", wire.Stop)
		p.Metadata, p.Usage = make([]byte, wire.MaxMetadata(4, 1)), wire.Usage{Prompt: 40, Completion: 4}
		_ = x.conn.send(x.conn.frame(p))
		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 1 }).Counters
		if got.Credit != 4*millisecond || got.Unearned != wire.PowerOfTwo(700*millisecond) {
			t.Errorf("it earned %d, and %d is unearned", got.Credit, got.Unearned)
		}
	})
}

func TestALongAnswerIsExcusedInEachOfItsEpochs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) {
			terms.Policy.Epoch.Duration, terms.Policy.Compute.Accelerators = 400*time.Millisecond, 1
		})
		x := r.post("")
		for range 10 {
			p := x.piece("text", wire.Open)
			p.Metadata = p.Metadata[:1]
			_ = x.conn.send(x.conn.frame(p))
			time.Sleep(400 * time.Millisecond)
		}
		_ = x.conn.send(x.conn.frame(x.piece("", wire.Aborted)))
		var before uint64
		r.sealedHead(func(c wire.Counters) bool {
			if c.Exchanges == 0 {
				before = c.Unearned
			}
			return c.Exchanges == 1
		})
		if before < 3000*millisecond || before > 4000*millisecond {
			t.Errorf("of an answer's four seconds, the seals before its end count %d microseconds", before)
		}
	})
}

func TestWithoutTheTermNoSeedIsHandedOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, x := r.ask(false)
		x.answer("text", wire.Stop)
		if got := r.sealedCounters(1); got.Admitted != 1 || got.Credit != 0 {
			t.Errorf("the counters are %+v", got)
		}
	})
}

// The test plays a gateway with 12,000 accelerators of 10¹⁵ multiply-adds a second, all idle and all behind one link. Each
// finishes a unit every 70 ms. The tap and the replicas are real, and are given ten simulated seconds of that as fast as they
// take it. The test then draws 3,000 samples, and works out what the checkers would have to fetch and compute.
func TestTwelveThousandAcceleratorsCostFewRecordsAndFewReplays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const accelerators, seconds, samples = 12_000, 10, 3000
		compute := nodetest.Compute()
		compute.Accelerators, compute.Rate, compute.Idle = accelerators, 1e15, wire.IdleShape{Rows: 4096, Width: 8192, Steps: 256}
		r := newRig(t, func(terms *wire.Terms) { terms.Policy.Compute, terms.Policy.Samples = compute, samples })
		perSeed := compute.Credit(link.SeedUnits, compute.Idle.Operations())
		frames := int(accelerators * seconds * 1e6 / (link.IdleWindow * perSeed))

		for range frames {
			var pieces []link.Piece
			var x exchange
			for range link.IdleWindow {
				x = r.seed()
				pieces = append(pieces, x.worked(link.SeedUnits))
			}
			_ = x.conn.send(x.conn.frame(pieces...))
		}
		seeds := uint64(frames * link.IdleWindow)
		head := r.sealedHead(func(c wire.Counters) bool { return c.Oldest > seeds })
		if head.Counters.Totals != (wire.Totals{Credit: seeds * perSeed}) {
			t.Fatalf("%d seeds gave the totals %+v", seeds, head.Counters.Totals)
		}
		// The rest are heartbeats, whose number depends on how long the test takes. One record a unit would be 1,700,000.
		if units := seeds * link.SeedUnits; head.Size > units/100 {
			t.Errorf("%d units took %d records", units, head.Size)
		}
		t.Logf("%d s of %d accelerators: %d units in %d frames and %d records", seconds, accelerators, seeds*link.SeedUnits, frames, head.Size)

		drawn := r.drawFirstCredit()
		opened := map[uint64]bool{}
		for i, s := range drawn.Samples {
			if record := &drawn.Proofs[i].Record; s.By != wire.ByCredit || record.Finish != wire.Worked || !s.Holds(record) {
				t.Fatalf("sample %+v fell in %+v", s, record)
			}
			opened[drawn.Proofs[i].Index] = true
		}
		if len(drawn.Samples) < samples {
			t.Errorf("the epoch has %d samples", len(drawn.Samples))
		}
		replay := time.Duration(compute.Credit(uint32(len(drawn.Samples)), compute.Idle.Operations())) * time.Microsecond
		t.Logf("%d samples fell in %d seeds of %d KiB, and take one accelerator at most %v to replay", len(drawn.Samples), len(opened), link.SeedUnits*link.ResultSize>>10, replay)
	})
}

// drawFirstCredit plays the office until it has drawn an epoch that has samples, and returns them with their proofs.
func (r *rig) drawFirstCredit() *quorum.Challenges {
	ctx, cancel := context.WithTimeout(r.t.Context(), 3*timeout)
	defer cancel()
	c := ledger.New(r.Self("office-0"))
	draw := func(epoch uint64) (*quorum.Challenges, error) {
		p, err := c.Seal(ctx, epoch)
		if err != nil {
			return nil, err
		}
		d, _ := evidence.NewDraw(r.Accord, &p.Seal, r.Secrets["office-0"].Draw, accord.CheckersDrawKey(r.Secrets["checker-0"]))
		if _, err := c.Draw(ctx, d); err != nil {
			return nil, err
		}
		if samples, err := d.Samples(r.Accord, &p.Seal); len(samples) == 0 {
			return nil, err // Such an epoch is archived at once, and then has no challenges to ask for.
		}
		return c.Challenges(ctx, epoch)
	}
	var err error
	for epoch := uint64(1); ctx.Err() == nil; {
		var drawn *quorum.Challenges
		drawn, err = draw(epoch)
		switch {
		case err != nil:
			time.Sleep(20 * time.Millisecond)
		case drawn != nil:
			return drawn
		default:
			epoch++
		}
	}
	r.t.Fatalf("no epoch with samples was drawn: %v", err)
	return nil
}

func TestCreditDoesNotCountAnAnswersTokens(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) {
			m := &terms.Models[0]
			m.TokenWork = terms.Policy.Compute.Rate / 1000 // a millisecond
			m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
		})
		var before uint64
		for i, tokens := range []uint32{12, 13, 15} {
			x := r.post("")
			p := x.piece("text", wire.Stop)
			p.Metadata, p.Usage.Completion = make([]byte, wire.MaxMetadata(tokens, 1)), tokens
			_ = x.conn.send(x.conn.frame(p))
			total := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == uint64(i+1) }).Counters.Credit
			if credit := total - before; credit != 8*millisecond && credit != 16*millisecond {
				t.Errorf("%d tokens earned %d", tokens, credit)
			}
			before = total
		}
	})
}

// A stand-in's metadata declares the batch of each token, and is the only place in which an engine could declare one.
func TestAnAnswerEarnsAtItsFormatsRateWhateverBatchItDeclares(t *testing.T) {
	for format, each := range map[wire.Feature]uint64{"bf16": 32 * millisecond, "fp8": 8 * millisecond} {
		t.Run(string(format), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, withCompute, func(terms *wire.Terms) {
					m, compute := &terms.Models[0], &terms.Policy.Compute
					m.TokenWork, compute.Rates.BF16 = compute.Rate/1000, int64(compute.Rate/4)
					m.Accepts = append(slices.Clip(m.Accepts), wire.Numbers+format)
					m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
				})
				for i, batch := range []byte{0, 1, 2, 64, 255} {
					x := r.post("")
					time.Sleep(time.Duration(batch) * time.Millisecond) // nor does the time that it took count
					p := x.piece("text", wire.Stop)
					p.Metadata, p.Usage.Completion = slices.Repeat([]byte{batch}, wire.MaxMetadata(8, 1)), 8
					_ = x.conn.send(x.conn.frame(p))
					answers := uint64(i + 1)
					got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == answers }).Counters
					if got.Credit != answers*each {
						t.Fatalf("with a batch of %d, %d answers have earned %d", batch, answers, got.Credit)
					}
				}
			})
		})
	}
}
