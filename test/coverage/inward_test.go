package coverage

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/openai"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each run has the same customers. They differ in what becomes of the probes, or of one checker.
func TestRunsThatDifferOnlyInTheirProbesLookTheSameToTheOperator(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	run := func(t *testing.T, change func(*testing.T, *bubble.Cluster)) (views []string, questions int64) {
		bubble.Test(t, func(t *testing.T) {
			// At level 1 there is a next level, of which the taps tell.
			c := bubble.New(t, "--https", "--level=1", "--taps=1", "--vaults=3", "--epoch=10s", "--samples=2", "--policy=probe=2s", "--pace=500")
			asked := countQuestions(c)
			c.Restart(c.Names()...)
			c.WaitReady(c.Names()...)
			c.Redirect(behindFront, strings.TrimPrefix(c.Node("tap-0").Public, "https://"))
			c.WaitSealed(1)
			change(t, c)
			for epoch := uint64(2); epoch <= 5; epoch++ {
				c.Post("https://"+behindFront, bubble.Request("Hello", 5, false))
				c.WaitSealed(epoch)
				time.Sleep(7 * time.Second)
				views = append(views, operatorsView(t, c))
			}
			before := asked.Load()
			time.Sleep(10 * time.Second)
			questions = asked.Load() - before
		})
		return views, questions
	}
	usual, usualQuestions := run(t, func(*testing.T, *bubble.Cluster) {})
	for name, change := range map[string]func(*testing.T, *bubble.Cluster){
		"a checker is away": func(_ *testing.T, c *bubble.Cluster) { c.Kill("checker-1") },
		"probes come through a proxy": func(t *testing.T, c *bubble.Cluster) {
			putInFront(t, c, proxyTo(c).ServeHTTP)
		},
		"probes are refused": func(t *testing.T, c *bubble.Cluster) {
			putInFront(t, c, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
		},
		"probes get odd answers": func(t *testing.T, c *bubble.Cluster) {
			putInFront(t, c, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/other", http.StatusFound) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			views, questions := run(t, change)
			for i := range min(len(views), len(usual)) {
				if views[i] != usual[i] {
					t.Errorf("the operator sees\n%s\nand not\n%s", views[i], usual[i])
				}
			}
			var differs error
			if questions != usualQuestions || questions == 0 {
				differs = fmt.Errorf("checkers ask the tap %d questions, and not %d", questions, usualQuestions)
			}
			if name == "a checker is away" {
				knownbug.Shows(t, differs, "64 questions, and not 96")
			} else if differs != nil {
				t.Error(differs)
			}
		})
	}
}

var isAboutAKey = regexp.MustCompile(`^(proxy|certificate) `)

// countQuestions counts what checkers ask taps about their keys, once they have been started.
func countQuestions(c *bubble.Cluster) *atomic.Int64 {
	asked := new(atomic.Int64)
	count := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
		if question, ok := request.(*healthpb.HealthCheckRequest); ok && isAboutAKey.MatchString(question.Service) {
			asked.Add(1)
		}
		return call(ctx, method, request, reply, conn, o...)
	}
	for _, checker := range c.Names("checker") {
		c.SetHooks(checker, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(count)}})
	}
	return asked
}

// operatorsView returns what the operator can learn from its tap now, apart from times, and counts that follow the traffic.
func operatorsView(t *testing.T, c *bubble.Cluster) string {
	vault := c.As("vault-0")
	status, err := ledger.New(vault).Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	status.Time = 0
	told := reports.Ask(t.Context(), vault, []string{"tap-0"})
	report, bulletin := proto.CloneOf(told.ByTap["tap-0"]), *told.Bulletin
	report.Bulletin, report.LagSeconds = nil, nil
	bulletin.Time, bulletin.Epoch, bulletin.Match, bulletin.Unjudged, bulletin.Signed = 0, 0, 0, 0, wire.Signed{}
	judged, err := pb.NewRelayClient(vault.RPC.Dial("tap-0")).Judged(t.Context(), &pb.JudgedRequest{Epochs: []uint64{status.Settled}})
	if err != nil {
		t.Fatal(err)
	}
	view := fmt.Sprintf("%+v\n%v\n%+v\njudged: %d, lost: %d\n", status, report, bulletin, len(judged.Verdicts), len(judged.Lost))
	for _, line := range health.Survey(t.Context(), nil, vault) {
		view += fmt.Sprintf("%s %s\n", line.Name, line.State)
	}
	return view + fmt.Sprint("interim receipts: ", hasInterimReceipts(t, c))
}

func hasInterimReceipts(t *testing.T, c *bubble.Cluster) bool {
	client := &http.Transport{DisableKeepAlives: true, ForceAttemptHTTP2: true, DialContext: rpc.DialFunc(c.Machine("front"))}
	body := strings.NewReader(bubble.Request("Hello", 200, true))
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+behindFront+openai.CompletionsPath, body)
	response, err := client.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return strings.Contains(peek(&http.Request{Body: response.Body}), openai.InterimComment)
}

// The operator refuses everybody for a while, and looks at which API keys then come more often.
func TestSecretProbesComeNoFasterWhateverBecomesOfThem(t *testing.T) {
	const length, usual = 100 * time.Second, 100 * wire.Checkers
	for name, refuse := range map[string]func(*testing.T, *bubble.Cluster, http.HandlerFunc){
		"in a gap": func(t *testing.T, c *bubble.Cluster, front http.HandlerFunc) { serveAround(t, c, length, front) },
		"while the tap runs": func(t *testing.T, c *bubble.Cluster, front http.HandlerFunc) {
			putInFront(t, c, front)
			time.Sleep(length)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWithProbes(t, 2, "--taps=1", "--policy=probe=1s")
				c.WaitSealed(1)
				var probes atomic.Int64
				refuse(t, c, func(w http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodPost {
						probes.Add(1)
					}
					w.WriteHeader(http.StatusBadRequest) // No library tries again after that.
				})
				if n := probes.Load(); n < usual/2 || n > usual*3/2 {
					t.Errorf("%d probes came, where %d are usual", n, usual)
				}
			})
		})
	}
}

// Whoever adds to what a tap tells the operator must say why it shows nothing of the probes.
func TestTheThreatModelListsAllThatFlowsInward(t *testing.T) {
	page, err := os.ReadFile("../../docs/inspect/threat-model.md")
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, method := range pb.Relay_ServiceDesc.Methods {
		names = append(names, method.MethodName)
	}
	for _, message := range []reflect.Type{reflect.TypeFor[pb.Progress](), reflect.TypeFor[pb.TapReport](), reflect.TypeFor[wire.Bulletin]()} {
		for field := range message.Fields() {
			if field.IsExported() && !field.Anonymous {
				names = append(names, field.Name)
			}
		}
	}
	if unlisted := slices.DeleteFunc(names, func(name string) bool { return strings.Contains(string(page), "`"+name+"`") }); len(unlisted) > 0 {
		t.Errorf("it does not list %v", unlisted)
	}
}
