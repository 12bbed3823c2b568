package console

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestOnlyStaticFilesAreServedWithoutTheToken(t *testing.T) {
	c := newWorld(1).console(t, Options{Token: testToken})
	if c.do("GET", "/static/live.js", "").Code != http.StatusOK {
		t.Error("a script is not served")
	}
	if c.do("GET", "/static/%2e%2e/pages/login.html", "").Code == http.StatusOK {
		t.Error("a template is served")
	}
}

func TestTheErrorOfAPostLacksTheWebhooksHost(t *testing.T) {
	h := &webhook{console: &console{Options: Options{Webhook: "https://secret.example/hook"}}}
	h.self = newWorld(1).console(t, Options{}).self
	h.client = &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return nil, &net.DNSError{Err: "no such host", Name: "secret.example"}
	}}}
	if _, err := h.post(t.Context(), nil); strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "no such host") {
		t.Error(err)
	}
}

func TestASheetsTextCannotBeReordered(t *testing.T) {
	if text := string(sheet([][]any{{"Ada\u202e\u2067"}})); strings.ContainsAny(text, "\u202e\u2067") {
		t.Errorf("it is %q", text)
	}
}
