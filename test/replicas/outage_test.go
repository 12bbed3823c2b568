package replicas

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Package outages has the same faults on a fake clock. Here the kernel's buffers fill, and its timers run.
func TestRealStreamsWaitThroughOutagesOfTwentySeconds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startReal(t, shape{replicas: 4, taps: 2}, "--https", "--pace=50", "--epoch=10s", "--samples=20")
	history := filepath.Join(t.TempDir(), "history")
	stop := c.StartLoad("--rate=20", "--pace=50", "--unstreamed=0", "--timeout=18s", "--history="+history)
	two, vaults := c.replicas[:2], []string{"vault-0", "vault-1", "vault-2"}
	faults := map[string]func() (mend func()){
		"two replicas paused":   func() func() { c.Pause(two...); return func() { c.Resume(two...) } },
		"two replicas killed":   func() func() { c.Kill(two...); return func() { c.Restart(two...) } },
		"every replica stopped": func() func() { c.Stop(c.replicas...); return func() { c.Restart(c.replicas...) } },
		"three vaults paused":   func() func() { c.Pause(vaults...); return func() { c.Resume(vaults...) } },
	}
	if harness.Isolated {
		faults["two replicas cut off"] = func() func() {
			first, second := c.partition(two[0]), c.partition(two[1])
			return func() { first(); second() }
		}
	}
	serve := func() {
		c.WaitReady(append([]string{"tap-0", "tap-1"}, c.replicas...)...)
		time.Sleep(6 * time.Second)
	}
	for name, fault := range faults {
		serve()
		t.Logf("%s, with %v exchanges open on tap-0", name, c.Metric("tap-0", "tap_open_exchanges"))
		mend := fault()
		time.Sleep(20 * time.Second)
		mend()
	}
	serve()
	result := stop()
	counts := result.Counts()
	for _, group := range result.Groups {
		t.Log(group.Reasons)
	}
	c.WantClean()
	receipts := c.Receipts(history)
	t.Logf("%+v, and the receipts are %v", counts, receipts)
	if counts.Failed > 0 || counts.Refused == 0 || counts.Answered < 200 || int64(receipts["sealed"]) < counts.Answered {
		t.Error("not every stream that was admitted has ended, with a sealed receipt")
	}
}
