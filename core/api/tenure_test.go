package api_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/openaitest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A tenant is one client of a server on the fake clock. Each answer takes a second, unless the test says otherwise.
type tenant struct {
	t                   *testing.T
	client              *http.Client
	dial                func() (net.Conn, error)
	url                 string
	dials               atomic.Int32
	overloaded, failing atomic.Bool
	slow                atomic.Bool // an answer takes ten seconds
}

func withTenant(t *testing.T, test func(*tenant)) {
	for name, second := range map[string]bool{"http1": false, "http2": true} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				network := sim.NetworkOf(t)
				address, machine := network.FreeAddr(), network.Add("machine", "").NewProcess()
				l, err := machine.Listen(address)
				if err != nil {
					t.Fatal(err)
				}
				c := &tenant{t: t, url: "http://" + address}
				c.dial = func() (net.Conn, error) { return machine.Dial(t.Context(), address) }
				go api.Serve(t.Context(), l, openaitest.Backend(c.answer), api.Options{
					Overloaded: func(room.Modesty, bool, time.Duration) bool { return c.overloaded.Load() },
					Serves:     func() bool { return !c.failing.Load() },
				})
				transport := &http.Transport{Protocols: new(http.Protocols)}
				transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
					c.dials.Add(1)
					return machine.Dial(ctx, address)
				}
				transport.Protocols.SetHTTP1(!second)
				transport.Protocols.SetUnencryptedHTTP2(second)
				c.client = &http.Client{Transport: transport}
				defer transport.CloseIdleConnections()
				test(c)
			})
		})
	}
}

func (c *tenant) answer(call *api.Call) (func(wire.FinishReason), error) {
	if c.failing.Load() {
		return nil, openai.ErrUnavailable
	}
	takes := time.Second
	if c.slow.Load() {
		takes *= 10
	}
	openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, nil)
	time.AfterFunc(takes, func() { openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil) })
	return func(wire.FinishReason) {}, nil
}

// ask sends a request that no library would send twice, and checks its status.
func (c *tenant) ask(status int) {
	request, _ := http.NewRequest(http.MethodPost, c.url+path, strings.NewReader(streamed))
	request.GetBody = nil
	response, err := c.client.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || status == http.StatusOK && !strings.Contains(string(body), "[DONE]") {
		c.t.Fatalf("got status %d, %q and %v; want %d", response.StatusCode, body, err, status)
	}
}

// pollHealth shows the server that it has a balancer.
func (c *tenant) pollHealth() {
	conn, err := c.dial()
	if err != nil {
		c.t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET /health HTTP/1.0\r\n\r\n")
	if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
		c.t.Fatal(err)
	}
}

// askUntilRedial returns for how long a busy client keeps its connection.
func (c *tenant) askUntilRedial(status int) time.Duration {
	began := time.Now()
	c.ask(status)
	for before := c.dials.Load(); c.dials.Load() == before && time.Since(began) < time.Hour; time.Sleep(time.Second / 10) {
		c.ask(status)
	}
	return time.Since(began)
}

func TestABusyClientConnectsAgainEveryFewMinutesAndLosesNoRequest(t *testing.T) {
	withTenant(t, func(c *tenant) {
		seen := map[time.Duration]bool{}
		for range 4 {
			stayed := c.askUntilRedial(http.StatusOK)
			if stayed < 115*time.Second || stayed > 245*time.Second {
				c.t.Errorf("it stayed for %v", stayed)
			}
			seen[stayed] = true
		}
		if len(seen) == 1 {
			c.t.Error("every connection had the same tenure")
		}
	})
}

func TestAClientThatIsRefusedForLoadKeepsItsConnectionAsLongAsAnother(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.overloaded.Store(true)
		if stayed := c.askUntilRedial(http.StatusTooManyRequests); stayed < 115*time.Second || stayed > 245*time.Second {
			c.t.Errorf("it stayed for %v", stayed)
		}
	})
}

// A balancer would then give it another server.
func TestAClientOfAServerThatCannotServeConnectsAgainForItsNextRequest(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.pollHealth()
		c.ask(http.StatusOK)
		c.failing.Store(true)
		time.Sleep(time.Second / 2)
		c.failing.Store(false)
		time.Sleep(time.Second / 2)
		c.slow.Store(true)
		time.AfterFunc(time.Second, func() { c.failing.Store(true) })
		c.ask(http.StatusOK)
		if c.dials.Load() != 2 {
			c.t.Error("an idle connection stayed open")
		}
		time.Sleep(time.Millisecond)
		c.ask(http.StatusServiceUnavailable)
		if c.dials.Load() != 3 {
			c.t.Error("a connection stayed open after its answer")
		}
	})
}

// crossTheClosing has an answer while the server begins to fail, and waits. It never looks at its connection meanwhile.
func (c *tenant) crossTheClosing(idle time.Duration, recovers bool) (*http.Response, error) {
	conn, err := c.dial()
	if err != nil {
		c.t.Fatal(err)
	}
	defer conn.Close()
	time.AfterFunc(time.Second/2, func() { c.failing.Store(true) })
	responses := bufio.NewReader(conn)
	ask := func() (*http.Response, error) {
		request, _ := http.NewRequest(http.MethodPost, c.url+path, strings.NewReader(streamed))
		_ = request.Write(conn)
		return http.ReadResponse(responses, request)
	}
	first, err := ask()
	if err != nil || first.StatusCode != http.StatusOK || first.Close {
		c.t.Fatalf("the first request got %v and %v", first, err)
	}
	_, _ = io.Copy(io.Discard, first.Body)
	time.Sleep(idle)
	c.failing.Store(!recovers)
	return ask()
}

func TestAConnectionIsNotClosedStraightAfterAnAnswerThatDidNotSaySo(t *testing.T) {
	withTenant(t, func(c *tenant) {
		if response, err := c.crossTheClosing(0, false); err != nil || response.StatusCode != http.StatusServiceUnavailable || !response.Close {
			c.t.Errorf("got %v and %v", response, err)
		}
	})
}

// Many pools look at a connection before they use it only if it has been idle for a while.
func TestAConnectionThatWasUsedWithinASecondGetsItsRefusal(t *testing.T) {
	withTenant(t, func(c *tenant) {
		if response, err := c.crossTheClosing(990*time.Millisecond, false); err != nil || response.StatusCode != http.StatusServiceUnavailable || !response.Close {
			c.t.Errorf("got %v and %v", response, err)
		}
	})
}

func TestWithNoBalancerAConnectionIsClosedAfterASecondOfSilence(t *testing.T) {
	withTenant(t, func(c *tenant) {
		if response, err := c.crossTheClosing(2*time.Second, false); err == nil {
			c.t.Errorf("it was still open, and gave %s", response.Status)
		}
	})
}

func TestBehindABalancerARequestThatCrossesTheClosingIsRefused(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.pollHealth()
		_, err := c.crossTheClosing(time.Second/2, false)
		knownbug.Shows(c.t, err, "EOF")
	})
}

// Java's clients drop an idle connection only at its end, and not if bytes wait on it.
func TestNoRefusalWaitsOnAnIdleConnectionUntilTheServerHasRecovered(t *testing.T) {
	withTenant(t, func(c *tenant) {
		if response, err := c.crossTheClosing(2*time.Second, true); err == nil && response.StatusCode != http.StatusOK {
			c.t.Errorf("a server that serves gave %s", response.Status)
		}
	})
}

func TestHealthFailsWhileTheBackendCannotServe(t *testing.T) {
	withTenant(t, func(c *tenant) {
		for _, failing := range []bool{false, true, false} {
			c.failing.Store(failing)
			for path, failure := range map[string]int{"/health": 503, "/health/haproxy": 404} {
				response, err := c.client.Get(c.url + path)
				if err != nil {
					c.t.Fatal(err)
				}
				response.Body.Close()
				if response.StatusCode != map[bool]int{true: failure, false: 200}[failing] {
					c.t.Errorf("%s gave %d with failing=%t", path, response.StatusCode, failing)
				}
			}
		}
	})
}

// Like Node, this client does not turn off server push.
func TestAClientThatDropsItsStreamsAtAGoAwayIsSentNoneWhileItIsServed(t *testing.T) {
	withTenant(t, func(c *tenant) {
		conn, err := c.dial()
		if err != nil {
			c.t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, http2.ClientPreface)
		node, id := greet(c.t, conn, conn), uint32(1)
		ask := func(status int, meanwhile func()) {
			node.post(id, streamed)
			node.wantStatus(id, status)
			meanwhile()
			for !next[*http2.DataFrame](node).StreamEnded() {
			}
			id += 2
		}
		c.slow.Store(true)
		for range 30 {
			ask(http.StatusOK, func() {})
		}
		ask(http.StatusOK, func() {
			c.failing.Store(true)
			time.Sleep(4 * time.Second)
			c.failing.Store(false)
		})
		c.overloaded.Store(true)
		ask(http.StatusTooManyRequests, func() {})
		next[*http2.GoAwayFrame](node)
	})
}

// A balancer with no health checks sends clients as soon as the port is open.
func TestARequestWaitsAMomentForABackendThatIsStarting(t *testing.T) {
	t.Run("soon", func(t *testing.T) { wantAfterStart(t, 2*time.Second, http.StatusOK) })
	t.Run("late", func(t *testing.T) { wantAfterStart(t, time.Hour, http.StatusServiceUnavailable) })
}

func wantAfterStart(t *testing.T, starts time.Duration, want int) {
	sim.Test(t, func(t *testing.T) {
		network := sim.NetworkOf(t)
		address, machine, began := network.FreeAddr(), network.Add("machine", "").NewProcess(), time.Now()
		l, err := machine.Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		serves := func() bool { return time.Since(began) >= starts }
		go api.Serve(t.Context(), l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
			if !serves() {
				return nil, openai.ErrUnavailable
			}
			go openaitest.To(c).Release(&link.Piece{Finish: wire.Stop}, nil)
			return func(wire.FinishReason) {}, nil
		}), api.Options{Starting: func() bool { return !serves() }})
		client := http.Client{Transport: &http.Transport{DialContext: rpc.DialFunc(machine), DisableKeepAlives: true}}
		for range 2 {
			response, err := client.Post("http://"+address+"/v1/chat/completions", "application/json", strings.NewReader(unstreamed))
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if took := time.Since(began); response.StatusCode != want || took > min(starts, 5*time.Second)+time.Second/10 {
				t.Errorf("with a backend that starts in %v, a request got %s after %v", starts, response.Status, took)
			}
		}
	})
}

// These are the first settings of real releases.
func TestNodesClientIsNotSentAwayWhileAnAnswerWaits(t *testing.T) {
	for name, settings := range map[string][]http2.Setting{"undici 6": nil, "undici 7": {{ID: http2.SettingEnablePush}, window(256 << 10)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failing atomic.Bool
			s := newStage(t, api.Options{Serves: func() bool { return !failing.Load() }, Overloaded: func(room.Modesty, bool, time.Duration) bool { return failing.Load() }})
			c := s.dialHTTP2(settings...)
			c.post(1, unstreamed)
			call := await(t, s.calls)
			failing.Store(true)
			time.Sleep(2 * time.Second) // Any other client is sent GOAWAY by now.
			c.wantSilence()
			c.post(3, unstreamed)
			c.wantStatus(3, http.StatusTooManyRequests)
			next[*http2.DataFrame](c)
			c.wantSilence()
			openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
			c.wantStatus(1, http.StatusOK)
			next[*http2.DataFrame](c)
			next[*http2.GoAwayFrame](c) // It is idle, and the server still cannot serve.
		})
	}
}
