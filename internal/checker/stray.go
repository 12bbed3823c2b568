package checker

import (
	"context"
	cryptorand "crypto/rand"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// This file sends strays: probes for whatever else a customer could ask of a link, whether or not a tap would give it. A front
// could otherwise pass every ordinary request to the tap, and itself serve another model, another API or a rare field.
//
// A refusal may be the right answer to a stray. So it tests nothing, is in no count, and is no evidence that a link was dark.
// But output without a receipt is a bypass, as for any probe.
//
// A checker that has a file of templates makes up no stray. Requests that no customer sends would give away its keys and its
// address. It sends the file's own lines, and lists the models, as any customer might.

const (
	probesPerStray = 5

	modelsPath  = "/v1/models"
	listedTried = 4 // the most names that are asked for after one look at the list
)

// stray sends one stray to a link, or a few that follow from its list of models.
func (p *prober) stray(ctx context.Context, link quorum.Link) {
	a := p.self.Accord()
	terms, models := a.At(p.self.Epoch()), p.models(a)
	switch {
	case oneIn(3):
		p.askListedModels(ctx, link, terms, models)
	case len(p.templates) == 0:
		p.probeWith(ctx, link, makeUpStray(a, terms, models), false)
	default:
		if d := anyOf(p.templates); !d.isTaken(terms, models) {
			d.stray = true
			p.probeWith(ctx, link, d, false)
		}
	}
}

// askListedModels fetches a link's list of models, and asks for some of those that ordinary probes do not name. A checker with
// secrets only reads the list. The operator could list a name that no customer wants, and see which API keys ask for it.
func (p *prober) askListedModels(ctx context.Context, link quorum.Link, terms *wire.Accord, models []string) {
	list := pickTemplate(p.templates, randomForm(), terms, models)
	list.Path, list.Body, list.get, list.stray = modelsPath, nil, true, true
	list.onlyDeclared = p.hasSecrets() && !link.Gap // In a gap, a proxy may give another site's list.
	names := listedModels(p.probeWith(ctx, link, list, false).response)
	if p.hasSecrets() {
		return
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(models, name) })
	for _, i := range rand.Perm(len(names))[:min(len(names), listedTried)] {
		for _, form := range []probeForm{{list.form.stream, list.api}, randomForm()} { // The list does not say which API the model serves.
			d := form.makeUp(terms, names[i])
			d.stray = true
			if p.probeWith(ctx, link, d, false).status < 400 {
				break
			}
		}
	}
}

// listedModels returns the names in a list of models, as OpenAI's and Anthropic's libraries read it.
func listedModels(response []byte) (names []string) {
	items, _ := decodeObject(response)["data"].([]any)
	for _, item := range items {
		model, _ := item.(map[string]any)
		if name, _ := model["id"].(string); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// warnOfRefusedLines logs the lines of the file that taps refuse, since one may be a mistake, and the models that no line names.
func (p *prober) warnOfRefusedLines() {
	a := p.self.Accord()
	var models []string
	for _, m := range a.Models() {
		models = append(models, m.Name)
	}
	var lines []int
	for _, d := range p.templates {
		if !d.isTaken(a, models) {
			lines = append(lines, d.line)
		}
	}
	if len(lines) > 0 {
		p.self.Log.Warn("taps refuse the path, the model or a field of some lines of --probes, so those only look for a bypass", "lines", lines)
	}
	models = slices.DeleteFunc(models, func(name string) bool {
		return slices.ContainsFunc(p.templates, func(d probeTemplate) bool { return decodeObject(d.Body)["model"] == name })
	})
	if p.hasSecrets() && len(models) > 0 {
		p.self.Log.Warn("no line of --probes names some declared models, so this checker would not see a bypass of those", "models", models)
	}
}

// makeUpStray returns a request of any form, with any mix of the rarities. terms are those of a that are in force.
func makeUpStray(a, terms *wire.Accord, models []string) probeTemplate {
	form, model := randomForm(), anyOf(models)
	if oneIn(2) {
		form, model = form.nearest(terms, models)
	} else if oneIn(2) {
		names := slices.Clone(famousModels)
		for _, m := range a.ModelsSince(0) { // Some may be withdrawn, or not yet attested.
			names = append(names, m.Name)
		}
		model = anyOf(names)
	}
	d := form.makeUp(terms, model)
	d.stray, d.extra, d.Path = true, map[string]string{}, probePaths[form.api]
	d.Body = inAnyOrder(form.api.withRarities(decodeObject(d.Body), &terms.Own().Policy))
	for range rand.N(4) {
		name, value, _ := strings.Cut(anyOf(rareHeaders), ": ")
		d.extra[name] = strings.ReplaceAll(value, "RANDOM", strings.ToLower(cryptorand.Text()))
	}
	switch rand.N(16) {
	case 0:
		d.Path = strings.TrimPrefix(d.Path, "/v1") // as from a base URL that lacks it
	case 1:
		d.Path = anyOf(slices.Sorted(maps.Keys(otherAPIs)))
		d.Body = inAnyOrder(withOption(map[string]any{"model": model}, otherAPIs[d.Path]))
	case 2:
		d.Path, d.Body, d.get = openai.ResponsesPath, nil, true
		d.extra = map[string]string{
			"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": cryptorand.Text()[:21] + "A==",
		}
	case 3:
		d.extra["Content-Encoding"] = "gzip"
	}
	if oneIn(3) {
		d.Path += anyOf(queries)
	}
	return d
}

// withRarities returns a request with some more members that taps read for the API, and often one that they may refuse.
func (api probeAPI) withRarities(request map[string]any, policy *wire.Policy) map[string]any {
	if oneIn(2) {
		delete(request, "dimensions")
		delete(request, "encoding_format")
	}
	for range rand.N(12) {
		tried := withOption(request, anyOf(rareSettings))
		if _, err := api.parse(inAnyOrder(tried)); err == nil {
			request = tried
		}
	}
	if oneIn(2) {
		request = withOption(request, anyOf(slices.Concat(settings, tasks, rareTasks)))
	}
	ruled := policy.Fields.For(apiNames[api])
	for _, name := range slices.Sorted(maps.Keys(ruled)) {
		if dropped := ruled[name] == ""; dropped && oneIn(2) || oneIn(8) {
			request[name] = randomWords(1)
		}
	}
	return request
}
