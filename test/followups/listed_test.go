package followups

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnOpenedReserveStaysListedOnceItsEpochIsNoLongerHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1")
		defer c.StartLoad(bubble.Load{Rate: 20})()
		c.WaitSealed(3)
		open := orderOldest(t, c, "tap-0")
		epoch := open - 3
		c.WaitSealed(open + 1)
		var list console.FollowUps
		if err := json.Unmarshal([]byte(c.Page("/api/v1/follow-ups")), &list); err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(list.Reserves, func(r followup.Reserve) bool { return r.Epoch == epoch && r.OpenedIn >= open }) {
			t.Errorf("epoch %d is not opened in %+v", epoch, list.Reserves)
		}
		_, page, _ := strings.Cut(c.Page("/links/tap-0"), `id="follow-ups"`)
		for _, link := range []string{fmt.Sprintf(`href="/epochs/%d"`, open), fmt.Sprintf("follows_up=%d#", epoch)} {
			if !strings.Contains(page, link) {
				t.Errorf("there is no %s in %s", link, page)
			}
		}
	})
}
