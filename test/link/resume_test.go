package link

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// newPair returns a rig that plays two gateways, for a model that is batch-invariant unless an edit says otherwise.
func newPair(t *testing.T, edits ...func(*wire.Terms)) *rig {
	r := newRigOf(t, nodetest.Counts{wire.Gateway: 2}, nil, func(terms *wire.Terms) {
		terms.Models[0].SteeringBits = 0
		for _, edit := range edits {
			edit(terms)
		}
	})
	time.Sleep(3 * time.Second) // for both connections
	return r
}

// lose has the tap close the exchange's connection, and gives it time to move the calls.
func (x exchange) lose() {
	_ = x.conn.send([]byte("no frame"))
	time.Sleep(time.Second)
}

// resumed returns the exchange that the tap has begun in place of first, which may differ only in its number.
func (r *rig) resumed(first exchange) exchange {
	r.t.Helper()
	if len(r.started) == 0 {
		r.t.Fatal("the call was not resumed")
	}
	second := <-r.started
	renumbered := *second.Exchange
	renumbered.Number = first.Number
	same := bytes.Equal(canon.Encode(renumbered.Code), canon.Encode(first.Code)) && second.Headers == first.Headers
	if !same || second.Number <= first.Number || second.conn == first.conn {
		r.t.Fatalf("%+v was resumed as %+v", first.Exchange, second.Exchange)
	}
	return second
}

// wantText fails the test unless the client gets just that text, with a receipt, and then an error if it is cut.
func (r *rig) wantText(c *client, text string, cut bool) (body string) {
	r.t.Helper()
	resp, body := c.rest()
	got, err := openaiclient.ReadAnswer([]byte(body))
	if err != nil || string(got.Text) != text || got.Done == cut || cut && got.ErrorCode != "unavailable" {
		r.t.Fatalf("want %q, cut: %t; got %v, %s", text, cut, err, body)
	}
	receipt := got.Receipt + resp.Header.Get(openai.ReceiptHeader)
	if _, err := bodies.NewVerifier(r.Accord).CheckBodies([]byte(c.body), []byte(body), receipt); err != nil {
		r.t.Errorf("%v: %s", err, body)
	}
	if len(r.started) > 0 {
		r.t.Error("the call was begun yet again")
	}
	return body
}

func TestASecondGatewayCanOnlyGoOnWithWhatTheClientHas(t *testing.T) {
	const call = "ab\xfaf\xfb{"
	for name, c := range map[string]struct {
		first, second []string // the pieces; the second gateway's last one has the finish reason
		finish        wire.FinishReason
		want          string
		cut           bool
	}{
		"the same pieces":                {[]string{"ab", "cd"}, []string{"ab", "cd", "ef"}, wire.Stop, "abcdef", false},
		"other pieces":                   {[]string{"ab", "cd"}, []string{"a", "bcde", "f"}, wire.Stop, "abcdef", false},
		"one piece":                      {[]string{"ab"}, []string{"abcd"}, wire.Stop, "abcd", false},
		"only the end":                   {[]string{"ab"}, []string{"ab"}, wire.Stop, "ab", false},
		"inside a tool's call":           {[]string{call}, []string{call + "}"}, wire.Stop, call + "}", false},
		"nothing yet":                    {nil, []string{"ab"}, wire.Stop, "ab", false},
		"other text":                     {[]string{"ab", "cd"}, []string{"aX", "cdef", "gh"}, wire.Stop, "abcd", true},
		"other text, and then the right": {[]string{"ab"}, []string{"aX", "ab", "cd"}, wire.Stop, "ab", true},
		"another kind of text":           {[]string{"ab"}, []string{"\xf9abcd"}, wire.Stop, "ab", true},
		"a shorter answer":               {[]string{"ab", "cd"}, []string{"abc"}, wire.Stop, "abcd", true},
		"a refusal":                      {[]string{"ab"}, []string{""}, wire.Unpaid, "ab", true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newPair(t)
				client, first := r.ask(true)
				for _, text := range c.first {
					first.answer(text, wire.Open)
				}
				first.lose()
				second, last := r.resumed(first), len(c.second)-1
				for _, text := range c.second[:last] {
					second.answer(text, wire.Open)
				}
				second.answer(c.second[last], c.finish)
				r.wantText(client, c.want, c.cut)
			})
		})
	}
}

// The operator can make the draw hold an answer's start twice, so that must cost it what an abort does.
func TestAResumedAnswerEarnsOnceAndCountsAsAnAbort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t, withCompute, func(terms *wire.Terms) {
			m := &terms.Models[0]
			m.TokenWork = terms.Policy.Compute.Rate / 1000
			m.KnownAnswers[0].Salted, m.KnownAnswers[0].Temperature = true, 1
		})
		half := strings.Repeat("a", wire.DeliveredUnit)
		client, first := r.askFor(2*len(half), true)
		first.answer(half, wire.Open)
		first.lose()
		second := r.resumed(first)
		whole := second.piece(half+half, wire.Stop)
		whole.Usage.Completion = 8
		_ = second.conn.send(second.conn.frame(whole))
		r.wantText(client, half+half, false)

		got := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 2 && c.Delivered > wire.DeliveredUnit })
		if c := got.Counters; c.Credit != 8*millisecond || c.CutShort != [wire.Parties]uint64{wire.ByOperator: 1} ||
			c.AbortedBytes != wire.DeliveredUnit || c.Delivered != 2*wire.DeliveredUnit || c.Bytes < 3*wire.DeliveredUnit {
			t.Errorf("counters %+v", c)
		}
	})
}

func withTwoProfiles(terms *wire.Terms) {
	terms.Models = append(terms.Models, terms.Models[0])
	terms.Models[1].Hardware = "other"
}

func TestAResumedAnswerKeepsItsProfile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t, withTwoProfiles)
		client, first := r.ask(true)
		*first.profile = first.OtherProfiles[0]
		first.answer("ab", wire.Open)
		first.lose()
		second := r.resumed(first)
		if second.Profile != first.OtherProfiles[0] || len(second.OtherProfiles) > 0 {
			t.Errorf("the tap offers %v and %v", second.Profile, second.OtherProfiles)
		}
		*second.profile = first.Profile
		second.answer("abcd", wire.Stop)
		r.wantText(client, "ab", true)
	})
}

func TestRunningCountsGoOnAsIfNothingHadHappened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, body := newPair(t), make(chan []byte)
		go func() {
			resp, _ := r.http.Post(r.url, "", strings.NewReader(`{"model":"nano","stream":true,"stream_options":`+
				`{"include_usage":true,"continuous_usage_stats":true},"messages":[{"role":"user","content":"hi"}]}`))
			text, _ := io.ReadAll(resp.Body)
			body <- text
		}()
		begin := func(x exchange, text string, prompt uint32) {
			x.conn.prompts = []uint32{prompt}
			x.answer(text, wire.Open)
		}
		first := <-r.started
		begin(first, "ab", 5)
		first.lose()
		second := r.resumed(first)
		begin(second, "abc", 9) // a second chance to signal
		second.answer("d", wire.Aborted)
		counts := regexp.MustCompile(`"prompt_tokens":(\d+),"completion_tokens":(\d+)|[^"]+|"`)
		if got := counts.ReplaceAllString(string(<-body), "$1$2"); got != "525354" {
			t.Errorf("the counts of the prompt and the answer were %s", got)
		}
	})
}

func TestASteeredStreamThatComesOutOtherwiseIsCut(t *testing.T) {
	for name, edit := range map[string]func(*wire.Terms){
		"the same, on a schedule": func(terms *wire.Terms) { withSchedule(terms); terms.Models[0].SteeringBits = 2 },
		"if batches steer text":   func(terms *wire.Terms) { terms.Models[0].SteeringBits = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, text := newPair(t, edit), strings.Repeat("a", 200)
				client, first := r.askFor(1000, true)
				first.answer(text, wire.Open)
				time.Sleep(5 * time.Second)
				first.lose()
				r.resumed(first).answer(text[1:]+"XXXX", wire.Stop)
				if _, body := client.rest(); strings.Contains(body, `XXX"`) || !strings.Contains(body, `"unavailable"`) {
					t.Errorf("the client got %s", body)
				}
			})
		})
	}
}

func TestACallMovesOnceUnlessItsGatewayHadSaidThatItWasStopping(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(true)
		for _, text := range []string{"abcd", "ab"} { // The second is lost before it has caught up.
			x.conn.stopping.Store(true)
			x.answer(text, wire.Open)
			x.lose()
			x = r.resumed(x)
		}
		x.answer("abcde", wire.Open)
		x.lose()
		x = r.resumed(x)
		x.answer("abcdef", wire.Open)
		x.lose()
		r.wantText(client, "abcdef", true)
	})
}

func TestAResumedCallKeepsItsAge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t, func(terms *wire.Terms) { terms.Policy.MaxAge.Duration = 50 * time.Second })
		client, first := r.ask(true)
		began := time.Now()
		first.answer("abcd", wire.Open)
		first.conn.stopping.Store(true)
		time.Sleep(20 * time.Second)
		r.ask(true) // a younger exchange, on the other connection
		first.lose()
		second := r.resumed(first)
		second.answer("ab", wire.Open)
		if number := <-r.cancelled; number != second.Number || time.Since(began) > 51*time.Second {
			t.Errorf("exchange %d was cancelled after %v", number, time.Since(began))
		}
		second.answer("", wire.Cancelled)
		r.wantText(client, "abcd", true)
	})
}

func TestMovedCallsWaitForRoomAheadOfNewOnesUnlessTheirClientsLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		var clients []*client
		var all []exchange
		for range 2 * r.capacity.Load() {
			c, x := r.ask(false)
			clients, all = append(clients, c), append(all, x)
		}
		lost, kept, last := all[0].conn, []exchange{}, all[0]
		want := map[wire.Salt]*client{}
		for i, x := range all {
			if x.conn == lost {
				want[x.TextSalt], last = clients[i], x
			} else {
				kept = append(kept, x)
			}
		}
		r.closed.Store(true)
		all[0].lose()
		resp, err := r.http.Post(r.url, "", strings.NewReader(clients[0].body))
		if err != nil || resp.StatusCode != http.StatusTooManyRequests {
			t.Fatalf("a new request got %v, %v", resp, err)
		}
		resp.Body.Close()
		want[last.TextSalt].hangUp()
		delete(want, last.TextSalt)
		time.Sleep(time.Second)
		for _, x := range kept {
			x.answer("kept", wire.Stop)
		}
		for range want {
			x := <-r.started
			x.answer(fmt.Sprintf("%.4x", x.TextSalt[:]), wire.Stop)
		}
		time.Sleep(time.Second)
		for salt, c := range want {
			r.wantText(c, fmt.Sprintf("%.4x", salt[:]), false)
		}
	})
}

func TestAHungGatewaysLargePromptIsSentAgainInSlices(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		body := fmt.Sprintf(chatOf, false, strings.Repeat("a", 3*link.SliceSize))
		c := &client{body: body, response: make(chan *http.Response)}
		go func() {
			resp, _ := r.http.Post(r.url, "", strings.NewReader(body))
			c.response <- resp
		}()
		first := <-r.started
		first.conn.mu.Lock() // which stops its heartbeats
		time.Sleep(link.SilenceLimit + time.Second)
		first.conn.mu.Unlock()
		r.resumed(first).answer("ab", wire.Stop)
		r.wantText(c, "ab", false)
	})
}
