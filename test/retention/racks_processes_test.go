package retention

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A timedAnswer is an answer, with the longest time for which its client got nothing.
type timedAnswer struct {
	harness.Answer
	sent, last time.Time
	gap        time.Duration
}

func (a *timedAnswer) Write(b []byte) (int, error) {
	a.gap, a.last = max(a.gap, time.Since(a.last)), time.Now()
	return len(b), nil
}

func (a *timedAnswer) ended() bool { return bytes.HasSuffix(a.Response, []byte("data: [DONE]\n\n")) }

// startStreams begins twenty of chatsAndAgents' streams a second. The result stops that, and waits for their ends.
func (c processes) startStreams() (stop func() []*timedAnswer) {
	var answers []*timedAnswer
	var open sync.WaitGroup
	stopped := make(chan struct{})
	open.Go(func() {
		for n := 0; ; n++ {
			select {
			case <-stopped:
				return
			case <-time.After(50 * time.Millisecond):
			}
			url, body := c.Links[n/4%len(c.Links)]+"/v1/chat/completions", chatsAndAgents.Body(n)
			request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+bubble.AgentsKey)
			request.Header.Set("Content-Type", "application/json")
			a := &timedAnswer{sent: time.Now(), last: time.Now()}
			answers = append(answers, a)
			open.Go(func() {
				if response, err := (&http.Client{Timeout: time.Minute}).Do(request); err == nil {
					defer response.Body.Close()
					response.Body = io.NopCloser(io.TeeReader(response.Body, a))
					a.Answer = harness.ReadAnswer(body, response)
				}
			})
		}
	})
	return sync.OnceValue(func() []*timedAnswer {
		close(stopped)
		open.Wait()
		return answers
	})
}

// Rack 2 has no gateway, so no stream may be cut.
func TestRealProcessesBearTheLossOfARack(t *testing.T) {
	longtest.Only(t)
	for name, vaults := range map[string]int{"killed": 9, "silent": 9, "silent of 18": 18} {
		t.Run(name, func(t *testing.T) {
			c := startProcesses(t, "--racks=3", fmt.Sprint("--vaults=", vaults), "--taps=2", "--pace=50", "--epoch=5s")
			var rack []string
			for _, n := range c.Nodes() {
				if n.Rack == 2.0 {
					rack = append(rack, n.Name)
				}
			}
			awaitStatus := func(want string) {
				harness.Eventually(t, want, func() bool { return strings.Contains(c.Run("status").Stdout, want) })
			}
			stop := c.startStreams()
			defer stop()
			time.Sleep(3 * time.Second)
			if name != "killed" {
				c.Pause(rack...)
				time.Sleep(10 * time.Second)
			}
			c.Wipe(rack...)
			awaitStatus("it can bear the loss of 1 more")
			c.Wipe(vault(0))
			c.WantClean()
			c.Restart(append(rack, vault(0))...)
			awaitStatus("it can bear the loss of 4 more")
			var all []harness.Answer
			var worst time.Duration
			for _, a := range stop() {
				if !a.ended() || a.gap > time.Second {
					t.Errorf("a stream got %d, waited %v, and ended is %t", a.Status, a.gap, a.ended())
				}
				all, worst = append(all, a.Answer), max(worst, a.gap)
			}
			t.Logf("%d streams waited at most %v: %+v", len(all), worst, c.WantClean())
			c.WantSealed(all...)
		})
	}
}

func TestRealProcessesKeepStreamsWhileVaultsAreTooFew(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t, "--taps=2", "--pace=50", "--epoch=10s")
	stop := c.startStreams()
	defer stop()
	time.Sleep(3 * time.Second)
	began := time.Now()
	c.Pause(vault(0), vault(1), vault(2))
	time.Sleep(20 * time.Second)
	c.Resume(vault(0), vault(1), vault(2))
	var served []harness.Answer
	var lastHeld time.Duration
	for _, a := range stop() {
		sent := a.sent.Sub(began)
		if a.ended() {
			served = append(served, a.Answer)
		} else if sent < 0 || a.Status != http.StatusServiceUnavailable {
			t.Errorf("a stream that began at %v was cut", sent)
		}
		if a.gap > time.Second {
			lastHeld = sent
		}
	}
	if lastHeld > 2*time.Second {
		t.Error("requests were not refused at once")
	}
	t.Logf("%d streams, of which the last to wait was sent at %v: %+v", len(served), lastHeld, c.WantClean())
	c.WantSealed(served...)
}

// The reserves are of epochs from before and during the first loss. The older need refilled shards.
func TestRealProcessesOpenHeldEpochsAfterTwoRacksWereLostInTurn(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t, "--racks=3", "--taps=1", "--pace=50", "--epoch=6s", "--samples=6", "--policy=hold=12")
	racks := map[string][]string{}
	for _, n := range c.Nodes("vault") {
		racks[fmt.Sprint(n.Rack)] = append(racks[fmt.Sprint(n.Rack)], n.Name)
	}
	stop := c.startStreams()
	defer stop()
	time.Sleep(7 * time.Second)
	c.Wipe(racks["2"]...)
	time.Sleep(7 * time.Second)
	stop()
	before := c.WantClean()
	c.Restart(racks["2"]...)
	harness.Eventually(t, "the rack to refill", func() bool {
		return strings.Contains(c.Run("status").Stdout, "it can bear the loss of 4 more")
	})
	c.Wipe(racks["1"]...)
	c.Must("follow-up", "--link=tap-0", "--all")
	if after := c.WantClean(); after.Challenges < before.Challenges+200 {
		t.Errorf("too few samples were opened: %+v, and then %+v", before, after)
	}
}
