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

// A disguise is the request that a probe sends. A bypass that can tell probes from customers
// need only turn them away, so a checker that means to catch one brings a customer's requests.
type disguise struct {
	Headers map[string]string `json:"headers"`
	Body    json.RawMessage   `json:"body"`
}

// readDisguises reads a file with one disguise on each line. It has none if the name is empty.
func readDisguises(name string) (all []disguise, _ error) {
	if name == "" {
		return nil, nil
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	for i, line := range bytes.Split(bytes.TrimSpace(data), []byte("\n")) {
		var d disguise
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

// pick returns one of the disguises, or if there are none, makes up a small request.
// That differs every time, so that no old receipt fits it.
func pick(disguises []disguise, a *audit.Accord) disguise {
	if len(disguises) > 0 {
		return disguises[rand.N(len(disguises))]
	}
	words := make([]string, 16+rand.N(16))
	for i := range words {
		words[i] = probeWords[rand.N(len(probeWords))]
	}
	body, _ := json.Marshal(map[string]any{ // cannot fail
		"model":      a.Models[rand.N(len(a.Models))].Name,
		"messages":   []map[string]string{{"role": "user", "content": strings.Join(words, " ")}},
		"max_tokens": 1 + rand.N(min(probeTokens, a.Policy.MaxTokens)),
	})
	return disguise{map[string]string{"Authorization": "Bearer " + cryptorand.Text()}, body}
}
