package restarts

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This stranger is on the tap's own network. A balancer would send the same request, so only the operator's word can tell the tap that there is none.
func TestAStrangersLongStreamDoesNotCloseAQuietDrainingLink(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := startPatient(t, "--taps=2", "--policy=probe=1s", "--policy=gap_budget=10s", "--node-flag=tap=--balanced=false")
		const alias = "http://127.0.0.3:80"
		c.Redirect(alias, c.Node("tap-0").Public)
		time.AfterFunc(10*time.Second, func() { c.Post(alias, bubble.Request("A stranger's", 330, true)) })
		answered := make(chan bubble.Answer, 1)
		time.AfterFunc(20*time.Second, func() { answered <- c.Post("tap-0", short) })
		stopDuring(t, c, "tap-0")
		if a := <-answered; !a.Whole() {
			t.Errorf("the link's own client got status %d", a.Status)
		}
	})
}
