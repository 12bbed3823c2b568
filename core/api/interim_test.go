package api_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestOnlyADirectFetchHearsEveryFourMinutesThatItsAnswerIsBeingMade(t *testing.T) {
	const fetch = "Sec-Fetch-Mode"
	serverTLS, clientTLS := certificates()
	for name, c := range map[string]struct {
		alpn    string
		headers []string
		hears   bool
	}{
		"HTTP/1.1":                   {"http/1.1", []string{fetch}, true},
		"HTTP/2":                     {"h2", []string{fetch}, true},
		"another client":             {"http/1.1", nil, false},
		"a proxy that says so":       {"http/1.1", []string{fetch, "X-Forwarded-For"}, false},
		"a proxy that meters":        {"http/1.1", []string{fetch, openai.UsageHeader}, false},
		"a proxy that gives no sign": {"", []string{fetch}, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				network := sim.NetworkOf(t)
				address, machine := network.FreeAddr(), network.Add("machine", "").NewProcess()
				l, err := machine.Listen(address)
				if err != nil {
					t.Fatal(err)
				}
				go api.Serve(t.Context(), l, openaitest.Backend(answerInTenMinutes), api.Options{TLS: serverTLS})
				transport := &http.Transport{TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: c.alpn == "h2"}
				transport.TLSClientConfig.NextProtos = strings.Fields(c.alpn)
				transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return machine.Dial(ctx, address) }
				defer transport.CloseIdleConnections()

				var got, want []time.Duration
				if c.hears {
					want = []time.Duration{4 * time.Minute, 8 * time.Minute}
				}
				began := time.Now()
				ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
					got = append(got, time.Since(began).Round(time.Second))
					return nil
				}})
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, strings.NewReader(unstreamed))
				for _, name := range c.headers {
					request.Header.Set(name, openai.RunningUsage)
				}
				response, err := transport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				body, _ := io.ReadAll(response.Body)
				if response.StatusCode != http.StatusOK || !strings.Contains(string(body), "finish_reason") || !slices.Equal(got, want) {
					t.Errorf("it heard at %v, and then got %s and %s", got, response.Status, body)
				}
			})
		})
	}
}

func answerInTenMinutes(call *api.Call) (func(wire.FinishReason), error) {
	time.AfterFunc(10*time.Minute, func() { openaitest.To(call).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil) })
	return func(wire.FinishReason) {}, nil
}
