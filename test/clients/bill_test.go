package clients

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

// A bill has the tokens of a prompt and of its answer.
type bill struct{ prompt, completion int }

// lastMatch returns the first group of a pattern's last match.
func lastMatch(pattern, text string) (group string) {
	for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		group = m[1]
	}
	return group
}

// billOf returns what a request costs, and fails the test unless its answer, the meter and its receipt agree on that.
func billOf(t *testing.T, c *bubble.Cluster, api, members string) bill {
	body := strings.NewReader(`{"model":"steady",` + members + "}")
	request := must(http.NewRequest(http.MethodPost, c.Node("tap-0").Public+"/v1/"+api, body))
	request.Header.Set("Tapseal-Usage", "running")
	response := must(c.HTTP.Do(request))
	defer response.Body.Close()
	text := fmt.Sprintf("tapseal-usage %s\ntapseal-receipt %s\n%s",
		response.Header.Get("Tapseal-Usage"), response.Header.Get("Tapseal-Receipt"), must(io.ReadAll(response.Body)))
	count := func(pattern string) int { n, _ := strconv.Atoi(lastMatch(pattern, text)); return n }
	stated := bill{count(`"(?:prompt|input)_tokens":(\d+)`), count(`"(?:completion|output)_tokens":(\d+)`)}
	stated.prompt += count(`"cache_read_input_tokens":(\d+)`)
	if api == "rerank" {
		stated.prompt = count(`"total_tokens":(\d+)`)
	}
	var metered bill
	for _, m := range regexp.MustCompile(`tapseal-usage \w+ (\d+) (\d+)`).FindAllStringSubmatch(text, -1) {
		soFar := bill{must(strconv.Atoi(m[1])), must(strconv.Atoi(m[2]))} // for a client that hangs up here
		if soFar.prompt < max(metered.prompt, 1) || soFar.completion < metered.completion {
			t.Errorf("%s with %s: the meter goes from %v to %v", api, members, metered, soFar)
		}
		metered = soFar
	}
	r, err := evidence.ParseReceipt(lastMatch(`tapseal-receipt (\S+)`, text))
	if err != nil {
		t.Fatalf("%s with %s gives %.300s: %v", api, members, text, err)
	}
	if signed := (bill{int(r.Usage.Prompt), int(r.Usage.Completion)}); stated != signed || metered != signed || signed.prompt == 0 {
		t.Errorf("%s with %s: the answer says %v, the meter %v and the receipt %v", api, members, stated, metered, signed)
	}
	return stated
}

func TestInEveryAPITheAnswerTheMeterAndTheReceiptAgree(t *testing.T) {
	const chat = `"temperature":0,"max_tokens":12,"messages":[{"role":"user","content":"Tell me about river."}]`
	const completion = `"temperature":0,"max_tokens":12,"prompt":`
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=2", "--vaults=3", "--models=nano,steady", "--pace=40")
		c.WaitAnswer("tap-0", `{"model":"steady",`+chat+"}")
		billOf(t, c, "embeddings", `"input":["A river","A stone"]`)
		billOf(t, c, "rerank", `"query":"water","documents":["A river","A stone"]`)
		for _, r := range [][2]string{
			{"chat/completions", chat},
			{"chat/completions", chat + `,"n":3,"logprobs":true,"top_logprobs":5`},
			{"completions", completion + `["A river","A stone wall"],"n":2`},
			{"completions", completion + `"A river","echo":true,"logprobs":2`},
			{"messages", chat},
			{"responses", `"temperature":0,"max_output_tokens":12,"input":"Tell me about river."`},
		} {
			api, streamed := r[0], r[1]+`,"stream":true`
			if strings.HasSuffix(api, "completions") {
				streamed += `,"stream_options":{"include_usage":true}`
			}
			whole, stream, before := billOf(t, c, api, r[1]), billOf(t, c, api, streamed), c.Metric("tap-0", "tap_resumed_total")
			lost := make(chan string, 1)
			time.AfterFunc(110*time.Millisecond, func() {
				gateway := "gateway-0"
				if c.Metric(gateway, "gateway_running_exchanges") == 0 {
					gateway = "gateway-1"
				}
				c.Kill(gateway)
				lost <- gateway
			})
			resumed := billOf(t, c, api, streamed)
			if whole != stream || whole != resumed || c.Metric("tap-0", "tap_resumed_total") == before {
				t.Errorf("%s costs %v, as a stream %v, and once resumed %v", r, whole, stream, resumed)
			}
			c.Restart(<-lost)
			c.WaitReady("gateway")
			time.Sleep(2 * time.Second)
		}
	})
}
