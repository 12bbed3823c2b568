package link

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var recordKey = new(link.RecordKey)[:]

// A counter that grew when the answer really ended would tell the office between which two seals that was.
func TestCountersDoNotShowWhereThePaddingBegins(t *testing.T) {
	for name, terms := range map[string]func(*wire.Terms){
		"by default": func(*wire.Terms) {},
		"with compute": func(terms *wire.Terms) {
			withCompute(terms)
			m := &terms.Models[0]
			m.TokenWork = terms.Policy.Compute.Rate / 1000
			m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
		},
		"with a schedule": func(terms *wire.Terms) { withSchedule(terms); terms.Models[0].SteeringBits = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const frame, frames, padded, pause = 256, 12, 16, 400 * time.Millisecond
				r := newRigWithKey(t, recordKey, terms, func(terms *wire.Terms) {
					terms.Policy.Epoch.Duration = pause
					terms.Policy.Schedule.Bytes *= 4
				})
				x, text := r.post(`"temperature":0,`), strings.Repeat("a", 200)
				for i := range frames {
					p := x.piece(text, wire.Open)
					p.Metadata = p.Metadata[:1]
					if i == frames-1 {
						p.Finish, p.Usage.Completion = wire.Stop, frames
					}
					_ = x.conn.send(x.conn.frame(p))
					time.Sleep(pause)
				}

				type counted struct{ delivered, steeringBits uint64 }
				seen := map[counted][]uint64{} // with the number of frames at each seal
				r.sealedHead(func(c wire.Counters) bool {
					if n := c.Bytes / frame; padded/2 < n && n < padded {
						key := counted{c.Delivered, c.Choices.SteeringBits}
						seen[key] = append(seen[key], n)
						// Unearned time keeps pace with the frames, true or not, on each of two accelerators.
						ahead := time.Duration(c.Unearned/2)*time.Microsecond - time.Duration(n-1)*pause
						if name == "with compute" && ahead.Abs() > pause {
							t.Errorf("at frame %d, unearned time is %v ahead", n, ahead)
						}
					}
					return c.Exchanges == 1 && c.Delivered > 0 && c.Unearned > 0 == (name == "with compute")
				})
				for _, at := range seen {
					if len(seen) == 1 && at[0] < frames && frames < at[len(at)-1] {
						return
					}
				}
				t.Errorf("the answer ended with frame %d, and the seals have %+v", frames, seen)
			})
		})
	}
}

// Such an answer has a frame to itself, so other answers do not hide its size.
func TestAnUnstreamedAnswerIsPaddedOnABusyLinkToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const answers = 2 * wire.FewPieces
		r := newRigWithKey(t, recordKey)
		var open []exchange
		for range answers {
			_, x := r.askFor(4000, false)
			open = append(open, x)
		}
		for _, x := range open {
			x.answer(strings.Repeat("a", 3200), wire.Stop)
		}
		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == answers }).Counters.Bytes
		if got != answers*4096 {
			t.Errorf("%d answers are recorded as %d bytes", answers, got)
		}
	})
}

// A fast engine's whole answer comes in one piece. A schedule releases that slowly, so its client can hang up.
func TestAScheduledStreamThatCameInOnePieceStatesAndPricesItsPrompt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const request = `{"model":"nano","stream":true,"stream_options":{"continuous_usage_stats":true},` +
			`"max_tokens":20,"messages":[{"role":"user","content":"hi"}]}`
		r := newRig(t, withSchedule)
		got := r.serve("chat/completions", request, func(x exchange) {
			p := x.piece("one two three", wire.Stop)
			p.Usage = wire.Usage{Prompt: 512, Completion: 13}
			_ = x.conn.send(x.conn.frame(p))
		})
		if n := strings.Count(got.body, `"prompt_tokens":512,`); n < 3 || n != strings.Count(got.body, `"usage"`) {
			t.Errorf("a chunk lacks the prompt's count: %s", got.body)
		}
		// To give no count is a choice too.
		r.serve("chat/completions", request, func(x exchange) { x.answer("one two three", wire.Stop) })
		counted := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 2 }).Counters.Choices
		if counted.SteeringBits != 2*7 {
			t.Errorf("two prompts' counts are priced at %d bits", counted.SteeringBits)
		}
	})
}

// Retired vaults and old weights are kept, and credit may be carried over, for only about that long.
func TestPaddingHoldsNoRecordBackBeyondTheLongestExchange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const maxAge, frames = 10 * time.Second, 17
		r := newRigWithKey(t, recordKey, func(terms *wire.Terms) {
			terms.Policy.Epoch.Duration, terms.Policy.MaxAge.Duration = time.Second, maxAge
		})
		x := r.post("")
		admitted := time.Now()
		for range frames - 1 {
			x.answer("a", wire.Open)
			time.Sleep(maxAge / frames)
		}
		x.answer("a", wire.Stop)
		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 1 }).Counters.Bytes
		if took := time.Since(admitted); took > maxAge+3*time.Second || got != 32*32 {
			t.Errorf("the record was sealed after %v, with %d bytes", took, got)
		}
	})
}

// No replay checks the count in message_start.
func TestAScheduledMessageRoundsAndPricesItsFirstCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const request = `{"model":"nano","stream":true,"max_tokens":20,"messages":[{"role":"user","content":"hi"}]}`
		r := newRig(t, withSchedule)
		nodetest.Eventually(t, "the tap to be ready", func() bool { return r.nodes["tap-0"].Ready() == nil })
		go func() {
			x := <-r.started
			p := x.piece("one two three", wire.Stop)
			p.Usage = wire.Usage{Prompt: 555, Completion: 13}
			_ = x.conn.send(x.conn.frame(p))
		}()
		url := strings.TrimSuffix(r.url, "chat/completions") + "messages"
		response, err := r.http.Post(url, "application/json", strings.NewReader(request))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		bits := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 1 }).Counters.Choices.SteeringBits
		_, rest, _ := strings.Cut(string(body), `"input_tokens":512,`)
		if bits != 7 || !strings.Contains(rest, `"input_tokens":555,`) {
			t.Errorf("%d bits were counted for %s", bits, body)
		}
	})
}
