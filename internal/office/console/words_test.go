package console

import (
	"math"
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestNumbersAndSizesAreWrittenForPeople(t *testing.T) {
	for n, want := range map[uint64][2]string{
		0:              {"0", "0 B"},
		999:            {"999", "999 B"},
		1000:           {"1,000", "1.0 kB"},
		9_960:          {"9,960", "10 kB"},
		999_999:        {"999,999", "1.0 MB"},
		82_004_005:     {"82,004,005", "82 MB"},
		math.MaxUint64: {"18,446,744,073,709,551,615", "18 EB"},
	} {
		if got := [2]string{number(n), size(n)}; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestBoundsOnSizesAreRoundedUp(t *testing.T) {
	for n, want := range map[uint64]string{999: "999 B", 1000: "1.0 kB", 1001: "1.1 kB", 16_400: "17 kB", 991_000: "1.0 MB"} {
		if got := sizeAtMost(n); got != want {
			t.Errorf("%d is shown as %q, want %q", n, got, want)
		}
	}
}

func TestEveryKindOfFindingHasWords(t *testing.T) {
	for cause := range evidence.TapRetired + 1 {
		kind := (&evidence.Finding{Cause: cause}).Kind()
		if wordings[cause.String()].Advice == "" {
			t.Errorf("%s, of the kind %s, has no words", cause, kind)
		}
	}
}
