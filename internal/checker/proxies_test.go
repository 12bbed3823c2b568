package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestAProxyIsForgottenOnlyOnceProbesHaveLongGonePastIt(t *testing.T) {
	paths, known, now := new(linkPaths), wire.Attestations{}, time.Now()
	after := func(probes int, each time.Duration, signed, want bool) {
		t.Helper()
		for range probes {
			now = now.Add(each)
			paths.note("tap-0", signed, now)
			for _, due := range paths.corrections(known, "checker-0") {
				due.Signer = "checker-0"
				known = known.With(*due)
			}
		}
		if got := known.HasProxy("tap-0"); got != want {
			t.Errorf("the link counts as proxied: %t", got)
		}
	}
	after(2*directProbes, time.Minute, true, false)
	after(1, time.Minute, false, true)
	after(directProbes-1, time.Minute, true, true)
	after(1, time.Minute, false, true)
	paths = new(linkPaths) // as after a restart
	after(2*directProbes, time.Second, true, true)
	after(60, time.Minute, true, false)
	after(1, time.Minute, false, true)
}
