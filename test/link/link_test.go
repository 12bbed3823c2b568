// Package link puts a real tap and real replicas in front of a gateway that the test plays, frame by frame.
package link

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/tap"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/linkpb"
)

const patience = time.Minute

// A rig is a tap with its replicas. As the gateway, it passes the tap's orders to the test.
type rig struct {
	linkpb.UnimplementedLinkServer
	*nodetest.Cluster
	t            *testing.T
	url          string
	nodes        map[string]*node.Self
	stopReplicas []func()
	stopTap      func()
	started      chan order
	cancelled    chan uint64
}

// An order is an exchange, with the connection that it came on.
type order struct {
	*link.Exchange
	conn *conn
}

type conn struct {
	mu     sync.Mutex
	stream linkpb.Link_ConnectServer
	frames uint64
}

func (c *conn) send(data []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stream.Send(&linkpb.Message{Data: data, Capacity: 100})
}

func (c *conn) frame(pieces ...link.Piece) []byte {
	c.frames++
	return canon.Encode((&link.Frame{Number: c.frames, Pieces: pieces}).Code)
}

func (o order) piece(text string, ending audit.FinishReason) link.Piece {
	p := link.Piece{Exchange: o.Number, Text: []byte(text), Finish: ending}
	for range text {
		p.Steps = p.Steps.Append(1, 1)
	}
	return p
}

func (o order) answer(text string, ending audit.FinishReason) {
	_ = o.conn.send(o.conn.frame(o.piece(text, ending)))
}

func (r *rig) Connect(stream linkpb.Link_ConnectServer) error {
	c := &conn{stream: stream}
	if _, err := stream.Recv(); err != nil {
		return err
	}
	go func() {
		for c.send(nil) == nil {
			time.Sleep(link.HeartbeatInterval)
		}
	}()
	for {
		var orders link.RequestBatch
		if msg, err := stream.Recv(); err != nil || canon.Decode(msg.Data, orders.Code) != nil {
			return err
		}
		for _, x := range orders.Start {
			r.started <- order{x, c}
		}
		for _, number := range orders.Cancel {
			r.cancelled <- number
		}
	}
}

func newRig(t *testing.T, edits ...func(*audit.Terms)) *rig {
	t.Parallel()
	r := &rig{Cluster: nodetest.New(t, nil, edits...), t: t, nodes: map[string]*node.Self{}, started: make(chan order, 16), cancelled: make(chan uint64, 16)}
	for _, name := range r.Accord.Names(audit.Replica) {
		if err := replica.Create(r.Self(name)); err != nil {
			t.Fatal(err)
		}
		r.stopReplicas = append(r.stopReplicas, r.run(name, replica.Run))
	}
	r.run("gateway-0", func(ctx context.Context, self *node.Self) error {
		srv := self.RPC.Server(rpc.Access{linkpb.Link_Connect_FullMethodName: {audit.Tap}})
		linkpb.RegisterLinkServer(srv, r)
		return self.RPC.Serve(ctx, srv)
	})
	r.stopTap = r.run("tap-0", runTap)
	n, _ := r.Accord.Node("tap-0")
	r.url = n.Public + "/v1/chat/completions"
	return r
}

func runTap(ctx context.Context, self *node.Self) error { return tap.Run(ctx, self, tap.Options{}) }

func (r *rig) run(name string, role func(context.Context, *node.Self) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	self, done := r.Self(name), make(chan error, 1)
	r.nodes[name] = self
	go func() { done <- role(ctx, self) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if <-done != nil {
			r.t.Errorf("%s failed", name)
		}
	})
	r.t.Cleanup(stop)
	return stop
}

// A client is one request under way.
type client struct {
	body     string
	response chan *http.Response
	hangUp   func()
}

// ask sends a request, again for as long as the tap is not ready, until the gateway gets it.
func (r *rig) ask(stream bool) (*client, order) {
	r.t.Helper()
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.t.Context(), patience)
		c := &client{fmt.Sprintf(`{"model":"nano","stream":%t,"max_tokens":20,"messages":[{"role":"user","content":"hi"}]}`, stream), make(chan *http.Response, 1), cancel}
		go func() {
			req, _ := http.NewRequestWithContext(ctx, "POST", r.url, strings.NewReader(c.body))
			req.Header.Set("Authorization", "Bearer token")
			resp, _ := http.DefaultClient.Do(req)
			c.response <- resp
		}()
		select {
		case o := <-r.started:
			return c, o
		case <-c.response:
			cancel()
		}
	}
	r.t.Fatal("the tap admitted no request")
	return nil, order{}
}

func (c *client) rest() (*http.Response, string) {
	resp := <-c.response
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp, string(body)
}

// await reads a stream up to the given text.
func (c *client) await(t *testing.T, text string) {
	t.Helper()
	resp := <-c.response
	c.response <- resp
	lines := bufio.NewReader(resp.Body)
	for {
		if line, err := lines.ReadString('\n'); err != nil {
			t.Fatalf("the stream ended before %q: %v", text, err)
		} else if strings.Contains(line, text) {
			return
		}
	}
}

// tally waits for a published seal whose tally has the given number of exchanges ended.
func (r *rig) tally(ended uint64) audit.Counters {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	c := ledger.New(r.Self("office-0"))
	for epoch := uint64(1); ; epoch++ {
		if _, err := c.Await(ctx, func(s ledger.Status) bool { return s.Published >= epoch }); err != nil {
			r.t.Fatal(err)
		}
		p, err := c.Seal(ctx, epoch)
		if err != nil {
			r.t.Fatal(err)
		}
		if cut := p.Seal.Cut; len(cut) > 0 && cut[0].Head.Counters.Oldest > ended {
			return cut[0].Head.Counters
		}
	}
}

func TestAFrameThatBreaksTheProtocolReleasesNothing(t *testing.T) {
	r := newRig(t)
	// Each frame starts with a sound piece of the stream, so that none is rejected only piece by piece.
	for name, breach := range map[string]func(stream, whole order) link.Piece{
		"unknown exchange":   func(_, o order) link.Piece { p := o.piece("x", audit.Stop); p.Exchange += 100; return p },
		"two pieces of one":  func(o, _ order) link.Piece { return o.piece("x", audit.Stop) },
		"unstreamed in part": func(_, o order) link.Piece { return o.piece("x", audit.Open) },
		"beyond max_tokens":  func(_, o order) link.Piece { return o.piece(strings.Repeat("x", 21), audit.Length) },
		"text beyond steps":  func(_, o order) link.Piece { p := o.piece("x", audit.Stop); p.Text = []byte("xy"); return p },
		"not UTF-8":          func(_, o order) link.Piece { return o.piece("\xff", audit.Stop) },
		"refusal with text":  func(_, o order) link.Piece { return o.piece("x", audit.Overloaded) },
		"blames the client":  func(_, o order) link.Piece { return o.piece("", audit.ClientGone) },
		"skips a frame":      func(_, o order) link.Piece { o.conn.frames++; return o.piece("x", audit.Stop) },
	} {
		streamed, s := r.ask(true)
		unstreamed, u := r.ask(false)
		s.answer("before", audit.Open)
		streamed.await(t, "before")
		_ = s.conn.send(s.conn.frame(s.piece("LEAK", audit.Open), breach(s, u)))
		if _, body := streamed.rest(); strings.Contains(body, "LEAK") || !strings.Contains(body, `"error"`) {
			t.Errorf("%s: the stream went on with %q", name, body)
		}
		if resp, body := unstreamed.rest(); resp.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s: got %s, %q", name, resp.Status, body)
		}
	}
	if got := r.tally(18); got.Totals != (audit.Totals{Exchanges: 9, Bytes: 9 * 6}) || got.Unanswered != [3]uint64{audit.ByOperator: 9 * 7} {
		t.Errorf("the lane must hold just what was released, and blame the operator for the rest: %+v", got)
	}
}

func TestACancelledExchangeIsRecordedUpToItsLastPiece(t *testing.T) {
	r := newRig(t)
	c, o := r.ask(true)
	o.answer("seen", audit.Open)
	c.await(t, "seen")
	c.hangUp()
	if number := <-r.cancelled; number != o.Number {
		t.Fatalf("cancelled exchange %d, want %d", number, o.Number)
	}
	o.answer("late", audit.Cancelled)

	c, o = r.ask(false)
	c.hangUp()
	<-r.cancelled
	o.answer("", audit.Cancelled)
	if got := r.tally(2); got.Totals != (audit.Totals{Exchanges: 1, Bytes: 8}) || got.Unanswered != [3]uint64{audit.ByClient: 7} {
		t.Errorf("tally %+v", got)
	}
}

func TestAnOverAgeExchangeIsCancelled(t *testing.T) {
	r := newRig(t, func(terms *audit.Terms) { terms.Policy.MaxAge.Duration = time.Second })
	c, o := r.ask(false)
	<-r.cancelled
	o.answer("", audit.Cancelled)
	resp, body := c.rest()
	if resp.StatusCode == http.StatusOK || !strings.Contains(body, `"over_age"`) || r.tally(1).Unanswered != [3]uint64{audit.ByTap: 7} {
		t.Errorf("got %s, %s and the tally %+v", resp.Status, body, r.tally(1))
	}
}

func TestAnAnswerHasAReceiptAndARefusalHasARecord(t *testing.T) {
	r := newRig(t)
	c, o := r.ask(false)
	if o.Authorization != "Bearer token" {
		t.Errorf("the gateway got the authorization %q", o.Authorization)
	}
	o.answer("yes", audit.Stop)
	resp, body := c.rest()
	if _, err := openai.NewVerifier(r.Accord).CheckBodies([]byte(c.body), []byte(body), resp.Header.Get(openai.ReceiptHeader)); err != nil {
		t.Error(err)
	}

	c, o = r.ask(true)
	o.answer("", audit.Overloaded)
	if resp, _ := c.rest(); resp.StatusCode != http.StatusTooManyRequests || r.tally(2).Unanswered[audit.ByOperator] != 7 {
		t.Errorf("got %s and the tally %+v", resp.Status, r.tally(2))
	}
}

func TestAPieceIsHeldBackWithoutAMajority(t *testing.T) {
	r := newRig(t)
	for _, name := range r.Accord.Names(audit.Replica) { // one that has yet to catch up is no part of a majority
		nodetest.Eventually(t, name+" to be ready", func() bool { return r.nodes[name].Ready() == nil })
	}
	c, o := r.ask(true)
	r.stopReplicas[0]()
	o.answer("two", audit.Open)
	c.await(t, "two")
	r.stopReplicas[1]()
	o.answer("LEAK", audit.Open)
	if _, body := c.rest(); strings.Contains(body, "LEAK") || !strings.Contains(body, `"error"`) {
		t.Errorf("the stream went on with %q", body)
	}
	if number := <-r.cancelled; number != o.Number {
		t.Errorf("cancelled exchange %d, want %d", number, o.Number)
	}
}

// A tap starts from the first terms. Whatever it served of a retired model would be a mismatch.
func TestARestartedTapHearsOfAmendmentsBeforeItServes(t *testing.T) {
	r := newRig(t)
	_, o := r.ask(false)
	o.answer("yes", audit.Stop)
	r.stopTap()

	m := &audit.Amendment{Number: 1, From: 1 << 20, Terms: r.Accord.Terms}
	m.Terms.Models = []audit.Model{{Name: "other", Digest: audit.Hash{2}}}
	m.Agree(r.Accord, r.Secrets[accord.OperatorName].SigningKey())
	r.Sign(m, "office-0")
	office := ledger.New(r.Self("office-0"))
	nodetest.Eventually(t, "the amendment", func() bool {
		results, err := office.Submit(t.Context(), m)
		return errors.Join(append(results, err)...) == nil
	})

	r.run("tap-0", runTap)
	self := r.nodes["tap-0"]
	nodetest.Eventually(t, "the tap to serve", func() bool { return self.Ready() == nil })
	if self.Accord().Serves("nano", self.Epoch()) {
		t.Error("the tap serves a model that is retired")
	}
}
