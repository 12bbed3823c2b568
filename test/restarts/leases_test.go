package restarts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// checkedRequest has its own nonce, so that a recording of its answer is as good as one that a thief has just signed.
var checkedRequest = "{" + strings.Repeat(" ", 64) + short[1:]

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

var errRefused = errors.New("refused")

// askChecked sends a request as a client that has an accord, and no console. It returns what the link sent.
func askChecked(t *testing.T, a *wire.Accord, link http.RoundTripper) (http.Header, []byte, error) {
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{Accord: a})
	if err != nil {
		t.Fatal(err)
	}
	tap, _ := a.Directory().Node("tap-0")
	client := http.Client{Transport: &receipt.Transport{Verifier: verifier, Base: link}}
	response, err := client.Post(tap.Public+"/v1/chat/completions", "application/json", strings.NewReader(checkedRequest))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errRefused, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%w: %s", errRefused, response.Status)
	}
	return response.Header, body, err
}

// waitChecked repeats askChecked while the link refuses. Any other failure is that of a true answer.
func waitChecked(t *testing.T, c *bubble.Cluster) (header http.Header, body []byte) {
	t.Helper()
	bubble.Eventually(t, "a checked answer", func() bool {
		var err error
		header, body, err = askChecked(t, c.Accord(), c.HTTP.Transport)
		if err != nil && !errors.Is(err, errRefused) {
			t.Fatalf("a true answer fails: %v", err)
		}
		return err == nil
	})
	return header, body
}

func replaying(header http.Header, body []byte) roundTripper {
	return func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(body))}, nil
	}
}

// leasesFor counts the replicas that lease a node its key.
func leasesFor(t *testing.T, c *bubble.Cluster, self *node.Self) (n int) {
	for _, name := range c.Names("replica") {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		if _, err := replicapb.NewReplicaClient(self.RPC.Dial(name)).Lease(ctx, new(replicapb.Empty)); err == nil {
			n++
		}
		cancel()
	}
	return n
}

func TestAStolenKeysAnswersFailWithinAnHourWithNoConsole(t *testing.T) {
	longUnderRace(t)
	for name, end := range map[string]func(*testing.T, *bubble.Cluster){
		"withdrawn": func(t *testing.T, c *bubble.Cluster) {
			if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
				t.Fatal(err)
			}
		},
		"replaced": func(_ *testing.T, c *bubble.Cluster) { c.Amend(c.NewKey("tap-0")) },
		"retired":  func(_ *testing.T, c *bubble.Cluster) { c.WaitSealed(c.Amend(c.Retire("tap-0"))) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=4", "--epoch=3s")
				known, thief := c.Accord(), c.As("tap-0")
				header, body := waitChecked(t, c)
				if n := leasesFor(t, c, thief); n != 4 {
					t.Fatalf("%d replicas lease a key that is in force", n)
				}
				c.Partition([]string{"replica-3"}, []string{"replica-0", "replica-1", "replica-2", "office", "checker", "tap-1"})
				end(t, c) // unknown to replica-3, which the thief still reaches
				ended := time.Now()
				time.Sleep(3 * time.Second)
				if n := leasesFor(t, c, thief); n > 0 {
					t.Errorf("%d replicas still lease the key", n)
				}
				if name == "replaced" {
					borrowed := header.Clone()
					newKeys, _ := waitChecked(t, c)
					borrowed.Set(openai.LeaseHeader, newKeys.Get(openai.LeaseHeader))
					if _, _, err := askChecked(t, known, replaying(borrowed, body)); !errors.Is(err, receipt.ErrInvalid) {
						t.Errorf("with the new key's leases, the thief's answer gives %v", err)
					}
				}
				if _, _, err := askChecked(t, known, replaying(header, body)); err != nil {
					t.Fatalf("the recording never passed: %v", err)
				}
				c.Kill(c.Names()...)
				time.Sleep(time.Until(ended.Add(time.Hour)))
				if _, _, err := askChecked(t, known, replaying(header, body)); !errors.Is(err, receipt.ErrOutOfDate) {
					t.Errorf("an hour later, the thief's answer gives %v", err)
				}
			})
		})
	}
}

func TestLeasesAreRenewedAndBearWrongClocks(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=10s")
		first, _ := waitChecked(t, c)
		c.Skew("tap-0", 48*time.Hour)
		c.Skew("replica-0", 48*time.Hour)
		c.Skew("replica-1", -48*time.Hour)
		time.Sleep(time.Minute + 3*time.Second)
		if renewed, _ := waitChecked(t, c); renewed.Get(openai.LeaseHeader) == first.Get(openai.LeaseHeader) {
			t.Error("the leases were not renewed")
		}
		for range 3 { // The two true clocks must both be heard, whoever answers first.
			c.Restart("tap-0")
			waitChecked(t, c)
		}
		c.Kill("replica-3") // Its last lease is still good.
		time.Sleep(time.Minute + 3*time.Second)
		waitChecked(t, c)
	})
}

func TestAfterALongOutageNoTrueAnswerLooksLikeAThiefs(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=10s")
		var slow atomic.Bool // The lane can then commit before the leases are renewed.
		c.SetHooks("tap-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
				if method == replicapb.Replica_Lease_FullMethodName && slow.Load() {
					return status.Error(codes.Unavailable, "later")
				}
				return call(ctx, method, request, reply, cc, o...)
			})}})
		c.Restart("tap-0")
		waitChecked(t, c)
		slow.Store(true)
		c.Pause(c.Names()...)
		time.Sleep(61 * time.Minute)
		c.Resume(c.Names()...)
		c.WaitAnswer("tap-0", short) // A client that checks nothing needs no lease.
		if _, _, err := askChecked(t, c.Accord(), c.HTTP.Transport); !errors.Is(err, errRefused) {
			t.Errorf("with old leases, the client gets %v", err)
		}
		slow.Store(false)
		waitChecked(t, c)
	})
}
