package age

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAReadingStaysFreshWhileTheReplicasOfALongHistoryRestartInPairs(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t, 520, 1, 2, false)
		reader := recount.NewReader(h.Self("office-0"), "")
		start := new(recount.Reading)
		start.Range.Skip = h.last() - 2 // It has all the observations, as the console's does, and saves the test the bundles.
		reading := must(reader.Next(t.Context(), start))
		for _, pair := range [][]string{{"replica-0", "replica-1"}, {"replica-2", "replica-3"}} {
			h.mu.Lock()
			h.slowPage, h.runs[pair[0]], h.runs[pair[1]] = 2*time.Second, 1, 1
			h.mu.Unlock()
			for range 10 {
				reading = must(reader.Next(t.Context(), reading))
				if reading.Trouble != nil || reading.Doubt(time.Now()) != "" {
					t.Fatalf("after the restart of %v: %v", pair, reading.Trouble)
				}
				if o := reading.Observed; len(o.Timeline) != 521 || len(o.Reports) != 3*521 || o.Timeline[520].Down.Total() > 0 {
					t.Fatalf("it has %d timesheets and %d reports, and ends with %+v", len(o.Timeline), len(o.Reports), o.Timeline[520])
				}
				time.Sleep(time.Second)
			}
		}
	})
}
