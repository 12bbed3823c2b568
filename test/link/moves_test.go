package link

import (
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnOrderlyStopAfterACrashCutsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(true)
		x.answer("ab", wire.Open)
		x.lose()
		x = r.resumed(x)
		x.conn.stopping.Store(true)
		x.answer("abc", wire.Open)
		x.lose()
		r.resumed(x).answer("abcd", wire.Stop)
		r.wantText(client, "abcd", false)
	})
}

func TestAMovedStreamIsOfferedAgainToAGatewayThatHadNoRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(true)
		x.answer("ab", wire.Open)
		x.lose()
		r.resumed(x).answer("", wire.Overloaded)
		time.Sleep(2 * time.Second)
		r.resumed(x).answer("abcd", wire.Stop)
		r.wantText(client, "abcd", false)
	})
}

func TestAGatewayThatCanStoreNothingLosesItsCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(false)
		x.conn.stuck.Store(true)
		time.Sleep(link.SilenceLimit + time.Second)
		r.resumed(x).answer("ab", wire.Stop)
		r.wantText(client, "ab", false)
	})
}

func TestAScheduledStreamGoesOnOnlyWithTheSameText(t *testing.T) {
	for again, cut := range map[string]bool{"a": false, "X": true} {
		t.Run(again, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, text := newPair(t, withSchedule), strings.Repeat("a", 200)
				client, x := r.askFor(1000, true)
				x.answer(text, wire.Open)
				x.lose()
				r.resumed(x).answer(strings.Repeat(again, 200)+"end", wire.Stop)
				if !cut {
					r.wantText(client, text+"end", false)
				} else if _, body := client.rest(); strings.Contains(body, "XXXX") || !strings.Contains(body, `"unavailable"`) {
					t.Errorf("the client got %s", body)
				}
			})
		})
	}
}

func TestAStoppingTapEndsItsStreamsThoughNothingCommits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		client, x := r.ask(true)
		x.answer("ab", wire.Open)
		time.Sleep(time.Second)
		r.stopReplicas[0]()
		r.stopReplicas[1]()
		r.stopTap()
		r.wantText(client, "ab", true)
	})
}

// counted begins a stream with running counts. The function that it returns waits for its end, and gives the last counts.
func (r *rig) counted(path, members string) (exchange, func() string) {
	body := make(chan []byte)
	go func() {
		resp, _ := r.http.Post(strings.Replace(r.url, "chat/completions", path, 1), "", strings.NewReader(
			`{"model":"nano","stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true},`+members+`}`))
		text, _ := io.ReadAll(resp.Body)
		body <- text
	}()
	select {
	case text := <-body:
		r.t.Fatalf("the request got %s", text)
		return exchange{}, nil
	case x := <-r.started:
		return x, func() string {
			all := regexp.MustCompile(`"prompt_tokens":(\d+),"completion_tokens":(\d+)`).FindAllStringSubmatch(string(<-body), -1)
			return strings.Join(all[len(all)-1][1:], " ")
		}
	}
}

func TestAPieceThatOnlyCatchesUpIsCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		x, last := r.counted("chat/completions", `"messages":[{"role":"user","content":"hi"}]`)
		x.answer("ab", wire.Open)
		x.lose()
		x = r.resumed(x)
		x.answer("ab", wire.Open)
		x.answer("c", wire.Aborted)
		if got := last(); got != "0 3" {
			t.Errorf("the last counts are %s", got)
		}
	})
}

func withCompletions(terms *wire.Terms) {
	terms.Models[0].Accepts = []wire.Feature{wire.Completions, wire.Logprobs, wire.PromptLogprobs}
}

func TestThePromptsCountRisesOnceForEachInput(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		x, last := newPair(t, withCompletions).counted("completions", `"prompt":["a","b"]`)
		for _, stated := range []uint32{5, 5, 12, 99} {
			x.conn.prompts = []uint32{stated}
			x.answer("a", wire.Open)
		}
		x.answer("", wire.Aborted)
		if got := last(); got != "12 4" {
			t.Errorf("the last counts are %s", got)
		}
	})
}

func TestTokensWithLogProbabilitiesAreRecordedAlike(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithKey(t, make([]byte, len(link.RecordKey{})), withCompletions)
		time.Sleep(3 * time.Second)
		x, last := r.counted("completions", `"prompt":"a","logprobs":1`)
		for _, token := range []string{"a", "internationalisation"} {
			note := link.LogprobsNote([]link.Logprob{{Token: []byte(token)}, {Token: []byte(token)}})
			p := x.piece(string(link.AppendNote(nil, note))+token, wire.Open)
			p.Metadata = p.Metadata[:1]
			_ = x.conn.send(x.conn.frame(p))
		}
		x.answer("", wire.Aborted)
		last()
		if got := r.sealedCounters(1).Bytes; got != 2*128 {
			t.Errorf("the two frames have %d bytes", got)
		}
	})
}

func TestAScheduledRefusalDoesNotWaitForAMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		client, _ := r.ask(false)
		r.paused.Store(true)
		time.Sleep(2500 * time.Millisecond) // The tap now takes its gateway for dead.
		r.stopReplicas[0]()
		r.stopReplicas[1]()
		began := time.Now()
		resp, err := r.http.Post(r.url, "", strings.NewReader(client.body))
		if err != nil || time.Since(began) > 3*time.Second {
			t.Fatalf("the refusal took %v: %v", time.Since(began), err)
		}
		resp.Body.Close()
	})
}

func TestASteeredStreamOutlivesItsGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t, func(terms *wire.Terms) { terms.Models[0].SteeringBits = 2 })
		client, x := r.ask(true)
		for _, token := range []string{"a", "b"} {
			p := x.piece(token, wire.Open)
			p.Metadata = []byte(strings.ToUpper(token))
			_ = x.conn.send(x.conn.frame(p))
		}
		x.lose()
		x = r.resumed(x)
		if string(x.Retrace) != "AB" {
			t.Errorf("the second gateway is told to repeat %q", x.Retrace)
		}
		x.answer("abcd", wire.Stop)
		r.wantText(client, "abcd", false)
	})
}

func TestOthersTrafficDoesNotEndThePadding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithKey(t, make([]byte, len(link.RecordKey{})))
		for range wire.FewPieces {
			r.ask(true)
		}
		client, x := r.ask(true)
		for range 8 {
			x.answer("a", wire.Open)
		}
		x.answer("a", wire.Stop)
		client.rest()
		if size := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 1 }).Counters.Bytes; size < 16*32 {
			t.Error("the answer was not padded")
		}
	})
}

func TestAPieceThatCutsAStreamStatesItsPromptsToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		x, last := newPair(t, withCompletions).counted("completions", `"prompt":["a","b"]`)
		x.conn.prompts = []uint32{5}
		x.answer("a", wire.Open)
		x.conn.prompts = []uint32{12}
		x.answer("b", wire.Rejected)
		if got := last(); got != "12 2" {
			t.Errorf("the last counts are %s", got)
		}
	})
}

func TestAMovedStreamThatHasHadOnlyAKeepAliveIsOfferedAgainToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(true)
		time.Sleep(16 * time.Second)
		x.lose()
		r.resumed(x).answer("", wire.Overloaded)
		time.Sleep(2 * time.Second)
		r.resumed(x).answer("ab", wire.Stop)
		r.wantText(client, "ab", false)
	})
}
