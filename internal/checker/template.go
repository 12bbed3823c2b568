package checker

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/openai"
)

// A probeTemplate is a request that a checker can send to a link as a probe (probe.go). An operator who
// can tell probes from customers could route only the probes through the tap, so a checker should be
// given requests that look like real customers'.
type probeTemplate struct {
	Headers map[string]string `json:"headers"`
	Body    json.RawMessage   `json:"body"`
}

// readTemplates reads a file that has one template on each line, as JSON. It returns none if the name
// is empty.
func readTemplates(name string) (all []probeTemplate, _ error) {
	if name == "" {
		return nil, nil
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	for i, line := range bytes.Split(bytes.TrimSpace(data), []byte("\n")) {
		var d probeTemplate
		err := json.Unmarshal(line, &d)
		if q, _, bad := openai.ParseRequest(d.Body, openai.MaxTokens); err != nil || bad != nil || q.Stream {
			return nil, fmt.Errorf(`%s:%d: want {"headers": {...}, "body": {...}}, with an unstreamed request that a tap would take`, name, i+1)
		}
		all = append(all, d)
	}
	return all, nil
}

var probeWords = strings.Fields(`explain list compare describe why how what the a of in and for with between short simple
	water river city bread train letter garden winter music history price plan recipe meeting question answer`)

// pickTemplate returns one of the templates at random. If there are none, it makes up a small request
// for one of the models, which differs every time so that no old receipt can match it.
func pickTemplate(templates []probeTemplate, a *audit.Accord, models []string) probeTemplate {
	if len(templates) > 0 {
		return templates[rand.N(len(templates))]
	}
	words := make([]string, 16+rand.N(16))
	for i := range words {
		words[i] = probeWords[rand.N(len(probeWords))]
	}
	body, _ := json.Marshal(map[string]any{ // cannot fail
		"model":      models[rand.N(len(models))],
		"messages":   []map[string]string{{"role": "user", "content": strings.Join(words, " ")}},
		"max_tokens": 1 + rand.N(min(probeTokens, a.Policy.MaxTokens)),
	})
	return probeTemplate{map[string]string{"Authorization": "Bearer " + cryptorand.Text()}, body}
}
