package retention

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A keyed engine answers only keys that begin with "valid", and no prompt that begins with "invalid".
type keyed struct{ inference.Engine }

func (e keyed) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	switch {
	case !strings.HasPrefix(x.Headers[link.Authorization], "Bearer valid"):
		emit(&link.Piece{Exchange: x.Number, Finish: wire.Unauthorized})
	case strings.Contains(string(x.Prompt), `"invalid`):
		emit(&link.Piece{Exchange: x.Number, Finish: wire.Rejected})
	default:
		return e.Engine.Start(x, emit)
	}
	return func() {}
}

// startSmallVaults starts a cluster whose vaults hold about 13 MB of text, and prune nothing for an hour.
func startSmallVaults(t *testing.T, flags ...string) *bubble.Cluster {
	return startSmallVaultsWith(t, model.Options{}, flags...)
}

func startSmallVaultsWith(t *testing.T, engine model.Options, flags ...string) *bubble.Cluster {
	c := bubble.New(t, append([]string{"--taps=2", "--gateways=1", "--vaults=3", "--models=steady", "--epoch=1h",
		"--policy=probe=1000h", "--node-flag=vault=--capacity=16000000"}, flags...)...)
	c.Wrap("gateway-0", func(daemon.Role) daemon.Role {
		return func(ctx context.Context, self *node.Self) error {
			standIn := model.NewEngine(engine)
			defer standIn.Close()
			return gateway.Run(ctx, self, gateway.Engines{Requests: keyed{standIn}}, standIn.Capacity())
		}
	})
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	return c
}

func randomText(size int) string {
	b := make([]byte, size*3/4)
	rand.Read(b)
	return base64.StdEncoding.EncodeToString(b)
}

func steady(prompt string) string {
	return strings.Replace(bubble.Request(prompt, 2, false), "nano", "steady", 1)
}

func TestNoOneClientFillsTheVaults(t *testing.T) {
	madeUp := func(i int) string { return fmt.Sprint("made-up-", i) }
	for name, test := range map[string]struct {
		key       func(i int) string
		prefix    string
		size      int
		ownLink   bool    // the other customers of its link are served too
		mostBytes float64 // that a vault may then hold
	}{
		"a stranger":                      {func(int) string { return "wrong" }, "", 400_000, true, 6e6},
		"a stranger with many keys":       {madeUp, "", 400_000, true, 6e6},
		"a stranger with huge prompts":    {madeUp, "", 8_000_000, true, 6e6},
		"a stranger with shorter prompts": {madeUp, "", 60_000, true, 6e6},
		"a customer whose prompts fail":   {func(int) string { return "valid" }, "invalid", 400_000, true, 6e6},
		"a customer":                      {func(int) string { return "valid" }, "", 400_000, true, 12e6},
		"a customer with many keys":       {func(i int) string { return fmt.Sprint("valid-", i) }, "", 400_000, false, 13e6},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, statuses := startSmallVaults(t), map[int]int{}
				for i := range 24_000_000 / test.size {
					statuses[c.PostAs(test.key(i), "tap-0", steady(test.prefix+randomText(test.size))).Status]++
					time.Sleep(time.Duration(test.size) * 100 * time.Nanosecond)
				}
				time.Sleep(time.Second)
				for _, tap := range c.Names("tap") {
					a := c.PostAs("valid, and another", tap, steady(randomText(100_000)))
					if !a.Whole() && (tap != "tap-0" || test.ownLink) {
						t.Errorf("another customer of %s got %d, after %v", tap, a.Status, statuses)
					}
				}
				if held := c.Metric("vault-0", "vault_bytes"); held > test.mostBytes {
					t.Errorf("a vault holds %.0f bytes, after %v", held, statuses)
				}
				if statuses[http.StatusServiceUnavailable] > 0 {
					t.Errorf("its requests got %v", statuses)
				}
			})
		})
	}
}

// The greedy key's answers last for a dozen epochs, in which each of its prompts would be stored three times.
func TestOneKeysOpenStreamsDoNotFillTheVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tokens = 40
		c := startSmallVaultsWith(t, model.Options{Pace: 1}, "--taps=1", "--epoch=3s", "--samples=1", "--policy=hold=12")
		long := func(prompt string) string {
			return strings.Replace(bubble.Request(prompt, tokens, true), "nano", "steady", 1)
		}
		var clients sync.WaitGroup
		var cut, refused error
		clients.Go(func() {
			if a := c.PostAs("valid", "tap-0", long("Tell me a long story.")); !a.Whole() {
				cut = fmt.Errorf("another key was harmed: its stream ended with %d", a.Status)
			}
		})
		for range 40 {
			clients.Go(func() { c.PostAs("valid, and greedy", "tap-0", long(randomText(400_000))) })
			time.Sleep(50 * time.Millisecond)
		}
		for began := time.Now(); refused == nil && time.Since(began) < tokens*time.Second; {
			if a := c.PostAs("valid", "tap-0", steady("Hello")); !a.Whole() {
				refused = fmt.Errorf("another key was harmed: after %v it got %d", time.Since(began), a.Status)
			}
		}
		clients.Wait()
		knownbug.MayShow(t, errors.Join(cut, refused), "another key was harmed")
		if c.Metric("gateway-0", "retention_over_share_total") == 0 {
			t.Error("the greedy key never reached its share")
		}
	})
}

// An agent's prompts add up to several times what the vaults could hold, and take little of them.
func TestAClientIsNotChargedForTextThatItRepeats(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, history := startSmallVaults(t), randomText(300_000)
		for i := range 35 {
			c.PostAs("valid, and greedy", "tap-0", steady(randomText(400_000)))
			for j := range 2 {
				if a := c.PostAs("valid", "tap-0", steady(fmt.Sprint(history, i, j))); !a.Whole() {
					t.Fatalf("call %d got %d", 2*i+j, a.Status)
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		if c.Metric("gateway-0", "retention_over_share_total") == 0 {
			t.Error("the vaults never got short of room")
		}
	})
}

// Each of these requests is its key's first, and so is stored only once its answer has begun.
func TestPromptsThatAreStoredLateAreOpened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startSmallVaults(t, "--samples=30", "--epoch=4s")
		for range 5 {
			c.PostAs("wrong", "tap-0", steady(randomText(2_000_000)))
		}
		before, n := c.Metric("gateway-0", "retention_doubtful_requests_total"), 0
		var answers []bubble.Answer
		for _, size := range []int{10, 20_000, 100_000} {
			for _, stream := range []bool{false, true} {
				n++
				body := strings.Replace(bubble.Request(randomText(size), 30, stream), "nano", "steady", 1)
				answers = append(answers, c.PostAs(fmt.Sprint("valid-", n), "tap-0", body))
			}
		}
		if late := c.Metric("gateway-0", "retention_doubtful_requests_total") - before; int(late) != n {
			t.Errorf("%.0f of %d were stored late", late, n)
		}
		c.Kill("gateway-0")
		c.WantClean()
		c.WantSealed(answers...)
	})
}
