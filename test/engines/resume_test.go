package engines

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// streamThrough reads a stream, and causes a fault once so many bytes of text have come. It also returns the longest
// wait for text after that.
func streamThrough(t *testing.T, link, body string, after int, fault func()) (_ harness.Answer, pause time.Duration) {
	t.Helper()
	client := http.Client{Timeout: harness.Timeout}
	response, err := client.Post(link+"/v1/chat/completions", "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var all bytes.Buffer
	var read openaiclient.Answer
	var last time.Time
	for lines := bufio.NewScanner(io.TeeReader(response.Body, &all)); lines.Scan(); {
		had := len(read.Text)
		if err := read.ReadLine(lines.Bytes()); err != nil {
			t.Fatalf("%v: %s", err, lines.Bytes())
		}
		if had < after && len(read.Text) >= after {
			last = time.Now()
			fault()
		} else if had >= after && len(read.Text) > had {
			pause, last = max(pause, time.Since(last)), time.Now()
		}
	}
	response.Body = io.NopCloser(&all)
	return harness.ReadAnswer(body, response), pause
}

func TestAStreamOutlivesItsEngineOrItsGateway(t *testing.T) {
	longtest.Only(t)
	c := newCluster(t)
	roomy := enginetest.Config{Slots: 2, Context: 4096}
	first, second := startBoth(t, roomy, roomy)
	c.Up(engineFlags(first, enginetest.Start(t, roomy), "--engine="+name+"="+second.URL,
		"--gateways=2", "--epoch=10s", "--samples=4")...)
	body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"Tell me about river."}],"max_tokens":1500,`+
		`"seed":1,"temperature":0.5,"top_p":0.9,"ignore_eos":true,"stream":true,`+
		`"stream_options":{"include_usage":true}}`, name)
	waitInService(t, c, 2)
	answers := []harness.Answer{harness.Post(c.Links[0], body)}
	want, err := openaiclient.ReadAnswer(answers[0].Response)
	if err != nil || !want.Done {
		t.Fatalf("%v: %s", err, answers[0].Response)
	}

	for _, after := range []int{len(want.Text) / 50, len(want.Text) / 2} {
		through := func(what string, fault func(), node, metric string) {
			before := c.Metric(node, metric)
			answer, pause := streamThrough(t, c.Links[0], body, after, fault)
			got, err := openaiclient.ReadAnswer(answer.Response)
			if err != nil || !got.Done || !bytes.Equal(got.Text, want.Text) || got.Usage != want.Usage {
				t.Fatalf("without its %s: %v, %s", what, err, answer.Response[max(0, len(answer.Response)-500):])
			}
			harness.Eventually(t, "a resumption to be counted", func() bool { return c.Metric(node, metric) > before })
			t.Logf("its %s was killed after %d bytes of %d, and it paused for %v", what, after, len(want.Text), pause)
			answers = append(answers, answer)
		}
		victim := first
		through("engine", func() {
			if _, slots := harness.Get(second.URL + "/slots"); busyWithIt.MatchString(slots) {
				victim = second
			}
			victim.Kill()
		}, "gateway-0", "gateway_resumed_total")
		victim.Restart(roomy)
		waitInService(t, c, 2)

		through("gateway", func() { c.Kill("gateway-0") }, "tap-0", "tap_resumed_total")
		c.Restart("gateway-0")
		c.WaitReady("gateway-0")
		waitInService(t, c, 2)
	}
	wantNobodyAccused(t, c)
	c.WantSealed(answers...)
}

// busyWithIt matches the slots of a llama-server that is giving the long answer.
var busyWithIt = regexp.MustCompile(`"is_processing":true[^{]*\{[^{]*"max_tokens":1500`)
