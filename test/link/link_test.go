// Package link tests the tap's side of the link protocol. It runs a real tap and real replicas on a fake
// clock (see package bubble). The test plays the gateway frame by frame, so it can send what no honest gateway would.
//
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package link

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const timeout = time.Minute

// requestSize is what the tap counts for each request that [rig.ask] sends.
const requestSize = wire.ShortPrompt

// A rig is a tap with its replicas, all in this process. The rig also serves as the tap's gateway, and passes the
// exchanges that the tap starts or cancels to the test.
type rig struct {
	linkpb.UnimplementedLinkServer
	*nodetest.Cluster
	t            *testing.T
	http         *http.Client
	url          string
	nodes        map[string]*node.Self
	stopReplicas []func()
	stopTap      func()
	started      chan exchange
	seeds        chan exchange // those of the started exchanges that are idle work
	cancelled    chan uint64
	capacity     atomic.Uint32 // what the gateway tells the tap
	refusing     atomic.Bool   // likewise
	paused       atomic.Bool   // the gateway sends no heartbeats
	begins       atomic.Bool   // the gateway says that it has begun each request, and not only those that it has answered
	closed       atomic.Bool   // the gateway takes no new connection
	lacks        atomic.Value  // of []byte: the profiles for which it has no engine
	recordKey    []byte        // without one, the tap masks and pads nothing
}

// An exchange is a request as the gateway got it, with the connection on which to answer it.
type exchange struct {
	*link.Exchange
	conn    *conn
	profile *wire.Hash // for its next piece with output: zero after the first
}

// A conn is the gateway's end of one connection from the tap.
type conn struct {
	mu       sleep.Mutex
	stream   linkpb.Link_ConnectServer
	frames   uint64
	capacity *atomic.Uint32
	refusing *atomic.Bool
	lacks    *atomic.Value
	key      []byte
	stopping atomic.Bool   // this gateway alone refuses
	stuck    atomic.Bool   // likewise, and it takes no seeds either
	taken    atomic.Uint64 // as the tap last said
	begun    atomic.Uint64
	prompts  []uint32 // the counts that its frames state
}

func (c *conn) send(data []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &linkpb.Message{Data: data, Capacity: c.capacity.Load(), Refusing: c.refusing.Load(), RecordKey: c.key}
	m.Refusing, m.TakesSeeds = m.Refusing || c.stopping.Load() || c.stuck.Load(), c.stopping.Load()
	m.Begun = c.begun.Load()
	m.Lacks, _ = c.lacks.Load().([]byte)
	if data != nil {
		m.PromptTokens = c.prompts
	}
	return c.stream.Send(m)
}

func (c *conn) frame(pieces ...link.Piece) []byte {
	c.frames++
	return canon.Encode((&link.Frame{Number: c.frames, Pieces: pieces}).Code)
}

// piece makes a piece of the exchange's answer, with one token for each character.
func (x exchange) piece(text string, finish wire.FinishReason) link.Piece {
	p := link.Piece{Exchange: x.Number, Text: []byte(text), Metadata: make([]byte, len(text)), Finish: finish}
	if p.Size() > 0 {
		p.Profile, *x.profile = *x.profile, wire.Hash{}
	}
	return p
}

// answer sends a frame that holds one piece.
func (x exchange) answer(text string, finish wire.FinishReason) {
	_ = x.conn.send(x.conn.frame(x.piece(text, finish)))
}

// Connect implements the gateway's side of the link. It sends heartbeats, and leaves all frames to the test.
func (r *rig) Connect(stream linkpb.Link_ConnectServer) error {
	c := &conn{stream: stream, capacity: &r.capacity, refusing: &r.refusing, lacks: &r.lacks, key: r.recordKey}
	if _, err := stream.Recv(); err != nil || r.closed.Load() {
		return err
	}
	go func() {
		for r.paused.Load() && stream.Context().Err() == nil || c.send(nil) == nil {
			time.Sleep(link.HeartbeatInterval)
		}
	}()
	for arriving := new(gateway.Arriving); ; {
		var batch link.RequestBatch
		msg, err := stream.Recv()
		if err != nil || canon.Decode(msg.Data, batch.Code) != nil {
			return err
		}
		c.taken.Store(msg.Taken)
		if r.begins.Load() {
			c.begun.Add(uint64(len(batch.Start)))
		}
		batch.Start = slices.DeleteFunc(batch.Start, arriving.Awaits)
		whole, err := arriving.Add(msg.Slice)
		if err != nil {
			return err
		} else if whole != nil {
			batch.Start = append(batch.Start, whole)
		}
		for _, x := range batch.Start {
			_, profile := r.Accord.Model(x.Model)
			if x.Idle() {
				pass(stream.Context(), r.seeds, exchange{x, c, &profile})
			} else {
				pass(stream.Context(), r.started, exchange{x, c, &profile})
			}
		}
		for _, number := range batch.Cancel {
			pass(stream.Context(), r.cancelled, number)
		}
	}
}

// pass hands the test a value, unless ctx ends first.
func pass[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}

func newRig(t *testing.T, edits ...func(*wire.Terms)) *rig { return newRigWithKey(t, nil, edits...) }

func newRigWithKey(t *testing.T, recordKey []byte, edits ...func(*wire.Terms)) *rig {
	return newRigOf(t, nil, recordKey, edits...)
}

func newRigOf(t *testing.T, counts nodetest.Counts, recordKey []byte, edits ...func(*wire.Terms)) *rig {
	r := &rig{Cluster: nodetest.New(t, counts, edits...), t: t, nodes: map[string]*node.Self{}}
	r.started, r.cancelled = make(chan exchange, 16), make(chan uint64, 16)
	r.seeds, r.recordKey = make(chan exchange, 1024), recordKey
	r.http = &http.Client{Transport: &http.Transport{DialContext: rpc.DialFunc(r.Machine("client"))}}
	r.capacity.Store(100)
	for _, name := range r.Accord.Replicas() {
		if err := replica.Create(r.Self(name)); err != nil {
			t.Fatal(err)
		}
		r.stopReplicas = append(r.stopReplicas, r.run(name, replica.Run))
	}
	for _, name := range r.Accord.Own().Names(wire.Gateway) {
		r.run(name, func(ctx context.Context, self *node.Self) error {
			srv := self.RPC.Server(rpc.Access{linkpb.Link_Connect_FullMethodName: {wire.Tap}})
			linkpb.RegisterLinkServer(srv, r)
			return self.RPC.Serve(ctx, srv)
		})
	}
	r.attest()
	r.stopTap = r.run("tap-0", runTap)
	n, _ := r.Accord.Own().Node("tap-0")
	r.url = n.Public + "/v1/chat/completions"
	return r
}

// attest has every checker say that it can replay the models, as no checker runs in these tests.
func (r *rig) attest() {
	for _, name := range r.Accord.Checkers() {
		client := ledger.New(r.Self(name))
		for profile := range r.Accord.Profiles() {
			attestation := &wire.Attestation{Profile: profile, Version: 1, Able: true}
			r.Sign(attestation, name)
			nodetest.Eventually(r.t, "the attestation of "+name, func() bool {
				results, err := client.Submit(r.t.Context(), attestation)
				return err == nil && results[0] == nil
			})
		}
	}
}

func runTap(ctx context.Context, self *node.Self) error { return tap.Run(ctx, self, tap.Options{}) }

// run runs a node in this process, until stop is called or the test ends.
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

// ask sends a request, and retries while the tap is not ready. It returns once the gateway has the request.
func (r *rig) ask(stream bool) (*client, exchange) {
	r.t.Helper()
	return r.askFor(20, stream)
}

// askFor is ask, for an answer of up to the given number of tokens.
func (r *rig) askFor(tokens int, stream bool) (*client, exchange) {
	r.t.Helper()
	for end := time.Now().Add(timeout); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
		c := &client{fmt.Sprintf(`{"model":"nano","stream":%t,"max_tokens":%d,"messages":[{"role":"user","content":"hi"}]}`, stream, tokens), make(chan *http.Response, 1), cancel}
		go func() {
			req, _ := http.NewRequestWithContext(ctx, "POST", r.url, strings.NewReader(c.body))
			req.Header.Set("Authorization", "Bearer token")
			resp, _ := r.http.Do(req)
			c.response <- resp
		}()
		select {
		case x := <-r.started:
			return c, x
		case <-c.response:
			cancel()
		}
	}
	r.t.Fatal("the tap admitted no request")
	return nil, exchange{}
}

// rest waits for the response, and reads what is left of its body.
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

// sealedCounters waits for a published seal in which the given number of exchanges have finished, and returns the
// lane's counters in that seal.
func (r *rig) sealedCounters(finished uint64) wire.Counters {
	r.t.Helper()
	return r.sealedHead(func(c wire.Counters) bool { return c.Oldest > finished }).Counters
}

// sealedHead returns the lane's head in the first published seal whose counters are as wanted.
func (r *rig) sealedHead(wanted func(wire.Counters) bool) wire.Head {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	defer cancel()
	c := ledger.New(r.Self("office-0"))
	for epoch := uint64(1); ; epoch++ {
		if _, err := c.Await(ctx, func(s quorum.Status) bool { return s.Published >= epoch }); err != nil {
			r.t.Fatal(err)
		}
		p, err := c.Seal(ctx, epoch)
		if err != nil {
			r.t.Fatal(err)
		}
		if cut := p.Seal.Cut; len(cut) > 0 && wanted(cut[0].Head.Counters) {
			return cut[0].Head
		}
	}
}

// The gateway is the operator's, so the tap must check each frame before releasing any of it (P1, P6). The test
// sends each kind of invalid frame. Clients must get an error and none of the frame's text.
func TestAFrameThatBreaksTheProtocolReleasesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		// with returns a breach that is a whole unstreamed answer, valid until it is edited.
		with := func(edit func(*link.Piece)) func(_, x exchange) link.Piece {
			return func(_, x exchange) link.Piece {
				p := x.piece("x", wire.Stop)
				edit(&p)
				return p
			}
		}
		// Each frame starts with a valid piece of the stream. The tap must reject that too, with the rest of the frame.
		for name, breach := range map[string]func(stream, whole exchange) link.Piece{
			"unknown exchange":   func(_, x exchange) link.Piece { p := x.piece("x", wire.Stop); p.Exchange += 100; return p },
			"two pieces of one":  func(x, _ exchange) link.Piece { return x.piece("x", wire.Stop) },
			"unstreamed in part": func(_, x exchange) link.Piece { return x.piece("x", wire.Open) },
			"too much text":      with(func(p *link.Piece) { p.Text = bytes.Repeat(p.Text, wire.MaxOutput(20)+1) }),
			"too much metadata":  with(func(p *link.Piece) { p.Metadata = make([]byte, wire.MaxMetadata(20, 1)+1) }),
			"too many tokens":    with(func(p *link.Piece) { p.Usage.Completion = 21 }),
			"no profile":         with(func(p *link.Piece) { p.Profile = wire.Hash{} }),
			"another profile":    with(func(p *link.Piece) { p.Profile[0]++ }),
			"not UTF-8":          func(_, x exchange) link.Piece { return x.piece("\xff", wire.Stop) },
			"refusal with text":  func(_, x exchange) link.Piece { return x.piece("x", wire.Unavailable) },
			"blames the client":  func(_, x exchange) link.Piece { return x.piece("", wire.ClientGone) },
			"skips a frame":      func(_, x exchange) link.Piece { x.conn.frames++; return x.piece("x", wire.Stop) },
		} {
			streamed, s := r.ask(true)
			unstreamed, u := r.ask(false)
			s.answer("before", wire.Open)
			streamed.await(t, "before")
			_ = s.conn.send(s.conn.frame(s.piece("LEAK", wire.Open), breach(s, u)))
			if _, body := streamed.rest(); strings.Contains(body, "LEAK") || !strings.Contains(body, `"error"`) {
				t.Errorf("%s: the stream went on with %q", name, body)
			}
			if resp, body := unstreamed.rest(); resp.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%s: got %s, %q", name, resp.Status, body)
			}
		}
		if got := r.sealedCounters(2 * 12); got.Totals != (wire.Totals{Exchanges: 12, Bytes: 12 * 32}) || got.Unanswered != [wire.Parties]uint64{wire.ByOperator: requestSize} ||
			got.Refused != [wire.Parties]uint64{wire.ByOperator: 12} {
			t.Errorf("the lane must hold just what was released, and blame the operator for the rest: %+v", got)
		}
	})
}

// Output that the gateway sent before it saw a cancellation is still committed, and so can be drawn (P6). A
// request that its client abandons before any output is not held against the operator (P7).
func TestACancelledExchangeIsRecordedUpToItsLastPiece(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(true)
		x.answer("seen", wire.Open)
		c.await(t, "seen")
		c.hangUp()
		if number := <-r.cancelled; number != x.Number {
			t.Fatalf("cancelled exchange %d, want %d", number, x.Number)
		}
		x.answer("late", wire.Cancelled)

		c, x = r.ask(false)
		c.hangUp()
		<-r.cancelled
		x.answer("", wire.Cancelled)
		if got := r.sealedCounters(2); got.Totals != (wire.Totals{Exchanges: 1, Bytes: 2 * 32}) || got.Unanswered != [wire.Parties]uint64{wire.ByClient: requestSize} {
			t.Errorf("counters %+v", got)
		}
	})
}

// The tap cancels an exchange that is older than the policy's max_age, tells the client why, and counts it as the
// tap's doing.
func TestAnOverAgeExchangeIsCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(terms *wire.Terms) { terms.Policy.MaxAge.Duration = time.Second })
		c, x := r.ask(false)
		<-r.cancelled
		x.answer("", wire.Cancelled)
		resp, body := c.rest()
		if resp.StatusCode == http.StatusOK || !strings.Contains(body, `"over_age"`) || r.sealedCounters(1).Unanswered != [wire.Parties]uint64{wire.ByTap: requestSize} {
			t.Errorf("got %s, %s and the counters %+v", resp.Status, body, r.sealedCounters(1))
		}
	})
}

func TestAnAnswerHasAReceiptAndARefusalHasARecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(false)
		if x.Headers[link.Authorization] != "Bearer token" {
			t.Errorf("the gateway got the authorization %q", x.Headers[link.Authorization])
		}
		x.answer("yes", wire.Stop)
		resp, body := c.rest()
		if _, err := bodies.NewVerifier(r.Accord).CheckBodies([]byte(c.body), []byte(body),
			resp.Header.Get(openai.ReceiptHeader)); err != nil {
			t.Error(err)
		}

		c, x = r.ask(true)
		x.answer("", wire.Overloaded)
		if resp, _ := c.rest(); resp.StatusCode != http.StatusTooManyRequests || r.sealedCounters(2).Unanswered[wire.ByInput] != requestSize {
			t.Errorf("got %s and the counters %+v", resp.Status, r.sealedCounters(2))
		}
	})
}

func TestARefusalForTheClientsAccountDoesNotCountAgainstTheOperator(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		statuses := map[wire.FinishReason]int{wire.Unpaid: 402, wire.Forbidden: 403, wire.OverQuota1s: 429, wire.OverQuota10s: 429, wire.OverQuota60s: 429}
		for reason, status := range statuses {
			c, x := r.ask(true)
			x.answer("", reason)
			if resp, body := c.rest(); resp.StatusCode != status {
				t.Errorf("%v gives %s and %s", reason, resp.Status, body)
			}
		}
		if got := r.sealedCounters(5); got.Unanswered != [wire.Parties]uint64{wire.ByInput: 5 * requestSize} {
			t.Errorf("the counters are %+v", got)
		}
	})
}

// P1 holds in the middle of a stream too. A piece is released with two of three replicas running, and the next
// piece is not released with one.
func TestAPieceIsHeldBackWithoutAMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, name := range r.Accord.Replicas() { // one that has yet to catch up is no part of a majority
			nodetest.Eventually(t, name+" to be ready", func() bool { return r.nodes[name].Ready() == nil })
		}
		c, x := r.ask(true)
		r.stopReplicas[0]()
		x.answer("two", wire.Open)
		c.await(t, "two")
		r.stopReplicas[1]()
		x.answer("LEAK", wire.Open)
		if _, body := c.rest(); strings.Contains(body, "LEAK") || !strings.Contains(body, `"error"`) {
			t.Errorf("the stream went on with %q", body)
		}
		if number := <-r.cancelled; number != x.Number {
			t.Errorf("cancelled exchange %d, want %d", number, x.Number)
		}
	})
}

// A tap starts with the first accord, so it must read the amendments before it serves. Otherwise a restart would
// bring retired models back.
func TestARestartedTapHearsOfAmendmentsBeforeItServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, x := r.ask(false)
		x.answer("yes", wire.Stop)
		r.stopTap()

		m := &wire.Amendment{Number: 1, From: 1 << 20, Terms: *r.Accord.Latest()}
		m.Terms.Models = []wire.Model{nodetest.Model("other")}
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
		if self.Accord().AmendmentCount() == 0 {
			t.Error("the tap serves without having heard that a model is to be retired")
		}
	})
}
