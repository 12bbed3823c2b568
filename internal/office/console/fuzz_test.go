package console

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

// FuzzAddresses checks that no address puts markup in a page, gets past the token, or leads to another site.
func FuzzAddresses(f *testing.F) {
	const token, markup = "0123456789abcdef", `<x"`
	w := newWorld(0) // with no epoch, no page asks the replicas
	w.find(evidence.Bypassed, "tap-7", 1, time.Hour)
	handler := w.console(f, Options{Token: token}).handler()
	for _, address := range []string{
		"/?period=day", "/findings?limit=1&kind=" + markup, "/findings/bypassed/tap-7/1", "/findings?cause=" + markup, "/epochs/1/challenges/0",
		"/where?steps=3", "/where.csv?by=" + markup, "/cases", "/cases/new?link=" + markup, "/cases/1-ab",
		"/technical", "/accord", "/downloads/findings/bypassed/tap-7/1",
		"/static/../findings", "/checkpoints/1", "/tile/entries/000.p/1", apiPrefix + "/standing?from=1", "//evil.example", `/a/../\evil.example`,
	} {
		f.Add(address)
	}
	f.Fuzz(func(t *testing.T, address string) {
		do := func(r *http.Request) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, r)
			if strings.Contains(w.Header().Get("Content-Type"), "html") && strings.Contains(w.Body.String(), markup) {
				t.Fatal("markup reached a page")
			}
			if to := w.Header().Get("Location"); strings.HasPrefix(to, "//") || strings.HasPrefix(to, `/\`) || strings.HasPrefix(to, "http") {
				t.Fatalf("a redirect to %q", to)
			}
			return w
		}
		login := httptest.NewRequest("POST", "/login", strings.NewReader(url.Values{"token": {token}, "next": {address}}.Encode()))
		login.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		do(login)

		r := httptest.NewRequest("GET", "/", nil)
		var err error
		if r.URL, err = url.ParseRequestURI(address); err != nil {
			return
		}
		if w := do(r.Clone(t.Context())); w.Code == http.StatusOK && strings.Contains(w.Body.String(), "tap-7") {
			t.Fatal("a finding was shown without the token")
		}
		r.Header.Set("Authorization", "Bearer "+token)
		if do(r).Code == http.StatusInternalServerError {
			t.Fatal("a page could not be made")
		}
	})
}
