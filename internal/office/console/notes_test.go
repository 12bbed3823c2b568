package console

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/office/notes"
	"github.com/tapseal/tapseal/internal/office/signin"
)

func TestANoteThatIsNotSavedIsGivenBackToItsAuthor(t *testing.T) {
	w := newWorld(0)
	w.find(audit.Bypassed, "tap-7", 1, time.Hour)
	open, locked := w.console(t, Options{}), w.console(t, Options{Token: "a-long-random-token"})
	longest := strings.Repeat("𝔸", notes.MaxText)
	for name, c := range map[string]struct {
		console *console
		finding string
		status  int
		says    string
	}{
		"no name":         {open, "bypassed/tap-7/1", 400, "Give your name."},
		"no such finding": {open, "bypassed/tap-7/2", 404, "There is no such finding"},
		"no session":      {locked, "bypassed/tap-7/1", 401, "your note was not saved"},
	} {
		page := c.console.do("POST", notesPath, url.Values{"finding": {c.finding}, "text": {longest}}.Encode())
		if body := page.Body.String(); page.Code != c.status || !strings.Contains(body, c.says) || !strings.Contains(body, longest) || strings.Contains(body, "data-live") {
			t.Errorf("%s: status %d\n%s", name, page.Code, body)
		}
	}
}

func TestAPageSaysThatNotesMayBeMissingUntilTheReplicasAreRead(t *testing.T) {
	w := newWorld(0)
	w.find(audit.Bypassed, "tap-7", 1, time.Hour)
	page := w.console(t, Options{}).do("GET", "/findings/bypassed/tap-7/1", "").Body.String()
	if !strings.Contains(page, "Some notes may be missing") || !strings.Contains(page, "replica-0, replica-1, replica-2") {
		t.Error(page)
	}
}

// Nothing listens at the provider's address.
func TestWithAProviderAndNoTokenEvenThisMachineMustSignIn(t *testing.T) {
	client, err := signin.New(signin.Flags{Issuer: "http://127.0.0.1:1", ClientID: "console", Inspector: []string{"sub:1"}}, "http://127.0.0.1:8000")
	if err != nil {
		t.Fatal(err)
	}
	c := newWorld(0).console(t, Options{SignIn: client})
	for path, want := range map[string]int{
		"/": 401, apiPrefix + notesPath: 401, "/login/provider": 503, signin.CallbackPath + "?code=c&state=s": 400, "/static/console.css": 200,
	} {
		emptyToken := func(r *http.Request) {
			r.Header.Set("Authorization", "Bearer ")
			r.AddCookie(&http.Cookie{Name: sessionCookie, Value: c.session(1 << 40)})
		}
		if w := c.do("GET", path, "", emptyToken); w.Code != want {
			t.Errorf("%s: status %d, want %d", path, w.Code, want)
		}
	}
	if w := c.do("POST", "/login", "token="); w.Code != http.StatusUnauthorized {
		t.Errorf("an empty token gave status %d", w.Code)
	}
}
