package api

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A call leaves a short release unencoded if the connection has taken everything before it.
func TestAStreamHasTheSameBytesWheneverItsConnectionTakesThem(t *testing.T) {
	texts := []string{"a", "b", "\"é\n", "\xf9hm", "\xf8" + string(bytes.Repeat([]byte("long"), 20)), "c", "d"}
	endings := map[string]func(*Call){
		"complete": func(c *Call) { c.Release(&link.Piece{Finish: wire.Stop}, []byte("receipt")) },
		"aborted":  func(c *Call) { c.Release(&link.Piece{Finish: wire.Aborted}, []byte("receipt")) },
		"failed":   func(c *Call) { c.Fail(openai.ErrUnavailable) },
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
