package checker

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A probeTemplate is a request that a checker can send to a link as a probe (probe.go). An operator who
// can tell probes from customers could route only the probes through the tap, so a checker should be
// given requests that look like real customers'.
type probeTemplate struct {
	Headers map[string]string `json:"headers"`
	Body    json.RawMessage   `json:"body"`

	Path    string `json:"path"`    // with any query; may be left out for a chat, or for the Responses API
	Retries *uint8 `json:"retries"` // if the customer has changed its library's number

	form probeForm // as which it is counted
	api  probeAPI  // to which it is sent; it differs from the form's only if no model serves that

	stray bool              // a tap may well refuse it: see stray.go
	get   bool              // it has that method, and no body
	extra map[string]string // headers of this one request, beside its customer's

	onlyDeclared bool // it is for a list of models, which is odd if it has any other name, since no probe will ask for that

	line     int       // in its file
	madeUp   bool      // it is from no file
	customer *customer // that sends it, or nil for the sender's own transport
}

// dialect returns the one in which a tap would read the request, or nil if it serves no model at that path.
func (d probeTemplate) dialect() openai.Dialect {
	path, _, _ := strings.Cut(cmp.Or(d.Path, probePaths[d.api]), "?")
	return openai.DialectAt(path, d.retried(0).Headers["User-Agent"])
}

// isTaken reports whether taps take the request, under some terms and while they serve the named models.
func (d probeTemplate) isTaken(terms *wire.Accord, models []string) bool {
	dialect := d.dialect()
	if dialect == nil {
		return false
	}
	q, err := openai.ParseUnder(terms.Own().Policy.Fields, dialect, d.Body, openai.MaxTokens)
	if err != nil {
		return false
	}
	m, _ := terms.Model(q.Model)
	return m != nil && slices.Contains(models, q.Model) && (q.Blind(dialect, m) != nil || q.CheckFeatures(m) == nil)
}

// request returns the template's request to the link at a URL.
func (d probeTemplate) request(ctx context.Context, link string) (*http.Request, error) {
	method, body, header := http.MethodPost, []byte(d.Body), http.Header{"Content-Type": {"application/json"}}
	for _, headers := range []map[string]string{d.Headers, d.extra} {
		for name, value := range headers {
			header.Set(name, value)
		}
	}
	if d.get {
		method = http.MethodGet
		header.Del("Content-Type")
	} else if header.Get("Content-Encoding") == "gzip" {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		w.Write(body) // A buffer cannot fail.
		w.Close()
		body = packed.Bytes()
	}
	r, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(link, "/")+cmp.Or(d.Path, probePaths[d.api]), bytes.NewReader(body))
	if err == nil {
		r.Header = header
	}
	return r, err
}

const retryCount = "X-Stainless-Retry-Count"

// retried returns the template as OpenAI's and Anthropic's libraries would send it, after n tries that failed.
func (d probeTemplate) retried(n int) probeTemplate {
	headers := map[string]string{}
	for name, value := range d.Headers {
		headers[http.CanonicalHeaderKey(name)] = value
	}
	if agent := headers["User-Agent"]; headers[retryCount] != "" ||
		strings.Contains(agent, "OpenAI/") || strings.Contains(agent, "Anthropic/") {
		headers[retryCount] = strconv.Itoa(n)
	}
	d.Headers = headers
	return d
}

// readTemplates reads a file that has one template on each line, as JSON. It returns none if the name
// is empty. A request must be well formed, but may ask for what taps refuse: an amendment can change that, and a bypass can serve it.
func readTemplates(name string) (all []probeTemplate, _ error) {
	if name == "" {
		return nil, nil
	}
	text, err := config.ReadText(name)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" && strings.TrimSpace(text) != "" { // An empty file is a mistake.
			continue
		}
		var d probeTemplate
		err := json.Unmarshal([]byte(line), &d)
		d.Path = cmp.Or(d.Path, impliedPath(d.Body))
		path, _, _ := strings.Cut(d.Path, "?")
		if _, err := url.ParseRequestURI(d.Path); err != nil || d.Path[0] != '/' {
			return nil, fmt.Errorf("%s:%d: want a path such as %s", name, i+1, strings.Join(probePaths, ", "))
		}
		body := decodeObject(d.Body)
		if err != nil || body == nil || d.isMalformed() {
			return nil, fmt.Errorf(`%s:%d: want {"headers": {...}, "body": {...}}, with a well-formed request`, name, i+1)
		}
		d.api, d.line = probeAPI(max(0, slices.Index(probePaths, path))), i+1
		d.form = probeForm{body["stream"] == true, d.api}
		all = append(all, d)
	}
	return all, nil
}

// isMalformed reports whether a tap would refuse the request for something other than what it does not know or support.
func (d probeTemplate) isMalformed() bool {
	dialect := d.dialect()
	if dialect == nil {
		return false
	}
	_, err := openai.Parse(dialect, d.Body, openai.MaxTokens)
	refusal, _ := errors.AsType[*openai.Error](err)
	lacks := []string{"unknown_parameter", "unsupported_parameter", "unsupported_value"}
	return err != nil && (refusal == nil || !slices.Contains(lacks, refusal.Code))
}

// impliedPath returns the path of a template that names none. No body is both a chat and a request for a response.
func impliedPath(body []byte) string {
	if decodeObject(body)["input"] != nil {
		return openai.ResponsesPath
	}
	return openai.CompletionsPath
}

// probeTokens is the most tokens that a made-up probe asks for.
const probeTokens = 16

var probeWords = strings.Fields(`explain list compare describe why how what the a of in and for with between short simple
	water river city bread train letter garden winter music history price plan recipe meeting question answer`)

func randomWords(n int) string {
	words := make([]string, n)
	for i := range words {
		words[i] = probeWords[rand.N(len(probeWords))]
	}
	return strings.Join(words, " ")
}

// fullLimits are the limits on tokens that customers set, with 0 for none.
var fullLimits = []uint32{0, 0, 0, 100, 256, 500, 1000, 1024, 2048, 4096}

// affordsFullProbes reports whether probes are so few, beside a link's traffic, that they can be as large as its requests.
func affordsFullProbes(p *wire.Policy) bool {
	return p.Probe.Duration >= 10*time.Second && p.Epoch.Duration >= 10*time.Minute && (p.VolumeBytes == 0 || p.VolumeBytes >= 1<<30)
}

// pickTemplate returns one of the templates at random. It is one that taps take, and of the given form, if there is such a one.
// If there are no templates, it makes up a request for one of the models.
func pickTemplate(templates []probeTemplate, form probeForm, a *wire.Accord, models []string) probeTemplate {
	if len(templates) == 0 {
		sent, model := form.nearest(a, models)
		d := sent.makeUp(a, model)
		d.form = form
		return d
	}
	order := rand.Perm(len(templates))
	for _, ofAnyForm := range []bool{false, true} {
		for _, i := range order {
			if d := templates[i]; (ofAnyForm || d.form == form) && d.isTaken(a, models) {
				return d
			}
		}
	}
	return templates[order[0]] // It will fail, and so show that the file is of no use.
}

// makeUp returns a small request for a model, which differs every time so that no old receipt can match it.
func (f probeForm) makeUp(a *wire.Accord, model string) probeTemplate {
	m, _ := a.Model(model)
	text, tokens := randomWords(16+rand.N(16)), 1+rand.N(min(probeTokens, a.Limits().MaxTokens))
	if m != nil && affordsFullProbes(&a.Own().Policy) && rand.N(2) == 0 {
		text = "In one word, what is this about? " + randomWords(min(16<<rand.N(8), 1+int(m.Context/32)))
		tokens = fullLimits[rand.N(len(fullLimits))]
		if f.api == messagesAPI {
			tokens = cmp.Or(tokens, 1024)
		}
	}
	request := f.request(model, text, tokens)
	if m != nil {
		f.api.addOptions(request, m, tokens > 1 && tokens <= probeTokens/4)
	}
	headers := map[string]string{"Authorization": "Bearer " + cryptorand.Text(), "User-Agent": randomLibrary(f.api).agent}
	if f.api.isAnthropics() && rand.N(2) == 0 {
		headers["X-Api-Key"] = cryptorand.Text()
		delete(headers, "Authorization")
	}
	return probeTemplate{Headers: headers, Body: inAnyOrder(request), form: f, api: f.api, madeUp: true}
}
