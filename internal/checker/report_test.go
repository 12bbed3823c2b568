package checker

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

func TestALinkIsFailingOnlyWhileMostOfItsProbesGetNoReceipt(t *testing.T) {
	a := newBench(t).Accord
	for probes, want := range map[string]struct{ ever, now bool }{ // one a second: r got a receipt, and x did not
		"rrrrxxxrrrr":              {},
		"xrxrxrxrxrxrxrxrxrxrxrxr": {},
		"xxxxxrrr":                 {}, // too brief
		"rrrrrrrrrrrrxxxxxx":       {true, true},
		"xxrxxrxxrxxrxxr":          {true, true},
		"xxxxxxxxxxxxxxxxrrrrr":    {true, false},
	} {
		counters, now := newProbeCounters(), time.Now()
		counters.enter(a, 1, now)
		for i, probe := range probes {
			counters.count("tap-0", probeForm{}, probe == 'r', 5*time.Second, now.Add(time.Duration(i)*time.Second))
		}
		r := counters.pending()[0]
		if f := r.Failure("tap-0"); f.Length > 0 != want.ever || f.Ongoing != want.now || counters.failingLinks() > 0 != want.now {
			t.Errorf("%s gives %+v", probes, f)
		}
		if l := r.Links[0]; int(l.Sent) != len(probes) || int(l.Receipted) != strings.Count(probes, "r") {
			t.Errorf("%s is counted as %+v", probes, l)
		}
	}
}

func TestAReportIsSentAgainUntilTheLedgerHasItsLastVersion(t *testing.T) {
	a, counters, now := newBench(t).Accord, newProbeCounters(), time.Now()
	counters.enter(a, 1, now)
	sent := counters.pending()[0]
	counters.delivered(now)
	counters.enter(a, 2, now)
	counters.saved(sent)
	pending := counters.pending()
	if len(pending) != 2 || pending[0].Delivered != 1 || pending[1].Epoch != 2 {
		t.Fatalf("%+v", pending)
	}
	counters.saved(pending[0])
	counters.saved(pending[1])
	if left := counters.pending(); len(left) > 0 {
		t.Errorf("%+v", left)
	}
}

func TestAFailedProbeIsLoggedWithoutAnythingThatTheLinkSent(t *testing.T) {
	a := newBench(t).Accord
	for response, want := range map[string]string{
		marker + "\r\n\r\n": "not valid HTTP",
		"HTTP/1.1 503 " + marker + "\r\nConnection: close\r\n\r\n" + marker:       "status 503",
		"HTTP/1.1 302 Found\r\nLocation: " + marker + "://x\r\n\r\n":              "status 302",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + marker + "\r\n": "not valid HTTP",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			conn, _, _ := http.NewResponseController(w).Hijack()
			io.WriteString(conn, response)
			conn.Close()
		}))
		if got := sendWith(t, server.Client(), server.URL, pickTemplate(nil, probeForm{}, a, []string{"nano"})).failure(); !strings.Contains(got, want) || strings.Contains(strings.ToLower(got), strings.ToLower(marker)) {
			t.Errorf("%q is logged as %q", response, got)
		}
		server.Close()
	}
}

func TestAResumedReportKeepsItsSightingsAndLeavesOutTheTimeBetweenProcesses(t *testing.T) {
	a, first, second, now := newBench(t).Accord, newProbeCounters(), newProbeCounters(), time.Now()
	first.enter(a, 1, now)
	first.sighted("tap-0", evidence.ProbeBypass, nil, now.Add(time.Second))
	saved := first.pending()[0]
	second.enter(a, 1, now.Add(time.Minute))
	second.resume(saved, now.Add(time.Minute))
	second.delivered(now.Add(time.Minute + time.Second))
	r := second.pending()[0]
	if r.Run != saved.Run || r.Version <= saved.Version || r.Doubt("tap-0").Bypassed != 1 || r.Length != 2*time.Second {
		t.Errorf("%+v goes on as %+v", saved, r)
	}
}
