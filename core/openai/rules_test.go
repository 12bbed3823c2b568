package openai

import (
	"reflect"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

func TestAnAccordSaysWhatBecomesOfAFieldThatTheBuildDoesNotKnow(t *testing.T) {
	rules := wire.FieldRules{
		Drop:   "chat.colour chat.functions chat.temperature messages.thread rerank.colour",
		Refuse: "chat.mood=no_moods",
	}
	const colour = `"colour":{"of":["Secret"]}`
	for _, c := range []struct {
		d          Dialect
		body, same string // a request that means the same, or else what the error has
	}{
		{Chat{}, with(colour), saying(userItem)},
		{Chat{}, saying(`{` + colour + `,"role":"user","content":"hi"}`), saying(userItem)},
		{Chat{}, with(`"stream_options":{` + colour + `,"include_usage":true}`), saying(userItem)},
		{Rerank{}, `{"model":"m","query":"q","documents":[{` + colour + `,"text":"a"}]}`, `{"model":"m","query":"q","documents":["a"]}`},
		{Chat{}, with(`"temperature":0.5`), with(`"temperature":0.5`)},
		{Chat{}, with(`"tools":[` + tool(`,"parameters":{`+colour+`}`) + `]`), with(`"tools":[` + tool(`,"parameters":{`+colour+`}`) + `]`)},

		{Chat{}, with(`"mood":"Secret"`), `"param":"mood","code":"no_moods","details":{"error_code":"no_moods"}`},
		{Chat{}, with(`"flavour":1`), `"param":"flavour","code":"unknown_parameter"`},
		{Chat{}, with(`"functions":[{}]`), `"code":"unsupported_parameter"`},
		{Responses{}, asking(colour), `"param":"colour","code":"unknown_parameter"`},
		{Messages{}, with(`"thread":{}`), `"code":"thread_unsupported_request"`},
	} {
		got, err := ParseUnder(rules, c.d, []byte(c.body), MaxTokens)
		if err != nil {
			if said := string(refusal(err).AppendJSON(nil)); !strings.Contains(said, c.same) || strings.Contains(said, "Secret") {
				t.Errorf("%s gets %s", c.body, said)
			}
		} else if want, err := Parse(c.d, []byte(c.same), MaxTokens); err != nil || !reflect.DeepEqual(got.Request, want.Request) {
			t.Errorf("%s becomes %s", c.body, got.Prompt)
		}
	}
	if _, err := Parse(Chat{}, []byte(with(colour)), MaxTokens); err == nil {
		t.Error("the rules outlast their request")
	}
	lineartest.Check(t, []byte(`{"messages":[{"colour":[1],"role":"user","content":""}]}`), func(body []byte) {
		_, _ = ParseUnder(rules, Chat{}, body, MaxTokens)
	})
}
