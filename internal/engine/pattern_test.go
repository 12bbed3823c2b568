package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestAStrictSchemaPassesWhatFitsItsPatternInECMAScript(t *testing.T) {
	var codes []string
	for i := range 1000 {
		codes = append(codes, fmt.Sprintf("SKU-%d", i*7919))
	}
	for _, c := range [][3]string{ // a schema, what fits it, and what does not
		{`{"pattern":"^(` + strings.Join(codes, "|") + `)$"}`, `"SKU-7919"`, `"SKU-1"`},
		{`{"pattern":"^5\\skg$"}`, `"5\u00a0kg"`, `"5_kg"`},
		{`{"pattern":"^[a\\s]+$"}`, `"a\u3000a"`, `"a]"`},
		{`{"pattern":"^\\\\s$"}`, `"\\s"`, `"\\ "`},
		{`{"pattern":"^\\ud83d\\ude00\\u0041\\u0042$"}`, `"😀AB"`, `"AB"`},
		{`{"type":"any","minimum":1}`, `1`, `0`},
	} {
		for i, want := range []bool{true, false} {
			if newValidator().allows(jsontext.Value(c[0]), true, c[1+i]) != want {
				t.Errorf("under %.60s, %s is not %t", c[0], c[1+i], want)
			}
		}
	}
}
