package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nettest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// This file tests the packages that check receipts against the tap's HTTP server alone. That can give answers which the
// stand-in model never does, and a test can then spoil them as a dishonest operator would.

func piece(text string, finish wire.FinishReason) link.Piece {
	p := link.Piece{Text: []byte(text), Finish: finish}
	if finish.Complete() {
		p.Usage = wire.Usage{Prompt: 9, Completion: 7, Reasoning: uint32(strings.Count(text, "\xf9"))}
	}
	return p
}

// scripts are the answers of a scripted tap, in pieces. A request chooses one with its seed.
var scripts = [][]link.Piece{
	{piece("First words, ", wire.Open), piece("second words.", wire.Stop)},
	{piece("\"\\\n\r\t\x01\x7f<é\u2028\ufeff\ufffd😀", wire.Open), piece(`"id":"rs_memo. data: x`, wire.Open), piece("", wire.Length)},
	{piece("\xf9Hm.\xf8Wait.\xfaf\xfb{\"a\":", wire.Open), piece("1}\xfag\xfb", wire.Stop)},
	{piece("\xfaf\xfb{", wire.Length)},
	{piece("\xf9Only thoughts", wire.Stop)},
	{piece("", wire.Stop)},
	// The rest can only be streamed.
	{piece("a\xf9b", wire.Open), piece("\xf8c\xfaf\xfb\xf8d", wire.Stop)},
	{piece("Half", wire.Open), piece("", wire.Aborted)},
	{piece("Half", wire.Open), piece(" a", wire.Rejected)},
	{piece("Half", wire.Open), piece("", wire.Overloaded)},
}

const firstStreamOnly = 6

// A scriptedTap signs receipts under an accord of its own, which its console serves.
type scriptedTap struct {
	*nodetest.Cluster
	url    string
	config receipt.Config
}

func newScriptedTap(t *testing.T) *scriptedTap {
	s := &scriptedTap{Cluster: nodetest.New(t, nodetest.Counts{}, func(terms *wire.Terms) {
		terms.Name, terms.Nodes[0].Party = "Traité", "Лаборатория 实验室" // for every package to read
	})}
	s.config = receipt.Config{Console: serveAccords(t, s.Accord), AccordID: s.Accord.ID().String()}
	s.url = "http://" + openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		tap := openaitest.Bind(s.Cluster, "tap-0", call)
		var sofar link.Piece
		for _, p := range scripts[*call.Request.Seed] {
			sofar = link.Piece{Text: slices.Concat(sofar.Text, p.Text), Finish: p.Finish, Usage: p.Usage}
			if call.Request.Stream {
				tap.Release(&p)
			}
		}
		tap.Release(&sofar) // a stream has ended already
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	return s
}

// serveAccords plays a console that sends each accord in turn, and then the last again.
func serveAccords(t *testing.T, accords ...*wire.Accord) string {
	var asked atomic.Int64
	return serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(accords[min(int(asked.Add(1)), len(accords))-1])})
	})
}

func serve(t *testing.T, h http.HandlerFunc) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

// ask returns the job that sends a request with the given seed to a link. more is further members, each after a comma.
// It brings its own nonce, so that a recording of its answer stays valid.
func ask(url, api string, stream bool, seed int, more string) job {
	prompt := map[string]string{"chat": `"messages":[{"role":"user","content":"` + secret + `"}]`, "responses": `"input":"` + secret + `"`}[api]
	return job{URL: url + paths[api], Body: fmt.Sprintf(`{%64s"model":"nano",%s,"stream":%t,"seed":%d%s}`, "", prompt, stream, seed, more)}
}

const secret = "A secret question."

// everyShape returns a job for each script, in each form in which a tap can write it.
func (s *scriptedTap) everyShape() (jobs []job) {
	for script := range scripts {
		for _, stream := range []bool{true, false} {
			if !stream && script >= firstStreamOnly {
				continue
			}
			withMemos := ask(s.url, "responses", stream, script, `,"text":{"format":{"type":"json_object"}}`)
			withMemos.Agent = "ai-sdk"
			messages := ask(s.url, "chat", stream, script, `,"max_tokens":9`)
			messages.URL = s.url + "/v1/messages?beta=true"
			jobs = append(jobs, messages, withMemos, ask(s.url, "responses", stream, script, ""),
				ask(s.url, "chat", stream, script, fmt.Sprintf(`,"stream_options":{"include_usage":%t}`, script%2 == 0)))
		}
	}
	return jobs
}

// spoil returns copies of an exchange that each have one byte changed, or one event left out or repeated.
func spoil(e *receipt.Exchange) (spoilt []job) {
	with := func(response []byte) {
		spoilt = append(spoilt, job{Exchange: &receipt.Exchange{Request: e.Request, Response: response, Receipt: e.Receipt}})
	}
	body, changes := bytes.TrimSpace(e.Response), longtest.Pick(10, 100)
	for i := range changes {
		changed := bytes.Clone(body)
		changed[(2*i+1)*len(body)/(2*changes)] ^= 1
		with(changed)
	}
	events := bytes.SplitAfter(body, []byte("\n\n"))
	for i := 0; i < len(events)-1; i += longtest.Pick(3, 1) { // a saved stream may lack its last event
		empty := bytes.Contains(events[i], []byte(`"delta":{},"finish_reason":null`))
		if !empty || !must(evidence.ParseReceipt(e.Receipt)).Legacy { // which binds only the text
			with(bytes.Join(slices.Concat(events[:i], events[i+1:]), nil))
		}
		with(bytes.Join(slices.Concat(events[:i+1], events[i:]), nil))
	}
	otherRequest := *e
	otherRequest.Request = []byte(strings.NewReplacer("secret", "public", `"role":"`,
		`"role":"x`).Replace(string(e.Request)))
	if e.Path != "" {
		otherPath := *e
		otherPath.Path = "/v1/completions"
		spoilt = append(spoilt, job{Exchange: &otherPath})
	}
	return append(spoilt, job{Exchange: &otherRequest})
}

func TestWhateverATapWritesPassesAndNoChangeToItDoes(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	withEachProver(t, func(t *testing.T, run checker) {
		var saved, spoilt []job
		jobs := s.everyShape()
		for i, o := range run(t, s.config, jobs...) {
			if o.Failure != "" || o.Exchange == nil || o.Read != string(o.Exchange.Response) || string(o.Exchange.Request) != jobs[i].Body {
				t.Fatalf("%+v gave %+v", jobs[i], o)
			}
			saved, spoilt = append(saved, job{Exchange: o.Exchange}), append(spoilt, spoil(o.Exchange)...)
		}
		for i, o := range run(t, s.config, slices.Concat(saved, spoilt)...) {
			if i < len(saved) && o.Failure != "" {
				t.Errorf("the saved exchange of %s fails: %s", jobs[i].Body, o.Detail)
			} else if i >= len(saved) && o.Failure != "invalid" {
				t.Errorf("got %q for the spoilt response %s", o.Failure, spoilt[i-len(saved)].Exchange.Response)
			}
		}
	})
}

func TestAwkwardRequestsPassEverywhere(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	const schema = `{ "2": 1.0, "1": [1e2, null, -0, {"__proto__": null, "\u0061\/": "\ud83d\ude00\u001F"}, []], "toJSON": true }`
	jobs := []job{
		ask(s.url, "chat", false, 0, `,"temperature":1e-1,"presence_penalty":-0.0,"top_p":null,"max_completion_tokens":7,"stop":[],"tool_choice":"none"`),
		ask(s.url, "chat", false, 0, `,"tools":[{"function":{"name":"f","strict":false,"parameters":`+schema+`}}],"tool_choice":{"function":{"name":"f"}}`),
		ask(s.url, "chat", false, 0, `,"top_k":-1,"min_p":0,"repetition_penalty":1.00000001,"chat_template_kwargs":{ }`),
		ask(s.url, "responses", false, 0, `,"top_k":40,"min_p":5e-2,"repetition_penalty":1.1,"chat_template_kwargs":{ "enable_thinking": null }`),
		ask(s.url, "responses", false, 0, `,"instructions":"","text":{"format":{"type":"json_schema","name":"n","strict":true,"schema":`+schema+`}}`),
		{URL: s.url + paths["chat"], Body: `{"seed":0,"model":"nano","messages":[{"role":"user","content":[],"name":""},{"role":"assistant","tool_calls":[]},` +
			`{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,` + strings.Repeat("AAAA", 1<<20) + `"}}]}]}`},
		{URL: s.url + paths["responses"], Body: `{"seed":0,"model":"nano","input":[{"role":"assistant","content":""},{"type":"reasoning","summary":[]},` +
			`{"role":"assistant","content":[]},{"type":"reasoning","summary":[{"type":"summary_text","text":"no"}],"content":[{"type":"reasoning_text","text":"r"}]},` +
			`{"role":"assistant","content":"b"},{"type":"item_reference","id":"rs_memo.msg_1.SG0"},{"type":"function_call","call_id":"c","name":"f"},` +
			`{"type":"function_call_output","call_id":"c","output":[{"type":"input_image","image_url":"data:image/gif;base64,AAAA"}]}]}`},
	}
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, jobs...) {
			if o.Failure != "" || o.Exchange == nil {
				t.Errorf("%.400s gave %q, and %s", jobs[i].Body, o.Read, o.Detail)
			}
		}
	})
}

// A recording is a genuine response to a job, with a receipt after every release.
type recording struct {
	contentType, receipt string
	leases               string
	blocks               []string // a stream's events and comments, or the whole body
}

func record(j job) recording {
	request := must(http.NewRequest(http.MethodPost, j.URL, strings.NewReader(j.Body)))
	request.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
	request.Header.Set("User-Agent", j.Agent)
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	body := string(must(io.ReadAll(response.Body)))
	return recording{response.Header.Get("Content-Type"), response.Header.Get(openai.ReceiptHeader), response.Header.Get(openai.LeaseHeader), strings.SplitAfter(body, "\n\n")}
}

func (r recording) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", r.contentType)
	w.Header().Set(openai.ReceiptHeader, r.receipt)
	w.Header().Set(openai.LeaseHeader, r.leases)
	io.WriteString(w, strings.Join(r.blocks, ""))
}

func isComment(block string) bool { return strings.HasPrefix(block, openai.ReceiptComment) }

// firstRelease returns the recording up to and including its first receipt.
func (r recording) firstRelease() recording {
	r.blocks = slices.Clone(r.blocks[:slices.IndexFunc(r.blocks, isComment)+1])
	return r
}

func (r recording) replacing(old, new string) recording {
	r.blocks = strings.SplitAfter(strings.ReplaceAll(strings.Join(r.blocks, ""), old, new), "\n\n")
	return r
}

func (r recording) withoutReceipts() recording {
	r.receipt, r.blocks = "", slices.DeleteFunc(slices.Clone(r.blocks), isComment)
	return r
}

func (r recording) then(blocks ...string) recording {
	r.blocks = slices.Concat(r.blocks, blocks)
	return r
}

// An attack is a response that a client must refuse. The client must never see the word "second" of it.
type attack struct {
	name, failure string
	handler       http.Handler
}

// attacksOn returns ways to spoil the answer to a job, which must ask for the first script.
func attacksOn(j job, stream bool) []attack {
	genuine := record(j)
	other := j
	other.Body = strings.Replace(j.Body, "secret", "public", 1)
	attacks := []attack{
		{"no receipt", "missing", genuine.withoutReceipts()},
		{"changed text", "invalid", genuine.replacing("second words", "second thoughts")},
		{"another request's answer", "invalid", record(other)},
		{"a redirect", "missing", http.RedirectHandler("/v1/models", http.StatusFound)},
		{"another status of success", "missing", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(http.StatusCreated)
			genuine.withoutReceipts().ServeHTTP(w, r)
		})},
	}
	if !stream {
		return attacks
	}
	first, asJSON := genuine.firstRelease(), genuine
	asJSON.contentType = "application/json"
	return append(attacks,
		attack{"a stream that stops", "truncated", first},
		attack{"text after the last receipt", "invalid", first.then(genuine.withoutReceipts().blocks[len(first.blocks)-1:]...)},
		attack{"an early end", "invalid", first.then(genuine.blocks[len(genuine.blocks)-2])},
		attack{"text in a comment", "invalid", first.then(": second\n\n").then(genuine.blocks[len(first.blocks):]...)},
		attack{"a stream in disguise", "missing", asJSON},
		attack{"an error event that readers would drop", "invalid", first.then(strings.TrimSuffix(errorAfter(j, first), "\n"))},
	)
}

func TestNoUnverifiedByteReachesTheApplication(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	var jobs []job
	var attacks []attack
	for api := range paths {
		for _, stream := range []bool{false, true} {
			for _, a := range attacksOn(ask(s.url, api, stream, 0, ""), stream) {
				jobs, attacks = append(jobs, ask(serve(t, a.handler.ServeHTTP), api, stream, 0, "")), append(attacks, a)
			}
		}
	}
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, jobs...) {
			if a := attacks[i]; o.Failure != a.failure || strings.Contains(o.Read, "second") || o.Exchange != nil {
				t.Errorf("%s, for %s: want the failure %q, got %+v", a.name, jobs[i].Body, a.failure, o)
			}
		}
	})
}

func TestAStreamIsDeliveredBeforeItEndsAndErrorsPassThrough(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	var jobs []job
	for api := range paths {
		first := record(ask(s.url, api, true, 0, "")).firstRelease()
		j := ask(serve(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			first.ServeHTTP(w, r)
			http.NewResponseController(w).Flush()
			<-r.Context().Done() // the stream never ends, unless the client hangs up
		}), api, true, 0, "")
		j.FirstOnly = true
		jobs = append(jobs, j)
	}
	jobs = append(jobs, ask(s.url, "chat", false, 0, `,"min_tokens":1`), job{URL: s.url + "/v1/models"})
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, jobs...) {
			if o.Failure != "" || o.Read == "" || o.Exchange != nil {
				t.Errorf("%+v gave %+v", jobs[i], o)
			}
		}
	})
}

func TestARunningClientLearnsOfATapsNewKey(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	first, terms, replacement := s.Accord, *s.Accord.Latest(), config.Secrets{Signing: accord.NewSecret()}
	terms.Nodes = slices.Clone(terms.Nodes)
	terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })].Key = replacement.Public()
	m := &wire.Amendment{Number: 1, From: 5, Terms: terms}
	m.Agree(first, s.Secrets[accord.OperatorName].SigningKey())
	s.Sign(m, "office-0")
	amended := must(first.Amend(m))
	s.Secrets["tap-0"] = replacement

	withEachChecker(t, func(t *testing.T, run checker) {
		j, config := ask(s.url, "chat", true, 0, ""), s.config
		config.Console = serveAccords(t, first, first, amended)
		if got := run(t, config, j, j); got[0].Failure != "invalid" || got[1].Failure != "" {
			t.Errorf("before and after the console had the amendment: %+v", got)
		}
	})
}

// The scripted tap goes on signing with its first key, as a thief would.
func TestANewAnswerDoesNotPassUnderAKeyThatHadBeenReplaced(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	// amend gives a node a new key, and so a new name if it is not to be the same node.
	amend := func(a *wire.Accord, node, name string) *wire.Accord {
		terms, secrets := *a.Latest(), config.Secrets{Signing: accord.NewSecret()}
		terms.Nodes = slices.Clone(terms.Nodes)
		n := &terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == node })]
		n.Name, n.Key = name, secrets.Public()
		if name != node {
			n.Addr, n.Public = nettest.RefusingAddress(t), "http://"+nettest.RefusingAddress(t)
		}
		m := &wire.Amendment{Number: a.AmendmentCount() + 1, From: 5 * (a.AmendmentCount() + 1), Terms: terms}
		m.Agree(a, s.Secrets[accord.OperatorName].SigningKey())
		s.Sign(m, "office-0")
		return must(a.Amend(m))
	}
	replaced, gone := amend(s.Accord, "tap-0", "tap-0"), amend(s.Accord, "tap-0", "tap-9")
	for name, c := range map[string]struct {
		accord *wire.Accord
		state  receipt.State // that the office gives the true release
		want   string
	}{
		"its key is replaced":                 {replaced, receipt.Missing, "invalid"},
		"it names a forgotten record":         {replaced, receipt.Expired, "invalid"},
		"the office does not say":             {replaced, "", "invalid"},
		"it has yet to be cut off":            {replaced, receipt.Committed, ""},
		"its key is replaced, and it retires": {amend(replaced, "tap-0", "tap-9"), receipt.Missing, "invalid"},
		"it has retired":                      {gone, receipt.Missing, "invalid"},
		"it has retired, and still drains":    {gone, receipt.Committed, ""},
		"it retires":                          {amend(s.Accord, "tap-0", "tap-9"), "", ""},
		"another's key is replaced":           {amend(s.Accord, "gateway-0", "gateway-0"), "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			config := s.config
			config.Console = serve(t, func(w http.ResponseWriter, r *http.Request) {
				var asked struct{ Releases [][]byte }
				var release wire.Release
				json.NewDecoder(r.Body).Decode(&asked)
				switch {
				case r.Method == http.MethodGet && c.accord == gone:
					json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(gone), "retired": []string{"tap-0"}})
				case r.Method == http.MethodGet:
					json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(c.accord)})
				case c.state == "" || len(asked.Releases) != 1 || wire.Unmarshal(asked.Releases[0], &release) != nil || release.Verify(s.Accord) != nil:
					w.WriteHeader(http.StatusServiceUnavailable)
				default:
					json.NewEncoder(w).Encode(map[string]any{"receipts": []map[string]any{{"status": c.state}}})
				}
			})
			withEachChecker(t, func(t *testing.T, run checker) {
				for _, got := range run(t, config, ask(s.url, "chat", true, 0, ""), ask(s.url, "responses", false, 0, "")) {
					if got.Failure != c.want || got.Failure != "" && (got.Read != "" || !strings.Contains(got.Detail, "replaced")) {
						t.Errorf("got %+v, want the failure %q", got, c.want)
					}
				}
			})
		})
	}

	// A program may have started before the retirement began. It asks again, but does not need an answer.
	for want, later := range map[string]http.HandlerFunc{
		"invalid": func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(gone), "retired": []string{"tap-0"}})
		},
		"": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		withEachChecker(t, func(t *testing.T, run checker) {
			t.Parallel()
			var calls atomic.Int64
			config := s.config
			config.Console = serve(t, func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method != http.MethodGet:
					json.NewEncoder(w).Encode(map[string]any{"receipts": []map[string]any{{"status": receipt.Missing}}})
				case calls.Add(1) == 1:
					json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(gone)})
				default:
					later(w, r)
				}
			})
			for _, got := range run(t, config, ask(s.url, "chat", true, 0, ""), ask(s.url, "responses", false, 0, "")) {
				if got.Failure != want || calls.Load() > 2 {
					t.Errorf("got %+v after %d fetches, want the failure %q", got, calls.Load(), want)
				}
			}
		})
	}

	// An exchange that was saved may be from before the amendment, so it is not called a forgery.
	saved, config := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange, s.config
	config.Console = serveAccords(t, replaced)
	withEachProver(t, func(t *testing.T, run checker) {
		if got := run(t, config, job{Exchange: saved})[0]; got.Failure != "unproven" {
			t.Errorf("a saved exchange gives %+v", got)
		}
	})
}

func TestATapThatIsListedAgainNoLongerNeedsTheConsole(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	withEachChecker(t, func(t *testing.T, run checker) {
		var fetches, lookUps atomic.Int64
		config := s.config
		config.Console = serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodGet && fetches.Add(1) == 1:
				json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "retired": []string{"tap-0"}})
			case r.Method == http.MethodGet:
				json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(s.Accord)})
			case lookUps.Add(1) == 1:
				json.NewEncoder(w).Encode(map[string]any{"receipts": []map[string]any{{"status": receipt.Committed}}})
			default:
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		for _, got := range run(t, config, ask(s.url, "chat", false, 0, ""), ask(s.url, "chat", true, 0, "")) {
			if got.Failure != "" {
				t.Errorf("got %+v", got)
			}
		}
	})
}

func TestAConsoleCannotSwapThePinnedAccord(t *testing.T) {
	t.Parallel()
	s, impostor := newScriptedTap(t), newScriptedTap(t)
	for _, v := range []struct {
		config receipt.Config
		fails  string
	}{
		{receipt.Config{Console: impostor.config.Console, AccordID: s.config.AccordID}, "but got another one"},
		{receipt.Config{Console: s.config.Console}, "pin the accord's identity"},
		{receipt.Config{Console: "office.example:443", AccordID: s.config.AccordID}, "must start with https://"},
	} {
		if _, err := receipt.NewVerifier(t.Context(), v.config); err == nil || !strings.Contains(err.Error(), v.fails) {
			t.Errorf("Go, with %+v: %v", v.config, err)
		}
		for language, driver := range map[string]func(*testing.T) *exec.Cmd{"JavaScript": javaScriptDriver, "Python": pythonDriver("sync")} {
			t.Run(language, func(t *testing.T) {
				output, err := withJobs(driver(t), v.config, nil).CombinedOutput()
				message := output[bytes.LastIndex(output, []byte("Error: "))+1:] // a traceback also quotes the source
				if _, ok := err.(*exec.ExitError); !ok || !bytes.Contains(message, []byte(v.fails)) {
					t.Errorf("with %+v: %v\n%s", v.config, err, output)
				}
			})
		}
	}

	// Nor can a saved exchange bring its own.
	forged := checkInGo(t, impostor.config, ask(impostor.url, "chat", false, 0, ""))[0].Exchange
	forged.Accord = evidence.MarshalAccord(impostor.Accord)
	withEachProver(t, func(t *testing.T, run checker) {
		if o := run(t, receipt.Config{AccordID: s.config.AccordID}, job{Exchange: forged})[0]; o.Failure != "invalid" {
			t.Errorf("got %+v", o)
		}
	})
}

func TestAnOfficeThatSaysSealedMustProveIt(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	bareWord := &evidence.Inclusion{Release: must(evidence.ParseReceipt(e.Receipt)).Release, Epoch: 1}
	s.Sign(bareWord, "office-0")
	config := receipt.Config{Console: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		statuses := []receipt.Status{{State: receipt.Sealed, Epoch: 1, Proof: wire.Marshal(bareWord)}}
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "receipts": statuses})
	}), AccordID: s.config.AccordID}
	withEachProver(t, func(t *testing.T, run checker) {
		if o := run(t, config, job{Exchange: e, Prove: true})[0]; o.Status != "" || !strings.Contains(o.Detail, "does not prove it") {
			t.Errorf("got %+v", o)
		}
	})
}
