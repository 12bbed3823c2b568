package coverage

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// Probes come fast and are answered slowly, so that every crash breaks several.
func TestAGatewaysCrashesLeaveCoverageHolding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--gateways=1", "--vaults=3", "--epoch=5s", "--samples=2", "--pace=4", "--policy=probe=200ms")
		for range 3 {
			time.Sleep(4 * time.Second)
			c.Restart("gateway-0")
		}
		time.Sleep(8 * time.Second)
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
		if strings.Contains(c.Log("checker"), "broke off") {
			t.Error("a probe got text with no receipt")
		}
	})
}

// Many probes have waited or streamed for over ten seconds when the fault comes.
func TestOneFaultDuringSlowProbesLeavesCoverageHolding(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	for _, name := range []string{"tap-0", "gateway-0"} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--gateways=1", "--vaults=3", "--epoch=10s", "--samples=2", "--pace=0.5", "--policy=probe=200ms")
				time.Sleep(25 * time.Second)
				c.Restart(name)
				time.Sleep(20 * time.Second)
				if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// startWithProbes starts a cluster whose checkers probe with streams of so many tokens, at eight a second.
func startWithProbes(t *testing.T, tokens int, flags ...string) *bubble.Cluster {
	templates := filepath.Join(t.TempDir(), "probes")
	if err := os.WriteFile(templates, []byte(`{"body":`+bubble.Request("Hello", tokens, true)+"}"), 0o600); err != nil {
		t.Fatal(err)
	}
	c := bubble.Start(t, append(flags, "--vaults=3", "--epoch=10s", "--samples=2", "--pace=8")...)
	for _, checker := range c.Names("checker") {
		c.RestartWith(checker, "--probes="+templates)
	}
	return c
}

// A tap that is killed can give no last receipt.
func TestATapsCrashDuringLongProbesLeavesCoverageHolding(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	overBoth(t, func(t *testing.T, https string) {
		c := startWithProbes(t, 200, "--policy=probe=1s", https)
		time.Sleep(27 * time.Second)
		c.Restart("tap-0")
		time.Sleep(8 * time.Second)
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
	})
}

func TestAFaultDuringProbesThatOutlastTheGapBudgetLeavesCoverageHolding(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	overBoth(t, func(t *testing.T, https string) {
		c := startWithProbes(t, 200, "--policy=probe=1s", "--policy=gap_budget=10s", https)
		time.Sleep(40 * time.Second)
		c.Restart("tap-0")
		time.Sleep(8 * time.Second)
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
	})
}

// The streams' connections stay open, and silent, for longer than a probe waits for text with no proof.
func TestATapThatHangsDuringYoungProbesLeavesCoverageHolding(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	for name, mend := range map[string]func(*bubble.Cluster, ...string){"restarted": (*bubble.Cluster).Restart, "woken": (*bubble.Cluster).Resume} {
		t.Run(name, func(t *testing.T) {
			overBoth(t, func(t *testing.T, https string) {
				c := startWithProbes(t, 40, "--policy=probe=1s", "--policy=gap_budget=1m", https)
				time.Sleep(8 * time.Second)
				c.Pause("tap-0")
				time.Sleep(21 * time.Second)
				mend(c, "tap-0")
				time.Sleep(8 * time.Second)
				if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// A front begins its own streams just before the tap is killed. It goes on with them only once they have long been silent.
func TestABypassCannotPassForATapThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const front = "127.0.0.1:9999"
		c := startWithProbes(t, 1, "--policy=probe=200ms")
		waitCoverage(t, c, standing.Holds, "")
		listener, err := c.Machine("front").Listen(front)
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			for _, part := range []string{`data: {"id":"chatcmpl-`, "more"} {
				io.WriteString(w, part)
				http.NewResponseController(w).Flush()
				if part != "more" {
					sleep.For(r.Context(), 21*time.Second)
				}
			}
			panic(http.ErrAbortHandler)
		})}
		defer server.Close()
		go server.Serve(listener)
		undo := c.Redirect(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), front)
		time.Sleep(4 * time.Second)
		undo()
		c.Restart("tap-0")
		time.Sleep(21 * time.Second)
		waitCoverage(t, c, standing.Unconfirmed, "with no valid receipt")
	})
}

func TestAStreamThatAFaultEndsHasAReceiptForItsText(t *testing.T) {
	for name, flags := range map[string][]string{"at once": nil, "on a schedule": {"--release-tick=100ms"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, append(flags, "--gateways=1", "--vaults=3", "--epoch=5s", "--samples=2", "--pace=20")...)
				var releases []wire.Release
				for name, fault := range map[string]func(){
					"a gateway's crash":       func() { c.Restart("gateway-0") },
					"a pause of the replicas": func() { c.Pause("replica"); time.Sleep(31 * time.Second); c.Resume("replica") },
					"a tap's clean stop":      func() { c.Stop("tap-0"); c.Restart("tap-0") },
				} {
					c.WaitAnswer("tap-0", bubble.Request("Hello", 1, false))
					var streams sync.WaitGroup
					var mu sync.Mutex
					for _, request := range []string{bubble.Request("Hello", 900, true), `{"model":"nano","input":"Hello","stream":true,"max_output_tokens":900,"ignore_eos":true}`} {
						streams.Go(func() {
							response, err := c.HTTP.Post(c.Node("tap-0").Public+openaiclient.PathOf([]byte(request)), "application/json", strings.NewReader(request))
							if err != nil {
								t.Error(err)
								return
							}
							defer response.Body.Close()
							body, _ := io.ReadAll(response.Body)
							answer, err := openaiclient.ReadAnswer(body)
							if err != nil || len(answer.Text) == 0 || answer.Done || answer.ErrorCode != "unavailable" {
								t.Errorf("after %s, a stream is not text and then an error: %v\n%s", name, err, body[max(0, len(body)-500):])
								return
							}
							r, err := bodies.NewVerifier(c.Accord()).CheckBodies([]byte(request), body, answer.Receipt)
							if err != nil || r.Finish.Complete() {
								t.Errorf("after %s, a stream's receipt is %+v: %v", name, r, err)
								return
							}
							mu.Lock()
							defer mu.Unlock()
							releases = append(releases, r.Release)
						})
					}
					time.Sleep(time.Second)
					fault()
					streams.Wait()
				}
				c.WaitSealed(c.Progress().Sealed + 2)
				statuses, err := c.Ledger().Releases(t.Context(), releases)
				if err != nil {
					t.Fatal(err)
				}
				for _, s := range statuses {
					if s.State != ledger.Sealed {
						t.Errorf("a receipt is %s", s.State)
					}
				}
			})
		})
	}
}
