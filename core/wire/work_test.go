package wire_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

func TestARecordHoldsItsWorkAtEveryLimit(t *testing.T) {
	for _, total := range []uint64{0, 1<<24 - 1, 1 << 24, 1<<48 - 1} {
		for _, prompt := range []uint32{0, wire.ShortPrompt + 1, 1<<32 - 1} {
			r := wire.Record{Kind: wire.ExchangeRecord, Finish: wire.Rejected, Size: 32, Credit: wire.MaxCredit}
			r.Work, r.Totals = wire.WorkOf(prompt), wire.Totals{Exchanges: 1<<40 - 1, Bytes: 2, Credit: 3, Work: total}
			data := r.Append(nil)
			var read wire.Record
			if err := canon.Decode(data, read.Code); err != nil || read != r || len(data) != wire.RecordSize {
				t.Errorf("%+v reads as %+v, %v", r, read, err)
			}
			var got wire.Totals
			if err := canon.Decode(canon.Encode(r.Totals.Code), got.Code); err != nil || got != r.Totals {
				t.Errorf("%+v reads as %+v, %v", r.Totals, got, err)
			}
		}
	}
}

func TestALoneLongPromptAmongChatsIsNotSureToBeOpened(t *testing.T) {
	if n := (wire.Totals{Exchanges: 10_000_000, Work: wire.WorkOf(8 << 20)}).WorkSamples(3000); n != 0 {
		t.Errorf("it gets %d samples", n)
	}
	if n := (wire.Totals{Exchanges: 100, Work: 900}).WorkSamples(3000); n != 900 || wire.WorkOf(wire.ShortPrompt) != 0 {
		t.Errorf("nine tenths of the work get %d samples", n)
	}
}
