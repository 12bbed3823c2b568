package checker

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestMostProbesWaitAsALibraryWouldAndSomeDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		for _, c := range []struct {
			header, value string
			failed        int
			from, to      time.Duration
			share         float64
		}{
			{"Retry-After", "3", 0, 3000 * ms, 3000 * ms, 0.8},
			{"Retry-After", "0.25", 0, 250 * ms, 250 * ms, 0.8},
			{"Retry-After-Ms", "40", 0, 40 * ms, 40 * ms, 0.8},
			{"Retry-After", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat), 0, time.Minute, time.Minute, 0.8},
			{"Retry-After", "300", 0, 5 * time.Minute, 5 * time.Minute, 0.3},
			{"Retry-After", "1e99", 0, time.Hour, time.Hour, 0.3},
			{"Retry-After", "NaN", 0, 375 * ms, 500 * ms, 0.8},
			{"Other", "", 2, 1500 * ms, 2000 * ms, 0.8},
			{"Other", "", 70, 6000 * ms, 8000 * ms, 0.8},
			{"Retry-After", "3", 0, 0, 0, 0.01},
		} {
			const tries = 10_000
			x, within := probeResult{header: http.Header{c.header: {c.value}}}, 0.0
			for range tries {
				if pause := x.pauseBeforeRetry(c.failed); c.from <= pause && pause <= c.to {
					within++
				}
			}
			if within < c.share*tries {
				t.Errorf("%+v: %v of %d", c, within, tries)
			}
		}
	})
}

func TestASecretProbeGivesUpWhereItsLibraryDoes(t *testing.T) {
	const openAI, anthropic = "OpenAI/Python 3.77.0", "Anthropic/Python 2.25.0"
	for _, c := range []struct {
		agent  string
		header http.Header
		pause  time.Duration // or 0 if it gives up
	}{
		{openAI, http.Header{"Retry-After": {"120"}}, 120 * time.Second},
		{openAI, http.Header{"Retry-After": {"121"}}, 0},
		{anthropic, http.Header{"Retry-After": {"121"}}, 121 * time.Second},
		{openAI, http.Header{"Retry-After": {"9"}, "Retry-After-Ms": {"40"}}, 40 * time.Millisecond},
		{anthropic, http.Header{"Retry-After": {"9"}, "X-Should-Retry": {"false"}}, 0},
	} {
		d := probeTemplate{Headers: map[string]string{"user-agent": c.agent}}
		for range 100 {
			if pause, again := d.retryAfter(probeResult{header: c.header}, 0); again != (c.pause > 0) || again && pause != c.pause {
				t.Fatalf("%+v: it waits %v, and tries again: %v", c, pause, again)
			}
		}
	}
}
