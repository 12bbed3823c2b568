package engine

import (
	"strings"
	"testing"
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
		{`{"type":"string","nullable":true}`, `null`, `1`},
	} {
		prompt := []byte(withSchema(c.schema + `,"strict":true`))
		if !Fits(prompt, []byte(c.fitting)) || Fits(prompt, []byte(c.breaking)) {
			t.Errorf("%s does not tell %s from %s", c.schema, c.fitting, c.breaking)
		}
	}
}

// Each of these would take hours.
func TestNoPatternOrNumberKeepsTheCheckOfAnAnswerBusy(t *testing.T) {
	for schema, answer := range map[string]string{
		`{"items":{"pattern":"^(?=a)(a|a?a)+$"}}`: "[" + strings.Repeat(`"`+strings.Repeat("a", 60)+`b",`, 9999) + "0]",
		`{"items":{"multipleOf":7}}`:              "[" + strings.Repeat("1e999999,", 100_000) + "0]",
	} {
		if !Fits([]byte(withSchema(schema)), []byte(answer)) {
			t.Errorf("an answer to %s is refused, though the check cannot have ended", schema)
		}
	}
}
