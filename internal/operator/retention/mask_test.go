package retention

import (
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

func FuzzOnlyItsOwnKeyUnmasksARecord(f *testing.F) {
	f.Add(uint32(1), uint32(7), uint64(3), []byte("digest"))
	f.Fuzz(func(t *testing.T, first, more uint32, number uint64, digest []byte) {
		plain := wire.Record{Kind: wire.ExchangeRecord, Number: number, Digest: wire.LeafHash(digest)}
		plain.First, plain.Frame = uint64(first), uint64(first)+uint64(more)
		r := plain
		new(RecordKey(wire.Key{1})).Mask(&r)
		again, ok := Unmask(config.Secrets{Retention: wire.Key{1}}, r)
		_, byOther := Unmask(config.Secrets{Retention: wire.Key{2}}, r)
		if r.First == plain.First || r.Number == number || byOther || !ok || again != plain {
			t.Errorf("%+v became %+v", plain, r)
		}
	})
}
