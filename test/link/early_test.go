package link

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func (c *conn) post(m *linkpb.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.Capacity = c.capacity.Load()
	_ = c.stream.Send(m)
}

// early sends a frame with one piece, and does not say that it is retained.
func (x exchange) early(text string, finish wire.FinishReason) {
	p := x.piece(text, finish)
	p.Metadata = p.Metadata[:min(len(text), 2)]
	x.conn.post(&linkpb.Message{Data: x.conn.frame(p), Early: true})
}

func (c *conn) confirm() { c.post(&linkpb.Message{Retained: c.frames}) }

// P1 and P7: no record may leave, and so no byte, for a frame that the vaults may lack.
func TestAnEarlyFrameIsRecordedOnlyOnceItIsRetained(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(true)
		soFar := c.follow()
		x.early("one", wire.Open)
		x.early("two", wire.Open)
		x.early("three", wire.Stop)
		for i, want := range []string{"one", "two", "three"} {
			time.Sleep(time.Second)
			if body := string(soFar()); strings.Contains(body, want) || strings.Count(body, `"content"`) != i {
				t.Fatalf("with %d frames retained, the client has %s", i, body)
			}
			if i == 0 {
				r.sealedHead(func(c wire.Counters) bool { return c.Admitted == 1 && c.Bytes == 0 })
			}
			x.conn.post(&linkpb.Message{Retained: uint64(i + 1)})
		}
		time.Sleep(time.Second)
		r.wantReceipted("at the end", c, soFar())
	})
}

func TestAWordConfirmsNoFrameThatComesAfterIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(false)
		x.conn.post(&linkpb.Message{Retained: 5})
		x.early("a", wire.Stop)
		time.Sleep(time.Second)
		if len(c.response) > 0 {
			t.Error("the answer was released")
		}
	})
}

func TestTooManyEarlyFramesEndTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		c, first := r.ask(true)
		for range link.MaxEarly + 1 {
			first.early("LEAK", wire.Open)
		}
		time.Sleep(time.Second)
		second := r.resumed(first)
		for range link.MaxEarly {
			second.early("a", wire.Open)
		}
		second.answer("b", wire.Stop) // which confirms those
		r.wantText(c, "aaaab", false)
	})
}

// A gateway is lost with one frame hashed, and another behind it, at every step of an answer in every API. The next gateway
// says something else in their place. The client must get just what it would have got from that one alone.
func TestAFrameThatIsNeverRetainedLeavesNoTrace(t *testing.T) {
	const messages, input = `"messages":[{"role":"user","content":"hi"}]`, `"input":"hi"`
	note := func(e link.Event) string { return string(link.AppendNote(nil, e)) }
	floats := func(f float32) string { return note(link.FloatsNote([]float32{f})) }
	token := func(s string) string {
		return s + note(link.LogprobsNote([]link.Logprob{{Token: []byte(s), Value: -1}}))
	}
	rich, wrong := []string{"\xf9hm", "\xf8so", " on", "\xfaf\xfb{", "}"}, "LEAK\xfaLEAK\xfb"
	tokens := []string{token("a"), token("b"), token("c")}
	cases := []struct {
		path, members string
		pieces        []string
		wrong         string
	}{
		{"chat/completions", `"stream":true,` + messages, rich, wrong},
		{"chat/completions", `"stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true},` + messages, rich, wrong},
		{"chat/completions", `"stream":true,"logprobs":true,` + messages, tokens, token("LEAK")},
		{"chat/completions", messages, []string{"whole"}, wrong},
		{"chat/completions", `"logprobs":true,` + messages, []string{note(link.LogprobsNote([]link.Logprob{{Token: []byte("a")}})), "a"},
			note(link.LogprobsNote([]link.Logprob{{Token: []byte("LEAK")}}))},
		{"responses", `"stream":true,` + input, rich, wrong},
		{"responses", input, []string{"whole"}, wrong},
		{"messages", `"stream":true,` + messages, rich, wrong},
		{"messages", messages, []string{"whole"}, wrong},
		{"messages/count_tokens", messages, []string{""}, ""},
		{"completions", `"stream":true,"logprobs":0,"prompt":"hi"`, tokens, token("LEAK")},
		{"completions", `"prompt":"hi"`, []string{"whole"}, "LEAK"},
		{"embeddings", `"input":["a","b","c"]`, []string{floats(1), floats(2), floats(3)}, floats(7)},
		{"rerank", `"query":"q","documents":["a"]`, []string{floats(1)}, floats(7)},
	}
	// What differs from one call to the next.
	own := regexp.MustCompile(`[0-9a-f]{24}|"created(_at)?":\d+|: tapseal-receipt .*`)
	for _, scheduled := range []bool{false, true} {
		t.Run(fmt.Sprint("scheduled=", scheduled), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRigOf(t, nodetest.Counts{wire.Gateway: 2}, make([]byte, len(link.RecordKey{})), func(terms *wire.Terms) {
					m := &terms.Models[0]
					m.SteeringBits, m.Accepts = 0, slices.Concat(wire.Features, wire.TaskFeatures, []wire.Feature{wire.Embeddings + "1"})
					if scheduled {
						withSchedule(terms)
					}
				})
				time.Sleep(3 * time.Second) // for both connections
				for _, c := range cases {
					send := func(x exchange, n int) {
						for i, text := range c.pieces[:n] {
							x.early(text, map[bool]wire.FinishReason{true: wire.Stop}[i == len(c.pieces)-1])
							x.conn.confirm()
						}
					}
					body := `{"model":"nano",` + c.members + "}"
					want := r.serve(c.path, body, func(x exchange) { send(x, len(c.pieces)) })
					if want.status != http.StatusOK {
						t.Fatalf("%s gets %s", body, want.body)
					}
					for step := range 2 * len(c.pieces) {
						ends := step%2 == 1 || len(c.pieces) == 1
						got := r.serve(c.path, body, func(x exchange) {
							send(x, step/2)
							x.early(c.wrong, map[bool]wire.FinishReason{true: wire.Length}[ends])
							x.early(c.wrong, wire.Stop)
							x.lose()
							send(r.resumed(x), len(c.pieces))
						})
						if own.ReplaceAllString(got.body, "") != own.ReplaceAllString(want.body, "") || len(got.receipts) == 0 {
							t.Errorf("%s, step %d: got\n%s\nwant\n%s", body, step, got.body, want.body)
						}
					}
				}
			})
		})
	}
}

// Refusals for the quota are counted against clients, and excuse probes. So only what is recorded may use it up.
func TestAFrameThatIsNeverRetainedUsesNoQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithKey(t, make([]byte, len(link.RecordKey{})), func(terms *wire.Terms) {
			p := &terms.Policy
			p.Epoch.Duration, p.VolumeRequests, p.VolumeBytes, p.MaxSamples = time.Minute, 1000, 1e5, 10*p.Samples
		})
		fullness := func() (share float64) {
			var metrics strings.Builder
			time.Sleep(time.Millisecond)
			r.nodes["tap-0"].Metrics.Write(&metrics)
			_, gauge, _ := strings.Cut(metrics.String(), "\ntapseal_tap_quota_fullness ")
			_, _ = fmt.Sscan(gauge, &share)
			return share
		}
		_, x := r.askFor(1000, false)
		x.early(strings.Repeat("a", 1500), wire.Stop)
		before := fullness()
		x.conn.confirm()
		if after := fullness(); before > 0 || after == 0 {
			t.Errorf("the quota went from %v to %v full", before, after)
		}
	})
}

// A gateway holds its frames back until it hears this, and no request may come to bring the word.
func TestATapTellsHowManyPiecesItHasHashedThoughItHasNothingToSend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		var open []exchange
		for range r.capacity.Load() {
			c, x := r.ask(true)
			c.follow()
			open = append(open, x)
		}
		c, sent := open[0].conn, uint64(0)
		for sent < link.TellTakenAfter {
			var pieces []link.Piece
			for _, x := range open {
				pieces = append(pieces, x.piece("a", wire.Open))
			}
			c.post(&linkpb.Message{Data: c.frame(pieces...)})
			sent += uint64(len(pieces))
		}
		time.Sleep(10 * time.Millisecond)
		if taken := c.taken.Load(); taken != sent {
			t.Errorf("of %d pieces, it has told of %d", sent, taken)
		}
	})
}
