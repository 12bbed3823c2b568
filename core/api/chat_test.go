package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestEachWayOfFailingHasItsStatus(t *testing.T) {
	s := newStage(t, api.Options{})
	for _, c := range []struct {
		reason wire.FinishReason
		status int
		code   string
	}{
		{wire.Unauthorized, 401, "invalid_api_key"},
		{wire.Unpaid, 402, "payment_required"},
		{wire.Forbidden, 403, "permission_denied"},
		{wire.OverQuota10s, 429, "rate_limit_exceeded"},
		{wire.ContextTooLong, 400, "context_length_exceeded"},
		{wire.Rejected, 400, "rejected_by_engine"},
		{wire.Overloaded, 429, "overloaded"},
		{wire.Aborted, 503, "unavailable"},
		{wire.Unavailable, 503, "unavailable"},
		{wire.Uncommitted, 503, "unavailable"},
		{wire.OverAge, 503, "over_age"},
	} {
		for _, body := range []string{unstreamed, streamed} {
			response := s.post(body)
			openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: c.reason}, nil)
			s.wantError(await(t, response), c.status, c.code)
		}
	}

	partWay := map[wire.FinishReason]string{wire.Rejected: "rejected_by_engine", wire.Overloaded: "unavailable"}
	for reason, code := range partWay {
		response := s.post(streamed)
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: reason}, []byte("R"))
		a, err := openaiclient.ReadAnswer([]byte(s.body(await(t, response))))
		if err != nil || string(a.Text) != "a" || a.Receipt != "R" || a.ErrorCode != code {
			t.Errorf("an answer that ended part way as %v came as %+v, %v", reason, a, err)
		}
	}
}

func TestAClientIsToldHowLongToWait(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		for reason, want := range map[wire.FinishReason]string{
			wire.OverQuota1s: "1", wire.OverQuota10s: "10", wire.OverQuota60s: "60", wire.Overloaded: "1", wire.Unavailable: "1", wire.Unpaid: "",
		} {
			for _, origin := range [][]string{nil, {"Origin", "http://page.example"}} {
				response := s.post(streamed, origin...)
				openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Finish: reason}, nil)
				r := await(s.T, response)
				if body := s.body(r); r.Header.Get("Retry-After") != want {
					s.Errorf("%v gives %v and %s", reason, r.Header, body)
				}
			}
		}
	})
}

// A release schedule charges a fixed number of bits for the kind of an error, whichever the operator chooses.
func TestTheOperatorCanChooseAmongNoMoreErrorsThanAreCharged(t *testing.T) {
	s, kinds := newStage(t, api.Options{}), map[string]bool{}
	for reason := wire.Cancelled; reason < wire.Worked; reason++ {
		response := s.post(streamed)
		call := await(t, s.calls)
		openaitest.To(call).Release(&link.Piece{Finish: reason}, nil)
		r, tapsOwn := await(t, response), openai.IDOf(call.Salt)
		r.Header.Del("Date")
		kinds[strings.ReplaceAll(fmt.Sprint(r.Status, r.Header, s.body(r)), string(tapsOwn[:]), "")] = true
	}
	const others = 3 // the tap may also say that the model is not declared or not attested, or hang up
	if len(kinds)+others > 1<<wire.ErrorKindBits {
		t.Errorf("a client can tell %d kinds of error apart", len(kinds)+others)
	}
}

func TestTheOperatorGetsOnlyTheHeadersForKeysAndTracing(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		var want link.Headers
		sent := []string{"Cookie", "a", "X-Forwarded-For", "b", "X-Request-Id", "c"}
		for i, name := range link.HeaderNames {
			want[i] = "the " + name
			sent = append(sent, name, want[i])
		}
		for _, origin := range [][]string{nil, {"Origin", "http://page.example"}} {
			response := s.post(streamed, append(origin, sent...)...)
			call := await(s.T, s.calls)
			if call.Headers != want {
				s.Errorf("got %q", call.Headers)
			}
			openaitest.To(call).Fail(nil)
			s.body(await(s.T, response))
		}
	})
}

func TestAModelsNameMayHaveSlashes(t *testing.T) {
	const name = "example/plain-1.5B"
	s := newStage(t, api.Options{})
	for _, path := range []string{name, strings.Replace(name, "/", "%2F", 1)} {
		if response, err := http.Get(s.url + "/v1/models/" + path); err != nil || !strings.Contains(s.body(response), `"id":"`+name+`"`) {
			t.Errorf("%s is not found: %v", path, err)
		}
	}
	response := s.post(strings.Replace(unstreamed, "nano", name, 1))
	openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: wire.Stop}, nil)
	if body := s.body(await(t, response)); !strings.Contains(body, `"model":"`+name+`"`) {
		t.Errorf("got %s", body)
	}
}
