package amendments

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnAmendmentLetsARunningLinkTakeANewField(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3")
		c.WaitAnswer("tap-0", hello)
		having := func(name string) string { return strings.Replace(hello, "{", `{"`+name+`":"blue",`, 1) }
		wantRefused := func(name, code string) {
			t.Helper()
			if got := c.Post("tap-0", having(name)); got.Status != 400 || !bytes.Contains(got.Response, []byte(code)) {
				t.Errorf("%s gets %d: %s", name, got.Status, got.Response)
			}
		}
		wantRefused("colour", "unknown_parameter")
		c.Amend(func(terms *wire.Terms) {
			terms.Policy.Fields = wire.FieldRules{Drop: "chat.colour", Refuse: "chat.mood=no_moods"}
		})
		answer := c.WaitAnswer("tap-0", having("colour"))
		wantRefused("mood", "no_moods")
		wantRefused("flavour", "unknown_parameter")
		c.WantClean()
		c.WantSealed(answer)
	})
}
