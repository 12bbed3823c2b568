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
	c.gotReceipt(link.Tap, now)
	if !c.foundDraining(link, now.Add(time.Second)) {
		t.Error("a drain after a receipt was not excused")
	}
}

func TestALinkThatOpensOnlyForAReceiptCannotDrainForEver(t *testing.T) {
	c, now, link := newProbeCounters(), time.Now(), quorum.Link{Tap: "tap-0"}
	c.open = new(report)
	// restart returns for how many of a drain's 14 minutes the link was excused. It is then open for some time.
	restart := func(open time.Duration) (excused int) {
		link.Lane++
		for range 14 {
			if c.foundDraining(link, now) {
				excused++
			}
			now = now.Add(time.Minute)
		}
		c.gotReceipt(link.Tap, now)
		now = now.Add(open)
		c.gotReceipt(link.Tap, now)
		return excused
	}
	for i, want := range []int{14, 14, 14, 3, 0, 0} {
		if got := restart(0); got != want {
			t.Errorf("drain %d was excused for %d minutes", i, got)
		}
	}
	restart(14 * time.Minute)
	for range 10 {
		if got := restart(14 * time.Minute); got != 14 {
			t.Fatalf("a link that had been open for as long was excused for %d minutes", got)
		}
	}
}
