package console

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

func TestANoteThatIsNotSavedIsGivenBackToItsAuthor(t *testing.T) {
	w := newWorld(0)
	w.find(evidence.Bypassed, "tap-7", 1, time.Hour)
	open, locked := w.console(t, Options{}), w.console(t, Options{Token: "a-long-random-token"})
	longest := strings.Repeat("𝔸", evidence.MaxText)
	for name, c := range map[string]struct {
		console *console
		finding string
		status  int
		says    string
	}{
		"no name":         {open, "bypassed/tap-7/1", 400, "Give your name."},
		"no such finding": {open, "bypassed/tap-7/2", 404, "There is no such finding"},
		"no session":      {locked, "bypassed/tap-7/1", 401, "what you wrote was not saved"},
	} {
		page := c.console.do("POST", "/notes", url.Values{"finding": {c.finding}, "text": {longest}}.Encode())
		if body := page.Body.String(); page.Code != c.status || !strings.Contains(body, c.says) || !strings.Contains(body, longest) || strings.Contains(body, "data-live") {
			t.Errorf("%s: status %d\n%s", name, page.Code, body)
		}
	}
}

func TestAPageSaysThatNotesMayBeMissingUntilTheReplicasAreRead(t *testing.T) {
	w := newWorld(0)
	w.find(evidence.Bypassed, "tap-7", 1, time.Hour)
	page := w.console(t, Options{}).do("GET", "/findings/bypassed/tap-7/1", "").Body.String()
	if !strings.Contains(page, "Some notes may be missing") || !strings.Contains(page, "replica-0, replica-1, replica-2") {
		t.Error(page)
	}
}

func TestOnlyARequestWithTheTokenCanNameItsUser(t *testing.T) {
	const token = "a-long-random-token"
	w := newWorld(0)
	w.find(evidence.Bypassed, "tap-7", 1, time.Hour)
	open, locked := w.console(t, Options{}), w.console(t, Options{Token: token})
	for name, c := range map[string]struct {
		console       *console
		header, value string
		named         bool
	}{
		"a proxy":             {locked, "Authorization", "Bearer " + token, true},
		"a browser's session": {locked, "Cookie", sessionCookie + "=" + locked.sessions.begin(1<<40), false},
		"no token is set":     {open, "Authorization", "Bearer ", false},
	} {
		page := c.console.do("GET", "/cases/new?finding=bypassed/tap-7/1", "", func(r *http.Request) {
			r.Header.Set(c.header, c.value)
			r.Header.Set("X-Forwarded-User", "ada")
		})
		if page.Code != http.StatusOK || strings.Contains(page.Body.String(), "the case as ada") != c.named {
			t.Errorf("%s: status %d\n%s", name, page.Code, page.Body)
		}
	}
}
