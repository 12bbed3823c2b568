package answer

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAStreamHasTheSameBytesWheneverItsConnectionTakesThem(t *testing.T) {
	texts := []string{"a", "b", "\"é\n", "\xf9hm", "\xf8" + string(bytes.Repeat([]byte("long"), 20)), "c", "d"}
	endings := map[string]func(*testCall){
		"complete": func(c *testCall) { c.Release(&link.Piece{Finish: wire.Stop}, []byte("receipt")) },
		"aborted":  func(c *testCall) { c.Release(&link.Piece{Finish: wire.Aborted}, []byte("receipt")) },
		"failed":   func(c *testCall) { c.Fail(openai.ErrUnavailable) },
	}
	for name, end := range endings {
		for _, d := range dialects {
			var want []byte
			for takes := range 1 << len(texts) { // each bit says whether the connection takes the output after that release
				call := newCall(d, true)
				var got, spare []byte
				for i, text := range texts {
					p := link.Piece{Text: []byte(text)}
					call.Release(&p, nil)
					clear(p.Text)
					if takes>>i&1 == 1 {
						spare = call.take(spare).body
						got = append(got, spare...)
					}
				}
				end(call)
				got = append(got, call.take(spare).body...)
				if call.Release(&link.Piece{Text: []byte("late")}, nil) || len(call.take(nil).body) > 0 {
					t.Fatalf("%s, %T, takes %b: text was released after the end", name, d, takes)
				}
				if takes == 0 {
					want = got
				} else if !bytes.Equal(got, want) {
					t.Fatalf("%s, %T, takes %b: got\n%s\nwant\n%s", name, d, takes, got, want)
				}
			}
		}
	}
}

// A tap encodes a piece before its record is committed, and perhaps several more before it sends the first (P1).
func TestNothingThatIsOnlyEncodedReachesTheConnection(t *testing.T) {
	for _, d := range dialects {
		for _, secret := range []string{"uncommitted", strings.Repeat("uncommitted", 1000)} {
			call, parts := newCall(d, true), make([]Part, 3)
			pieces := []link.Piece{{Text: []byte("first")}, {Text: []byte(secret)}, {Finish: wire.Stop}}
			call.Receipts = soFar{}
			for i := range pieces {
				call.Encode(nil, &parts[i], &pieces[i], nil)
			}
			call.KeepAlive()
			if got := call.take(nil); string(got.body) != openai.KeepAlive || got.last {
				t.Fatalf("%T: before any part was sent, the connection got %.200q", d, got.body)
			}
			call.Send(&parts[0], &pieces[0], nil, nil)
			got := string(call.take(nil).body)
			call.Fail(openai.ErrUnavailable)
			got += string(call.take(nil).body)
			want := string(respond(d, true, pieces[0])) + openai.ReceiptComment + "so-far\n\n" +
				string(newCall(d, true).encoder.Failure(nil, openai.ErrUnavailable))
			if got != want || call.Send(&parts[1], &pieces[1], nil, nil) {
				t.Errorf("%T: got\n%s\nwant\n%s", d, got, want)
			}
		}
		call := newCall(d, false)
		call.Encode(nil, new(Part), &link.Piece{Text: []byte("uncommitted"), Finish: wire.Stop}, nil)
		early := call.take(nil)
		call.Fail(openai.ErrUnavailable)
		if late := call.take(nil); len(early.body)+len(late.body) > 0 || late.refusal == nil {
			t.Errorf("%T: an unstreamed call gave %q, and then %+v", d, early.body, late)
		}
	}
}

type soFar struct{}

func (soFar) Forget()              {}
func (soFar) ReceiptSoFar() []byte { return []byte("so-far") }
