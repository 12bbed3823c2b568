package load

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
)

func between(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	t.Logf("%s: %.5g", what, got)
	if !(least <= got && got <= most) {
		t.Errorf("%s is not from %g to %g", what, least, most)
	}
}

func agentConfig(rate float64) *Config {
	return &Config{Links: make([]string, 8), Rate: rate, Seed: 1, Model: "nano", Agents: 1, AgentPause: time.Second}
}

func TestAgentsCallsHaveTheShapeOfTheTraces(t *testing.T) {
	const calls = 200_000
	var (
		s                  = newSchedule(agentConfig(1875))
		prompts, answers   []int
		in, out, busiest   float64
		continued, movedOn float64
		links              = map[*reply]int{}
	)
	for range calls {
		a := s.next()
		prompts, answers = append(prompts, a.prompt), append(answers, a.call.reply.tokens)
		in, out = in+float64(a.prompt), out+float64(a.call.reply.tokens)
		if a.tenant < 3 {
			busiest++
		}
		links[a.call.reply] = a.link
		if m := a.call.messages; a.call.seen > 0 {
			continued++
			if links[m[len(m)-2].reply] != a.link {
				movedOn++
			}
		}
	}
	slices.Sort(prompts)
	slices.Sort(answers)
	between(t, "the mean prompt", in/calls, 66_000, 70_000)
	between(t, "the median prompt", float64(prompts[calls/2]), 52_000, 62_000)
	between(t, "the p99 of prompts", float64(prompts[calls*99/100]), 200_000, 350_000)
	between(t, "the mean answer", out/calls, 515, 545)
	between(t, "the median answer", float64(answers[calls/2]), 160, 195)
	between(t, "the three busiest tenants' share", busiest/calls, 0.28, 0.36)
	between(t, "the share of calls that change link", movedOn/continued, 0.08, 0.15)
}

func TestHugeCallsHaveThreeAndAHalfMegabytes(t *testing.T) {
	c := agentConfig(3)
	c.Agents, c.Huge = 0, 1
	s := newSchedule(c)
	for i := range 1000 {
		if a := s.next(); i%200 == 0 {
			prompt, _ := a.call.appendPrompt(nil, c.Seed, a.tenant)
			between(t, "the size", float64(len(prompt)), 3.3e6, 3.6e6)
		}
	}
}

// The count is checked against one that knows nothing of the schedule: it cuts each body into messages, and remembers
// which of those each tenant has sent.
func TestRepeatedBytesWereReallySentBefore(t *testing.T) {
	const calls = 1500
	config := agentConfig(4)
	c, s, buffers := &client{pool: &pool{generator: &generator{Config: *config}}}, newSchedule(config), new(scratch)
	type piece struct {
		tenant int
		text   string
	}
	var total, counted, edited float64
	seen, previous := map[piece]bool{}, map[*reply]string{}
	for i := range calls {
		a := s.next()
		body, found := string(c.composeBody(&a, buffers)), 0
		prompt := body[:strings.LastIndex(body, "]")]
		pieces := strings.Split(strings.Replace(prompt, `[{"role":`, `,{"role":`, 1), `,{"role":`)
		line, instructions, _ := strings.Cut(pieces[1], `\n`)
		pieces[1] = line
		for _, text := range append(pieces, instructions) {
			if seen[piece{a.tenant, text}] {
				found += len(`,{"role":`) + len(text)
			} else {
				seen[piece{a.tenant, strings.Clone(text)}] = true
			}
		}
		n := c.sample.bytes
		if max(int(n.Repeated)-found, found-int(n.Repeated)) > 100 || int(n.New+n.Repeated) != len(body) {
			t.Fatalf("call %d has %d bytes, of which %d were sent before, but counts as %+v", i, len(body), found, n)
		}
		total, counted = total+float64(len(body)), counted+float64(found)
		previous[a.call.reply] = prompt
		if m := a.call.messages; a.call.seen > 0 {
			if !strings.HasPrefix(prompt, previous[m[len(m)-2].reply]) {
				edited++
			}
			delete(previous, m[len(m)-2].reply)
		}
	}
	between(t, "the repeated share", counted/total, 0.945, 0.97)
	between(t, "the share of calls that edit their history", edited/calls, 0.03, 0.1)
}

func TestACallIsWrittenAsATapWillParseIt(t *testing.T) {
	config := agentConfig(100)
	c, s := &client{pool: &pool{generator: &generator{Config: *config}}}, newSchedule(config)
	for range 100 {
		a := s.next()
		parsed, _, err := openaiclient.ParseRequest(c.composeBody(&a, new(scratch)), openai.MaxTokens)
		prompt, _ := a.call.appendPrompt([]byte("{"), config.Seed, a.tenant)
		if err != nil || !bytes.Equal(parsed.Prompt, append(prompt, '}')) {
			t.Fatalf("the prompt is not canonical: %v", err)
		}
		if ratio := float64(len(prompt)) / float64(a.prompt*bytesPerToken); ratio < 0.99 || ratio > 1.01 {
			t.Fatalf("%d bytes count as %d tokens", len(prompt), a.prompt)
		}
	}
}

func TestAgentsSendBackRealAnswersAndCheckTheirReceipts(t *testing.T) {
	for _, streams := range []int{0, 1} {
		var history bytes.Buffer
		c := serve(t, honest)
		c.Rate, c.Duration, c.Agents, c.AgentPause = 30, 2*time.Second, 0.7, 200*time.Millisecond
		c.History, c.Streams = &history, streams
		c.Connections = 1 // so that each call is written after the last was answered, however slow the machine
		r := run(t, c)
		if n := r.Counts(); n.Answered != n.Sent || r.Group(Agents).Answered == 0 || r.Group(Ordinary).Answered == 0 {
			t.Fatalf("%+v: %v", n, r.Group(Agents).Reasons)
		}
		var texts, calls, size int
		for line := range bytes.Lines(history.Bytes()) {
			var e openaiclient.HistoryEntry
			if err := json.Unmarshal(line, &e); err != nil {
				t.Fatal(err)
			}
			if _, err := bodies.NewVerifier(c.Accord).CheckBodies(e.Request, e.Response, e.Receipt); err != nil {
				t.Fatal(err)
			}
			texts += bytes.Count(e.Request, []byte(`{"role":"assistant","content":"é\né\n`))
			calls += bytes.Count(e.Request, []byte(`{"name":"f","arguments":"{}"}`))
			size += len(e.Request)
		}
		if n := r.Bytes(); texts == 0 || calls == 0 || n.New+n.Repeated != int64(size) || n.Answers == 0 {
			t.Errorf("%d texts and %d calls came back in %d bytes, which count as %+v", texts, calls, size, n)
		}
	}
}

func TestAnAgentsAlteredAnswerIsWrong(t *testing.T) {
	c := rewriting(t, serve(t, honest), "é", "è")
	c.Rate, c.Agents = 30, 1
	if agents := run(t, c).Group(Agents); agents.Reasons["an invalid receipt"] != agents.Sent {
		t.Errorf("%+v: %v", agents.Counts, agents.Reasons)
	}
}

// At this setting, three packages of Go's library shrank 3.1 to 3.9 times.
func TestCodeCompressesLikeSource(t *testing.T) {
	text := quotedCode().append(nil, 1<<20, rand.NewPCG(1, 1))
	fastest, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	between(t, "the ratio", float64(len(text))/float64(len(fastest.EncodeAll(text, nil))), 3.1, 3.9)
}

func BenchmarkCall(b *testing.B) {
	s, prompt, size := newSchedule(agentConfig(1875)), []byte(nil), 0
	for b.Loop() {
		a := s.next()
		prompt, _ = a.call.appendPrompt(prompt[:0], 1, a.tenant)
		size += len(prompt)
	}
	b.SetBytes(int64(size / b.N))
}
