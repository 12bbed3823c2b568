package checker

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/openai"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// completion is a tap's response, with the salt that [bench.receipt] uses.
const completion = `{"id":"chatcmpl-c9379f6727f5ce0dc589d028","object":"chat.completion","created":0,"model":"nano","choices":[{"index":0,` +
	`"message":{"role":"assistant","content":"hello","refusal":null},"logprobs":null,"finish_reason":"stop"}],"usage":{"prompt_tokens":0,"completion_tokens":0,"total_tokens":0}}`

// receipt returns what the named tap would give for the request and the text.
func (b bench) receipt(tap string, request []byte, text string) string {
	if _, _, err := openaiclient.ParseRequest(request, int(b.Accord.Limits().MaxTokens)); err != nil {
		b.t.Errorf("a tap would refuse the probe: %v", err)
	}
	return openaitest.Receipt(b.Cluster, tap, request, strings.Replace(completion, "hello", text, 1), "")
}

// sendWith sends a probe by a client's transport, and waits for as long as the client would.
func sendWith(t *testing.T, client *http.Client, link string, d probeTemplate) probeResult {
	accord := func() *wire.Accord { return newBench(t).Accord }
	return (&sender{transport: client.Transport, accord: accord}).send(t.Context(), link, d, cmp.Or(client.Timeout, time.Hour))
}

func TestOnlyOutputWithoutTheTapsReceiptIsEvidence(t *testing.T) {
	b := newBench(t)
	type responder func(w http.ResponseWriter, r *http.Request, request []byte)
	answer := func(status int, body string, receipt func(request []byte) string) responder {
		return func(w http.ResponseWriter, _ *http.Request, request []byte) {
			if receipt != nil {
				w.Header().Set(openai.ReceiptHeader, receipt(request))
			}
			w.WriteHeader(status)
			io.WriteString(w, body)
		}
	}
	cut := func(after string) responder {
		return func(w http.ResponseWriter, _ *http.Request, _ []byte) {
			w.Header().Set("Content-Length", fmt.Sprint(len(completion)+1))
			io.WriteString(w, after)
		}
	}
	for name, c := range map[string]struct {
		want    sighting
		respond responder
	}{
		"the tap's answer":            {receipted, answer(200, completion, func(q []byte) string { return b.receipt("tap-0", q, "hello") })},
		"the tap's 503":               {dark, answer(503, `{"error":{"message":"The request cannot be served now."}}`, nil)},
		"the tap's 429":               {dark, answer(429, `{"error":{"message":"The server is at capacity."}}`, nil)},
		"an empty answer":             {odd, answer(200, `{"choices":[{"message":{"content":""}}]}`, nil)},
		"a proxy's error page":        {dark, answer(502, "<html>Bad gateway</html>", nil)},
		"the same, as a success":      {odd, answer(200, "<html>Bad gateway</html>", nil)},
		"a cut within the body":       {odd, cut(completion[:50])},
		"a cut at the last byte":      {unreceipted, cut(completion)},
		"a cut before the status":     {dark, func(http.ResponseWriter, *http.Request, []byte) { panic(http.ErrAbortHandler) }},
		"a timeout":                   {dark, func(_ http.ResponseWriter, r *http.Request, _ []byte) { <-r.Context().Done() }},
		"no receipt":                  {unreceipted, answer(200, completion, nil)},
		"only a tool call":            {unreceipted, answer(200, `{"choices":[{"message":{"tool_calls":[{"function":{"name":"f"}}]}}]}`, nil)},
		"only reasoning":              {unreceipted, answer(200, `{"choices":[{"message":{"reasoning_content":"hm"}}]}`, nil)},
		"a field beyond the receipt":  {unreceipted, answer(200, strings.Replace(completion, `"role"`, `"reasoning":"hm","role"`, 1), func(q []byte) string { return b.receipt("tap-0", q, "hello") })},
		"another id":                  {unreceipted, answer(200, strings.Replace(completion, "chatcmpl-c9379f", "chatcmpl-5ec2e7", 1), func(q []byte) string { return b.receipt("tap-0", q, "hello") })},
		"output dressed as a 503":     {unreceipted, answer(503, completion, nil)},
		"output beside an odd choice": {unreceipted, answer(200, `{"choices":[{"message":{"content":"hello"}},1]}`, nil)},
		"output with a decoy field":   {unreceipted, answer(200, `{"choices":[{"message":{"content":"hello","Content":""}}]}`, nil)},
		"a made-up receipt":           {unreceipted, answer(200, completion, func([]byte) string { return "ts1.AAAA" })},
		"another tap's receipt":       {rerouted, answer(200, completion, func(q []byte) string { return b.receipt("tap-1", q, "hello") })},
		"another text's receipt":      {unreceipted, answer(200, completion, func(q []byte) string { return b.receipt("tap-0", q, "hullo") })},
		"an old probe's receipt": {unreceipted, answer(200, completion, func([]byte) string {
			return b.receipt("tap-0", pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"}).Body, "hello")
		})},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			request, _ := io.ReadAll(r.Body)
			c.respond(w, r, request)
		}))
		client := server.Client()
		if name == "a timeout" {
			client.Timeout = 50 * time.Millisecond
		}
		if got, _ := sendWith(t, client, server.URL, pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"})).examine(b.Accord, "tap-0"); got != c.want {
			t.Errorf("%s counts as %q, want %q", name, got, c.want)
		}
		server.Close()
		if got, _ := sendWith(t, client, server.URL, pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"})).examine(b.Accord, "tap-0"); got != dark {
			t.Errorf("a closed port counts as %q", got)
		}
	}
}

// A witness stands in for the replicas, and keeps the probes that are reported to it.
type witness struct {
	pb.UnimplementedReplicaServer
	probes chan evidence.Probe
}

func (witness) Amendments(context.Context, *pb.AccordVersion) (*pb.Facts, error) {
	return new(pb.Facts), nil
}

func (w witness) Save(_ context.Context, s *pb.Submission) (*pb.Results, error) {
	if len(s.Facts) == 0 {
		return &pb.Results{Run: 1}, nil
	}
	var p evidence.Probe
	err := wire.Unmarshal(s.Facts[0], &p)
	w.probes <- p
	return &pb.Results{Results: []*pb.Result{{Code: pb.Result_STORED}}, Run: 1}, err
}

func TestAThirdPartyOnThePathCannotFrameTheOperator(t *testing.T) {
	const replacedCertificate = "a stolen certificate, once it is replaced"
	for name, c := range map[string]struct {
		link      string
		certified bool // whoever answers has a certificate for the link
		served    bool // a probe has seen the tap serve that certificate
		want      evidence.ProbeOutcome
	}{
		"anybody, over HTTP":       {"http://example.com:80", false, false, evidence.ProbeUnproven},
		"an impostor, over TLS":    {"https://example.com:443", false, false, evidence.ProbeDark}, // and only once it has gone
		"a false certificate":      {"https://example.com:443", true, false, evidence.ProbeUnproven},
		replacedCertificate:        {"https://example.com:443", true, true, evidence.ProbeUnproven},
		"the operator, over TLS":   {"https://example.com:443", true, true, evidence.ProbeBypass},
		"the operator, rehearsing": {"http://127.0.0.1:80", false, false, evidence.ProbeBypass},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := nodetest.New(t, nil, func(terms *wire.Terms) {
				terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Tap })].Public = c.link
			})
			w := witness{probes: make(chan evidence.Probe, 64)}
			for _, name := range nodes.Accord.Replicas() {
				replica := nodes.Self(name)
				srv := replica.RPC.Server(rpc.Access{pb.Replica_Save_FullMethodName: wire.Roles, pb.Replica_Amendments_FullMethodName: wire.Roles})
				pb.RegisterReplicaServer(srv, w)
				go replica.RPC.Serve(t.Context(), srv)
			}

			var isTap atomic.Bool
			stripper := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !isTap.Load() {
					io.WriteString(w, completion)
					return
				}
				statement := api.ConnectionOf(r.TLS.Version, r.TLS.ExportKeyingMaterial)
				nodes.Sign(statement, "tap-0")
				w.Header().Set(openai.ConnectionHeader, base64.RawURLEncoding.EncodeToString(wire.Marshal(statement)))
				w.WriteHeader(http.StatusBadRequest)
			}))
			if strings.HasPrefix(c.link, "https") {
				stripper.StartTLS()
			} else {
				stripper.Start()
			}
			defer stripper.Close()

			self := nodes.Self("checker-0")
			p := newProber(self, ledger.New(self), nil)
			path := p.sender.transport.(*http.Transport)
			path.Proxy = nil
			path.DialContext = func(context.Context, string, string) (net.Conn, error) {
				return net.Dial("tcp", stripper.Listener.Addr().String())
			}
			if c.certified {
				path.TLSClientConfig = stripper.Client().Transport.(*http.Transport).TLSClientConfig
			}
			if c.served {
				isTap.Store(true)
				p.probe(t.Context(), quorum.Link{Tap: "tap-0"})
				isTap.Store(false)
				p.certificates = loadTapCertificates(self) // as after a restart
			}
			if name == replacedCertificate {
				p.certificates.note("tap-0", wire.Hash{1})
			}
			if c.want == evidence.ProbeDark {
				p.counters.count("tap-0", probeForm{}, true, time.Second, time.Now())
				p.probe(t.Context(), quorum.Link{Tap: "tap-0", Gap: true})
				if len(w.probes) > 0 {
					t.Errorf("a server that the checker would not talk to was reported as %s", (<-w.probes).Outcome)
				}
				stripper.Close() // now the link really is dark
			}
			nodetest.Eventually(t, "a report", func() bool {
				p.probe(t.Context(), quorum.Link{Tap: "tap-0", Gap: true})
				return len(w.probes) > 0
			})
			if got := (<-w.probes).Outcome; got != c.want {
				t.Errorf("the probe says %s, want %s", got, c.want)
			}
		})
	}
}

func TestProbesDoNotPileUpWhileTheReplicasAreOutOfReach(t *testing.T) {
	p, away := new(prober), func() error { return quorum.ErrUnavailable }
	var ended atomic.Int64
	for range 3 * keptReceipts {
		go func() { p.retry(t.Context(), keptReceipts, away); ended.Add(1) }()
	}
	nodetest.Eventually(t, "the surplus to be dropped", func() bool { return ended.Load() == 2*keptReceipts })
	answers := []error{quorum.ErrUnavailable, nil}
	if !p.retry(t.Context(), keptBypasses, func() (err error) { err, answers = answers[0], answers[1:]; return err }) {
		t.Error("receipts crowded out a bypass")
	}
}

// The replicas may go back to old disks twice, each time just after a probe has had its receipt.
func TestAMissingReceiptCountsAgainstNoProbeAfterTheReplicasNextOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(prober)
		missing := func(outage time.Duration, a, b, c, d uint64) bool {
			time.Sleep(time.Hour)
			sent := time.Now()
			time.Sleep(outage)
			return p.isMissingAgain("tap-0", sent, map[string]uint64{"a": a, "b": b, "c": c, "d": d})
		}
		if missing(time.Minute, 1, 1, 1, 1) || missing(time.Minute, 2, 2, 2, 2) || missing(watchEvery, 3, 3, 3, 2) ||
			missing(watchEvery, 0, 0, 0, 2) || missing(watchEvery, 0, 0, 0, 2) || missing(watchEvery, 4, 4, 4, 2) {
			t.Error("a receipt that the replicas may have lost counts as a bypass")
		}
		if !missing(watchEvery, 4, 4, 4, 2) || !missing(time.Minute, 4, 4, 5, 0) {
			t.Error("a forger goes on unconvicted")
		}
	})
}

func TestAProbeFromATemplateCatchesABypassThatServesOnlyCustomers(t *testing.T) {
	const body = `{"model":"nano", "messages":[{"role":"user","content":"` + marker + `"}]}`
	b := newBench(t)
	bypass := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got, _ := io.ReadAll(r.Body); string(got) == body && r.UserAgent() == "OpenAI/Python" && r.Header.Get("Authorization") == "Bearer paid" {
			io.WriteString(w, completion)
		}
	}))
	defer bypass.Close()
	read := func(content string) ([]probeTemplate, error) {
		name := filepath.Join(t.TempDir(), "probes")
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return readTemplates(name)
	}
	customer, err := read(`{"headers": {"User-Agent": "OpenAI/Python", "Authorization": "Bearer paid"}, "body": ` + body + "}\n")
	if err != nil {
		t.Fatal(err)
	}
	for want, templates := range map[sighting][]probeTemplate{dark: nil, unreceipted: customer} {
		if got, _ := sendWith(t, bypass.Client(), bypass.URL, pickTemplate(templates, probeForm{}, b.Accord, []string{"nano"})).examine(b.Accord, "tap-0"); got != want {
			t.Errorf("with %d templates the probe found %q, want %q", len(templates), got, want)
		}
	}
	for _, bad := range []string{"", body, `{"body": {"stream":7,` + body[1:] + "}"} {
		if _, err := read(bad); err == nil || strings.Contains(err.Error(), marker) {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func TestAProbeWithNoTokenLimitIsReadAsTheTapReadIt(t *testing.T) {
	b := bench{nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.MaxTokens = 100 }), t}
	request := []byte(`{"model":"nano","messages":[{"role":"user","content":"hi"}]}`)
	if got, _ := (probeResult{request: request, response: []byte(completion), receipt: b.receipt("tap-0", request, "hello")}).examine(b.Accord, "tap-0"); got != receipted {
		t.Errorf("an honest tap's answer counts as %q", got)
	}
}

func FuzzProbeResponse(f *testing.F) {
	b := newBench(f)
	request := pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"}).Body
	f.Add([]byte(completion), b.receipt("tap-1", request, "hello"))
	f.Fuzz(func(t *testing.T, response []byte, receipt string) {
		if got, _ := (probeResult{request: request, response: response, receipt: receipt}).examine(b.Accord, "tap-0"); got == receipted {
			t.Fatal("a receipt was forged")
		}
	})
}
