package coverage

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestALinkIsNeitherServedNorJudgedBeforeItsFirstEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--policy=probe=500ms")
		c.AmendLater(c.Add("tap-1"))
		time.Sleep(2 * time.Second)
		if links, err := c.Ledger().AgreedLinks(t.Context()); len(links) != 1 {
			t.Errorf("checkers are told to probe %+v: %v", links, err)
		}
	})
}

func TestADrainBehindAProxyFailsNoProbeAndEarnsNoReceipt(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--pace=10", "--policy=probe=500ms")
		go c.Post("tap-0", strings.Replace(bubble.Request("Hello", 300, true), "{", `{"ignore_eos":true,`, 1))
		time.Sleep(2 * time.Second)
		stopped := make(chan struct{})
		go func() { c.Stop("tap-0"); close(stopped) }()
		time.Sleep(time.Second)
		putInFront(t, c, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
		time.Sleep(15 * time.Second)
		link := c.Standing().Claims.Coverage.Links[0]
		if c.Metric("checker-0", "checker_links_failing_probes") > 0 || link.Excused == 0 {
			t.Errorf("the probes are failing, or none is excused: %+v", link)
		}
		<-stopped
	})
}
