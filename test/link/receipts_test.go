package link

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/bubble"
)

// follow reads a stream as it comes. The result returns what has come so far.
func (c *client) follow() (soFar func() []byte) {
	var mu sync.Mutex
	var body []byte
	go func() {
		resp := <-c.response
		defer resp.Body.Close()
		for part := make([]byte, 4096); ; {
			n, err := resp.Body.Read(part)
			mu.Lock()
			body = append(body, part[:n]...)
			mu.Unlock()
			if err != nil {
				return
			}
		}
	}()
	return func() []byte {
		mu.Lock()
		defer mu.Unlock()
		return bytes.Clone(body)
	}
}

// wantReceipted fails the test unless a stream has text, and its last receipt covers all of that. The others must be valid too.
func (r *rig) wantReceipted(when string, c *client, body []byte) *wire.Receipt {
	r.t.Helper()
	answer, err := openaiclient.ReadAnswer(body)
	if err != nil || len(answer.Text) == 0 {
		r.t.Fatalf("%s, the stream is %q: %v", when, body, err)
	}
	receipt, err := bodies.NewVerifier(r.Accord).CheckBodies([]byte(c.body), body, answer.Receipt)
	if err != nil {
		r.t.Fatalf("%s, the stream's text has no receipt: %v", when, err)
	}
	return receipt
}

// A tap may be killed at any moment, and only a receipt shows whose text came over a connection in the clear.
func TestAllThatAnUnsignedStreamHasGotHasAReceipt(t *testing.T) {
	for name, edits := range map[string][]func(*wire.Terms){"at once": nil, "on a schedule": {withSchedule}} {
		for _, stalls := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, stalls=%t", name, stalls), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					r := newRig(t, edits...)
					c, x := r.askFor(2000, true)
					soFar, began := c.follow(), time.Now()
					for step := 0; time.Since(began) < 12*time.Second; step++ {
						if !stalls || step < 20 {
							x.answer("word", wire.Open)
						}
						time.Sleep(100 * time.Millisecond)
						if got := soFar(); bytes.Contains(got, []byte(openai.ReceiptComment)) {
							t.Fatal("an open stream seems to have its last receipt")
						} else if age := time.Since(began); len(got) > 0 || age > time.Second {
							r.wantReceipted(fmt.Sprint("after ", age), c,
								bytes.ReplaceAll(got, []byte(openai.InterimComment), []byte(openai.ReceiptComment)))
						}
					}
					x.answer("", wire.Stop)
					time.Sleep(time.Second)
					if receipt := r.wantReceipted("at its end", c, soFar()); receipt.Finish != wire.Stop {
						t.Errorf("the answer ended with %v", receipt.Finish)
					}
				})
			})
		}
	}
}

// The client reads nothing while its text comes. With a receipt for each token, that would be more than a client may leave unread.
func TestReceiptsThatItDidNotAskForDoNotMakeAClientASlowReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tokens = 900
		r := newRig(t)
		transport := r.http.Transport.(*http.Transport)
		transport.Protocols, transport.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxReceiveBufferPerStream: 4096}
		transport.Protocols.SetUnencryptedHTTP2(true)
		c, x := r.askFor(2000, true)
		time.Sleep(8 * time.Second)
		for range tokens {
			x.answer("x", wire.Open)
			time.Sleep(5 * time.Millisecond)
		}
		x.answer("", wire.Stop)
		resp := <-c.response
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		if resp.StatusCode != http.StatusOK || strings.Count(string(body), `"content":"x"`) != tokens {
			t.Fatalf("%s, and the stream ends with %s", resp.Status, body[max(0, len(body)-300):])
		}
		r.wantReceipted("at its end", c, body)
	})
}

// A probe that is left with text and no receipt hangs up after 15 s, and an answer may wait for longer than that.
func TestAStreamThatWasSparedItsReceiptsGetsOneWhenItStalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		transport := r.http.Transport.(*http.Transport)
		transport.Protocols, transport.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxReceiveBufferPerStream: 4096}
		transport.Protocols.SetUnencryptedHTTP2(true)
		c, x := r.askFor(2000, true)
		for range 200 {
			x.answer("x", wire.Open)
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Second)
		soFar := c.follow()
		time.Sleep(3 * time.Second)
		r.wantReceipted("in the stall", c,
			bytes.ReplaceAll(soFar(), []byte(openai.InterimComment), []byte(openai.ReceiptComment)))
		x.answer("", wire.Stop)
		time.Sleep(time.Second)
		r.wantReceipted("at its end", c, soFar())
	})
}

// Its later tokens come joined into one event.
func TestAClientThatPausesGetsAllItsTextWithReceipts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tokens = 2500
		r := newRig(t)
		transport := r.http.Transport.(*http.Transport)
		transport.Protocols, transport.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxReceiveBufferPerStream: 4096}
		transport.Protocols.SetUnencryptedHTTP2(true)
		c, x := r.askFor(2*tokens, true)
		for range tokens {
			x.answer("~", wire.Open)
			time.Sleep(5 * time.Millisecond)
		}
		x.answer("", wire.Stop)
		time.Sleep(30 * time.Second)
		resp := <-c.response
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		if text := string(body); strings.Count(text, "~") != tokens || strings.Count(text, "data: ") >= tokens {
			t.Fatalf("the stream has %d bytes, and ends with %s", len(body), body[max(0, len(body)-300):])
		}
		r.wantReceipted("at its end", c, body)
	})
}

func TestAStreamThatWaitsForItsFirstTextIsKeptAlive(t *testing.T) {
	for name, edits := range map[string][]func(*wire.Terms){"at once": nil, "on a schedule": {withSchedule}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, edits...)
				answered, x := r.askFor(10, true)
				late, y := r.askFor(10, true)
				quick, z := r.askFor(10, true)
				soFar, refusal := answered.follow(), late.follow()
				time.Sleep(10 * time.Second)
				z.answer("", wire.Overloaded)
				if resp := <-quick.response; resp.Body.Close() != nil || resp.StatusCode != http.StatusTooManyRequests {
					t.Errorf("a refusal after ten seconds has the status %s", resp.Status)
				}
				for n := range 3 {
					if got := string(soFar()); got != strings.Repeat(openai.KeepAlive, n) {
						t.Fatalf("after %d seconds, the stream is %q", 10+15*n, got)
					}
					time.Sleep(15 * time.Second)
				}
				x.answer("word", wire.Stop)
				y.answer("", wire.Overloaded)
				time.Sleep(5 * time.Second)
				r.wantReceipted("at its end", answered, soFar())
				if got := string(refusal()); !strings.HasSuffix(got,
					openai.KeepAlive+"data: "+string(openai.ErrOverloaded.AppendJSON(nil))+"\n\n") {
					t.Errorf("a late refusal is %q", got)
				}
			})
		})
	}
}
