package api_test

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/tap/answer"
	"github.com/tapseal/tapseal/core/wire"
)

type oneToken struct{ counting }

func (oneToken) Start(c *api.Call) (func(wire.FinishReason), error) {
	answer.New(c).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop, Usage: wire.Usage{Prompt: 5, Completion: 1}}, nil)
	return func(wire.FinishReason) {}, nil
}

func TestTheChunkThatOpensAChoiceCountsNoToken(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go api.Serve(t.Context(), l, oneToken{}, api.Options{})
	body := strings.Replace(streamed, "{", `{"logprobs":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true},`, 1)
	request, _ := http.NewRequest(http.MethodPost, "http://"+l.Addr().String()+"/v1/chat/completions", strings.NewReader(body))
	request.Header.Set(openai.UsageHeader, openai.RunningUsage)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	var counts []string // of a comment, the opening chunk, a comment, the token's chunk and the last
	for _, m := range regexp.MustCompile(`(?:tapseal-usage \S+ 5 |"completion_tokens":)(\d+)`).FindAllSubmatch(text, -1) {
		counts = append(counts, string(m[1]))
	}
	if !slices.Equal(counts, []string{"0", "0", "1", "1", "1"}) {
		t.Errorf("the counts are %v in %s", counts, text)
	}
}
