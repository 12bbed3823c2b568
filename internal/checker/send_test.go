package checker

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// rawServer answers every request with the given bytes, and hangs up.
func rawServer(t *testing.T, response string) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		conn, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(conn, response)
		conn.Close()
	}))
	t.Cleanup(server.Close)
	return server
}

func TestNoOutputWithoutAReceiptIsDarkHoweverItIsFramed(t *testing.T) {
	const (
		ok    = "HTTP/1.1 200 OK\r\n\r\n"                               // The body ends when the connection does.
		reset = "HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n" // The connection ends before the body does.
		chunk = `data: {"choices":[{"delta":{"content":"hello"}}]}`
	)
	a := newBench(t).Accord
	for _, form := range []probeForm{{stream: true}, {true, responsesAPI}, {true, messagesAPI}, {true, completionsAPI}} {
		template := pickTemplate(nil, form, a, []string{"nano"})
		q, err := template.api.parse(template.Body)
		if err != nil {
			t.Fatal(err)
		}
		encoder := func() openai.Encoder { return openai.DialectAt(probePaths[form.api], "").NewEncoder(q, wire.Salt{1}) }
		begun := string(encoder().Part(nil, link.Piece{Text: []byte("hello")}))
		earlier := strings.Repeat(string(link.AppendNote(nil, link.EndNote(wire.Length))), q.Choices()-1)
		finished := string(encoder().Part(nil, link.Piece{Text: []byte(earlier + "hello"), Finish: wire.Length}))
		e := encoder()
		failed := string(e.Failure(e.Part(nil, link.Piece{Text: []byte("hello")}), openai.ErrUnavailable))

		for name, c := range map[string]struct {
			want     sighting
			response string
		}{
			"a byte-order mark":              {unreceipted, ok + "\ufeff" + completion},
			"the text in a second choice":    {unreceipted, ok + `{"choices":[{},{"message":{"content":"hello"}}]}`},
			"a reset after the end":          {unreceipted, reset + chunk + "\n\ndata: [DONE]\n\n"},
			"no end":                         {odd, ok + chunk + "\n\n"},
			"no end, in the tap's form":      {odd, ok + begun},
			"a reset after the last chunk":   {broken, reset + finished},
			"a reset in another form":        {odd, reset + chunk + "\n\n"},
			"lines that end in CR":           {unreceipted, reset + chunk + "\r\rdata: [DONE]\r\r"},
			"the same, with no end":          {odd, reset + chunk + "\r\r"},
			"the same, after the tap's form": {odd, reset + begun + chunk + "\r\r"},
			"a receipt's header on a stream": {odd, "HTTP/1.1 200 OK\r\nTapseal-Receipt: x\r\nContent-Length: 999\r\n\r\n" + chunk + "\n\n"},
			"an unknown compression":         {odd, "HTTP/1.1 200 OK\r\nContent-Encoding: br\r\n\r\n\x8b\x02\x80hello\x03"},
			"more comments than are read":    {odd, ok + strings.Repeat(": "+strings.Repeat("x", 1<<20)+"\n\n", probeBytes>>20) + chunk},
			"HTTP that only others accept":   {odd, "HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\n\r\n" + completion},
			"a compression that Go refuses":  {odd, "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n\x1f\x8b\x08\x08\x00\x00\x00\x00\x00\x03" + strings.Repeat("a", 600)},
			"a chunk that Go refuses":        {odd, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5;a=" + strings.Repeat("a", 5000) + "\r\nhello\r\n0\r\n\r\n"},
			"chunks that Go ignores":         {odd, "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Length: 0\r\n\r\n5\r\nhello\r\n0\r\n\r\n"},
			"a redirect":                     {odd, "HTTP/1.1 307 Moved\r\nLocation: /elsewhere\r\n\r\n"},
			"output under an error's status": {odd, "HTTP/1.1 503 No\r\n\r\n" + chunk + "\n\n"},
			"a tap that is killed":           {broken, reset + begun},
			"an error with no receipt":       {odd, ok + failed},
			"a tap that is killed earlier":   {dark, reset},
		} {
			server := rawServer(t, c.response)
			if got, _ := sendWith(t, server.Client(), server.URL, template).examine(a, "tap-0"); got != c.want {
				t.Errorf("%s: %s counts as %q, want %q", probePaths[form.api], name, got, c.want)
			}
		}
	}
}

// A proxy does that when the tap behind it is killed.
func TestAStreamThatIsResetInHTTP2IsOnlyCutOff(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	a := newBench(t).Accord
	x := sendWith(t, server.Client(), server.URL, pickTemplate(nil, probeForm{stream: true}, a, []string{"nano"}))
	if got, _ := x.examine(a, "tap-0"); got != dark {
		t.Errorf("after %v it counts as %q", x.err, got)
	}
}

func TestAProbeFollowsNoRedirect(t *testing.T) {
	var reached atomic.Bool
	private := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer private.Close()
	for _, status := range []string{"302", "307"} {
		server := rawServer(t, "HTTP/1.1 "+status+" Moved\r\nLocation: "+private.URL+"\r\n\r\n")
		sendWith(t, server.Client(), server.URL, pickTemplate(nil, probeForm{}, newBench(t).Accord, []string{"nano"}))
	}
	if reached.Load() {
		t.Error("the link had the checker send a request to another host")
	}
}

func TestAReportHasTheLongestWaitForAReceiptOutsideGaps(t *testing.T) {
	a := newBench(t).Accord
	most := evidence.MostUnprobed(&a.Latest().Policy)
	for name, c := range map[string]struct {
		step time.Duration
		gap  bool
		want bool
	}{
		"no receipts come": {time.Second, false, true},
		"the tap is down":  {time.Second, true, false},
		"it is paused":     {2 * most, true, true},
	} {
		counters, began := newProbeCounters(), time.Now()
		counters.enter(a, 1, began)
		for d := time.Duration(0); d <= 2*most; d += c.step {
			counters.pass([]quorum.Link{{Tap: "tap-0", Lane: 1, Gap: c.gap}}, began.Add(d))
		}
		counters.count("tap-0", probeForm{}, true, time.Second, began.Add(2*most))
		if r := counters.pending()[0]; r.Doubt("tap-0").Quiet > most != c.want || r.Length != 2*most {
			t.Errorf("%s: %+v", name, r)
		}
	}
}

func TestOldNewsOfAGapDoesNotKeepProbesFast(t *testing.T) {
	p, link, now := &prober{counters: newProbeCounters()}, quorum.Link{Tap: "tap-0", Lane: 1, Gap: true}, time.Now()
	p.links.Store(&linkStatus{[]quorum.Link{link}, now})
	for receipt, want := range map[time.Duration]bool{-time.Second: true, time.Second: false} {
		p.counters.count("tap-0", probeForm{}, true, time.Second, now.Add(receipt))
		if p.urgent(link, nil) != want {
			t.Errorf("with a receipt %v after the replicas spoke of a gap, probes are fast: %v", receipt, !want)
		}
	}
}

func TestReceiptsForOtherFormsDoNotExcuseOneThatIsNeverAnswered(t *testing.T) {
	a := newBench(t).Accord
	most := evidence.MostUnprobed(&a.Latest().Policy)
	for _, held := range []bool{false, true} {
		counters, began := newProbeCounters(), time.Now()
		counters.enter(a, 1, began)
		for d := time.Duration(0); d <= 2*most; d += time.Second {
			counters.pass([]quorum.Link{{Tap: "tap-0", Lane: 1}}, began.Add(d))
			for _, form := range []probeForm{{}, {stream: true}} {
				counters.asked("tap-0", form)
				if !held || !form.stream {
					counters.count("tap-0", form, true, time.Second, began.Add(d))
				}
			}
		}
		if r := counters.pending()[0]; r.Doubt("tap-0").Quiet > most != held {
			t.Errorf("streams are held: %v, and the report is %+v", held, r)
		}
	}
}

func TestAWaitForOneFormIsNotJudgedByLaterAndStricterTerms(t *testing.T) {
	a := newBench(t).Accord
	counters, began := newProbeCounters(), time.Now()
	counters.enter(a, 1, began)
	counters.asked("tap-0", probeForm{})
	links, most := []quorum.Link{{Tap: "tap-0", Lane: 1}}, evidence.MostUnprobed(&a.Latest().Policy)
	counters.pass(links, began)
	counters.pass(links, began.Add(most))
	stricter := newBench(t).Accord
	stricter.Latest().Policy.Probe.Duration /= 2
	counters.enter(stricter, 2, began.Add(most))
	counters.pass(links, began.Add(most+time.Second))
	if d := counters.open.Doubt("tap-0"); d.Quiet > 0 {
		t.Errorf("the new epoch has %+v", d)
	}
}
