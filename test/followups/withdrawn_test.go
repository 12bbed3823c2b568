package followups

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/bubble"
)

// A reserve is fixed by its own epoch's draw, so the operator knows what a later withdrawal would hide.
func TestALaterWithdrawalExcusesNoMissedFollowUp(t *testing.T) {
	for _, level := range []string{"1", "2"} {
		t.Run("level "+level, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--level="+level, "--policy=hold=12", "--epoch=4s")
				c.WaitAnswer("tap-0", bubble.Request("river", 4, false))
				c.WaitClosed(1)
				if level == "1" {
					c.WaitSealed(c.Amend(func(terms *wire.Terms) { terms.Level = 2 }))
				}
				open := c.Progress().Sealed + 2
				c.WaitSealed(open - 1)
				if _, err := followup.NewDesk(c.Ledger()).Open(t.Context(), "tap-0", 1); err != nil {
					t.Fatal(err)
				}
				w := &evidence.Withdrawal{Node: "tap-0", NodeKey: c.Node("tap-0").Key}
				wire.Sign(c.Accord(), w, evidence.Operator, c.Secrets(evidence.Operator).SigningKey())
				if err := c.Ledger().Save(t.Context(), w); err != nil {
					t.Fatal(err)
				}
				c.Wipe("vault")
				c.Restart("vault")
				if v := c.WaitClosed(open)[open-1].FollowUps; v.Missed == 0 || v.Missed != v.Challenges {
					t.Errorf("the follow-ups are %+v", v)
				}
			})
		})
	}
}
