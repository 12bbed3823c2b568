package api_test

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyADirectFetchHearsEveryFourMinutesThatItsAnswerIsBeingMade(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.long.Store(true)
		for headers, want := range map[string][]time.Duration{
			"Sec-Fetch-Mode": {4 * time.Minute, 8 * time.Minute}, "Sec-Fetch-Mode X-Forwarded-For": nil, "": nil,
		} {
			var got []time.Duration
			began := time.Now()
			ctx := httptrace.WithClientTrace(c.t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
				if status == http.StatusProcessing {
					got = append(got, time.Since(began).Round(time.Second))
				}
				return nil
			}})
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, strings.NewReader(unstreamed))
			for _, name := range strings.Fields(headers) {
				request.Header.Set(name, "cors")
			}
			response, err := c.client.Do(request)
			if err != nil {
				c.t.Fatal(err)
			}
			body, _ := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK || !strings.Contains(string(body), "finish_reason") || !slices.Equal(got, want) {
				c.t.Errorf("with the headers %q, it heard at %v, and then got %s and %s", headers, got, response.Status, body)
			}
		}
	})
}
