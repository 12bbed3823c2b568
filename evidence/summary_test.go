package evidence

import (
	"math"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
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

// Whatever the three checkers vote, and in whatever order, a verdict needs two and then stands.
func TestAVerdictNeedsTwoAndNeverChanges(t *testing.T) {
	for a := Replayed; a <= BadOpening; a++ {
		for b := Replayed; b <= BadOpening; b++ {
			for c := Replayed; c <= BadOpening; c++ {
				votes := []Vote{{Reason: a, Signed: wire.Signed{Signer: "a"}}, {Reason: b, Signed: wire.Signed{Signer: "b"}}, {Reason: c, Signed: wire.Signed{Signer: "c"}}}
				one, two, three := Verdict([]Vote{votes[0], votes[0]}), Verdict(votes[:2]), Verdict(votes)
				if one != Undecided || (two != Undecided) != (a == b) || two != Undecided && three != two || (three != Undecided) != (a == b || a == c || b == c) {
					t.Errorf("votes %v, %v, %v give %q, %q, %q", a, b, c, one, two, three)
				}
			}
		}
	}
}
