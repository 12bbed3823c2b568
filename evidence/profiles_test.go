package evidence_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAChoiceOfProfileChangesNothingThatATapCounts(t *testing.T) {
	terms := *nodetest.New(t, nil).Accord.Latest()
	first := nodetest.Model("m")
	first.Accepts, first.TokenWork, first.MetadataPerToken = []wire.Feature{wire.Tools}, 100, 1
	first.PromptWork = 50
	first.KnownAnswers = append(first.KnownAnswers, wire.KnownAnswer{MaxTokens: 1, Temperature: 1, Salted: true})
	for i, c := range []struct {
		edit    func(*wire.Model)
		refusal string
	}{
		{func(m *wire.Model) { m.Hardware, m.Accepts = "another", wire.Features }, "<nil>"},
		{func(m *wire.Model) {}, "declared twice"},
		{func(m *wire.Model) { m.TokenWork++ }, "must agree"},
		{func(m *wire.Model) { m.PromptWork++ }, "must agree"},
		{func(m *wire.Model) { m.MetadataPerToken++ }, "must agree"},
		{func(m *wire.Model) { m.SteeringBits++ }, "must agree"},
		{func(m *wire.Model) { m.Context++ }, "must agree"},
		{func(m *wire.Model) { m.Accepts = append(slices.Clip(m.Accepts), wire.NoChat) }, "must agree"},
		{func(m *wire.Model) { m.Accepts = append(slices.Clip(m.Accepts), wire.LateNonce) }, "must agree"},
		{func(m *wire.Model) { m.Accepts = append(slices.Clip(m.Accepts), "numbers.fp32") }, "must agree"},
		{func(m *wire.Model) { m.Accepts = append(slices.Clip(m.Accepts), "numbers.fp64") }, "one numbers.FORMAT"},
		{func(m *wire.Model) { m.Accepts = []wire.Feature{"numbers.fp8", "numbers.fp32"} }, "one numbers.FORMAT"},
		{func(m *wire.Model) { m.Accepts = nil }, "accepts tools"},
	} {
		second := first
		c.edit(&second)
		terms.Models = []wire.Model{first, nodetest.Model("other"), second}
		if _, err := wire.NewAccord(terms); !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("case %d: got %v, want %s", i, err, c.refusal)
		}
	}
}
