package checker

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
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

	Path string `json:"path"` // may be left out for a chat, or for the Responses API

	form probeForm // as which it is counted
	api  probeAPI  // to which it is sent; it differs from the form's only if no model serves that

	madeUp   bool      // it is from no file
	customer *customer // that sends it, or nil for the sender's own transport
}

// retried returns the template as OpenAI's and Anthropic's libraries would send it, after n tries that failed.
func (d probeTemplate) retried(n int) probeTemplate {
	const count = "X-Stainless-Retry-Count"
	headers := map[string]string{}
	for name, value := range d.Headers {
		headers[http.CanonicalHeaderKey(name)] = value
	}
	if agent := headers["User-Agent"]; headers[count] != "" ||
		strings.Contains(agent, "OpenAI/") || strings.Contains(agent, "Anthropic/") {
		headers[count] = strconv.Itoa(n)
	}
	d.Headers = headers
	return d
}

// readTemplates reads a file that has one template on each line, as JSON. It returns none if the name
// is empty.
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
		d.api = probeAPI(slices.Index(probePaths, cmp.Or(d.Path, impliedPath(d.Body))))
		if d.api < 0 {
			return nil, fmt.Errorf("%s:%d: the path must be one of %s", name, i+1, strings.Join(probePaths, ", "))
		}
		q, bad := d.api.parse(d.Body)
		if err != nil || bad != nil {
			return nil, fmt.Errorf(`%s:%d: want {"headers": {...}, "body": {...}}, with a request that a tap would take`, name, i+1)
		}
		d.form = probeForm{q.Stream, d.api}
		all = append(all, d)
	}
	return all, nil
}

// impliedPath returns the path of a template that names none. No body is both a chat and a request for a response.
func impliedPath(body []byte) string {
	if _, err := openai.Parse(openai.Responses{}, body, openai.MaxTokens); err == nil {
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

// pickTemplate returns one of the templates at random, of the given form if any has it. If there are no templates, it
// makes up a small request for one of the models, which differs every time so that no old receipt can match it.
func pickTemplate(templates []probeTemplate, form probeForm, a *wire.Accord, models []string) probeTemplate {
	if alike := slices.DeleteFunc(slices.Clone(templates), func(t probeTemplate) bool { return t.form != form }); len(alike) > 0 {
		templates = alike
	}
	if len(templates) > 0 {
		return templates[rand.N(len(templates))]
	}
	sent, model := form.nearest(a, models)
	m, _ := a.Model(model)
	text, tokens := randomWords(16+rand.N(16)), 1+rand.N(min(probeTokens, a.Limits().MaxTokens))
	if m != nil && affordsFullProbes(&a.Own().Policy) && rand.N(2) == 0 {
		text = "In one word, what is this about? " + randomWords(min(16<<rand.N(8), 1+int(m.Context/32)))
		tokens = fullLimits[rand.N(len(fullLimits))]
		if sent.api == messagesAPI {
			tokens = cmp.Or(tokens, 1024)
		}
	}
	request := sent.request(model, text, tokens)
	if m != nil {
		sent.api.addOptions(request, m, tokens > 1 && tokens <= probeTokens/4)
	}
	headers := map[string]string{"Authorization": "Bearer " + cryptorand.Text(), "User-Agent": randomLibrary(sent.api).agent}
	return probeTemplate{Headers: headers, Body: inAnyOrder(request), form: form, api: sent.api, madeUp: true}
}
