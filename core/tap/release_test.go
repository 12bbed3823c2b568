package tap

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

const streamRequest = `{"model":"nano","stream":true,"messages":[{"role":"user","content":"hi"}]}`

// A releaser is a session with real clients, and with neither gateways nor replicas.
type releaser struct {
	*testing.T
	session *session
	url     string
	started chan *exchange
	roots   []wire.Hash // of each record's receipts
	end     uint64      // of the next records in the lane, of which none is committed
}

func newReleaser(t *testing.T) *releaser {
	c, s := nodetest.New(t, nil), &session{id: wire.LaneID{Tap: "tap-0", Number: 1}, writer: new(lanewriter.Writer)}
	s.tap = &tap{self: c.Self("tap-0"), released: func(time.Time) {}}
	r := &releaser{T: t, session: s, started: make(chan *exchange, 1)}
	r.url = "http://" + openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		x := &exchange{session: s}
		call.Unsigned = false
		x.bind(call)
		x.preamble = x.response.Bind(call, c.Accord)
		x.response.KeepAlive()
		r.started <- x
		return func(wire.FinishReason) {}, nil
	}, api.Options{Writers: &s.writers})
	return r
}

func (r *releaser) open() (*exchange, *http.Response) {
	response, err := http.Post(r.url+"/v1/chat/completions", "application/json", strings.NewReader(streamRequest))
	if err != nil {
		r.Fatal(err)
	}
	return <-r.started, response
}

func (r *releaser) release(exchanges ...*exchange) {
	m := &commit{exchanges: exchanges, pieces: make([]hashedPiece, len(exchanges))}
	for range exchanges {
		m.frame.Pieces = append(m.frame.Pieces, link.Piece{Text: []byte("a")})
	}
	r.session.encode(m, nil)
	m.place(uint64(len(r.roots)), r.end)
	r.roots = append(r.roots, m.basis.release.Root)
	r.session.handOver(m, nil)
}

// check wants a stream's last receipt to cover all its text, and to name the record that committed it.
func (r *releaser) check(response *http.Response, claim *wire.LaneClaim) {
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	_, line, _ := bytes.Cut(body, []byte(openai.ReceiptComment))
	line, _, _ = bytes.Cut(line, []byte("\n"))
	receipt, err := bodies.NewVerifier(r.session.self.Accord()).CheckBodies([]byte(streamRequest), body, string(line))
	if err != nil {
		r.Fatal(err)
	}
	if i := receipt.Release.IndexWith(claim); i >= uint64(len(r.roots)) || r.roots[i] != receipt.Release.Root {
		r.Fatalf("the tap signed for a record %d that its lane lacks", i)
	}
}

// The server cuts a stream that has lost its place on a goroutine of its own, at any point of a release.
func TestAStreamThatIsCutDuringAReleaseGetsATrueReceiptForAllItsText(t *testing.T) {
	r := newReleaser(t)
	for round := range 100 {
		n := 1 + round%2*4
		exchanges, responses := make([]*exchange, n), make([]*http.Response, n)
		for i := range n {
			exchanges[i], responses[i] = r.open()
		}
		r.release(exchanges...)
		var cut atomic.Bool
		go func() {
			for _, x := range exchanges {
				x.response.Fail(openai.ErrUnavailable)
			}
			cut.Store(true)
		}()
		for i := 0; i < 100 && !cut.Load(); i++ {
			r.release(exchanges...)
		}
		for _, response := range responses {
			r.check(response, nil)
		}
	}
}

func TestUnderAScheduleAStreamThatIsCutAfterAnInterimReceiptGetsATrueOne(t *testing.T) {
	r, claim := newReleaser(t), &wire.LaneClaim{Mask: wire.Hash{1}}
	r.session.ticker = &ticker{mask: claim.Mask}
	x, response := r.open()
	r.release(x)
	x.response.SendInterim()
	x.response.Fail(openai.ErrUnavailable)
	r.check(response, claim)
}

func TestTextThatIsHandedOverBeforeItsCommitIsNotSent(t *testing.T) {
	r := newReleaser(t)
	x, response := r.open()
	defer response.Body.Close()
	r.end = 1
	r.release(x)
	x.response.Fail(openai.ErrSlow) // in case it is still open
	if body, _ := io.ReadAll(response.Body); bytes.Contains(body, []byte(`"content"`)) || !bytes.Contains(body, []byte(`"unavailable"`)) {
		t.Errorf("the client got %s", body)
	}
}
