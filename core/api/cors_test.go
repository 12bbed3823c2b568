package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// test/clients has the same with a real browser.
func TestAPageOfAnyOriginMayReadAnswersAndErrors(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		pending := s.post(unstreamed, "Origin", "https://app.example")
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, []byte("R"))
		for _, r := range []*http.Response{await(s.T, pending), await(s.T, s.post("{", "Origin", "null"))} {
			if r.Header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(r.Header.Get("Access-Control-Expose-Headers"), openai.ReceiptHeader) {
				s.Errorf("%s has the headers %v", r.Status, r.Header)
			}
			if exposed := strings.Split(r.Header.Get("Access-Control-Expose-Headers"), ", "); !slices.Contains(exposed, "X-Request-Id") ||
				!slices.Contains(exposed, "Request-Id") {
				s.Errorf("a page can read only %s", exposed)
			}
		}

		preflight, _ := http.NewRequest("OPTIONS", s.url+path, nil)
		preflight.Header.Set("Origin", "https://app.example")
		r, err := s.client.Do(preflight)
		if err != nil || r.StatusCode != 204 || r.Header.Get("Access-Control-Allow-Origin") != "*" ||
			r.Header.Get("Access-Control-Allow-Headers") != "*, Authorization" {
			s.Errorf("the preflight got %v, %v", r, err)
		}
	})
}
