package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

func TestDrainsExcuseOnlySoLongWithoutAReceiptAndNoEarlierFailure(t *testing.T) {
	c, now, link := newProbeCounters(), time.Now(), quorum.Link{Tap: "tap-0", Lane: 1}
	c.open = &report{taps: []string{link.Tap}}
	c.open.Links = make([]evidence.LinkProbes, 1)
	form := randomForm()
	c.asked(link.Tap, form)
	c.count(link.Tap, form, false, 0, now)
	if !c.foundDraining(link, now) {
		t.Error("a drain was not excused")
	}
	if l := c.record(link.Tap); l.lead != 1 || len(l.unanswered) != 1 || l.receipted {
		t.Errorf("the drain passed for a receipt: %+v", l)
	}
	link.Lane, now = 2, now.Add(wire.LongestDrain)
	if c.foundDraining(link, now) || c.record(link.Tap).drain.goesOn(link, now) {
		t.Error("a new lane began the time again")
	}
	c.count(link.Tap, form, true, 0, now)
	if c.foundDraining(link, now.Add(time.Second)) {
		t.Error("a refusal that counted as a test began the time again")
	}
	c.gotReceipt(link.Tap)
	if !c.foundDraining(link, now.Add(time.Second)) {
		t.Error("a drain after a receipt was not excused")
	}
}
