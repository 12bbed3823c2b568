package clients

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// replaceKey gives a node a new key by an amendment, with which it signs from then on.
func (s *scriptedTap) replaceKey(name string) {
	secrets := config.Secrets{Signing: accord.NewSecret()}
	s.Amend(func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == name })].Key = secrets.Public()
	})
	s.Secrets[name] = secrets
}

func TestANewAnswerPassesOnlyWithTwoRecentLeasesOfItsKey(t *testing.T) {
	t.Parallel()
	s, now := newScriptedTap(t), time.Now()
	answers := []recording{record(ask(s.url, "chat", false, 0, "")), record(ask(s.url, "chat", true, 0, ""))}
	old, far := now.Add(-time.Hour), now.Add(2*time.Hour)
	dated := func(dates ...time.Time) wire.Leases { return openaitest.Leases(s.Cluster, "tap-0", dates...) }
	changed := func(change func(wire.Leases)) string {
		leases := dated(now, now)
		change(leases)
		return leases.Header()
	}
	huge := func(l wire.Leases) { l[0].Date = math.MaxUint64; s.Sign(&l[0], "replica-0") }
	cases := []struct{ name, want, header string }{
		{"two", "", dated(now, now).Header()},
		{"half an hour off", "", dated(now.Add(-30*time.Minute), now.Add(30*time.Minute)).Header()},
		{"one clock is slow", "", dated(old, now, now).Header()},
		{"one clock is fast", "", dated(now, far, now).Header()},
		{"none, as from an earlier release", "invalid", ""},
		{"an empty list", "invalid", dated().Header()},
		{"rubbish", "invalid", "rubbish!"},
		{"one", "invalid", dated(now).Header()},
		{"one twice", "invalid", changed(func(l wire.Leases) { l[1] = l[0] })},
		{"one by a checker", "invalid", changed(func(l wire.Leases) { s.Sign(&l[0], "checker-0") })},
		{"of another key", "invalid", changed(func(l wire.Leases) { l[0].TapKey[0]++; s.Sign(&l[0], "replica-0") })},
		{"of another tap", "invalid", changed(func(l wire.Leases) { l[0].Tap = "tap-1"; s.Sign(&l[0], "replica-0") })},
		{"dated anew by the thief", "invalid", changed(func(l wire.Leases) { l[0].Date++ })},
		{"an hour old", "out-of-date", dated(old, old, old).Header()},
		{"only a liar renews", "out-of-date", dated(old, now, old).Header()},
		{"a liar's lasts for ever", "out-of-date", changed(huge)},
		{"the client's clock is slow", "out-of-date", dated(far, far, far).Header()},
	}
	var jobs []job
	for _, c := range cases {
		for i, answer := range answers {
			answer.leases = c.header
			jobs = append(jobs, ask(serve(t, answer.ServeHTTP), "chat", i == 1, 0, ""))
		}
	}
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, jobs...) {
			c := cases[i/2]
			if o.Failure != c.want || c.want != "" && o.Read != "" || c.want == "out-of-date" && !strings.Contains(o.Detail, "clock") {
				t.Errorf("%s gave %+v", c.name, o)
			}
		}
	})
}

func TestLeasesCountOnlyUnderAReplicasNewestKey(t *testing.T) {
	t.Parallel()
	s, now := newScriptedTap(t), time.Now()
	first, answer := s.Accord, record(ask(s.url, "chat", false, 0, ""))
	with := func(leases wire.Leases) job {
		answer.leases = leases.Header()
		return ask(serve(t, answer.ServeHTTP), "chat", false, 0, "")
	}
	byOldKeys := with(openaitest.Leases(s.Cluster, "tap-0", now, now, now))
	s.replaceKey("replica-0")
	s.replaceKey("replica-1")
	byNewKeys := with(openaitest.Leases(s.Cluster, "tap-0", now, now, now))
	withEachChecker(t, func(t *testing.T, run checker) {
		settings := s.config
		settings.Console = serveAccords(t, first, s.Accord)
		if got := run(t, settings, byNewKeys, byOldKeys); got[0].Failure != "" || got[1].Failure != "invalid" {
			t.Errorf("under the new keys, and then the old: %+v", got)
		}
	})
}

// A thief could let the true tap begin a stream, with its leases, and sign the rest itself.
func TestAStreamCannotGoOnUnderAKeyThatHasNoLeases(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	forged := record(ask(s.url, "chat", true, 0, ""))
	s.replaceKey("tap-0")
	i := slices.IndexFunc(forged.blocks, isComment)
	begun := must(evidence.ParseReceipt(strings.Fields(forged.blocks[i])[2]))
	s.Sign(&begun.Release, "tap-0")
	forged.blocks[i] = ": tapseal-receipt " + string(begun.Append(nil)) + "\n\n"
	forged.leases = openaitest.Leases(s.Cluster, "tap-0", time.Now(), time.Now()).Header()
	link := serve(t, func(w http.ResponseWriter, r *http.Request) {
		forged.firstRelease().ServeHTTP(w, r)
		http.NewResponseController(w).Flush()
		time.Sleep(300 * time.Millisecond)
		w.Write([]byte(strings.Join(forged.blocks[i+1:], "")))
	})
	settings := s.config
	settings.Console = serve(t, func(w http.ResponseWriter, _ *http.Request) { // It even says that the forgery is on record.
		statuses := []receipt.Status{{State: receipt.Committed}}
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "receipts": statuses})
	})
	withEachChecker(t, func(t *testing.T, run checker) {
		if o := run(t, settings, ask(link, "chat", true, 0, ""))[0]; o.Failure != "invalid" || strings.Contains(o.Read, "second") {
			t.Errorf("got %+v", o)
		}
	})
}

func TestAnAwaitedReceiptHasAStatusOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e, settings := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange, s.config
	settings.Console = serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !r.URL.Query().Has("partial") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		statuses := []receipt.Status{{State: receipt.Awaited}}
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "receipts": statuses})
	})
	withEachProver(t, func(t *testing.T, run checker) {
		if o := run(t, settings, job{Exchange: e, Prove: true})[0]; o.Failure != "" || o.Status != receipt.Awaited {
			t.Errorf("got %+v", o)
		}
	})
}

// The office may be away by the time that the new key vouches for a lane.
func TestAClientFetchesTheAccordAsSoonAsOneLeaseHasAnUnknownKey(t *testing.T) {
	t.Parallel()
	s, now := newScriptedTap(t), time.Now()
	first, answer := s.Accord, record(ask(s.url, "chat", false, 0, ""))
	s.replaceKey("replica-2") // The two leases before its own are enough for this answer.
	answer.leases = openaitest.Leases(s.Cluster, "tap-0", now, now, now).Header()
	withEachChecker(t, func(t *testing.T, run checker) {
		var fetches, answers atomic.Int64
		settings, fetched := s.config, make(chan struct{})
		settings.Console = serve(t, func(w http.ResponseWriter, _ *http.Request) {
			known := first
			if fetches.Add(1) == 2 {
				known = s.Accord
				close(fetched)
			}
			json.NewEncoder(w).Encode(map[string][]byte{"accord": evidence.MarshalAccord(known)})
		})
		j := ask(serve(t, func(w http.ResponseWriter, r *http.Request) {
			if answers.Add(1) == 3 { // This keeps the client running.
				select {
				case <-fetched:
				case <-time.After(20 * time.Second):
				}
			}
			answer.ServeHTTP(w, r)
		}), "chat", false, 0, "")
		for _, got := range run(t, settings, j, j, j, j) {
			if got.Failure != "" {
				t.Errorf("%+v", got)
			}
		}
		if n := fetches.Load(); n != 2 {
			t.Errorf("the accord was fetched %d times, want once at the start and once more", n)
		}
	})
}

// Anthropic's library for Go reads the body inside its loop of retries, and takes a failure there for a lost connection.
func TestAWithheldAnswerTellsTheLibraryNotToRetry(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	client := http.Client{Transport: &receipt.Transport{Verifier: must(receipt.NewVerifier(t.Context(), s.config))}}
	for _, status := range []int{http.StatusOK, http.StatusCreated} {
		url := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Should-Retry", "true")
			w.WriteHeader(status)
			w.Write([]byte("{}"))
		})
		response := must(client.Post(url+"/v1/messages", "application/json", strings.NewReader("{}")))
		_, err := io.ReadAll(response.Body)
		if retry := response.Header.Get("X-Should-Retry"); !errors.Is(err, receipt.ErrMissing) || retry != "false" {
			t.Errorf("for the status %d: %v, and X-Should-Retry is %q", status, err, retry)
		}
	}
}
