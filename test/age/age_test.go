package age

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

const (
	consoleURL  = "http://127.0.0.1:7999"
	webhookAddr = "127.0.0.1:7998"
	token       = "a token that nobody could guess, for the console"
	day         = 24 * time.Hour
)

// judge returns the standing of a period, by a reader with no cache.
func (h *history) judge(t *testing.T, from, to time.Time) (standing.Standing, *recount.Reading) {
	t.Helper()
	h.forgetReaders()
	s, reading, err := recount.NewReader(h.Self("office-0"), filepath.Join(t.TempDir(), "cache")).Judge(t.Context(), from, to)
	if err != nil {
		t.Fatal(err)
	}
	return s, reading
}

func TestAReadingCostsItsPeriodAndClaimsNothingOfTheRest(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h, now := newHistory(t, 200, 2, 4, true), time.Now()
		sealed := h.began.Add(failed * time.Hour)
		for name, c := range map[string]struct {
			from, to time.Time
			bundles  int
			want     standing.Compliance
		}{
			"the last hour":        {now.Add(-time.Hour), time.Time{}, 2, standing.ComplianceAnswersOnly},
			"the last day":         {now.Add(-day), time.Time{}, 25, standing.ComplianceAnswersOnly},
			"a day long ago":       {sealed.Add(30 * time.Minute), sealed.Add(day + 30*time.Minute), 27, standing.ComplianceAnswersOnly},
			"the mismatch's epoch": {sealed.Add(-40 * time.Minute), sealed.Add(-20 * time.Minute), 3, standing.NotCompliant},
		} {
			s, reading := h.judge(t, c.from, c.to)
			if s.Overall != c.want || len(h.fetched) > c.bundles {
				t.Errorf("%s took %d bundles, and is %s: %s", name, len(h.fetched), s.Overall, s.Because)
			}
			if first := uint64(c.from.Sub(h.began) / time.Hour); h.oldest+3 < first {
				t.Errorf("%s took the watches from epoch %d, and begins after epoch %d", name, h.oldest, first)
			}
			// The same reading cannot pass a period that it does not cover (P10).
			for _, from := range []time.Time{{}, c.from.Add(-time.Hour)} {
				s := reading.StandingBetween(h.Accord, from, c.to, "")
				if s.UnreadThrough == 0 || s.Overall.InOrder() || s.Claims.Answers.State == standing.Holds || s.Claims.Coverage.State == standing.Holds {
					t.Errorf("by a reading of %s, the time since %v is %s: %s", name, from, s.Overall, s.Because)
				}
			}
		}
		if s, _ := h.judge(t, time.Time{}, time.Time{}); s.Overall != standing.NotCompliant || len(h.fetched) != 200 {
			t.Errorf("the whole life took %d bundles, and is %s", len(h.fetched), s.Overall)
		}
	})
}

func TestEveryReaderIsAsSureOfTheLastThirtyDays(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h, month := newHistory(t, 70*24, 1, 1, false), recount.Span{Last: 30 * day}
		_, whole := h.judge(t, time.Time{}, time.Time{})
		want := whole.Assess(h.Accord, whole.Period(month, time.Now()), "")
		got, short, err := recount.NewReader(h.Self("office-0"), "").JudgeSpan(t.Context(), month)
		if err != nil || want.Claims.Answers.Unsure || short.Range.Skip == 0 {
			t.Fatalf("this shows nothing: %v", err)
		}
		if got.Claims.Answers != want.Claims.Answers {
			t.Errorf("the whole life's reader claims %+v, and the period's %+v", want.Claims.Answers, got.Claims.Answers)
		}
	})
}

func TestAShortOutageLongAgoIsCountedAndSpoilsNothing(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t, 30, 2, 4, false)
		s, _ := h.judge(t, time.Time{}, time.Time{})
		if c := s.Claims.Coverage; !s.Overall.InOrder() || c.UnrecordedSeconds != outage.Seconds() || !strings.Contains(c.Because, "down for 12 seconds") {
			t.Errorf("the whole life is %s, with %g s unrecorded: %s", s.Overall, c.UnrecordedSeconds, c.Because)
		}
		if s, _ := h.judge(t, time.Time{}, h.began.Add(9*time.Hour)); s.Claims.Coverage.State != standing.Unconfirmed {
			t.Errorf("just after the outage, coverage %s", s.Claims.Coverage.State)
		}
	})
}

// startConsole serves the console from an empty disk. It returns a function that gets a path, and passes on the
// standings that the webhook is sent.
func (h *history) startConsole(t *testing.T, announced chan<- standing.Compliance) (get func(path string) (status int, body string)) {
	self := h.Self("office-0")
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	webhook := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var s standing.Standing
		if json.NewDecoder(r.Body).Decode(&s) == nil && s.Overall != "" {
			announced <- s.Overall
		}
	})}
	listener := must(self.Machine.Listen(webhookAddr))
	running.Go(func() { webhook.Serve(listener) })
	t.Cleanup(func() { webhook.Close() })
	options := console.Options{Token: token, Webhook: "http://" + webhookAddr}
	running.Go(func() { console.Serve(t.Context(), self, options, func() error { return nil }) })
	client := &http.Client{Transport: &http.Transport{DialContext: rpc.DialFunc(self.Machine), DisableKeepAlives: true}}
	return func(path string) (int, string) {
		request := must(http.NewRequest(http.MethodGet, consoleURL+path, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request)
		if err != nil {
			return 0, ""
		}
		defer response.Body.Close()
		return response.StatusCode, string(must(io.ReadAll(response.Body)))
	}
}

func TestAConsoleOnAnEmptyDiskShowsTheNewestEpochsFirst(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		h := newHistory(t, 200, 2, 4, true)
		h.slow = 500 * time.Millisecond
		announced := make(chan standing.Compliance, 100)
		get := h.startConsole(t, announced)
		judged := func(period string) (s standing.Standing) {
			_, body := get("/api/v1/overview?period=" + period)
			_ = json.Unmarshal([]byte(body), &s)
			return s
		}
		nodetest.Eventually(t, "the last hour", func() bool { return judged("hour").Overall.InOrder() })
		if s := judged("all"); s.Overall != standing.ComplianceUnconfirmed || s.UnreadThrough < 150 {
			t.Errorf("with epochs up to %d unread, the whole life is %s", s.UnreadThrough, s.Overall)
		}
		for _, page := range []string{"/", "/?period=all", "/findings", "/epochs", "/epochs/200", "/technical", "/accord", "/report"} {
			if status, body := get(page); status != http.StatusOK || !strings.Contains(body, "are not read yet") {
				t.Errorf("%s has status %d, and must say that epochs are unread", page, status)
			}
		}
		for _, path := range []string{"/epochs/20", "/api/v1/epochs/20/bundle"} {
			if status, _ := get(path); status != http.StatusServiceUnavailable {
				t.Errorf("%s has status %d before it is read", path, status)
			}
		}
		nodetest.Eventually(t, "the checkpoint", func() bool { status, _ := get("/checkpoints/200"); return status == http.StatusOK })
		if judged("all").UnreadThrough == 0 {
			t.Error("the checkpoint waited for all the bundles")
		}
		for judged("all").UnreadThrough > 0 {
			if all, hour := judged("all").Overall, judged("hour").Overall; all.InOrder() || !hour.InOrder() {
				t.Fatalf("while the console reads back, the whole life is %s and the last hour %s", all, hour)
			}
			time.Sleep(time.Second)
		}
		if s := judged("all"); s.Overall != standing.NotCompliant || s.Claims.Answers.Requests != 200*2*answers || s.Claims.Coverage.UnrecordedSeconds != outage.Seconds() {
			t.Errorf("at last, the whole life is %+v", s)
		}
		if first := <-announced; first != standing.NotCompliant {
			t.Errorf("the webhook was first told that the operator is %s", first)
		}
	})
}

// This one runs in real time, and the reader shares its cores with the replicas.
func TestAYearOldInspectionIsReadInSeconds(t *testing.T) {
	longtest.Only(t)
	h := newHistory(t, 8760, 64, 3000, false)
	for epoch := h.last() - 25; epoch <= h.last(); epoch++ {
		h.bundle(epoch)
	}
	for period, limit := range map[time.Duration]time.Duration{time.Hour: 5 * time.Second, day: time.Minute} {
		started := time.Now()
		s, _ := h.judge(t, started.Add(-period), time.Time{})
		took := time.Since(started)
		t.Logf("the last %v took %v, and %d bundles of %d bytes", period, took, len(h.fetched), len(h.bundle(h.last())))
		if !s.Overall.InOrder() || took > limit {
			t.Errorf("after %v the last %v is %s: %s", took, period, s.Overall, s.Because)
		}
	}
}
