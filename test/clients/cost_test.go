package clients

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

var measure = flag.Bool("measure", false, "measure what checking a receipt costs a client, for journal/users.md")

// A client checks the whole exchange again for each step of a stream, so the time of one check decides how large the steps are.
func TestMeasureTheCostOfACheck(t *testing.T) {
	if !*measure {
		t.Skip("run with -measure -v")
	}
	c := harness.Start(t, "--vaults=3", "--pace=1000")
	user := asUser(t, c)
	for _, tokens := range []int{100, 1000, 10000} {
		for api, limit := range map[string]string{"chat": "max_tokens", "responses": "max_output_tokens"} {
			j := ask(c.Links[0], api, true, 1, fmt.Sprintf(`,"ignore_eos":true,%q:%d`, limit, tokens))
			began := time.Now()
			response := must(http.Post(j.URL, "application/json", strings.NewReader(j.Body)))
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
			t.Logf("%5d tokens, %-9s unchecked stream %5d ms", tokens, api, time.Since(began).Milliseconds())
			logCosts(t, "Go", checkInGo, user, j)
			logCosts(t, "JavaScript", checkInJavaScript, user, j)
			for _, mode := range []string{"sync", "async"} { // these check each byte once, and no saved exchange
				streamed := checkInPython(mode)(t, user, j, j)[1]
				t.Logf("%22s Python %-5s stream %5.0f ms %s", "", mode, streamed.Milliseconds, streamed.Detail)
			}
		}
	}
}

func logCosts(t *testing.T, language string, run checker, user receipt.Config, stream job) {
	streamed := run(t, user, stream, stream)[1] // the first warms the client up
	if streamed.Exchange == nil {
		t.Fatalf("%+v", streamed)
	}
	var times []float64
	for _, o := range run(t, user, slices.Repeat([]job{{Exchange: streamed.Exchange}}, 21)...) {
		times = append(times, o.Milliseconds)
	}
	slices.Sort(times)
	t.Logf("%22s %-10s stream %5.0f ms, one check of its %d bytes %.1f ms", "", language, streamed.Milliseconds, len(streamed.Read), times[len(times)/2])
}
