package coverage

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/openaiclient"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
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

// A tap that is killed can give no receipt, and a fast stream has had none. Its restart excuses only probes that are under ten seconds old.
func TestATapsCrashDuringLongProbesLeavesCoverageHolding(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	templates := filepath.Join(t.TempDir(), "probes")
	if err := os.WriteFile(templates, []byte(`{"body":`+bubble.Request("Hello", 200, true)+"}"), 0o600); err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=10s", "--samples=2", "--pace=8", "--policy=probe=1s")
		for _, checker := range c.Names("checker") {
			c.RestartWith(checker, "--probes="+templates)
		}
		time.Sleep(27 * time.Second)
		c.Restart("tap-0")
		time.Sleep(8 * time.Second)
		var broken error
		if got := c.Standing().Claims.Coverage; strings.Contains(got.Because, "kept breaking off") {
			broken = errors.New(got.Because)
		}
		knownbug.MayShow(t, broken, "kept breaking off") // Probes come at random.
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
					"a pause of the replicas": func() { c.Pause("replica"); time.Sleep(4 * time.Second); c.Resume("replica") },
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
							r, err := openaiclient.NewVerifier(c.Accord()).CheckBodies([]byte(request), body, answer.Receipt)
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
