package bare_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/bare"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

func TestABareServerGivesTheModelsAnswerAndNoReceipt(t *testing.T) {
	engine := model.NewEngine(model.Options{})
	defer engine.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go bare.Serve(t.Context(), l, engine, []*wire.Model{new(model.Named("nano").Declaration())}, api.Options{})
	ask := func(members string) string {
		response, err := http.Post("http://"+l.Addr().String()+"/v1/chat/completions", "application/json", strings.NewReader(
			`{"model":"nano","messages":[{"role":"user","content":"hi"}],"max_tokens":50,"ignore_eos":true`+members+`}`))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		a, err := openaiclient.ReadAnswer(body)
		if err != nil || a.Finish != wire.Length || a.Receipt+response.Header.Get(openai.ReceiptHeader) != "" {
			t.Fatalf("%v in %s", err, body)
		}
		return string(a.Text)
	}
	if whole, streamed := ask(`,"seed":1`), ask(`,"seed":1,"stream":true`); whole != streamed {
		t.Errorf("one seed gave %q and %q", whole, streamed)
	}
	if one, other := ask(""), ask(""); one == other {
		t.Errorf("two requests with no seed both got %q", one)
	}
}
