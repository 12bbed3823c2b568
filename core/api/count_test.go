package api_test

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
)

func TestACountOfTokensStatesNoUsage(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go api.Serve(t.Context(), l, counting{}, api.Options{})
	for path, billed := range map[string]bool{"/v1/messages": true, "/v1/messages/count_tokens": false} {
		request, _ := http.NewRequest(http.MethodPost, "http://"+l.Addr().String()+path, strings.NewReader(unstreamed))
		request.Header.Set(openai.UsageHeader, openai.RunningUsage)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if usage := response.Header.Get(openai.UsageHeader); response.StatusCode != http.StatusOK || (usage != "") != billed {
			t.Errorf("%s gives %s, with the usage %q", path, response.Status, usage)
		}
	}
}

// counting is a backend that gives every prompt nine tokens.
type counting struct{}

func (counting) Models() []*wire.Model {
	return []*wire.Model{{Name: "nano", Profile: wire.Profile{Context: 100, Accepts: wire.TaskFeatures}}}
}

func (counting) Start(c *api.Call) (func(wire.FinishReason), error) {
	answer.New(c).Release(&link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 9}}, nil)
	return func(wire.FinishReason) {}, nil
}
