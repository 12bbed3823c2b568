package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// Only a tap or a vault could learn of such a seal, and a cold start does not wait for those.
func TestNothingIsSealedWhileNoOfficeOrCheckerAnswers(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=overdue=5s")
		c.WaitSealed(1)
		time.Sleep(time.Second)
		c.Kill("office", "checker")
		answers := c.serveFor(6 * time.Second)
		c.waitReason("replica-0", "until an office or a checker answers")
		time.Sleep(time.Second)
		c.refuseFor(10 * time.Second)
		if sealed := c.Metric("replica-0", "replica_published_epoch"); sealed != 1 {
			t.Errorf("%v epochs are sealed", sealed)
		}
		c.Restart("checker-1")
		answers = append(answers, c.wantServiceSoon())
		c.Restart("office", "checker-0", "checker-2")
		c.WantClean()
		c.WantSealed(answers...)
	})
}
