package console

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/url"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestTheSignInPageShowsBackAWholeNoteButNoFlood(t *testing.T) {
	c := newWorld(1).console(t, Options{Token: testToken})
	note := strings.Repeat("😀", evidence.MaxText)
	if page := c.do("POST", "/notes", "text="+url.QueryEscape(note)).Body.String(); !strings.Contains(page, note) {
		t.Error("the longest note is lost")
	}
	if size := c.do("POST", "/cases", "text="+strings.Repeat(`"`, 260_000)).Body.Len(); size > 100_000 {
		t.Errorf("the page has %d bytes", size)
	}
}

func TestStrangersWriteLittleToTheLogAndOnlyJSON(t *testing.T) {
	var log bytes.Buffer
	server := newServer(nil, slog.New(slog.NewJSONHandler(&log, nil)))
	for range 200 {
		server.ErrorLog.Print("http: TLS handshake error: ", strings.Repeat("fafa ", 30_000))
	}
	first, _, _ := bytes.Cut(log.Bytes(), []byte("\n"))
	if log.Len() > 10_000 || !json.Valid(first) {
		t.Errorf("the log has %d bytes, and begins %.100s", log.Len(), first)
	}
}

func TestASheetCannotControlATerminal(t *testing.T) {
	if text := string(sheet([][]any{{"a\x1b[2K\rb\u009b8m"}})); strings.ContainsAny(text, "\x1b\r\u009b") {
		t.Errorf("it is %q", text)
	}
}
