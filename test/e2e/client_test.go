package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each kind of bad request gets an error in OpenAI's format, and none leads to an accusation (P7). One upload
// stalls throughout, and must not hold up the others.
func TestBadInputGetsAClearErrorAndHarmsNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t)
	stalled, err := net.Dial("tcp", strings.TrimPrefix(c.Links[0], "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer stalled.Close()
	fmt.Fprint(stalled, "POST /v1/chat/completions HTTP/1.1\r\nHost: tap\r\nContent-Length: 100\r\n\r\n{")

	const messages = `"messages":[{"role":"user","content":"hello"}]`
	for name, bad := range map[string]struct {
		path, body string
		status     int
	}{
		"malformed JSON":    {"", `{"model":"nano",`, 400},
		"ambiguous JSON":    {"", `{"model":"nano","model":"small",` + messages + `}`, 400},
		"no messages":       {"", `{"model":"nano"}`, 400},
		"undeclared model":  {"", `{"model":"large",` + messages + `}`, 404},
		"unsupported field": {"", `{"model":"nano","stop_token_ids":[1],` + messages + `}`, 400},
		"too few tokens":    {"", `{"model":"nano","max_tokens":0,` + messages + `}`, 400},
		"oversized body":    {"", harness.Request(strings.Repeat("a", 32<<20), 1, false), 413},
		"unknown path":      {"/elsewhere", `{}`, 404},
	} {
		answer := harness.Post(c.Links[0]+bad.path, bad.body)
		var body struct {
			Error struct{ Message, Type string }
		}
		json.Unmarshal(answer.Response, &body)
		if answer.Status != bad.status || body.Error.Message == "" || body.Error.Type == "" {
			t.Errorf("%s: got status %d and %q, want %d and an OpenAI error", name, answer.Status, answer.Response, bad.status)
		}
	}

	answers := append(c.Chat(10), harness.Post(c.Links[0], harness.Request(strings.Repeat("a", 8<<20-200), 5, false)))
	c.WantClean()
	c.WantSealed(answers...)

	stalled.SetReadDeadline(time.Now().Add(harness.Timeout))
	if reply, _ := io.ReadAll(stalled); !strings.HasPrefix(string(reply), "HTTP/1.1 408") || !strings.Contains(string(reply), `"error"`) {
		t.Errorf("a stalled upload got %q", reply)
	}
}
