package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

func TestACountOfTokensStatesNoUsage(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		for path, billed := range map[string]bool{"/v1/messages": true, "/v1/messages/count_tokens": false} {
			go func() { (<-s.calls).Release(&link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 9}}, nil) }()
			request, _ := http.NewRequest(http.MethodPost, s.url+path, strings.NewReader(unstreamed))
			request.Header.Set(openai.UsageHeader, openai.RunningUsage)
			response, err := s.client.Do(request)
			if err != nil {
				s.Fatal(err)
			}
			body, usage := s.body(response), response.Header.Get(openai.UsageHeader)
			if response.StatusCode != http.StatusOK || (usage != "") != billed {
				s.Errorf("%s gives %s, with the usage %q", path, body, usage)
			}
		}
	})
}
