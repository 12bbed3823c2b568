package accord_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Whoever signs an amendment reads only its changes, so no change of a profile may be left out of them.
func TestAChangeOfProfileIsShownByItsField(t *testing.T) {
	terms := func(edit func(*audit.Model)) audit.Terms {
		m := nodetest.Model("m")
		m.KnownAnswers = []audit.KnownAnswer{{Prompt: "a", MaxTokens: 1}, {Prompt: "b", MaxTokens: 2}}
		edit(&m)
		return audit.Terms{Models: []audit.Model{m}}
	}
	for want, edit := range map[string]func(*audit.Model){
		"+ model m: flags = '--fast'":   func(m *audit.Model) { m.Flags = "--fast" },
		"+ model m: accepts = ['stop']": func(m *audit.Model) { m.Accepts = []audit.Feature{audit.StopStrings} },
		// The known answers still have the same values between them.
		"+ model m: known answer 1 = 2 tokens at temperature 0": func(m *audit.Model) { m.KnownAnswers[0].MaxTokens, m.KnownAnswers[1].MaxTokens = 2, 1 },
	} {
		changes := accord.Changes(terms(func(*audit.Model) {}), terms(edit))
		has := func(prefix string) bool {
			return slices.ContainsFunc(changes, func(line string) bool { return strings.HasPrefix(line, prefix) })
		}
		if !has(want) || !has("+ model m: profile = ") || len(changes) > 6 {
			t.Errorf("want %q in\n%s", want, strings.Join(changes, "\n"))
		}
	}
}
