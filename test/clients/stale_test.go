package clients

import (
	"bytes"
	"encoding/json"
	"errors"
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
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/knownbug"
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

// askLaterInGo returns what a client makes of the tap's answer, ten minutes after its start.
func askLaterInGo(t *testing.T, s *scriptedTap, underRoster bool, console http.HandlerFunc) (err error) {
	e, settings := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange, s.config
	roster := rosterOf(s.config)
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
		client := http.Client{Transport: &receipt.Transport{
			Verifier: must(receipt.NewVerifier(t.Context(), settings)),
			Base: withoutNetwork(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(openai.ReceiptHeader, e.Receipt)
				w.Write(e.Response)
			}),
		}}
		send := func() error {
			began := time.Now()
			response := must(client.Post(s.url+paths["chat"], "application/json", bytes.NewReader(e.Request)))
			defer response.Body.Close()
			if waited := time.Since(began); waited > 2*time.Second {
				t.Errorf("the answer waited for %v", waited)
			}
			_, err := io.ReadAll(response.Body)
			return err
		}
		check(t, send())
		time.Sleep(10 * time.Minute)
		err = send()
		time.Sleep(time.Minute) // for a fetch to give up
	})
	return err
}

func TestARunningClientStopsTakingAReplacedKeyAndNeedsNoConsole(t *testing.T) {
	t.Parallel()
	s, before := newThief(t)
	for name, c := range map[string]struct {
		later                http.HandlerFunc
		underRoster, refused bool
	}{
		"the key is replaced":             {showing(s.Accord), false, true},
		"a site's key is replaced":        {showing(s.Accord), true, true},
		"the console is silent":           {neverAnswering, false, false},
		"a site's console gives an error": {http.NotFound, true, false},
	} {
		t.Run(name+"/Go", func(t *testing.T) {
			err := askLaterInGo(t, s, c.underRoster, onceAndThen(new(atomic.Int64), showing(before), c.later))
			if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "replaced") {
				t.Errorf("got %v", err)
			}
		})
		for language, run := range map[string]checker{
			"JavaScript": checkInJavaScript, "Python": checkInPython("sync"), "asynchronous Python": checkInPython("async"),
		} {
			t.Run(name+"/"+language, func(t *testing.T) {
				var calls atomic.Int64
				settings, now := s.config, ask(s.url, "chat", true, 0, "")
				settings.Console = serve(t, onceAndThen(&calls, showing(before), c.later))
				if c.underRoster {
					settings = serveRosters(t, rosterOf(settings))
				}
				later := now
				later.ClockAhead = 600
				got := run(t, settings, now, later, later)
				for i, o := range got {
					refused := c.refused && i > 0
					if o.Milliseconds >= 1900 && refused {
						continue // It rightly stopped waiting for the console.
					}
					if (o.Failure != "") != refused || refused && !strings.Contains(o.Detail, "replaced") {
						t.Errorf("answer %d gave %+v", i, o)
					}
				}
				if !c.refused && calls.Load() > 2 {
					t.Errorf("the console was asked %d times", calls.Load())
				}
			})
		}
	}
}

func TestAConsoleCannotHideThatAKeyWasReplaced(t *testing.T) {
	t.Parallel()
	s, before := newThief(t)
	var broken error
	if askLaterInGo(t, s, false, showing(before)) == nil {
		broken = errors.New("the receipt passes")
	}
	knownbug.Shows(t, broken, "passes")
}
