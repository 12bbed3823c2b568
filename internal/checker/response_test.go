package checker

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// A scriptedTap answers every request with the function that it is given.
type scriptedTap struct {
	models []*wire.Model
	answer *atomic.Pointer[func(*api.Call)]
}

func (s scriptedTap) Models() []*wire.Model { return s.models }

func (s scriptedTap) Start(call *api.Call) (func(wire.FinishReason), error) {
	answer.New(call)
	(*s.answer.Load())(call)
	return func(wire.FinishReason) {}, nil
}

// The responses come from the tap's own HTTP server. An honest tap may be killed after any byte of one (P7).
func TestProbesOfEveryFormCheckTheirReceipts(t *testing.T) {
	b, answer := newBench(t), new(atomic.Pointer[func(*api.Call)])
	versatile := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Models[0].Accepts = append(slices.Clone(wire.TaskFeatures), wire.Embeddings+"16")
	}).Accord
	forms := map[probeForm]bool{}
	for len(forms) < len(probePaths)+4 {
		forms[randomForm()] = true
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go api.Serve(t.Context(), listener, scriptedTap{[]*wire.Model{&versatile.Latest().Models[0]}, answer}, api.Options{})
	for form := range forms {
		template := pickTemplate(nil, form, versatile, []string{b.Accord.Latest().Models[0].Name})
		if template.api != form.api {
			t.Fatalf("%+v is not probed", form)
		}
		ask := func(tap, text string) probeResult {
			answer.Store(new(func(call *api.Call) {
				p := &link.Piece{Text: []byte(cmp.Or(text, "hello")), Finish: wire.Stop}
				if form.api >= countAPI { // These show no text, so the count stands for it.
					p.Usage.Prompt = map[string]uint32{"hullo": 77777}[text]
					p.Text, _ = new(link.Encoder).Append(nil, link.FloatsNote([]float32{1}))
				}
				if tap == "" {
					openaitest.To(call).Release(p, nil)
				} else {
					openaitest.Bind(b.Cluster, tap, call).Release(p)
				}
			}))
			x := sendWith(t, &http.Client{Transport: http.DefaultTransport}, "http://"+listener.Addr().String(), template)
			x.response = bytes.ReplaceAll(x.response, []byte(`"hullo"`), []byte(`"hello"`))
			x.response = bytes.ReplaceAll(x.response, []byte(":77777"), []byte(":0"))
			return x
		}
		for _, bad := range [][2]string{{}, {"tap-0", "hullo"}, {"tap-1", "hullo"}} {
			if got, _ := ask(bad[0], bad[1]).examine(b.Accord, "tap-0"); got != unreceipted {
				t.Errorf("%+v: an answer with the receipt %q counts as %q", form, bad, got)
			}
		}
		if got, _ := ask("tap-1", "hello").examine(b.Accord, "tap-0"); got != rerouted {
			t.Errorf("%+v: an answer with another tap's receipt counts as %q", form, got)
		}
		whole := ask("tap-0", "hello")
		if got, _ := whole.examine(b.Accord, "tap-0"); got != receipted || strings.Contains(string(whole.response), "data: ") != form.stream {
			t.Errorf("%+v: %s counts as %q", form, whole.response, got)
		}
		rewritten := whole
		id := regexp.MustCompile(`[0-9a-f]{24}`).Find(whole.response)
		rewritten.response = bytes.ReplaceAll(whole.response, id, bytes.Repeat([]byte("0"), len(id)))
		if got, _ := rewritten.examine(b.Accord, "tap-0"); got != unreceipted && form.api != countAPI { // It has no id.
			t.Errorf("%+v: an answer whose id a proxy has changed counts as %q", form, got)
		}
		for n := range whole.response {
			cut := whole
			cut.response = whole.response[:n]
			if got, _ := cut.examine(b.Accord, "tap-0"); got == unreceipted {
				t.Fatalf("%+v: an honest answer accuses the operator when it is cut to %q", form, cut.response)
			}
			cut.err = io.ErrUnexpectedEOF
			if got, _ := cut.examine(b.Accord, "tap-0"); got == unreceipted {
				t.Fatalf("%+v: an honest answer accuses the operator when its connection breaks after %q", form, cut.response)
			}
		}
	}
}

// A link that blames the input for every stream must not be excused by its receipts for other requests.
func TestAFormThatIsRefusedIsTriedAgain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, `{"error":{"code":"rejected_by_engine","message":"The inference server could not handle this request."}}`)
	}))
	defer server.Close()
	self := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Tap })].Public = server.URL
		terms.Policy.Silence.Duration = 1
	}).Self("checker-0")
	p, live, forms := newProber(self, ledger.New(self), nil), quorum.Link{Tap: "tap-0", Lane: 1}, map[string]bool{}
	for range 2 * failingLead {
		p.links.Store(&linkStatus{[]quorum.Link{live}, time.Now()})
		p.probe(t.Context(), live)
		forms[fmt.Sprint(p.counters.record("tap-0").form)] = true
	}
	if l := p.counters.record("tap-0"); !l.failing || len(forms) != 1 {
		t.Errorf("after refusals of the forms %v, the link's history is %+v", forms, l)
	}
}

func TestAResponseThatNeverEndsIsNotHarmlessForHavingAReceipt(t *testing.T) {
	b := newBench(t)
	request := pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"}).Body
	x := probeResult{request: request, response: []byte(completion), receipt: b.receipt("tap-0", request, "hello"), status: 200, begun: true}
	for err, want := range map[error]sighting{nil: receipted, errStalled: broken, errNoRoom: broken, context.DeadlineExceeded: broken, http.ErrLineTooLong: odd} {
		x.err = err
		if got, _ := x.examine(b.Accord, "tap-0"); got != want {
			t.Errorf("after %v it counts as %q, want %q", err, got, want)
		}
	}
}

func TestKeepAlivesChangeNothingThatAProbeFinds(t *testing.T) {
	b := newBench(t)
	template := pickTemplate(nil, probeForm{stream: true}, b.Accord, []string{"nano"})
	const (
		text = `data: {"id":"chatcmpl-0","object":"chat.completion.chunk",` +
			`"choices":[{"index":0,"delta":{"content":"hello"},"finish_reason":null}]}` + "\n\n"
		done    = "data: [DONE]\n\n"
		event   = openai.KeepAliveEvent
		refusal = `data: {"error":{"code":"overloaded"}}` + "\n\n"
	)
	comment := openai.ReceiptComment + openaitest.Receipt(b.Cluster, "tap-0", template.Body, text, done) + "\n\n"
	for rest, want := range map[string]sighting{
		"": dark, ": keep": odd, refusal: dark, "event: error\n" + refusal: dark, text + comment + done: receipted,
		text + done: unreceipted, refusal + text + done: unreceipted, text + refusal: odd, ": hello\n\n" + refusal: odd,
		refusal + "data: hello\n\n":                      odd,
		event + openai.KeepAlive + text + comment + done: receipted, event + refusal: dark, event + text + done: unreceipted,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, openai.KeepAlive+openai.KeepAlive+rest)
		}))
		x := sendWith(t, server.Client(), server.URL, template)
		server.Close()
		if got, _ := x.examine(b.Accord, "tap-0"); got != want || x.firstBytes.IsZero() != (rest == "") {
			t.Errorf("keep-alives and then %q count as %q, from %v; want %q", rest, got, x.firstBytes, want)
		}
	}
}
