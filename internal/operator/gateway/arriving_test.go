package gateway

import (
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func FuzzSlicesMakeOnlyThePromptThatTheFirstAnnounced(f *testing.F) {
	slice := func(exchange uint64, text string, rest uint32) []byte {
		return canon.Encode((&link.Slice{Exchange: exchange, Text: []byte(text), Rest: rest}).Code)
	}
	for _, second := range [][]byte{slice(1, "c", 0), slice(1, "cd", 0), slice(1, "", 0), slice(2, "c", 0), {1}} {
		f.Add(slice(1, "ab", 1), second)
		f.Add(slice(1, "ab", 0), second)
		f.Add(slice(1, "ab", uint32(link.MaxSliced(wire.MaxBody))), second)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a Arriving
		var announced link.Slice
		a.Awaits(&link.Exchange{Number: 1})
		early, err := a.Add(first)
		if a.bytes > link.MaxSliced(wire.MaxBody) {
			t.Fatalf("it holds %d bytes", a.bytes)
		} else if err != nil || canon.Decode(first, announced.Code) != nil {
			return
		}
		x, _ := a.Add(second)
		if x != nil && (early != nil || a.bytes != 0 || len(x.Prompt) != len(announced.Text)+int(announced.Rest)) {
			t.Fatalf("it made a prompt of %d bytes, and holds %d", len(x.Prompt), a.bytes)
		}
	})
}
