package wayout

import (
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

func TestUnderAScheduleAMalformedRequestIsRefusedOnATick(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tick = 100 * time.Millisecond
		c := bubble.Start(t, "--pace=100", "--release-tick=100ms")
		c.Post("tap-0", "{")
		first := time.Now()
		for _, pause := range []time.Duration{tick / 7, tick / 3, 3 * tick / 2} {
			time.Sleep(pause)
			status := c.Post("tap-0", "{").Status
			if off := time.Since(first) - time.Since(first).Round(tick); status != http.StatusBadRequest || off.Abs() > tick/20 {
				t.Errorf("got status %d, %v from a tick", status, off)
			}
		}
	})
}
