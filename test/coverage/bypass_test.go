package coverage

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const (
	bareAnswer = `{"choices":[{"message":{"content":"hello"}}]}`
	bareChunk  = `data: {"choices":[{"delta":{"content":"hello"}}]}` + "\n\n"
)

// serveAround kills tap-0, and has a handler answer at its address for some time. Requests that have come by then are still answered.
func serveAround(t *testing.T, c *bubble.Cluster, length time.Duration, respond http.HandlerFunc) {
	c.Kill("tap-0")
	listener, err := c.Machine("bypass").Listen(strings.TrimPrefix(c.Node("tap-0").Public, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // so that the server notices if the client hangs up
		r.Body = io.NopCloser(bytes.NewReader(body))
		respond(w, r)
	})}
	t.Cleanup(func() { server.Close() })
	go server.Serve(listener)
	time.Sleep(length)
	listener.Close()
	c.Restart("tap-0")
}

func TestABypassCannotHideInTheFormOfItsAnswers(t *testing.T) {
	var probes, requests atomic.Int64
	var held atomic.Bool
	for name, c := range map[string]struct {
		want    standing.ClaimState
		outage  bool // the gap may be called one, since nothing had been seen when it ended
		respond http.HandlerFunc
	}{
		"streams with no end": {standing.Unconfirmed, false, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, bareChunk) }},
		"a reset after the first bytes": {standing.Unconfirmed, false, func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, "data: hello")
			http.NewResponseController(w).Flush()
			time.Sleep(100 * time.Millisecond)
			panic(http.ErrAbortHandler)
		}},
		"answers that are padded for ever": {standing.Violated, true, func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); !bytes.Contains(body, []byte(`"stream":true`)) {
				return
			}
			w.Header().Set("Tapseal-Receipt", "junk")
			io.WriteString(w, bareChunk+"data: [DONE]\n\n")
			for http.NewResponseController(w).Flush() == nil && sleep.For(r.Context(), time.Second) {
				io.WriteString(w, ": wait\n\n")
			}
		}},
		"one stream that is held until the tap is back": {standing.Unconfirmed, true, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if requests.Add(1) > 100 && strings.Contains(string(body), `"stream":true`) && !held.Swap(true) { // in the middle of the gap
				io.WriteString(w, `data: {"id":"chatcmpl-`)
				http.NewResponseController(w).Flush()
				time.Sleep(6 * time.Second)
				panic(http.ErrAbortHandler)
			}
		}},
		"slow answers": {standing.Violated, true, func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(14 * time.Second)
			io.WriteString(w, bareAnswer)
		}},
		"one slow answer": {standing.Unconfirmed, true, func(w http.ResponseWriter, _ *http.Request) {
			if probes.Add(1) == 1 {
				time.Sleep(14 * time.Second)
				io.WriteString(w, bareAnswer)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=5", "--policy=probe=500ms")
				waitCoverage(t, cluster, standing.Holds, "")
				serveAround(t, cluster, 6*time.Second, c.respond)
				time.Sleep(16 * time.Second)
				if got := cluster.Standing().Claims.Coverage; got.State != c.want || c.want == standing.Unconfirmed && !strings.Contains(got.Because, "the word of checker-") {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
				if !c.outage && slices.ContainsFunc(cluster.Findings(), func(f *evidence.Finding) bool { return f.Cause == evidence.TapReturned }) {
					t.Error("the gap is called an outage")
				}
			})
		})
	}
}

// Probes come fast and are answered slowly, so that every crash breaks some.
func TestAnswersThatATapsCrashesBreakRaiseNoDoubt(t *testing.T) {
	overBoth(t, func(t *testing.T, https string) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=5", "--pace=4", "--policy=probe=200ms",
			https)
		for range 4 {
			time.Sleep(8 * time.Second)
			c.Restart("tap-0")
		}
		time.Sleep(8 * time.Second)
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
		if c.Metric("checker-0", `checker_probes_total{found="interrupted"}`) == 0 {
			t.Error("no answer was broken")
		}
	})
}

// The key may have been stolen since, so the receipt cannot convict. But it may be true, so it cannot be ignored.
func TestAMissingReceiptStillCountsOnceItsKeyIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=5")
		hidden, err := evidence.ParseReceipt(c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)).Receipt)
		if err != nil {
			t.Fatal(err)
		}
		hidden.Release.Root[0] ^= 1
		c.As("tap-0").Sign(&hidden.Release)
		forged := wire.Release{Lane: wire.LaneID{Tap: "tap-0", Number: 2}, Pieces: 1} // of the new key's lane
		c.As("tap-0").Sign(&forged)
		c.WaitClosed(c.Amend(c.NewKey("tap-0")) + 2)
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))

		console, err := receipt.NewConsole(c.Node("office-0").Public, c.HTTP)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := console.Complain(t.Context(), &forged); err == nil || !strings.Contains(err.Error(), "proves nothing") {
			t.Errorf("a complaint about another key's lane gives %v", err)
		}
		if status, err := console.Complain(t.Context(), &hidden.Release); err != nil || status.State != receipt.Missing {
			t.Fatalf("the complaint gives %q, %v", status.State, err)
		}
		waitCoverage(t, c, standing.Unconfirmed, "A receipt from tap-0 is not in the record")
	})
}

func TestAProbeWaitsForAnHonestAnswerThatKeepsGrowing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=10s", "--samples=2", "--pace=0.4", "--policy=probe=500ms")
		time.Sleep(25 * time.Second)
		for range 10 { // The longest answers take 40 s.
			time.Sleep(2 * time.Second)
			if got := c.Standing().Claims.Coverage; strings.Contains(got.Because, "Probes failed") {
				t.Fatalf("coverage is %s: %s", got.State, got.Because)
			}
		}
		waitCoverage(t, c, standing.Holds, "")
		if log := c.Log("checker"); strings.Contains(log, "broke off") || strings.Contains(log, "is not the tap's") {
			t.Error("a probe gave up on an honest answer")
		}
		if c.Metric("checker-0", `checker_probes_total{found="receipt"}`) == 0 {
			t.Error("no probe got a receipt")
		}
	})
}

// A link that refuses one form of request must not thereby keep probes from the others.
func TestProbesOfAFailingLinkStillTakeEveryForm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=5", "--policy=probe=250ms")
		var mu sync.Mutex
		forms := map[string]bool{}
		listener, err := c.Machine("front").Listen("127.0.0.1:9999")
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			mu.Lock()
			defer mu.Unlock()
			if time.Since(began) > 2*time.Second {
				forms[fmt.Sprint(r.URL.Path, bytes.Contains(body, []byte(`"stream":true`)))] = true
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		})}
		defer server.Close()
		go server.Serve(listener)
		c.Redirect(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), "127.0.0.1:9999")
		time.Sleep(12 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		if len(forms) < 4 { // Three checkers that each kept to one could have only three.
			t.Errorf("probes took only the forms %v", forms)
		}
	})
}

func TestProbesSpeedUpAsSoonAsAnAmendmentSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=2", "--policy=probe=1000h")
		c.WaitSealed(c.Amend(c.SetPolicy("probe=200ms")))
		time.Sleep(10 * time.Second)
		if c.Metric("checker-0", `checker_probes_total{found="receipt"}`) == 0 {
			t.Error("no probe has been sent")
		}
	})
}

func TestAPastPeriodDoesNotHoldWhileOneOfItsProbesIsWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		answer   string // that the probes get in the end
		checkers []string
		holds    bool
	}{
		"they get output":   {bareAnswer, nil, false},
		"they get none":     {"", nil, true},
		"the checkers stop": {bareAnswer, []string{"checker"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if race := longtest.Race(); c.holds && (race && testing.Short() || !race && c.checkers == nil) {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				cluster := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=500ms")
				waitCoverage(t, cluster, standing.Holds, "")
				answer := make(chan struct{})
				serveAround(t, cluster, 3*time.Second, func(w http.ResponseWriter, r *http.Request) {
					select {
					case <-answer:
						io.WriteString(w, c.answer)
					case <-r.Context().Done():
					}
				})
				time.Sleep(3 * time.Second)
				end := time.Now()
				time.Sleep(12 * time.Second)
				if got := cluster.StandingBetween(time.Time{}, end).Claims.Coverage; got.State != standing.Unconfirmed || !strings.Contains(got.Because, "still waiting") {
					t.Errorf("meanwhile, coverage is %s: %s", got.State, got.Because)
				}
				if c.checkers != nil {
					cluster.Kill(c.checkers...)
				}
				close(answer)
				bubble.Eventually(t, "the wait to end", func() bool {
					time.Sleep(2 * time.Second)
					return !strings.Contains(cluster.StandingBetween(time.Time{}, end).Claims.Coverage.Because, "still waiting")
				})
				if got := cluster.StandingBetween(time.Time{}, end).Claims.Coverage; (got.State == standing.Holds) != c.holds {
					t.Errorf("afterwards, coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// The requests came while the tap was running, so its end would excuse answers that it might have begun.
func TestAnAnswerThatBeginsAfterItsTapHasStoppedIsNotExcused(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=100ms")
		listener, err := c.Machine("front").Listen("127.0.0.1:9999")
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan struct{})
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
				<-answer
				io.WriteString(w, `data: {"id":"chatcmpl-`)
				http.NewResponseController(w).Flush()
				time.Sleep(10 * time.Millisecond)
			}
			panic(http.ErrAbortHandler)
		})}
		defer server.Close()
		go server.Serve(listener)
		undo := c.Redirect(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), "127.0.0.1:9999")
		time.Sleep(2 * time.Second)
		undo()
		c.Kill("tap-0")
		time.Sleep(3 * time.Second)
		close(answer)
		time.Sleep(3 * time.Second)
		c.Restart("tap-0")
		time.Sleep(4 * time.Second)
		if got := c.Standing().Claims.Coverage; !strings.Contains(got.Because, "the word of checker-") {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
	})
}

// Anything may answer at an address that the accord no longer has. But these answers began before that.
func TestABypassIsNotForgottenWhenItsLinkIsThenRetiredOrMoved(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	for name, change := range map[string]func(*bubble.Cluster) bubble.Change{
		"retired": func(c *bubble.Cluster) bubble.Change { return c.Retire("tap-0") },
		"moved":   func(c *bubble.Cluster) bubble.Change { return c.MovePublic("tap-0") },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=2s", "--samples=2", "--policy=probe=1s")
				serveAround(t, c, 3*time.Second, func(w http.ResponseWriter, r *http.Request) {
					if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
						io.WriteString(w, bareChunk)
						http.NewResponseController(w).Flush()
						<-r.Context().Done()
					}
				})
				time.Sleep(2 * time.Second)
				c.Amend(change(c))
				time.Sleep(20 * time.Second)
				if got := c.Standing().Claims.Coverage; !strings.Contains(got.Because, "the word of checker-") {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}

// One tap is dead, and a load balancer sends its clients to another, which crashes in the middle of their answers.
func TestACrashDuringAFailoverLeavesCoverageHolding(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=5s", "--samples=2", "--pace=4", "--policy=probe=2s")
		waitCoverage(t, c, standing.Holds, "")
		c.Kill("tap-0")
		undo := c.Redirect(c.Node("tap-0").Public, c.Node("tap-1").Public)
		time.Sleep(5 * time.Second)
		c.Restart("tap-1")
		time.Sleep(4 * time.Second)
		undo()
		c.Restart("tap-0")
		time.Sleep(4 * time.Second)
		if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
			t.Errorf("coverage is %s: %s", got.State, got.Because)
		}
	})
}

// The link holds its probes while the tap is running, and ends them in a gap.
func TestProbesThatWereHeldUntilAGapCountAsFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=2", "--policy=probe=500ms")
		listener, err := c.Machine("front").Listen("127.0.0.1:9999")
		if err != nil {
			t.Fatal(err)
		}
		end := make(chan struct{})
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			<-end
			panic(http.ErrAbortHandler)
		})}
		defer server.Close()
		go server.Serve(listener)
		waitCoverage(t, c, standing.Holds, "")
		undo := c.Redirect(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), "127.0.0.1:9999")
		time.Sleep(22 * time.Second)
		undo()
		c.Kill("tap-0")
		time.Sleep(3 * time.Second)
		close(end)
		time.Sleep(time.Second)
		c.Restart("tap-0")
		time.Sleep(6 * time.Second)
		if l := c.Standing().Claims.Coverage.Links[0]; l.Probes-l.Receipts < 5 {
			t.Errorf("the link has %+v", l)
		}
	})
}

// The probes are sent before the period. Their answers begin in one of its epochs, and break off in a later one.
func TestAnswersThatBeginAndBreakOffInAPeriodCountInIt(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		const front = "127.0.0.1:9999"
		c := bubble.Start(t, "--vaults=3", "--epoch=4s", "--samples=2", "--policy=probe=200ms")
		listener, err := c.Machine("front").Listen(front)
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan struct{})
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
				<-answer
				io.WriteString(w, `data: {"id":"chatcmpl-`)
				http.NewResponseController(w).Flush()
				time.Sleep(6 * time.Second)
			}
			panic(http.ErrAbortHandler)
		})}
		defer server.Close()
		go server.Serve(listener)
		undo := c.Redirect(c.Node("tap-0").Public, front)
		time.Sleep(4 * time.Second)
		undo()
		time.Sleep(10 * time.Second)
		from := time.Now()
		close(answer)
		time.Sleep(15 * time.Second)

		life, period := c.Standing().Claims.Coverage, c.StandingBetween(from, time.Time{}).Claims.Coverage
		if strings.Contains(life.Because, "kept breaking off") && period.State == standing.Holds {
			t.Error("answers kept breaking off in a period that holds")
		}
	})
}
