package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestTheTraceOfAnEmbeddingNeedsItsInputToBeReplayed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		results := `{"embedding":"1AAAAA=="},{"embedding":"2AAAAA=="}`
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("river")) {
			results = `{"embedding":"0AAAAA=="}`
		}
		fmt.Fprintf(w, `{"data":[%s],"usage":{"total_tokens":1}}`, results)
	}))
	defer server.Close()
	m := &wire.Model{Profile: wire.Profile{Engine: VLLM, MetadataPerToken: 1}}
	replayer := target{Server: mustServer(t, server.URL, Options{}), model: m, digest: wire.Hash{1}}
	prompt := (&link.Task{Kind: link.Embed}).Prompt([]byte(`{"inputs":["river"]}`))
	x := &link.Exchange{Request: link.Request{MaxTokens: 1, Prompt: prompt}}
	honest, err := replayer.replay(t.Context(), x, nil, func(*link.Piece) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	lazy, err := replayer.traceOfNumbers(t.Context(), new(link.Exchange), link.Embed) // It has only the salt.
	if lazy == honest {
		err = errors.New("the trace needs no replay")
	}
	knownbug.Shows(t, err, "needs no replay")
}
