package openai

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestARequestThatIsNotHonouredInFullSaysHow(t *testing.T) {
	const (
		f       = `{"type":"function","name":"f"}`
		grammar = `{"type":"custom","name":"g","format":{"type":"grammar","syntax":"regex","definition":"x+"}}`
		picture = `{"model":"m","input":[{"role":"user","content":[{"type":"input_image","detail":"original","image_url":"data:image/png;base64,AAAA"}]}]}`
		pdf     = `{"role":"user","content":[{"type":"tool_result","tool_use_id":"a","content":[{"type":"document"}]}]}`
	)
	rules, many := wire.FieldRules{Drop: "chat.mood"}, ""
	for i := range 40 {
		rules.Drop, many = rules.Drop+wire.FieldList(fmt.Sprint(" chat.f", i)), many+fmt.Sprintf(`"f%d":1,`, i)
	}
	codex := Responses{Codex: true}
	for _, c := range []struct {
		d          Dialect
		body, want string
	}{
		{Chat{}, with(`"store":true,"reasoning_effort":"high"`), ""},
		{Chat{}, with(`"mood":"calm","verbosity":"low"`), "dropped=mood, dropped=verbosity"},
		{Chat{}, with(`"reasoning_effort":"max"`), "lowered=effort"},
		{Messages{}, with(`"thinking":{"type":"enabled","budget_tokens":2000}`), "unenforced=thinking_budget"},
		{Messages{ClaudeCode: true}, saying(pdf), "replaced=document"},
		{codex, asking(`"tools":[` + f + "," + grammar + `,{"type":"web_search"},{"type":"tool_search"}]`), "unenforced=grammar, dropped=web_search"},
		{blind{codex, 1}, picture, "replaced=image, lowered=detail"},
	} {
		if q, err := ParseUnder(rules, c.d, []byte(c.body), MaxTokens); err != nil {
			t.Errorf("%s: %v", c.body, err)
		} else if q.Changed != c.want {
			t.Errorf("%s: got %q, want %q", c.body, q.Changed, c.want)
		}
	}
	q, err := ParseUnder(rules, Chat{}, []byte(with(many+`"store":true`)), MaxTokens)
	if err != nil || strings.Count(q.Changed, ",") != maxChanges || !strings.HasSuffix(q.Changed, ", more") {
		t.Errorf("got %+v, %v", q, err)
	}
}
