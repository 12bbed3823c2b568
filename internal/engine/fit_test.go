package engine

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

func TestAnAnswerIsJudgedByWhatItsSchemaMeans(t *testing.T) {
	for _, c := range []struct{ schema, fitting, breaking string }{
		{`{"pattern":"^(?!\\.)(?!.*\\.\\.)[a-z.]+@[a-z.]+$"}`, `"ann@example.com"`, `"a..n@example.com"`},
		{`{"pattern":"^[a-z ]{1,1024}$"}`, `"a river"`, `"A river"`},
		{`{"pattern":"^(\\d)\\1\\u00e9$"}`, `"11é"`, `"11é\n"`},
		{`{"pattern":"(","maxLength":1}`, `"a"`, `"ab"`},
		{`{"multipleOf":3}`, `9007199254740993`, `9007199254740995`},
		{`{"multipleOf":9007199254740993}`, `18014398509481986`, `9007199254740992`},
		{`{"type":"integer","maximum":9223372036854775807}`, `9223372036854775807`, `9223372036854775808`},
		{`{"items":[{"maximum":1},{"type":"boolean"}],"additionalItems":false}`, `[1,true]`, `[9317,true]`},
		{`{"$ref":"#score","definitions":{"a":{"$id":"#score","maximum":1}}}`, `0.5`, `9317`},
		{`{"maximum":1,"exclusiveMaximum":true,"minLength":"malformed"}`, `0.5`, `1`},
		{`{"pattern":"^\\p{Lu}(?P<rest>\\w+)$"}`, `"Éa"`, `"éa"`},
		{`{"type":"string","nullable":true}`, `null`, `1`},
	} {
		prompt := []byte(withSchema(c.schema + `,"strict":true`))
		if !Fits(prompt, []byte(c.fitting)) || Fits(prompt, []byte(c.breaking)) {
			t.Errorf("%s does not tell %s from %s", c.schema, c.fitting, c.breaking)
		}
	}
}

// Each of these could take hours, or gigabytes.
func TestNoSchemaMakesTheCheckOfAnAnswerDear(t *testing.T) {
	chain := `{"not":{"$ref":"#/0"},"50":{"type":"null"}`
	for i := range 50 {
		chain += fmt.Sprintf(`,"%d":{"dependentSchemas":{"a":{"$ref":"#/%d"},"b":{"$ref":"#/%[2]d"}}}`, i, i+1)
	}
	many := func(item string, n int) string { return "[" + strings.Repeat(item+",", n) + item + "]" }
	pattern := func(text string) string { return `{"pattern":"` + text + `"}` }
	for schema, answer := range map[string]string{
		chain + "}": `{"a":1,"b":1}`,
		`{"items":{"not":{"pattern":"^(?=a)(a|a?a)+$"}}}`:                       many(`"`+strings.Repeat("a", 60)+`b"`, 9999),
		`{"items":{"multipleOf":7}}`:                                            many("1e999999", 100_000),
		`{"items":{"multipleOf":1e-999}}`:                                       many("1e999", 100_000),
		`{"items":{"allOf":` + many("{}", 9999) + "}}":                          many("0", 100_000),
		`{"items":{"$ref":"#"},"uniqueItems":true}`:                             strings.Repeat("[", 9000) + strings.Repeat("]", 9000),
		pattern(strings.Repeat(".{0,1000}", 1300)):                              `"a"`,
		pattern("(?=a)" + strings.Repeat("(a|", 31) + strings.Repeat(")*", 31)): `"a"`,
		pattern(strings.Repeat(".{0,1000}", 220)):                               `"a"`,
		pattern("(((ab){9999}){9999}){9999}"):                                   `"a"`,
		pattern("(((){9999}){9999}){9999}"):                                     `"a"`,
		pattern(strings.Repeat("(a|", 4000) + strings.Repeat(")*", 4000)):       `"a"`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Fits([]byte(withSchema(schema)), []byte(answer))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 64<<20 {
			t.Errorf("%.60s took %d MiB", schema, used>>20)
		}
	}
}

func TestAStrictAnswerThatCannotBeCheckedIsRefused(t *testing.T) {
	for strict, want := range map[string]bool{"": true, `,"strict":true`: false} {
		if Fits([]byte(withSchema(`{"multipleOf":7}`+strict)), []byte("1e999999")) != want {
			t.Errorf("with %q, want it to pass: %t", strict, want)
		}
	}
}

func TestTheCheckOfAnswersAgreesWithALibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// In these forms, S stands for a schema, K for a keyword, V for a value and N for a count.
	forms := map[rune][]string{
		'N': {"0", "1", "2"},
		'V': strings.Fields(`null true 1 1.0 2.5 -3 "" "a" "é1" "1" [] {} [<V>] [<V>,<V>,<V>] {"a":<V>} {"a":<V>,"b":<V>}`),
		'S': strings.Fields(`true false {} {<K>} {<K>} {<K>} {<K>,<K>} {<K>,<K>} {<K>,<K>,<K>}`),
		'K': strings.Fields(`"type":"integer" "type":["string","array"] "type":"object" "const":<V> "enum":[<V>,7] "minimum":<N>
			"maximum":<N> "exclusiveMinimum":<N> "exclusiveMaximum":<N> "multipleOf":1.25 "minLength":<N> "maxLength":<N>
			"pattern":"^.\\d" "minItems":<N> "maxItems":<N> "uniqueItems":true "items":<S> "prefixItems":[<S>,<S>]
			"contains":<S> "contains":<S>,"minContains":<N> "contains":<S>,"maxContains":<N> "minProperties":<N>
			"maxProperties":<N> "required":["b"] "properties":{"a":<S>} "patternProperties":{"b":<S>}
			"additionalProperties":<S> "propertyNames":<S> "dependentRequired":{"a":["b"]} "dependentSchemas":{"b":<S>}
			"allOf":[<S>,<S>] "anyOf":[<S>,<S>] "oneOf":[<S>,<S>] "not":<S> "if":<S>,"then":<S>,"else":<S>
			"items":{"$ref":"#"} "properties":{"a":{"$ref":"#/$defs/a~1b"}}`),
	}
	var expand func(text string, depth int) string
	expand = func(text string, depth int) string {
		before, after, found := strings.Cut(text, "<")
		if !found {
			return text
		}
		choices := forms[rune(after[0])]
		if depth > 5 {
			choices = choices[:3]
		}
		return before + expand(choices[random.IntN(len(choices))], depth+1) + expand(after[2:], depth)
	}
	decode := func(text string) any { value, _ := jsonschema.UnmarshalJSON(strings.NewReader(text)); return value }
	for range 2000 {
		c, decoded := jsonschema.NewCompiler(), decode(expand(`{"$defs":{"a/b":<S>},<K>,<K>}`, 0))
		schema, _ := json.Marshal(decoded) // without repeated names
		if err := c.AddResource("urn:a:b", decoded); err != nil {
			t.Fatal(err)
		}
		library := c.MustCompile("urn:a:b")
		for range 10 {
			value := expand("<V>", 0)
			if got, err := newValidator().allows(schema, true, value), library.Validate(decode(value)); got != (err == nil) {
				t.Fatalf("%s fits %s: %t, but the library gives %v", value, schema, got, err)
			}
		}
	}
}
