package bench

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This is "tapseal bench --rate 20000 --taps 64". See journal/many-links.md.
func TestSixtyFourLinksOnOneMachineAddAtMost25ms(t *testing.T) {
	longtest.Only(t)
	if runtime.NumCPU() < 32 {
		t.Skip("needs 32 cores")
	}
	flags := WithHourlySamples([]string{"--https", "--replicas=4", "--epoch=10s", "--taps=64"})
	b, err := New(t.Context(), Setup{Binary: harness.Binary(t), Flags: flags}, 0, 20*time.Second, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	c, err := b.Report(t.Context(), 20_000)
	if err != nil {
		t.Fatal(err)
	}
	if !c.Audit.KeptUp || !c.Audited.answeredEnough() || !c.Bare.within(maxBare) {
		t.Fatalf("requests were lost, the audit fell behind, or the bare server was overloaded: %v", c)
	}
	var slow error
	if added := c.Audited.mostAdded(c.Bare); added > MaxAdded {
		slow = fmt.Errorf("the audit adds %v at p99", added)
	}
	knownbug.MayShow(t, slow, "the audit adds")
}
