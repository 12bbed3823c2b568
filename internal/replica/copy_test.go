package replica

import (
	"testing"

	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestCursorsOutlastFourBillionChanges(t *testing.T) {
	r := newReplica(nodetest.New(t, nil).Self("replica-0"))
	r.runID |= 1 << 32
	if r.cursorAt(1<<32) <= r.cursorAt(1<<32-1) {
		t.Error("the cursor has gone back")
	}
}
