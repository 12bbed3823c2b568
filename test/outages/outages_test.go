package outages

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const outage = 20 * time.Second

// stream reads a stream line by line, as fast as 2,000 tokens a second, and checks the receipt if it ends properly.
func stream(t *testing.T, c *bubble.Cluster, tokens int, receipts string, each func(line string)) (whole bool) {
	body := bubble.Request("Hello", tokens, true)
	request, _ := http.NewRequest(http.MethodPost, c.Node("tap-0").Public+openai.CompletionsPath, strings.NewReader(body))
	request.Header.Set(openai.ReceiptsHeader, receipts)
	transport := c.HTTP.Transport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Error(err)
		return false
	}
	defer response.Body.Close()
	var all []byte
	var receipt string
	for lines, heard := bufio.NewScanner(response.Body), time.Now(); lines.Scan(); heard = time.Now() {
		if silence := time.Since(heard); silence > 18*time.Second {
			t.Errorf("a stream of %d tokens was silent for %v", tokens, silence)
		}
		if text, ok := strings.CutPrefix(lines.Text(), openai.ReceiptComment); ok {
			receipt = text
		}
		each(lines.Text())
		all = append(append(all, lines.Bytes()...), '\n')
		time.Sleep(125 * time.Microsecond)
	}
	if _, err := bodies.NewVerifier(c.Accord()).CheckBodies([]byte(body), all, receipt); err != nil {
		t.Errorf("a stream of %d tokens: %v", tokens, err)
	}
	return bytes.HasSuffix(all, []byte("data: [DONE]\n\n"))
}

func TestAnOutageOfTwentySecondsCutsNoAnswer(t *testing.T) {
	two, vaults := []string{"replica-0", "replica-1"}, []string{"vault-0", "vault-1"}
	strike := func(do, undo func(*bubble.Cluster, ...string), names ...string) func(*bubble.Cluster) func() {
		return func(c *bubble.Cluster) func() {
			do(c, names...)
			return func() { undo(c, names...) }
		}
	}
	type cluster = bubble.Cluster
	for name, test := range map[string]struct {
		fault func(*cluster) (mend func())
		flag  string
		long  bool
	}{
		"two replicas are paused":  {strike((*cluster).Pause, (*cluster).Resume, two...), "--https", false},
		"under a schedule":         {strike((*cluster).Pause, (*cluster).Resume, two...), "--release-tick=100ms", false},
		"two replicas are killed":  {strike((*cluster).Kill, (*cluster).Restart, two...), "--https=false", true},
		"two replicas are stopped": {strike((*cluster).Stop, (*cluster).Restart, two...), "--https", true},
		"every replica is paused":  {strike((*cluster).Pause, (*cluster).Resume, "replica"), "--https", true},
		"every replica crashes":    {strike((*cluster).Crash, (*cluster).Restart, "replica"), "--https", true},
		"two replicas are cut off": {func(c *cluster) func() { return c.Isolate(two...) }, "--https", true},
		"two vaults are paused":    {strike((*cluster).Pause, (*cluster).Resume, vaults...), "--https", true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.long {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, test.flag, "--vaults=3", "--epoch=5s", "--samples=4", "--pace=50")
				c.WaitAnswer("tap-0", bubble.Request("Hello", 1, false))
				var answers sync.WaitGroup
				struck := time.Now().Add(time.Second)
				wantNoText := func(line string) {
					if since := time.Since(struck); strings.HasPrefix(line, "data:") && since > 2*time.Second && since < outage {
						t.Errorf("%v into the outage, a client got %s", since, line)
					}
				}
				for tokens, receipts := range map[int]string{75: "", 1200: "", 1201: openai.EveryRelease} {
					answers.Go(func() {
						if !stream(t, c, tokens, receipts, wantNoText) {
							t.Errorf("a stream of %d tokens was cut", tokens)
						}
					})
				}
				answers.Go(func() {
					if a := c.Post("tap-0", bubble.Request("Hello", 200, false)); !a.Whole() {
						t.Errorf("an unstreamed answer has the status %d", a.Status)
					}
				})
				time.Sleep(time.Until(struck))
				mend := test.fault(c)
				time.Sleep(2500 * time.Millisecond)
				for time.Since(struck) < outage {
					a := c.Post("tap-0", bubble.Request("Hello", 5, true))
					if took := a.Ended.Sub(a.Sent); a.Status != http.StatusServiceUnavailable || took > 200*time.Millisecond {
						t.Errorf("a new request got the status %d, after %v", a.Status, took)
					}
					time.Sleep(500 * time.Millisecond)
				}
				if frames := c.Metric("tap-0", "tap_committing_frames"); frames > 256 {
					t.Errorf("the tap holds %v frames", frames)
				}
				mend()
				answers.Wait()
				c.WantClean()
				for _, f := range c.Findings() {
					if f.Subject != "replicas" { // Their seal may well be overdue.
						t.Errorf("%s about %s: %s", f.Cause, f.Subject, f.Detail())
					}
				}
				if log := c.Log("checker"); strings.Contains(log, "broke off") || strings.Contains(log, "is not the tap's") {
					t.Error("a probe gave up on an answer that was waiting")
				}
			})
		})
	}
}

// No request and no probe shows these gateways that the vaults have hung, or that they are back.
func TestAnIdleLinkRefusesAtOnceWhileTooManyVaultsHang(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5m", "--policy=probe=1000h")
		body := bubble.Request("Hello", 1, false)
		c.WaitAnswer("tap-0", body)
		c.Pause("vault-0", "vault-1")
		time.Sleep(2500 * time.Millisecond)
		a := c.Post("tap-0", body)
		if took := a.Ended.Sub(a.Sent); a.Status != http.StatusServiceUnavailable || took > 200*time.Millisecond {
			t.Errorf("a new request got the status %d, after %v", a.Status, took)
		}
		c.Resume("vault-0", "vault-1")
		time.Sleep(500 * time.Millisecond)
		if a := c.Post("tap-0", body); !a.Whole() {
			t.Errorf("with the vaults back, a request got the status %d", a.Status)
		}
	})
}

func TestAnswersDoNotWaitForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--pace=50")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 1, false))
		began := time.Now()
		time.AfterFunc(time.Second, func() { c.Kill("replica") })
		if whole := stream(t, c, 200, "", func(string) {}); whole || time.Since(began) > 32*time.Second {
			t.Errorf("after %v, the stream is whole: %v", time.Since(began), whole)
		}
	})
}
