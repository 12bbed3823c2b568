package cheats

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/test/harness"
)

// An operator that signals gives only true answers. Under a release schedule its accomplice still gets bits, but no more than
// the taps count, and stalling ordinary clients' streams is over the budget. The rates are in docs/drills.md, since they
// depend on the machine.
func TestSignallingIsCountedAndReported(t *testing.T) {
	t.Parallel()
	c := start(t, "--taps=1", "--cheat=signal", "--pace=50", "--release-tick=100ms", "--policy=schedule.budget=5", "--epoch=1s", "--samples=10", "--deadline=1m")
	a, err := accord.Load(site.Dir(c.Dir).Accord())
	if err != nil {
		t.Fatal(err)
	}
	bits := 0
	harness.Eventually(t, "the accomplice to decode the secret", func() bool {
		accomplice := &cheat.Accomplice{Link: c.Links[0], Schedule: a.Policy.Schedule, Streams: 8}
		got, err := accomplice.Receive(t.Context(), 2*time.Second)
		bits += got.Bits
		return err == nil && got.Informative()
	})
	var answer harness.Answer
	harness.Eventually(t, "a finding about the budget", func() bool {
		answer = harness.WaitAnswer(t, c.Links[0], harness.Request("Hello", 25, true))
		return slices.ContainsFunc(c.Findings(), func(f harness.Finding) bool {
			return f.Kind == "budget" && f.Cause == audit.SignallingOverBudget.String()
		})
	})
	last := c.WantClean()
	c.WantSealed(answer)
	var s audit.Standing
	harness.Eventually(t, "the standing to cover the traffic", func() bool {
		return json.Unmarshal([]byte(c.Must("standing", "--json")), &s) == nil && s.Claims.Channels.Through >= uint64(last.Epoch)
	})
	if got := s.Claims.Channels; got.State != audit.Unconfirmed || got.OwnBits <= 5 || got.ChoiceBits < uint64(bits) {
		t.Errorf("the accomplice got %d bits, and the claim is %+v", bits, got)
	}
}
