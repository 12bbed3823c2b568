package recount_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestAShortPeriodIsReadWithoutOldOutages(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(smallCluster, "--epoch=5s", "--policy=probe=1000h")...)
		c.Chat(1)
		c.Kill("tap-0")
		time.Sleep(12 * time.Second)
		c.Restart("tap-0")
		time.Sleep(40 * time.Second)
		reading, err := c.Reader().Period(t.Context(), time.Now().Add(-time.Second), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range reading.Findings {
			if f.Subject == "tap-0" && f.Number() == 1 {
				err = errors.New("it verified the first lane's outage")
			}
		}
		knownbug.Shows(t, err, "first lane's outage")
	})
}
