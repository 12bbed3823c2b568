package link_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

var seedRequest = link.SeedRequest(wire.IdleShape{Rows: 1, Width: 64, Steps: 1})

func TestASeedIsAnsweredOnceAndWithNothingButResults(t *testing.T) {
	one := bytes.Repeat([]byte{1}, link.ResultSize)
	for name, test := range map[string]struct {
		piece link.Piece
		valid bool
	}{
		"results":           {link.Piece{Finish: wire.Worked, Metadata: one}, true},
		"given up":          {link.Piece{Finish: wire.Cancelled}, true},
		"refused":           {link.Piece{Finish: wire.Unavailable}, true},
		"no results":        {link.Piece{Finish: wire.Worked}, false},
		"results, given up": {link.Piece{Finish: wire.Aborted, Metadata: one}, false},
		"left open":         {link.Piece{Metadata: one}, false},
		"token counts":      {link.Piece{Finish: wire.Stop}, false},
		"text":              {link.Piece{Finish: wire.Worked, Metadata: one, Text: []byte("x")}, false},
		"a profile":         {link.Piece{Finish: wire.Worked, Metadata: one, Profile: wire.Hash{1}}, false},
		"half a result":     {link.Piece{Finish: wire.Worked, Metadata: one[:8]}, false},
		"a blank last unit": {link.Piece{Finish: wire.Worked, Metadata: slices.Concat(one, make([]byte, link.ResultSize))}, false},
		"too many units":    {link.Piece{Finish: wire.Worked, Metadata: bytes.Repeat(one, link.SeedUnits+1)}, false},
		"the tap's reason":  {link.Piece{Finish: wire.OverAge}, false},
	} {
		v := link.NewValidator(&seedRequest, 0)
		err := v.Check(&test.piece)
		if (err == nil) != test.valid {
			t.Errorf("%s: %v", name, err)
		}
		if test.valid && (test.piece.Size() > 0 || v.Check(&test.piece) == nil) {
			t.Errorf("%s: it counts as output, or may be sent twice", name)
		}
	}
	v := link.NewValidator(&link.Request{Model: "nano", MaxTokens: 100, Stream: true}, 1)
	if v.Check(&link.Piece{Finish: wire.Worked, Metadata: one}) == nil || v.Check(&link.Piece{Finish: wire.Worked}) == nil {
		t.Error("a client's request was answered with idle work")
	}
}

// Whatever results a tap accepts, and whatever they earned, each sample falls in a unit that was claimed, and no unit's
// part of the credit is more than one microsecond larger than another's.
func FuzzEachClaimedUnitHasAnEqualPartOfTheCredit(f *testing.F) {
	var results link.IdleResults
	for _, unit := range []int{5, 0, 2} {
		inference.SetResult(&results, unit, wire.Hash{1})
	}
	f.Add([]byte(results), uint16(1000), seedRequest.Prompt)
	f.Add([]byte(results), uint16(9), link.SeedRequest(wire.IdleShape{Rows: 128, Width: 64, Steps: 1, Bands: 128}).Prompt)
	f.Add([]byte(results), uint16(9), append(slices.Clone(seedRequest.Prompt), 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, data []byte, credit uint16, prompt []byte) {
		x := link.Exchange{Request: seedRequest}
		x.Prompt = prompt
		if work, err := inference.IdleWorkOf(&x); err == nil && !bytes.Equal(link.SeedRequest(work.Shape).Prompt, prompt) {
			t.Error("a shape has two encodings")
		}
		v := link.NewValidator(&seedRequest, 0)
		if v.Check(&link.Piece{Finish: wire.Worked, Metadata: data}) != nil {
			return
		}
		done, record := link.IdleResults(data).Done(), &wire.Record{Credit: uint64(credit), Totals: wire.Totals{Credit: 77 + uint64(credit)}}
		parts := make([]int, len(done))
		for offset := range uint64(credit) {
			parts[slices.Index(done, inference.DrawnUnit(wire.Sample{Position: 77 + offset}, record, done))]++
		}
		if slices.Max(parts)-slices.Min(parts) > 1 {
			t.Errorf("the units %v have the parts %v", done, parts)
		}
	})
}
