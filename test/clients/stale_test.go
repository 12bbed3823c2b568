package clients

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// withoutNetwork is a transport that writes each response itself.
type withoutNetwork http.HandlerFunc

func (write withoutNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	write(w, r)
	return w.Result(), nil
}

// newThief returns a tap that signs with a replaced key, and the accord from before the replacement.
func newThief(t *testing.T) (_ *scriptedTap, before *wire.Accord) {
	s := newScriptedTap(t)
	before = s.Accord
	s.Amend(func(terms *wire.Terms) {
		secrets := config.Secrets{Signing: accord.NewSecret()}
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })].Key = secrets.Public()
	})
	return s, before
}

func showing(a *wire.Accord) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(a)})
	}
}

func neverAnswering(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// onceAndThen plays a console that changes after its first answer.
func onceAndThen(calls *atomic.Int64, first, later http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			first(w, r)
		} else {
			later(w, r)
		}
	}
}

// askLaterInGo returns what a client makes of the tap's answer at each time of laterBy.
func askLaterInGo(t *testing.T, s *scriptedTap, underRoster bool, console http.HandlerFunc) (got []outcome) {
	j, settings := ask(s.url, "chat", true, 0, ""), s.config
	answer, roster := record(j), rosterOf(s.config)
	if underRoster {
		settings = receipt.Config{Console: "http://register", AccordID: roster.ID().String()}
	}
	settings.HTTPClient = &http.Client{Transport: withoutNetwork(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Host == "register" {
			json.NewEncoder(w).Encode(map[string][]byte{"roster": roster.Marshal()})
		} else {
			console(w, r)
		}
	})}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		answer.leases = openaitest.Leases(s.Cluster, "tap-0", began, began, began).Header()
		client := http.Client{Transport: &receipt.Transport{
			Verifier: must(receipt.NewVerifier(t.Context(), settings)), Base: withoutNetwork(answer.ServeHTTP),
		}}
		for _, ahead := range laterBy {
			time.Sleep(time.Until(began.Add(ahead)))
			asked := time.Now()
			response := must(client.Post(j.URL, "application/json", strings.NewReader(j.Body)))
			read, err := io.ReadAll(response.Body)
			response.Body.Close()
			got = append(got, outcome{Read: string(read)})
			if err != nil {
				got[len(got)-1].Failure, got[len(got)-1].Detail = failureOf(err), err.Error()
			} else if waited := time.Since(asked); waited > 2*time.Second {
				t.Errorf("the answer waited for %v", waited)
			}
		}
	})
	return got
}

// laterBy is when a client asks, counted from the last leases that the thief has.
var laterBy = []time.Duration{0, 10 * time.Minute, 10 * time.Minute, 50 * time.Minute, time.Hour, 25 * time.Hour}

func TestAConsoleCannotHideThatAKeyWasReplaced(t *testing.T) {
	t.Parallel()
	s, before := newThief(t)
	for name, c := range map[string]struct {
		later       http.HandlerFunc
		underRoster bool
		passesFor   time.Duration
	}{
		"the console shows the amendment": {showing(s.Accord), false, 10 * time.Minute},
		"a site's console shows it":       {showing(s.Accord), true, 10 * time.Minute},
		"the console hides it":            {showing(before), false, time.Hour},
		"the console is silent":           {neverAnswering, false, time.Hour},
		"a site's console gives an error": {http.NotFound, true, time.Hour},
	} {
		want := func(t *testing.T, got []outcome, calls int64) {
			for i, o := range got {
				var failure string
				if laterBy[i] >= time.Hour {
					failure = "out-of-date"
				} else if laterBy[i] >= c.passesFor {
					failure = "invalid"
				}
				if o.Failure != failure || failure != "" && o.Read != "" || failure == "invalid" && !strings.Contains(o.Detail, "replaced") {
					t.Errorf("after %v, the answer gave %+v", laterBy[i], o)
				}
			}
			if c.passesFor == time.Hour && calls > int64(len(got))-1 { // Not for the first answer, nor twice at one time.
				t.Errorf("the console was asked %d times", calls)
			}
		}
		t.Run(name+"/Go", func(t *testing.T) {
			var calls atomic.Int64
			want(t, askLaterInGo(t, s, c.underRoster, onceAndThen(&calls, showing(before), c.later)), calls.Load())
		})
		for language, run := range map[string]checker{
			"JavaScript": checkInJavaScript, "Python": checkInPython("sync"), "asynchronous Python": checkInPython("async"),
		} {
			t.Run(name+"/"+language, func(t *testing.T) {
				t.Parallel()
				var calls atomic.Int64
				settings, answer := s.config, record(ask(s.url, "chat", true, 0, ""))
				settings.Console = serve(t, onceAndThen(&calls, showing(before), c.later))
				if c.underRoster {
					settings = serveRosters(t, rosterOf(settings))
				}
				var jobs []job
				for _, ahead := range laterBy {
					j := ask(serve(t, answer.ServeHTTP), "chat", true, 0, "")
					j.ClockAhead = int(ahead.Seconds())
					jobs = append(jobs, j)
				}
				want(t, run(t, settings, jobs...), calls.Load())
			})
		}
	}
}
