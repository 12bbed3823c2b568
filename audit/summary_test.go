package audit

import (
	"math"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
)

func TestACountHasOneEncoding(t *testing.T) {
	got := uint64(math.MaxUint64) // so that anything left over shows
	code := func(c *canon.Coder) { codeCount(c, &got) }
	for n, want := range map[uint64]string{0: "\x00", 255: "\x01\xff", 256: "\x02\x01\x00", 1 << 63: "\x08\x80\x00\x00\x00\x00\x00\x00\x00"} {
		data := canon.Encode(func(c *canon.Coder) { codeCount(c, &n) })
		if err := canon.Decode(data, code); err != nil || string(data) != want || got != n {
			t.Errorf("%d is encoded as %x, and decoded as %d, %v", n, data, got, err)
		}
	}
	for _, bad := range []string{"", "\x01", "\x01\x00", "\x02\x00\x01", "\x0912345678", "\x09123456789"} {
		if canon.Decode([]byte(bad), code) == nil {
			t.Errorf("%x is decoded as %d", bad, got)
		}
	}
}
