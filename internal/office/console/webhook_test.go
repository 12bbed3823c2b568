package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

// An office that has just started reads the newest epochs first.
func TestFindingsArePostedOldestFirstWhileTheOfficeWorksBack(t *testing.T) {
	for name, test := range map[string]struct {
		stuckAt uint64 // how many epochs stay unread for a long time
		want    string
	}{
		"to the first epoch":       {0, "1 2 3 4"},
		"to evidence that is lost": {2, "3 4 1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			epochs := make(chan string, 10)
			receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				var f Finding
				json.NewDecoder(r.Body).Decode(&f)
				epochs <- strings.TrimPrefix(f.ID, "mismatch/operator/")
			}))
			defer receiver.Close()
			w := newWorld(4)
			for i := range w.epochs {
				w.epochs[i].ByByte = evidence.Verdicts{Challenges: 1, Mismatch: 1}
			}
			c := w.console(t, Options{Webhook: receiver.URL})
			hook, err := newWebhook(c)
			if err != nil {
				t.Fatal(err)
			}
			whole := *c.snapshot.Load().Reading
			wait := func(timesStuck float64) {
				hook.unreadSince = hook.unreadSince.Add(-time.Duration(timesStuck * float64(stuckAfter)))
				if err := hook.deliver(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			for _, unread := range []uint64{3, 2, 1, 0} {
				part := whole
				part.Range.Skip, part.Epochs = unread, whole.Epochs[unread:]
				c.snapshot.Store(newSnapshot(c.self.Accord(), &part))
				wait(0)
				wait(0.4) // The steps together take longer than stuckAfter.
				if unread == test.stuckAt {
					wait(1)
				}
			}
			var got []string
			for len(epochs) > 0 {
				got = append(got, <-epochs)
			}
			if strings.Join(got, " ") != test.want {
				t.Errorf("the mismatches of epochs %v were posted, want %s", got, test.want)
			}
		})
	}
}

// Both findings are dated by the start of the gap.
func TestAGapIsPostedBeforeTheFindingThatSettlesIt(t *testing.T) {
	for _, earlier := range []time.Duration{0, time.Millisecond} {
		texts := make(chan string, 10)
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			var post struct{ ID, Text string }
			json.NewDecoder(r.Body).Decode(&post)
			texts <- post.ID + " " + post.Text
		}))
		defer receiver.Close()
		w := newWorld(4)
		w.find(evidence.TapReturned, "tap-0", 1, time.Hour+earlier)
		w.find(evidence.TapSilent, "tap-0", 1, time.Hour)
		w.find(evidence.TapSilent, "tap-0", 2, time.Minute)
		hook, err := newWebhook(w.console(t, Options{Webhook: receiver.URL}))
		if err == nil {
			err = hook.deliver(t.Context())
		}
		if err != nil || len(texts) != 3 {
			t.Fatalf("%d findings were posted: %v", len(texts), err)
		}
		for i, want := range []string{"tap-silent/tap-0/1", "tap-returned/tap-0/1", "tap-silent/tap-0/2"} {
			if got := <-texts; !strings.HasPrefix(got, want) || strings.Contains(got, "settled by tap-returned/tap-0/1") != (i == 0) {
				t.Errorf("in place of %s came %s", want, got)
			}
		}
	}
}
