package console

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestStrangersHoldABoundedShareOfTheOfficeAndKeepNobodyOut(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = newServer(http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	server.Config.ReadTimeout = 0 // so that only the limit closes connections
	server.Start()
	defer server.Close()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
	status := func(headers string) int {
		conn := dial()
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: office\r\n%s\r\n", headers)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		return response.StatusCode
	}
	if got := status(strings.Repeat("a:\r\n", 10_000)); got != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("40 KB of headers got %d", got)
	}
	first := dial()
	for range maxConnections {
		dial()
	}
	if _, err := first.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest idle connection was not closed: %v", err)
	}
	if got := status(""); got != http.StatusNotFound {
		t.Errorf("one more visitor got %d", got)
	}
}

const testToken = "0123456789abcdef"

func TestGuessesAtTheTokenAreSlowed(t *testing.T) {
	c := newWorld(1).console(t, Options{Token: testToken})
	try := func(from, token string) (status int, took time.Duration) {
		began := time.Now()
		w := c.do("GET", apiPrefix+"/findings", "", func(r *http.Request) {
			r.RemoteAddr = from
			r.Header.Set("Authorization", "Bearer "+token)
		})
		return w.Code, time.Since(began)
	}
	synctest.Test(t, func(t *testing.T) {
		for range 2 * freeGuesses {
			if status, took := try("192.0.2.1:1", testToken); status != http.StatusOK || took > 0 {
				t.Fatalf("the right token got %d after %s", status, took)
			}
		}
		for range freeGuesses / 2 {
			try("192.0.2.1:1", "wrong")
			c.do("POST", "/login", "token=wrong", func(r *http.Request) { r.RemoteAddr = "192.0.2.1:2" })
		}
		for token, want := range map[string]int{"wrong": http.StatusUnauthorized, testToken: http.StatusOK} {
			if status, took := try("192.0.2.1:3", token); status != want || took != guessDelay {
				t.Errorf("after many guesses, %q got %d after %s", token, status, took)
			}
		}
	})
}

func TestSigningOutEndsEveryCopyOfThatSessionAndNoOther(t *testing.T) {
	c := newWorld(1).console(t, Options{Token: testToken})
	signIn := func() func(*http.Request) {
		cookie := c.do("POST", "/login", "token="+testToken).Result().Cookies()[0]
		return func(r *http.Request) { r.AddCookie(cookie) }
	}
	ended, other := signIn(), signIn()
	c.do("POST", "/logout", "", ended)
	copied, kept := c.do("GET", "/guide", "", ended).Code, c.do("GET", "/guide", "", other).Code
	if copied != http.StatusUnauthorized || kept != http.StatusOK {
		t.Errorf("the ended session got %d, and the other %d", copied, kept)
	}
}

func TestAnOfficeThatHasReadNothingDoesNotSayThatThereIsNothing(t *testing.T) {
	c := newWorld(1).console(t, Options{})
	c.snapshot.Store(newSnapshot(c.self.Accord(), new(recount.Reading)))
	for _, path := range []string{"/findings", "/findings/mismatch/1", "/epochs", "/epochs/1"} {
		for _, path := range []string{path, apiPrefix + path} {
			if w := c.do("GET", path, ""); w.Code != http.StatusServiceUnavailable {
				t.Errorf("%s got %d", path, w.Code)
			}
		}
	}
	if w := c.do("GET", apiPrefix+"/overview", ""); w.Header().Get("Tapseal-Incomplete") == "" {
		t.Error("the overview is not marked")
	}
	for path, zero := range map[string]string{apiPrefix + "/overview": `"exchanges":0`, apiPrefix + "/report": `"exchanges":0`, "/technical": "On record"} {
		if w := c.do("GET", path, ""); strings.Contains(w.Body.String(), zero) {
			t.Errorf("%s has totals of zero", path)
		}
	}
}

func TestALogThatIsBeingRebuiltHasNoLatestCheckpoint(t *testing.T) {
	c := newWorld(3).console(t, Options{})
	c.logIsWhole.Store(false)
	if w := c.do("GET", "/checkpoint", ""); w.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d", w.Code)
	}
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	defer server.Close()
	witness, err := c.addWitness("witness.example+154f60e1+BONqJVDa09unQtAGPZ7sYwvS6CIAPTCJ7cqlxmTHPBgi@" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	go c.runWitness(t.Context(), witness)
	time.Sleep(time.Second)
	if asked.Load() > 0 {
		t.Error("a witness was sent part of the log")
	}
	c.logIsWhole.Store(true)
	for end := time.Now().Add(time.Minute); asked.Load() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the witness was never sent the whole log")
		}
	}
}

func TestAReportCanEndOnAnyDate(t *testing.T) {
	c := newWorld(3).console(t, Options{})
	for _, period := range []string{"to=9999-12-31", "to=9999-12-31T23:00:00-05:00", "from=0000-01-01T00:00:00%2B05:00"} {
		if report := get[struct{ Evidence []any }](t, c, "/report?"+period); len(report.Evidence) != 3 {
			t.Errorf("%s gave %v", period, report)
		}
	}
	w := httptest.NewRecorder()
	writeJSON(w, http.StatusOK, time.Time{}.AddDate(10_000, 0, 0))
	if w.Code != http.StatusInternalServerError {
		t.Errorf("a value with no encoding got %d", w.Code)
	}
}

func TestTheWebhookHearsOfEveryChangeOfStandingThroughItsOutageAndARestart(t *testing.T) {
	var down atomic.Bool
	posts := make(chan [2]string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var post struct{ ID, Standing string }
		json.NewDecoder(r.Body).Decode(&post)
		posts <- [2]string{post.ID, post.Standing}
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer receiver.Close()
	w := newWorld(3)
	c := w.console(t, Options{Webhook: receiver.URL})
	step := func(alarm error) {
		t.Helper()
		w.alarm = alarm
		fresh := *c.snapshot.Load().Reading
		fresh.Complete = time.Now()
		c.snapshot.Store(newSnapshot(c.self.Accord(), &fresh))
		hook, err := newWebhook(c) // as after a restart
		if err == nil {
			err = hook.noticeChange()
		}
		if err != nil {
			t.Fatal(err)
		}
		hook.announce(t.Context())
	}
	step(nil)
	down.Store(true)
	step(io.ErrUnexpectedEOF)
	step(nil)
	down.Store(false)
	step(nil)
	step(nil)
	var standings []string
	ids := map[string]bool{}
	for len(posts) > 0 {
		post := <-posts
		standings = append(standings, post[1])
		if post[1] == "unconfirmed" {
			ids[post[0]] = true
		}
	}
	// Each start repeats the present standing, even with the same one waiting: the queue may be from an old disk, and its id long used.
	if got := strings.Join(standings, " "); got != "answers-only unconfirmed unconfirmed unconfirmed answers-only answers-only answers-only" || len(ids) != 1 {
		t.Errorf("the receiver got %s, and the change that it refused had the ids %v", got, ids)
	}
}

// An addressed connection comes from a given caller, and notes that it was closed.
type addressed struct {
	net.Conn
	caller int
	closed bool
}

func (a *addressed) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, byte(a.caller>>8), byte(a.caller))}
}
func (a *addressed) Close() error {
	a.closed = true
	return nil
}

func TestStrangersAtManyAddressesDoNotCostAnInspectorItsConnections(t *testing.T) {
	open := &connections{most: maxConnections, held: map[net.Conn]connection{}}
	for i := range maxConnections {
		open.follow(&addressed{caller: 1 + i}, http.StateNew)
	}
	browser := make([]addressed, 6)
	for i := range browser {
		open.follow(&browser[i], http.StateNew)
	}
	if slices.ContainsFunc(browser, func(a addressed) bool { return a.closed }) || len(open.held) != maxConnections {
		t.Errorf("%d connections are open, and the inspector's are %v", len(open.held), browser)
	}
}

// The other may be the register, or this office on an old disk.
func TestASessionOpensNoOtherProcessWithTheSameTokenAndKey(t *testing.T) {
	c := newWorld(1).console(t, Options{Token: testToken})
	cookie := c.do("POST", "/login", "token="+testToken).Result().Cookies()[0]
	other := newConsole(c.self, c.Options, c.alarm)
	w := other.do("GET", "/guide", "", func(r *http.Request) { r.AddCookie(cookie) })
	if w.Code != http.StatusUnauthorized {
		t.Errorf("it got %d", w.Code)
	}
}

func TestAFindingOfAnEpochThatIsNotReadYetIsNotDenied(t *testing.T) {
	c := newWorld(3).console(t, Options{})
	newest := *c.snapshot.Load().Reading
	newest.Range.Skip, newest.Epochs, newest.Archived = 2, newest.Epochs[2:], 1
	c.snapshot.Store(newSnapshot(c.self.Accord(), &newest))
	if w := c.do("GET", apiPrefix+"/findings/mismatch/operator/1", ""); w.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d", w.Code)
	}
}

func TestAPostThatTheWebhookRefusesForGoodHoldsUpNoLaterStanding(t *testing.T) {
	accepted := make(chan string, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) == "1" {
			w.WriteHeader(http.StatusConflict)
		} else {
			accepted <- string(body)
		}
	}))
	defer receiver.Close()
	hook, err := newWebhook(newWorld(1).console(t, Options{Webhook: receiver.URL}))
	if err != nil {
		t.Fatal(err)
	}
	hook.changes.waiting = []change{{Line: "a", Post: []byte("1")}, {Line: "b", Post: []byte("2")}, {Line: "c", Post: []byte("3")}}
	hook.announce(t.Context())
	if len(accepted) != 2 || hook.changes.len() != 0 {
		t.Errorf("%d were accepted, and %d wait", len(accepted), hook.changes.len())
	}
}

// hookPosts starts a receiver, and returns its URL and what it is sent.
func hookPosts(t *testing.T) (url string, posts chan struct{ ID, Standing string }) {
	posts = make(chan struct{ ID, Standing string }, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var post struct{ ID, Standing string }
		json.NewDecoder(r.Body).Decode(&post)
		posts <- post
	}))
	t.Cleanup(receiver.Close)
	return receiver.URL, posts
}

// The file says that the receiver last heard "unconfirmed", but its last line, "answers-only", was never synced.
func TestTheWebhookHearsTheStandingAgainAfterTheOfficeLosesItsLastWord(t *testing.T) {
	url, posts := hookPosts(t)
	w := newWorld(3)
	w.alarm = io.ErrUnexpectedEOF
	c := w.console(t, Options{Webhook: url})
	for start := range 2 {
		hook, err := newWebhook(c)
		if err == nil {
			err = errors.Join(hook.noticeChange(), hook.announce(t.Context()))
		}
		if err != nil || len(posts) != 1 || (<-posts).Standing != "unconfirmed" {
			t.Fatalf("after start %d, the receiver was not told the standing: %v", start, err)
		}
	}
}

func TestASuccessorsFindingsArePostedUnderNewIDs(t *testing.T) {
	url, posts := hookPosts(t)
	first := nodetest.New(t, nil)
	second := first.Successor()
	loss := &wire.Loss{Predecessor: first.Accord.ID(), Epoch: 7}
	loss.Office = loss.Sign(second.Accord, first.Secrets["office-0"].SigningKey())
	loss.Operator = loss.Sign(second.Accord, first.Secrets[accord.OperatorName].SigningKey())
	var err error
	second.Accord, err = second.Accord.WithLoss(loss)
	if err != nil {
		t.Fatal(err)
	}
	for _, nodes := range []*nodetest.Cluster{first, second} {
		hook := &webhook{console: &console{self: nodes.Self("office-0"), Options: Options{Webhook: url}}, client: http.DefaultClient}
		if _, err := hook.postFinding(t.Context(), &Finding{ID: "mismatch/operator/1"}); err != nil {
			t.Fatal(err)
		}
	}
	if before, after := (<-posts).ID, (<-posts).ID; before != "mismatch/operator/1" || after == before {
		t.Errorf("the ids are %q and %q", before, after)
	}
}
