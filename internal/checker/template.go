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

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/openaiclient"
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
		d.api = probeAPI(slices.Index(probePaths, cmp.Or(d.Path, openaiclient.PathOf(d.Body))))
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

// probeTokens is the most tokens that a made-up probe asks for.
const probeTokens = 16

var probeWords = strings.Fields(`explain list compare describe why how what the a of in and for with between short simple
	water river city bread train letter garden winter music history price plan recipe meeting question answer`)

// probeAgents are the User-Agent headers of common clients. Go's default would give a probe away.
var probeAgents = []string{"OpenAI/Python 2.8.1", "AsyncOpenAI/Python 2.8.1", "OpenAI/JS 6.9.1", "OpenAI/Go 3.8.1", "python-requests/2.32.5", "curl/8.5.0"}

// pickTemplate returns one of the templates at random, of the given form if any has it. If there are no templates, it
// makes up a small request for one of the models, which differs every time so that no old receipt can match it.
func pickTemplate(templates []probeTemplate, form probeForm, a *wire.Accord, models []string) probeTemplate {
	if alike := slices.DeleteFunc(slices.Clone(templates), func(t probeTemplate) bool { return t.form != form }); len(alike) > 0 {
		templates = alike
	}
	if len(templates) > 0 {
		return templates[rand.N(len(templates))]
	}
	words := make([]string, 16+rand.N(16))
	for i := range words {
		words[i] = probeWords[rand.N(len(probeWords))]
	}
	sent, model := form.nearest(a, models)
	tokens := 1 + rand.N(min(probeTokens, a.Limits().MaxTokens))
	request := sent.request(model, strings.Join(words, " "), tokens)
	if m, _ := a.Model(model); m != nil && tokens > 1 && tokens <= probeTokens/4 { // longer ones would strain a quota
		sent.api.addOption(request, m)
	}
	body, _ := json.Marshal(request) // cannot fail
	headers := map[string]string{"Authorization": "Bearer " + cryptorand.Text(), "User-Agent": probeAgents[rand.N(len(probeAgents))]}
	return probeTemplate{Headers: headers, Body: body, form: form, api: sent.api}
}
