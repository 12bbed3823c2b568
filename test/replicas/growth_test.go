package replicas

import (
	"context"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
)

// A wiretap has a line for each call and framed message, as in "vault-0 tap-3 Stored" or "gateway-0 tap-0 message".
type wiretap struct {
	mu    sync.Mutex
	lines []string
}

func startWatched(t *testing.T, flags ...string) (*bubble.Cluster, *wiretap) {
	c, seen := bubble.New(t, append(flags, "--models=nano")...), new(wiretap)
	for _, name := range c.Names() {
		note := func(to, method string) {
			seen.mu.Lock()
			defer seen.mu.Unlock()
			seen.lines = append(seen.lines, name+" "+path.Base(to)+" "+path.Base(method))
		}
		unary := func(
			ctx context.Context, m string, in, out any, c *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			note(c.Target(), m)
			return call(ctx, m, in, out, c, o...)
		}
		stream := func(
			ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, m string, call grpc.Streamer, o ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			note(c.Target(), m)
			return call(ctx, d, c, m, o...)
		}
		c.SetHooks(name, rpc.Hooks{
			Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(unary), grpc.WithChainStreamInterceptor(stream)},
			Post: func(peer string, m proto.Message, post func(...proto.Message)) { note(peer, "message"); post(m) },
		})
	}
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	return c, seen
}

// during returns a function that counts the lines from the time of do which match a pattern.
func (s *wiretap) during(do func()) func(pattern string) float64 {
	s.mu.Lock()
	s.lines = nil
	s.mu.Unlock()
	do()
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := s.lines
	return func(pattern string) (n float64) {
		for _, line := range lines {
			if matches, _ := path.Match(pattern, line); matches {
				n++
			}
		}
		return n
	}
}

func tenSeconds() { time.Sleep(10 * time.Second) }

func TestAnIdleTapsWorkGrowsWithNeitherLinksNorVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		perTap := func(flags ...string) (made, taken float64) {
			c, seen := startWatched(t, append(flags, "--gateways=2", "--epoch=5m", "--policy=probe=1h")...)
			time.Sleep(5 * time.Second)
			count, taps := seen.during(tenSeconds), float64(len(c.Names("tap")))
			unasked := func(tap string) bool { return count("gateway-0 "+tap+" Status") == 0 }
			if asked := slices.DeleteFunc(c.Names("tap"), unasked); len(asked) > quorum.FewTaps {
				t.Errorf("a gateway keeps dialling further taps: %v", asked)
			}
			c.Kill(c.Names()...)
			return count("tap-* * *") / taps / 10, count("vault-* tap-* *") / taps / 10
		}
		made, taken := perTap("--taps=6", "--vaults=3")
		madeLater, takenLater := perTap("--taps=16", "--vaults=8")
		t.Logf("a second, a tap sends %.1f and %.1f, and takes %.1f and %.1f", made, madeLater, taken, takenLater)
		if taken == 0 || takenLater > 1.3*taken || madeLater > 1.05*made || made > 27 {
			t.Error("that is too many")
		}
	})
}

func TestProbesShareTheirLookUps(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, seen := startWatched(t, "--vaults=3", "--epoch=5m", "--policy=probe=300ms")
		if n := seen.during(tenSeconds)("checker-0 * Releases"); n == 0 || n > 22 {
			t.Errorf("%v calls look up receipts; want two a second", n)
		}
	})
}

func TestOnlyAGatewayInUseSendsFrequentHeartbeats(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, seen := startWatched(t, "--vaults=3", "--epoch=5m", "--policy=probe=1h")
		first, second := c.Node("tap-0").Gateways[0], c.Node("tap-0").Gateways[1]
		count := seen.during(tenSeconds)
		if used, unused := count(first+" tap-0 message"), count(second+" tap-0 message"); used < 99 || unused > 22 {
			t.Errorf("the gateways sent %v and %v heartbeats", used, unused)
		}
		c.Pause(first)
		time.Sleep(250 * time.Millisecond)
		began := time.Now()
		c.Chat(1)
		if took := time.Since(began); took > time.Second {
			t.Errorf("a request took %v, so the tap has not preferred the unused gateway to the hung one", took)
		}
		if n := seen.during(func() { time.Sleep(2 * time.Second) })(second + " tap-0 message"); n < 19 {
			t.Errorf("once in use, the second sent only %v heartbeats", n)
		}
	})
}

var manyLinks = strings.Fields("--taps=11 --gateways=2 --vaults=3 --epoch=4s --samples=6 --policy=probe=1h")

func TestADrawIsLeftToTheTapsOnDuty(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, seen := startWatched(t, manyLinks...)
		count := seen.during(func() {
			c.Chat(11)
			c.WaitClosed(2)
		})
		if on, off := count("tap-3 * Proofs"), count("tap-0 * Proofs"); on == 0 || off > 0 {
			t.Errorf("a tap on duty fetched proofs %v times, and one off duty %v times", on, off)
		}
		c.WantClean()
	})
}

func TestATapStepsInIfTheVaultsReachNoneOnDuty(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, manyLinks...)
		c.Partition(c.Names("vault"), c.Names("tap")[1:]) // The first is off duty for three epochs.
		answers := c.Chat(11)
		if c.Progress().Sealed >= 3 {
			t.Fatal("the start took too long")
		}
		c.WantClean()
		c.WantSealed(answers...)
	})
}

func TestALongDeadlineDoesNotKeepATapFromSteppingInSoon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, append(slices.Clone(manyLinks), "--epoch=10s", "--deadline=10m")...)
		c.Restart("replica", "vault", "gateway", "office", "checker", "replayer", "tap-0")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
		c.WaitSealed(1)
		if !bubble.Within(30*time.Second, func() bool { return c.Progress().Settled >= 1 }) {
			t.Error("the first draw still lacks reveals")
		}
	})
}

func TestAColdStartHearsVaultsWhoseUsualTapsAreCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(slices.Clone(manyLinks), "--vaults=7")...)
		time.Sleep(3 * time.Second)
		c.Partition(c.Names("replica"), c.Names("tap")[1:])
		sealed := c.Progress().Sealed
		c.Crash("replica")
		c.Restart("replica")
		c.WaitSealed(sealed + 2)
	})
}

func TestATapChecksASealByItsRootAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=1")
		c.WaitSealed(2)
		p, err := quorum.New(c.As("tap-0")).Seal(t.Context(), 2)
		if err != nil || len(p.Seal.Reports) > 0 || p.VerifyRoot(c.Accord()) != nil {
			t.Fatalf("got %+v, %v; want a bare seal", p, err)
		}
		few := *p
		few.Cosignatures = p.Cosignatures[:2]
		if few.VerifyRoot(c.Accord()) == nil {
			t.Error("two cosignatures were enough")
		}
		p.Seal.Cut[0].Head.Signature[0]++
		if p.VerifyRoot(c.Accord()) == nil {
			t.Error("a head's signature can be changed")
		}
	})
}

func TestATapGathersRequestsAsItsGatewayAsksButNotForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=1", "--epoch=5m", "--policy=probe=1h")
		for _, name := range c.Names("gateway") {
			c.SetHooks(name, rpc.Hooks{Post: func(_ string, m proto.Message, post func(...proto.Message)) {
				if m, ok := m.(*linkpb.Message); ok {
					m.GatherMs = math.MaxUint32
				}
				post(m)
			}})
		}
		var batches atomic.Int32
		c.SetHooks("tap-0", rpc.Hooks{Post: func(_ string, m proto.Message, post func(...proto.Message)) {
			if _, ok := m.(*linkpb.Message); ok {
				batches.Add(1)
			}
			post(m)
		}})
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		batches.Store(0)
		stop := c.StartLoad(bubble.Load{Rate: 100, Timeout: 150 * time.Millisecond})
		time.Sleep(time.Second)
		if answers := stop(); len(answers) < 50 || len(answers.Failed()) > 0 || batches.Load() > 17 {
			t.Errorf("%d requests went in %d batches, and %d failed", len(answers), batches.Load(), len(answers.Failed()))
		}
	})
}
