package link

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// largeCall returns the path and body of a random unstreamed request whose answer may be divided.
func largeCall(random *rand.Rand) (path, body string) {
	oneOf := func(these ...string) string { return these[random.IntN(len(these))] }
	model, n := oneOf("nano", "steady"), 1+random.IntN(8)
	sizes := fmt.Sprintf(`"model":%q,"n":%d,"max_tokens":%d,"ignore_eos":true`, model, n, (300+random.IntN(1200))/n)
	switch random.IntN(5) {
	case 0:
		return "/v1/embeddings", fmt.Sprintf(`{"model":%q,"input":[%s"b"]}`, model, strings.Repeat(`"a",`, 20*n))
	case 1:
		return "/v1/completions", fmt.Sprintf(`{%s,"prompt":["hi","ho"],"logprobs":5,"echo":%s}`, sizes, oneOf("true", "false"))
	}
	return "/v1/chat/completions", fmt.Sprintf(`{%s,%s"messages":[{"role":"user","content":"hi"}],`+
		`"logprobs":true,"top_logprobs":20}`, sizes, oneOf("", `"stop":["qu"],`, `"seed":1,`))
}

func TestDividedAnswersKeepToTheProtocolThroughHangUpsSlowVaultsAndALostGateway(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { mixDividedAnswers(t, seed) })
		})
	}
}

func mixDividedAnswers(t *testing.T, seed uint64) {
	flags := []string{"--vaults=3", "--models=nano,steady", "--pace=2000", "--policy=probe=1000h", "--samples=10"}
	if seed%4 == 3 {
		flags = append(flags, "--release-tick=50ms")
	}
	c, random := bubble.Start(t, flags...), rand.New(rand.NewPCG(seed, 0))
	c.Chat(1)
	c.SlowDisk(time.Duration(seed%3)*15*time.Millisecond, "vault")
	within := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	var clients sync.WaitGroup
	for i := range 24 {
		path, body := largeCall(random)
		patience, leaves := time.Minute, i%3 == 0
		if leaves {
			patience = within(time.Second)
		}
		clients.Go(func() {
			ctx, leave := context.WithTimeout(t.Context(), patience)
			defer leave()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.Node("tap-0").Public+path, strings.NewReader(body))
			response, err := c.HTTP.Do(request)
			if err == nil {
				defer response.Body.Close()
			}
			if !leaves && (err != nil || response.StatusCode != http.StatusOK) {
				t.Errorf("%.200s got %v, and %v", body, response, err)
			}
		})
		time.Sleep(within(60 * time.Millisecond))
	}
	c.Kill("gateway-0")
	clients.Wait()
	for _, line := range regexp.MustCompile(`"connection ended".*`).FindAllString(c.Log("tap-0"), -1) {
		if !strings.Contains(line, "the gateway is gone") {
			t.Error(line)
		}
	}
	c.WantClean()
}
