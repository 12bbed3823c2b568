package tap

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestAStreamsReceiptOutlivesItsFrameAndKeepsNoTreeForLong(t *testing.T) {
	self := nodetest.New(t, nil).Self("tap-0")
	s, admitted := &session{tap: &tap{self: self}, id: wire.LaneID{Tap: "tap-0", Number: 1}}, make(chan *exchange)
	address := openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		x := &exchange{session: s, admitted: time.Now()}
		x.bind(call)
		x.preamble = x.response.Bind(call, self.Accord())
		admitted <- x
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	var streams []*exchange
	for range 5 {
		go postStream(t, "http://"+address+openai.CompletionsPath)
		streams = append(streams, <-admitted)
	}
	m := new(commit)
	release := func(to []*exchange) (lines []string, tree weak.Pointer[releaseBasis]) {
		for _, x := range to {
			m.exchanges, m.pieces = append(m.exchanges, x), append(m.pieces, hashedPiece{})
			m.frame.Pieces = append(m.frame.Pieces, link.Piece{Text: []byte("a")})
		}
		s.encode(m, nil)
		for i, x := range to {
			lines = append(lines, string(new(receipts).of(s, m, i)))
			x.handOver(m, i, new(receipts))
		}
		tree = weak.Make(m.basis)
		m.empty()
		return lines, tree
	}
	want, tree := release(streams)
	release(streams[3:]) // in the same memory
	wantReceipt := func(i int) {
		streams[i].response.Locked(func() {
			if got := string(streams[i].ReceiptSoFar()); got != want[i] {
				t.Errorf("stream %d has the receipt\n%s, and not\n%s", i, got, want[i])
			}
		})
	}
	wantReceipt(0)
	for range 2 {
		attendToStalled(streams[1:2])
	}
	streams[2].response.Drop()
	runtime.GC()
	if tree.Value() != nil {
		t.Error("a stream that has stalled or ended keeps its frame's tree")
	}
	wantReceipt(1)
}

func postStream(t *testing.T, url string) {
	const body = `{"model":"nano","stream":true,"messages":[{"role":"user","content":"hi"}]}`
	request, _ := http.NewRequestWithContext(t.Context(), "POST", url, strings.NewReader(body))
	if response, err := http.DefaultClient.Do(request); err == nil {
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}
