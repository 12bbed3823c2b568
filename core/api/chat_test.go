package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/openaiclient"
)

func TestEachWayOfFailingHasItsStatus(t *testing.T) {
	s := newStage(t, api.Options{})
	for _, c := range []struct {
		reason wire.FinishReason
		status int
		code   string
	}{
		{wire.Unauthorized, 401, "invalid_api_key"},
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
			await(t, s.calls).Release(&link.Piece{Finish: c.reason}, nil)
			s.wantError(await(t, response), c.status, c.code)
		}
	}

	response := s.post(streamed)
	await(t, s.calls).Release(&link.Piece{Text: []byte("a"), Finish: wire.Rejected}, []byte("R"))
	a, err := openaiclient.ReadAnswer([]byte(s.body(await(t, response))))
	if err != nil || string(a.Text) != "a" || a.Receipt != "R" || a.ErrorCode != "rejected_by_engine" {
		t.Errorf("an answer that was rejected part way came as %+v, %v", a, err)
	}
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
	await(t, s.calls).Release(&link.Piece{Finish: wire.Stop}, nil)
	if body := s.body(await(t, response)); !strings.Contains(body, `"model":"`+name+`"`) {
		t.Errorf("got %s", body)
	}
}
