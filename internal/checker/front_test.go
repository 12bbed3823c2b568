package checker

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A front answers every probe with a fixed response.
type front struct {
	status int
	coding string
	body   []byte
}

func (f front) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotFirstResponseByte()
	return &http.Response{
		StatusCode: f.status, ProtoMajor: 2, Header: http.Header{"Content-Encoding": {f.coding}},
		Body: io.NopCloser(bytes.NewReader(f.body)),
	}, nil
}

func (f front) probe(t *testing.T, offered ...string) probeResult {
	s, headers := &sender{transport: f}, map[string]string{"Accept-Encoding": strings.Join(offered, ", ")}
	body := `{"model":"nano","stream":true,"messages":[{"role":"user","content":"Hello"}]}`
	x := s.send(t.Context(), "http://link", probeTemplate{Body: []byte(body), Headers: headers}, time.Minute)
	if s.held.Load() != 0 {
		t.Errorf("%d bytes are still charged", s.held.Load())
	}
	return x
}

func TestAProbeDecodesWhatACustomersLibraryWould(t *testing.T) {
	const text = "data: [DONE]\n\n"
	for coding, writer := range map[string]func(io.Writer) io.WriteCloser{
		"gzip":    func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
		"deflate": func(w io.Writer) io.WriteCloser { return zlib.NewWriter(w) },
		"br":      func(w io.Writer) io.WriteCloser { return brotli.NewWriter(w) },
		"zstd":    func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
	} {
		var packed bytes.Buffer
		w := writer(&packed)
		io.WriteString(w, text)
		w.Close()
		if x := (front{200, coding, packed.Bytes()}).probe(t, coding); string(x.response) != text || x.err != nil {
			t.Errorf("%s gave %q: %v", coding, x.response, x.err)
		}
		if x := (front{200, coding, []byte(text)}).probe(t, "identity"); string(x.response) != text {
			t.Errorf("text that was only labelled %s gave %q", coding, x.response)
		}
	}
}

func TestAProbeIgnoresAMetersCommentsAndNoTextThatHidesInOne(t *testing.T) {
	const text, comment = "data: {}\n\n", openai.UsageComment + "0a1b 5 1 0 org/nano 0"
	if x := (front{200, "", []byte(comment + "\n\n" + text)}).probe(t); string(x.response) != text {
		t.Errorf("it kept %q", x.response)
	}
	for _, end := range []string{"\n", "\r"} {
		hiding := comment + end + "data: 1 2\n\n"
		if x := (front{200, "", []byte(hiding)}).probe(t); string(x.response) != hiding {
			t.Errorf("it kept %q of %q", x.response, hiding)
		}
	}
}

func TestAResponseThatOutlastsAProbesLimitIsOdd(t *testing.T) {
	x := front{200, "", bytes.Repeat([]byte(openai.KeepAlive), 2)}.probe(t)
	if x.garbled() {
		t.Errorf("a short one is garbled: %v", x.err)
	}
	x = front{200, "", make([]byte, probeBytes+1)}.probe(t)
	if !x.garbled() {
		t.Errorf("it ended with %v", x.err)
	}
}

func TestAProbeIsSentAgainWheneverACustomersLibraryWould(t *testing.T) {
	for status, want := range map[int]bool{200: false, 400: false, 408: true, 409: true, 429: true, 500: true, 503: true} {
		if got := (front{status: status}).probe(t).wouldBeRetried(); got != want {
			t.Errorf("after %d: %v", status, got)
		}
	}
	if !(probeResult{err: syscall.ECONNREFUSED}).wouldBeRetried() {
		t.Error("not after a refused connection")
	}
}

func TestASightingCountsInEveryEpochInWhichItMayHaveHappened(t *testing.T) {
	a, now := nodetest.New(t, nodetest.Counts{wire.Tap: 1}).Accord, time.Now()
	for _, countedFirst := range []bool{true, false} {
		c := newProbeCounters()
		c.enter(a, 1, now)
		whenSent, _, end := c.begin(now)
		if !countedFirst {
			c.enter(a, 2, now)
			c.enter(a, 5, now)
		}
		c.sighted("tap-0", evidence.ProbeBypass, whenSent, now)
		end()
		c.enter(a, 5, now)
		var doubted []uint64
		for _, r := range c.pending() {
			if d := r.Doubt("tap-0"); d.Bypassed+d.Odd > 0 && r.Epoch < 5 {
				doubted = append(doubted, r.Epoch)
			}
		}
		if !slices.Equal(doubted, []uint64{1, 2, 3, 4}) {
			t.Errorf("it counts in the epochs %v", doubted)
		}
	}
}

func TestThePauseBeforeALookUpMakesNoProbeAWaitingOne(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct{ receiptAt, age, want time.Duration }{
		"a prompt answer": {2 * ms, 1060 * ms, 0},
		"a slow look-up":  {2 * ms, 2000 * ms, 2000 * ms},
		"a slow answer":   {1000 * ms, 1060 * ms, 1060 * ms},
		"no receipt":      {0, 1000 * ms, 1000 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newProbeCounters()
			_, answered, _ := c.begin(time.Now())
			if test.receiptAt > 0 {
				time.AfterFunc(test.receiptAt, answered)
			}
			time.Sleep(test.age)
			c.enter(nodetest.New(t, nodetest.Counts{wire.Tap: 1}).Accord, 1, time.Now())
			if got := c.pending()[0].Waiting; got != test.want {
				t.Errorf("%s: the report gives a wait of %v, want %v", name, got, test.want)
			}
		})
	}
}

func TestAnExcusedProbeIsNoReceipt(t *testing.T) {
	nodes, c := nodetest.New(t, nodetest.Counts{wire.Tap: 1}), newProbeCounters()
	c.enter(nodes.Accord, 1, time.Now())
	c.foundDraining(quorum.Link{Tap: "tap-0", Lane: 1}, time.Now())
	sent, read := c.pending()[0], new(evidence.ProbeReport)
	nodes.Sign(sent, "checker-0")
	if err := wire.Unmarshal(wire.Marshal(sent), read); err != nil || read.Links[0] != (evidence.LinkProbes{Sent: 1, Excused: 1}) {
		t.Errorf("the report has %+v: %v", read.Links, err)
	}
}

func TestSeedsDoNotLowerTheShareThatATapRefuses(t *testing.T) {
	head := wire.Head{Counters: wire.Counters{Admitted: 1010, AdmittedBytes: 1, Begun: 10}}
	head.Counters.TurnedAway[wire.ByClient] = 30
	if share, _ := newProbeCounters().refusedShare(head); share != 0.75 {
		t.Errorf("the share is %v", share)
	}
}

func TestAReplayWhoseTermIsOverComesBeforeNewFailures(t *testing.T) {
	l := asideList{blobs: map[blobID]*failedBlob{}, overdue: func(id blobID) bool { return id.epoch == 1 }}
	for epoch, reruns := range map[uint64]int{1: 4, 9: 1} {
		l.blobs[blobID{epoch: epoch}] = &failedBlob{reveals: []wire.Reveal{{Epoch: epoch}}, reruns: reruns}
	}
	if due := l.takeDue(true, 1, func(wire.Hash) bool { return true }); due[0].reveal.Epoch != 1 {
		t.Errorf("epoch %d is retried first", due[0].reveal.Epoch)
	}
}
