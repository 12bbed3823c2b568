package answer

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

func TestEverySixteenthKeepAliveIsAnEventOnlyWhileCodexWaitsForItsFirstText(t *testing.T) {
	comments := strings.Repeat(openai.KeepAlive, 300)
	for name, c := range map[string]struct {
		codex, checks, begun bool
		want                 string
	}{
		"Codex":                  {codex: true, want: strings.Repeat(strings.Repeat(openai.KeepAlive, 15)+openai.KeepAliveEvent, 18) + strings.Repeat(openai.KeepAlive, 12)},
		"another client":         {want: comments},
		"one that checks":        {codex: true, checks: true, want: comments},
		"Codex, after some text": {codex: true, begun: true, want: comments},
	} {
		d := openai.Responses{Codex: c.codex}
		q, err := openai.Parse(d, []byte(`{"model":"nano","input":"hi","stream":true}`), 9)
		if err != nil {
			t.Fatal(err)
		}
		call := &testCall{Writer: New(&api.Call{Dialect: d, Parsed: q, Model: new(wire.Model), EveryRelease: c.checks})}
		call.client = call
		if c.begun {
			call.Release(&link.Piece{Text: []byte("a")}, nil)
			call.take(nil)
		}
		for range 300 {
			call.KeepAlive()
		}
		if got := string(call.take(nil).body); got != c.want {
			t.Errorf("%s got %q", name, got)
		}
	}
}
