package gateway

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
)

func TestAWindowHoldsFramesOnlyFromATapThatIsFarBehindAndWillSayWhenItIsNot(t *testing.T) {
	w := window{flushed: 1 << 20}
	if w.full() {
		t.Error("it is full for a tap that says nothing")
	}
	for ahead, want := range map[uint64]bool{0: false, link.TellTakenAfter: false, widestWindow + 1: true} {
		w.taken.Store(w.flushed - ahead)
		if w.full() != want {
			t.Errorf("with %d pieces ahead of the tap, full is %v", ahead, !want)
		}
	}
}
