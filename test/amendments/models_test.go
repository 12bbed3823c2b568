package amendments

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
)

// greedy is a request whose answer is too short to depend on anything but the weights.
func greedy(name string) string {
	return fmt.Sprintf(`{"model":%q,"max_tokens":4,"temperature":0,"ignore_eos":true,"messages":[{"role":"user","content":"Hello"}]}`, name)
}

// textOf returns what a model answers to that request.
func textOf(t *testing.T, c *bubble.Cluster, name string) string {
	t.Helper()
	a := c.Post("tap-0", greedy(name))
	_, text, found := strings.Cut(string(a.Response), `"content":`)
	if !a.Whole() || !found {
		t.Fatalf("%s answers with status %d and %s", name, a.Status, a.Response)
	}
	return text
}

// Streams last four epochs, so many begin on the old weights and are drawn under the new terms.
func TestNewWeightsUnderTheSameNameFailNoRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--models=nano", "--policy=max_age=1h")
		old := textOf(t, c, "nano")
		stop := c.StartLoad(bubble.Load{Rate: 20, Body: func(n int) string { return bubble.Request(fmt.Sprint(n), 10+n%5/4*400, n%2 == 0) }})
		time.Sleep(3 * time.Second)
		from := c.Amend(c.Declare("nano", model.Retrained()), c.Declare("previous", model.Named("nano")), c.Declare("latest", model.Retrained()))
		if textOf(t, c, "nano") != old {
			t.Error("the weights changed before their epoch")
		}
		c.WaitSealed(from)
		if now := textOf(t, c, "nano"); now == old || textOf(t, c, "latest") != now || textOf(t, c, "previous") != old {
			t.Error("nano and its alias should have the new weights, and the other name the old")
		}
		c.WaitSealed(from + 5)
		history := stop()
		if failed := history.Failed(); len(failed) > 0 {
			t.Errorf("%d of %d requests failed, the first with status %d and %s", len(failed), len(history), failed[0].Status, failed[0].Response)
		}
		c.WantClean()
		c.WantSealed(history...)
		if s, findings := c.Standing(), c.Findings(); !s.Overall.InOrder() || len(findings) > 0 {
			t.Errorf("the standing is %s (%s), with %d findings", s.Overall, s.Because, len(findings))
		}
	})
}

// A tap that wakes from a pause takes requests before it has read the seals. Here it never gets to read them.
func TestATapThatHasNotReadTheSealsDoesNotServeAWithdrawnModel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--models=nano,small", "--taps=1", "--policy=overdue=1m")
		var blind atomic.Bool
		c.SetHooks("tap-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if blind.Load() && method == replicapb.Replica_Seal_FullMethodName {
					return status.Error(codes.Unavailable, "not yet")
				}
				return call(ctx, method, request, reply, conn, options...)
			})}})
		c.Restart("tap-0")
		c.WaitSealed(c.Progress().Sealed + 2)
		c.WaitAnswer("tap-0", greedy("small"))
		blind.Store(true)
		c.WaitSealed(c.Amend(c.SetModels("nano")) - 1)
		time.Sleep(3 * time.Second)
		if a := c.Post("tap-0", greedy("small")); a.Status == 200 {
			t.Error("the withdrawn model has answered")
		}
		textOf(t, c, "nano")
	})
}

// The liar says that no more epochs are sealed. The others fail for a moment, so that the tap turns to it.
func TestALyingReplicaCannotKeepAWithdrawnModelInService(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--replicas=4", "--models=nano,small", "--taps=1", "--vaults=3", "--policy=overdue=1m")
		var luring atomic.Bool
		var claimed atomic.Uint64
		c.SetHooks("tap-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
				p, isStatus := reply.(*replicapb.Progress)
				lies := strings.HasSuffix(conn.Target(), "replica-0")
				if isStatus && !lies && luring.Load() {
					return status.Error(codes.Unavailable, "not now")
				}
				err := call(ctx, method, request, reply, conn, options...)
				if epoch := claimed.Load(); isStatus && lies && epoch > 0 {
					p.Sealed, p.Published = epoch, epoch
				}
				return err
			})}})
		c.Restart("tap-0")
		c.WaitSealed(c.Progress().Sealed + 2)
		c.WaitAnswer("tap-0", greedy("small"))
		claimed.Store(c.Progress().Published)
		luring.Store(true)
		time.Sleep(2 * time.Second)
		luring.Store(false)
		c.WaitSealed(c.Amend(c.SetModels("nano")) - 1)
		time.Sleep(3 * time.Second)
		if a := c.Post("tap-0", greedy("small")); a.Status != 404 {
			t.Errorf("the withdrawn model gives the status %d", a.Status)
		}
		textOf(t, c, "nano")
	})
}

// An answer can go on for max_age after the change, and each of its later pieces can be drawn.
func TestStatusSaysForHowLongCheckersNeedTheOldWeights(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--models=nano", "--taps=1", "--policy=max_age=10s")
		needed := func() bool {
			return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == "old-profile nano" })
		}
		c.WaitSealed(c.Amend(c.Declare("nano", model.Retrained())) - 1)
		for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(time.Second) {
			if !needed() {
				t.Fatalf("%v after the change, status has no line for the old weights", time.Since(began))
			}
		}
		bubble.Eventually(t, "the line to go", func() bool { return !needed() })
	})
}

// An engineFunc is an [inference.Engine].
type engineFunc func(*link.Exchange, func(*link.Piece)) func()

func (f engineFunc) Start(x *link.Exchange, emit func(*link.Piece)) func() { return f(x, emit) }

// runGateway restarts a gateway with the engines that wrap makes of the stand-in.
func runGateway(c *bubble.Cluster, name string, wrap func(standIn inference.Engine) gateway.Engines) {
	c.Stop(name)
	c.Wrap(name, func(daemon.Role) daemon.Role {
		return func(ctx context.Context, self *node.Self) error {
			standIn := model.NewEngine(model.Options{})
			defer standIn.Close()
			return gateway.Run(ctx, self, wrap(standIn), standIn.Capacity())
		}
	})
	c.Restart(name)
	c.WaitReady(name)
}

// Checkers accept any profile that the name has had, so only the tap keeps the operator from choosing.
func TestTheOperatorCannotKeepTheOldWeights(t *testing.T) {
	old := model.Named("nano").Declaration()
	for _, admitsIt := range []bool{true, false} {
		t.Run(fmt.Sprint("names the old profile: ", admitsIt), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--models=nano", "--taps=1")
				c.Stop(c.Names("gateway")[1:]...)
				runGateway(c, "gateway-0", func(standIn inference.Engine) gateway.Engines {
					return gateway.Engines{Requests: engineFunc(func(x *link.Exchange, emit func(*link.Piece)) func() {
						kept := *x
						kept.Profile = old.Digest()
						return standIn.Start(&kept, func(p *link.Piece) {
							if p.Profile != (wire.Hash{}) && !admitsIt {
								p.Profile = x.Profile
							}
							emit(p)
						})
					})}
				})
				c.WaitAnswer("tap-0", greedy("nano"))
				c.WaitSealed(c.Amend(c.Declare("nano", model.Retrained())))
				a := c.Post("tap-0", greedy("nano"))
				if a.Whole() == admitsIt {
					t.Errorf("the old weights' answer has the status %d", a.Status)
				}
				if sum := c.Settle(); (sum.Mismatch == 0) != admitsIt {
					t.Errorf("the verdicts are %+v", sum)
				}
			})
		})
	}
}

func TestAGatewayNeedNotServeEveryModel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		names := []string{"nano", "small"}
		var misdirected atomic.Int32
		for i, name := range c.Names("gateway") {
			_, lacked := c.Accord().Model(names[i])
			runGateway(c, name, func(standIn inference.Engine) gateway.Engines {
				return gateway.Engines{Lacks: func() []byte { return lacked[:] }, Requests: engineFunc(func(x *link.Exchange, emit func(*link.Piece)) func() {
					if x.Profile == lacked {
						misdirected.Add(1)
					}
					return standIn.Start(x, emit)
				})}
			})
		}
		time.Sleep(time.Second)
		misdirected.Store(0) // Probes came while only one gateway ran.
		for _, tap := range c.Names("tap") {
			if slices.ContainsFunc(names, func(name string) bool { return !c.Post(tap, greedy(name)).Whole() }) {
				t.Errorf("%s does not serve both models", tap)
			}
		}
		if n := misdirected.Load(); n > 0 {
			t.Errorf("%d requests went to a gateway that lacks their model", n)
		}
	})
}

// The operator can mend neither the checkers nor their engines, so its status must not send it to its own network.
func TestStatusSaysWhoLacksAnEngine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--models=nano", "--policy=patience=1s")
		waitFor := func(name string, state health.State, words string) {
			t.Helper()
			var lines []health.Line
			said := func(l health.Line) bool {
				return l.Name == name && l.State == state && strings.Contains(l.Detail+l.Advice, words)
			}
			if !bubble.Within(time.Minute, func() bool {
				lines = health.Survey(t.Context(), nil, c.As("vault-0"))
				return slices.ContainsFunc(lines, said)
			}) {
				t.Fatalf("%s is not %s with %q: %+v", name, state, words, lines)
			}
		}
		var lacks atomic.Pointer[[]byte]
		retrained := model.Retrained().Declaration()
		profile := retrained.Digest()
		lacks.Store(new(profile[:]))
		for _, name := range c.Names("gateway") {
			runGateway(c, name, func(standIn inference.Engine) gateway.Engines {
				return gateway.Engines{Requests: standIn, Lacks: func() []byte { return *lacks.Load() }}
			})
		}
		c.Kill("replayer-2")
		c.Amend(c.Declare("nano", model.Retrained()))
		waitFor("model nano", health.NotReady, "too few checkers")
		c.Restart("replayer-2")
		waitFor("model nano", health.NotReady, "no gateway of tap-0 or tap-1")
		lacks.Store(new([]byte))
		waitFor("model nano", health.OK, "from epoch")

		for _, name := range []string{"replayer-1", "replayer-2"} {
			c.Stop(name)
			c.Wrap(name, func(daemon.Role) daemon.Role {
				return func(ctx context.Context, self *node.Self) error {
					return checker.RunReplayer(ctx, self, func(*wire.Model) []inference.Replayer { return nil }, nil)
				}
			})
			c.Restart(name)
		}
		waitFor("tap-0", health.NotReady, "the checkers cannot replay")
	})
}

// A checker with no replayer at all leaves its attestations alone, so taps go on serving. The operator's keys reach no checker.
func TestStatusTellsTheOperatorThatVerdictsHaveStopped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--models=nano", "--taps=1", "--vaults=3", "--epoch=2s", "--samples=2", "--policy=grace=10s,overdue=4s,probe=5s")
		operator := c.As("vault-0")
		blamed := func() bool {
			time.Sleep(time.Second)
			return slices.ContainsFunc(health.Survey(t.Context(), nil, operator), func(l health.Line) bool {
				return l.Name == "checkers" && l.State == health.Behind && strings.Contains(l.Advice, "ask the office")
			})
		}
		c.Kill("replayer-2")
		if bubble.Within(16*time.Second, blamed) {
			t.Fatal("the checkers are behind, though two of them give verdicts")
		}
		c.Kill("replayer-1")
		if !bubble.Within(time.Minute, blamed) {
			t.Fatal("the operator is not told that there are no verdicts")
		}
		c.Restart("replayer-1")
		if !bubble.Within(time.Minute, func() bool { return !blamed() }) {
			t.Fatal("the checkers are still behind")
		}
	})
}
