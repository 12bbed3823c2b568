package link

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const tick = 20 * time.Millisecond

// withSchedule sets a release schedule of four bytes a tick.
func withSchedule(terms *wire.Terms) {
	terms.Policy.Schedule = accord.DefaultSchedule(tick, 50, time.Second)
}

// A served is what a client got for one request.
type served struct {
	status   int
	body     string
	took     time.Duration
	receipts []*wire.Receipt // each of which has been checked
	texts    []string        // that came with each receipt
}

// serve sends a request that asks for every receipt, and has the gateway answer it.
func (r *rig) serve(path, body string, gateway func(exchange)) (got served) {
	r.t.Helper()
	nodetest.Eventually(r.t, "the tap to be ready", func() bool { return r.nodes["tap-0"].Ready() == nil })
	c, asked := &client{response: make(chan *http.Response, 1)}, time.Now()
	go func() {
		req, _ := http.NewRequestWithContext(r.t.Context(), "POST", strings.TrimSuffix(r.url, "chat/completions")+path, strings.NewReader(body))
		req.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
		resp, _ := r.http.Do(req)
		c.response <- resp
	}()
	select {
	case x := <-r.started:
		gateway(x)
	case early := <-c.response:
		c.response <- early
	}
	resp, rest := c.rest()
	got.status, got.body, got.took = resp.StatusCode, rest, time.Since(asked)
	var received []byte
	var before int
	add := func(line string) {
		receipt, err := bodies.NewVerifier(r.Accord).CheckBodies([]byte(body), received, line)
		if err != nil {
			r.t.Fatalf("%s: %v", received, err)
		}
		got.receipts = append(got.receipts, receipt)
		if path != "chat/completions" && path != "responses" || strings.Contains(body, `"logprobs"`) || strings.Contains(body, `"n":`) {
			return // ReadAnswer knows no other API, and neither of those fields.
		}
		answer, err := openaiclient.ReadAnswer(received) // A stream that has yet to end may give both.
		if answer == nil {
			r.t.Fatalf("%s: %v", received, err)
		}
		got.texts, before = append(got.texts, string(answer.Text[before:])), len(answer.Text)
	}
	if line := resp.Header.Get(openai.ReceiptHeader); line != "" {
		received = []byte(got.body)
		add(line)
	}
	for rest := got.body; strings.Contains(rest, openai.ReceiptComment); {
		var events, line string
		events, rest, _ = strings.Cut(rest, openai.ReceiptComment)
		line, rest, _ = strings.Cut(rest, "\n\n")
		received = append(received, events...)
		add(line)
	}
	return got
}

// chat is serve for an unstreamed chat completion.
func (r *rig) chat(gateway func(exchange)) served {
	r.t.Helper()
	return r.serve("chat/completions", `{"model":"nano","messages":[{"role":"user","content":"hi"}]}`, gateway)
}

// lookUp asks the replicas about a release, or complains of it.
func (r *rig) lookUp(release wire.Release, complain bool) (status ledger.ReleaseStatus) {
	client := ledger.New(r.Self("office-0"))
	nodetest.Eventually(r.t, "the replicas to look a release up", func() bool {
		var err error
		if complain {
			status, err = client.Complain(r.t.Context(), release)
			return err == nil
		}
		statuses, err := client.Releases(r.t.Context(), []wire.Release{release})
		if err == nil {
			status = statuses[0]
		}
		return err == nil
	})
	return status
}

func TestUnderAScheduleClientsSeeNeitherPiecesNorFrames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const text = "Thé, then two words"
		r := newRig(t, withSchedule)
		for path, prompt := range map[string]string{"chat/completions": `"messages":[{"role":"user","content":"hi"}]`, "responses": `"input":"hi"`} {
			for _, pieces := range [][]string{nil, {text, ""}, {"T", "hé,", " ", "then two wor", "d", "s"}} {
				stream, want := pieces != nil, []string{"Thé", ", th", "en t", "wo w", "ords"}
				if !stream {
					pieces, want = []string{text}, []string{text}
				}
				got := r.serve(path, fmt.Sprintf(`{"model":"nano","stream":%t,%s}`, stream, prompt), func(x exchange) {
					for _, piece := range pieces[:len(pieces)-1] {
						x.answer(piece, wire.Open)
					}
					x.answer(pieces[len(pieces)-1], wire.Stop)
				})
				if !slices.Equal(got.texts, want) {
					t.Errorf("%s, from the pieces %q: got %q", path, pieces, got.texts)
				}
				for _, receipt := range got.receipts {
					state := r.lookUp(receipt.Release, false).State
					if !receipt.Release.Masked() || state != ledger.Committed && state != ledger.Sealed {
						t.Errorf("%s: the receipt %+v is %v", path, receipt, state)
					}
				}
			}
		}
		// The choices are signed, and the text is in the draw (P6).
		r.sealedHead(func(c wire.Counters) bool {
			return c.Choices.Begins >= 6 && c.Choices.OnTime >= 4*4 && c.Bytes >= 6*32
		})
	})
}

// A frame's receipts show how many pieces it had, and which answers shared it. A tick's must not.
func TestUnderAScheduleAReceiptDoesNotShowWhatSharedItsFrame(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		got := r.chat(func(x exchange) {
			_, y := r.ask(true)
			_ = x.conn.send(x.conn.frame(x.piece("Hello", wire.Stop), y.piece("a", wire.Open)))
		}).receipts[0]
		if got.Release.Pieces != 1 || got.Leaf != 0 || len(got.Path) != 0 {
			t.Errorf("the receipt is %+v", got)
		}
	})
}

// The operator can make a tap refuse requests, so the tap's own refusals must keep to the schedule too.
func TestUnderAScheduleErrorsAreHeldAndCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		wantHeld := func(got served, status int) {
			t.Helper()
			// An error takes ten ticks. A tap that has fallen behind may make up eight at once, but no more.
			if got.status != status || got.took < tick {
				t.Errorf("status %d after %v", got.status, got.took)
			}
		}
		wantHeld(r.chat(func(x exchange) { x.answer("", wire.Unauthorized) }), http.StatusUnauthorized)
		before := r.sealedHead(func(c wire.Counters) bool { return c.Choices.Errors > 0 }).Counters.Choices.Errors
		r.reconnect(0)
		for range 3 {
			wantHeld(r.chat(nil), http.StatusTooManyRequests)
		}
		r.sealedHead(func(c wire.Counters) bool { return c.Choices.Errors >= before+3 })
	})
}

// A stream that is cut loses the text that was buffered, and still has a receipt for all that it got.
func TestUnderAScheduleAStreamThatIsCutHasAReceipt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		for _, cut := range []func(exchange){
			func(x exchange) { x.answer("!", wire.Aborted) },
			func(x exchange) { _ = x.conn.send([]byte("not a frame")) },
		} {
			c, x := r.ask(true)
			x.answer("Four.", wire.Open)
			resp := <-c.response // which has begun once there is a release
			c.response <- resp
			cut(x)
			_, body := c.rest()
			before, after, found := strings.Cut(body, openai.ReceiptComment)
			if !found {
				t.Fatalf("got %q, with no receipt", body)
			}
			receipt, rest, _ := strings.Cut(after, "\n\n")
			_, err := bodies.NewVerifier(r.Accord).CheckBodies([]byte(c.body), []byte(before+rest), receipt)
			if err != nil || !strings.Contains(before, `"Four"`) || !strings.Contains(rest, `"code":"unavailable"`) {
				t.Errorf("got %q: %v", body, err)
			}
		}
	})
}

// Any client can watch /health, and a balancer lets it choose which link serves each request. So a gateway that keeps
// changing its mind gets few changes, and pays for each.
func TestUnderAScheduleAGatewaySwitchesItsTapsHealthSeldomAndEachChangeIsCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		r.chat(func(x exchange) { x.answer("Hello", wire.Stop) })
		before := r.sealedHead(func(c wire.Counters) bool { return c.Oldest > 1 }).Counters.Choices.Errors
		var changes []time.Time
		for i, healthy := 0, true; i < 20*int(time.Second/tick); i++ {
			r.refusing.Store(rand.N(2) == 0 && i < 15*int(time.Second/tick))
			response, err := r.http.Get(strings.TrimSuffix(r.url, "/v1/chat/completions") + "/health") // which waits for a tick
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if now := response.StatusCode == http.StatusOK; now != healthy {
				healthy, changes = now, append(changes, time.Now())
				if ready := r.nodes["tap-0"].Ready(); (ready == nil) != healthy {
					t.Errorf("/health gives %d, and /readyz %v", response.StatusCode, ready)
				}
			}
		}
		for i := 1; i < len(changes); i++ {
			if apart := changes[i].Sub(changes[i-1]); apart < 3*time.Second-tick {
				t.Errorf("two changes were %v apart", apart)
			}
		}
		if len(changes) < 2 {
			t.Fatalf("/health changed %d times", len(changes))
		}
		r.sealedHead(func(c wire.Counters) bool { return c.Choices.Errors == before+uint64(len(changes)) })
	})
}

// P1 holds under a schedule.
func TestUnderAScheduleNothingIsReleasedWithoutAMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		c, x := r.ask(true)
		r.stopReplicas[0]()
		r.stopReplicas[1]()
		x.answer("#########", wire.Stop)
		if _, body := c.rest(); strings.Contains(body, "#") || !strings.Contains(body, `"code":"unavailable"`) {
			t.Errorf("the client got %q", body)
		}
	})
}

func TestAMaskedReceiptThatItsLaneLacksIsConcealment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		honest := r.chat(func(x exchange) { x.answer("Hello", wire.Stop) }).receipts[0].Release
		if state := r.lookUp(honest, true).State; state == ledger.Missing {
			t.Fatal("a true receipt is called missing")
		}
		forged := wire.Release{Lane: honest.Lane, Pieces: 1, Root: wire.Hash{1}}
		forged.MaskIndex(ledger.New(r.nodes["tap-0"]).LaneMask(honest.Lane))
		r.Sign(&forged, "tap-0")
		if state := r.lookUp(forged, true).State; state != ledger.Missing {
			t.Fatalf("a forged receipt is %v", state)
		}
		nodetest.Eventually(t, "the finding", func() bool {
			findings, _ := ledger.New(r.Self("office-0")).Findings(t.Context())
			return slices.ContainsFunc(findings, func(f *evidence.Finding) bool {
				return f.Cause == evidence.ReceiptMissing && f.Exhibit.NonInclusion.Index() == 0
			})
		})
	})
}

// grind returns a whole answer whose receipt would start with the secret byte, in its metadata or else in its root, if the
// tap drew no nonce. An operator can search for one, because it knows the salts and has some choice of metadata.
func (x exchange) grind(a *wire.Accord, secret byte, inRoot bool) link.Piece {
	p := x.piece("Word", wire.Stop)
	for try := uint32(0); ; try++ {
		binary.BigEndian.PutUint32(p.Metadata, try)
		transcript := link.NewTranscript(a, x.Exchange)
		transcript.Add(&p)
		predicted := wire.Blind(wire.Nonce{}, transcript.Hashes().Metadata)
		if inRoot {
			leaf := wire.Leaf{Digest: transcript.Digest(wire.Nonce{}), Size: wire.Padded(p.Size())}
			predicted = wire.FrameTree(wire.Nonce{}, []wire.Leaf{leaf}).Root()
		}
		if predicted[0] == secret {
			return p
		}
	}
}

// Chance gets more than 5 of the 24 bytes through less than once in a billion runs, and gives two masked indexes that close
// less than once in a hundred billion.
func TestGrindingBitsIntoReceiptsFails(t *testing.T) {
	for name, edits := range map[string][]func(*wire.Terms){"without a schedule": nil, "with a schedule": {withSchedule}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, edits...)
				through, last := 0, wire.Release{}
				for secret := range byte(24) {
					inRoot := secret%2 == 0
					got := r.chat(func(x exchange) { _ = x.conn.send(x.conn.frame(x.grind(r.Accord, secret, inRoot))) }).receipts[0]
					if inRoot && got.Release.Root[0] == secret || !inRoot && got.Blind[0] == secret {
						through++
					}
					if edits != nil && got.Release.Index-last.Index < 1<<20 {
						t.Errorf("two receipts show that %d records came between them", got.Release.Index-last.Index)
					}
					last = got.Release
				}
				if through > 5 {
					t.Errorf("%d of 24 receipts had the byte that the operator chose", through)
				}
			})
		})
	}
}

// The share of bad bytes is stated of those delivered. So text must not count while it only waits in the tap, or an
// accomplice that hangs up could dilute that share with answers which nobody reads (P10).
func TestUnderAScheduleTextThatIsNeverReleasedIsNotDelivered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		c, x := r.askFor(4096, true)
		x.answer("seen"+strings.Repeat("x", 3*wire.DeliveredUnit), wire.Open) // 15 s of releases
		c.await(t, "seen")
		c.hangUp()
		<-r.cancelled
		x.answer("", wire.Cancelled)
		if got := r.sealedCounters(x.Number); got.Bytes < 3*wire.DeliveredUnit || got.Delivered != 0 {
			t.Errorf("counters %+v", got)
		}
	})
}
