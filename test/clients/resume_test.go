package clients

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// everyAPI returns repeatable calls of all seven APIs: those that take seconds, and those that are answered at once.
// Only the model steady is streamed.
func everyAPI(link string) (slow, quick []job) {
	const messages = `"messages":[{"role":"user","content":"Hello"}]`
	for _, model := range []string{"steady", "nano"} {
		call := func(path, members string) job {
			return job{URL: link + "/v1/" + path, Body: fmt.Sprintf(`{"model":%q,%s}`, model, members)}
		}
		for _, stream := range slices.Compact([]bool{false, model == "steady"}) {
			more := fmt.Sprintf(`,"temperature":0,"ignore_eos":true,"stream":%t`, stream)
			slow = append(slow,
				call("chat/completions", messages+`,"max_tokens":300`+more),
				call("chat/completions", messages+`,"max_tokens":300,"n":2`+more),
				call("responses", `"input":"Hello","max_output_tokens":300`+more),
				call("messages", messages+`,"max_tokens":300`+more),
				call("completions", `"prompt":"Hello","max_tokens":300`+more))
		}
		quick = append(quick,
			call("messages/count_tokens", messages),
			call("embeddings", `"input":["a cat","a dog"]`),
			call("rerank", `"query":"cat","documents":["a cat","a dog"]`))
	}
	return slow, quick
}

var (
	responseID = regexp.MustCompile(`[0-9a-f]{24}`)
	byChance   = regexp.MustCompile(`(?m)^:.*\n\n|"(created|created_at|completed_at|sequence_number)":\d+`)
	someText   = regexp.MustCompile(`"(?:content|text|delta)":"((?:[^"\\]|\\.)*)"`)
)

// shapeOf returns what two responses to a repeatable call must share: all their text, and their events without it. The
// ids must be alike within each. How many tokens share an event is a matter of timing, so repeated events count once.
func shapeOf(r recording) (text string, events []string) {
	body := strings.Join(r.blocks, "")
	if id := responseID.FindString(body); id != "" {
		body = strings.ReplaceAll(body, id, "ID")
	}
	body = byChance.ReplaceAllString(body, "")
	for _, match := range someText.FindAllStringSubmatch(body, -1) {
		text += match[1]
	}
	return text, slices.Compact(strings.Split(someText.ReplaceAllString(body, ""), "\n\n"))
}

func TestEveryAPIOutlivesItsGatewayWithAReceiptThatEachPackageTakes(t *testing.T) {
	longtest.Only(t)
	for name, strike := range map[string]func(*harness.Cluster){
		"killed": func(c *harness.Cluster) { c.Kill("gateway-0") },
		"hung":   func(*harness.Cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := harness.Start(t, "--gateways=2", "--models=nano,steady", "--pace=50")
			user := asUser(t, c)
			slow, quick := everyAPI(c.Links[0])
			jobs := slices.Concat(slow, quick)
			var calls sync.WaitGroup
			send := func(jobs []job, got []recording) {
				for i, j := range jobs {
					calls.Go(func() { got[i] = record(j) })
				}
			}
			awaitOpen := func(node, metric string, n int) {
				harness.Eventually(t, "the calls to be open", func() bool { return c.Metric(node, metric) >= float64(n) })
			}
			got, want := make([]recording, len(jobs)), make([]recording, len(jobs))
			c.Pause("gateway-1")
			time.Sleep(time.Second) // The tap gives no sign that it has found it quiet.
			send(slow, got)
			awaitOpen("gateway-0", "gateway_running_exchanges", len(slow))
			c.Chat(1) // The streams get some text meanwhile.
			c.Pause("gateway-0")
			send(quick, got[len(slow):])
			awaitOpen("tap-0", "tap_open_exchanges", len(jobs))
			c.Resume("gateway-1")
			c.WaitReady("gateway-1")
			time.Sleep(time.Second / 2)
			strike(c)
			calls.Wait()
			send(jobs, want)
			calls.Wait()
			if n := c.Metric("tap-0", "tap_resumed_total"); n < float64(len(jobs)) {
				t.Errorf("%v calls of %d were resumed", n, len(jobs))
			}

			for i, j := range jobs {
				text, events := shapeOf(got[i])
				wantText, wantEvents := shapeOf(want[i])
				if !slices.Equal(events, wantEvents) || text != wantText && strings.Contains(j.Body, "steady") {
					t.Errorf("%v:\ngot %q, %q\nwant %q, %q", j, text, events, wantText, wantEvents)
				}
				jobs[i].URL = serve(t, got[i].ServeHTTP) + strings.TrimPrefix(j.URL, c.Links[0])
			}
			var saved []*receipt.Exchange
			withEachChecker(t, func(t *testing.T, run checker) {
				for i, o := range run(t, user, jobs...) {
					if o.Failure != "" || o.Exchange == nil {
						t.Fatalf("%v: %+v", jobs[i], o)
					}
					saved = append(saved, o.Exchange)
				}
			})
			c.WantClean()
			waitForAll(t, "sealed", user, writeLines(t, saved...))
			harness.Eventually(t, "the tap to let go of the prompts", func() bool {
				return c.Metric("tap-0", "tap_kept_request_bytes") == 0
			})
		})
	}
}
