package restarts

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// startSteady begins a repeatable stream of 20 seconds on a new cluster, and returns once it is under way.
func startSteady(t *testing.T) (_ *bubble.Cluster, body string, answer chan bubble.Answer) {
	c := bubble.Start(t, "--gateways=2", "--vaults=3", "--models=nano,steady", "--pace=10", "--samples=2")
	body = strings.Replace(bubble.Request("hi", 200, true), `"nano"`, `"steady","seed":1`, 1)
	answer = make(chan bubble.Answer, 1)
	c.Pause("gateway-1")
	time.Sleep(time.Second)
	go func() { answer <- c.Post("tap-0", body) }()
	time.Sleep(time.Second / 2)
	c.Resume("gateway-1")
	time.Sleep(time.Second)
	return c, body, answer
}

func TestAStreamOutlivesAGatewayThatDiesDuringAnotherOutage(t *testing.T) {
	longtest.Only(t)
	for _, away := range []string{"replica", "vault"} {
		t.Run(away, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, body, answer := startSteady(t)
				c.Pause(away)
				time.Sleep(8 * time.Second)
				c.Kill("gateway-0")
				time.Sleep(8 * time.Second)
				c.Resume(away)
				resumed := <-answer
				got, _ := openaiclient.ReadAnswer(resumed.Response)
				want, _ := openaiclient.ReadAnswer(c.WaitAnswer("tap-0", body).Response)
				if !resumed.Whole() || !bytes.Equal(got.Text, want.Text) || c.Metric("tap-0", "tap_resumed_total") == 0 {
					t.Fatalf("got %s", resumed.Response)
				} else if !bytes.Contains(resumed.Response, []byte(openai.KeepAlive)) {
					t.Error("it was not kept alive")
				}
				c.WantClean()
				c.WantSealed(resumed)
			})
		})
	}
}

func TestNoStreamIsResumedOnAModelThatHasBeenWithdrawn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _, answer := startSteady(t)
		c.Amend(c.SetModels("nano"))
		bubble.Eventually(t, "the withdrawal", func() bool {
			return c.Post("tap-0", strings.Replace(bubble.Request("hi", 1, false), "nano", "steady", 1)).Status == 404
		})
		c.Kill("gateway-0")
		if got := <-answer; !bytes.Contains(got.Response, []byte(`"unavailable"`)) {
			t.Errorf("got %s", got.Response)
		}
		c.WantClean()
	})
}
