package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A watchedVault is a ring of one vault, which does only what the test says.
type watchedVault struct {
	*vaultQueue
	t *testing.T
}

func watchVault(t *testing.T) watchedVault {
	f := newFakeRing(t, 2)
	v, large := f.vaults[0], f.vaults[1]
	v.large, v.other, large.other = large, large, v
	f.ring.Store(&ring{codes: f.ring.Load().codes, vaults: f.vaults[:1]})
	return watchedVault{v, t}
}

func (v watchedVault) send(q *vaultQueue) {
	s := new(stripe)
	s.resolved.Store(true)
	q.sent = append(q.sent, queuedShard{stripe: s, sentAt: time.Now()})
}

func (v watchedVault) hear(q *vaultQueue, ack *vaultpb.Ack) {
	if err := q.acknowledged(nil, 0, ack); err != nil {
		v.t.Fatal(err)
	}
}

// ticksInService lets ticks pass, and returns for how many the vault stayed available, or failTicks.
func (v watchedVault) ticksInService(unread bool, each func()) (n int) {
	for ; n < failTicks; n++ {
		v.countTick(unread)
		if v.overall() == unavailable {
			break
		}
		each()
	}
	return n
}

// A vault whose disk hangs still sends an Ack whenever its estimate of delay fades, or an epoch is settled.
func TestNewsFromAVaultThatSyncsNothingIsNoProgress(t *testing.T) {
	v := watchVault(t)
	v.send(v.vaultQueue)
	news := func() { v.hear(v.vaultQueue, &vaultpb.Ack{DelayMicros: 1}) }
	if n := v.ticksInService(false, news); n != stallTicks {
		t.Fatalf("the vault stayed in service for %d ticks", n)
	}
	news()
	if v.overall() != unavailable {
		t.Error("news brought it back")
	}
	v.hear(v.vaultQueue, &vaultpb.Ack{Synced: 1})
	if v.overall() != hasSpace {
		t.Error("the vault still counts as stalled after a sync")
	}
}

func TestAVaultThatMakesAnyProgressStaysInService(t *testing.T) {
	for name, c := range map[string]struct {
		each   func(watchedVault)
		unread bool
		want   int
	}{
		"it syncs frames":            {func(v watchedVault) { v.send(v.vaultQueue); v.hear(v.vaultQueue, &vaultpb.Ack{Synced: 1}) }, false, failTicks},
		"it syncs for others":        {func(v watchedVault) { v.hear(v.large, &vaultpb.Ack{Working: true}) }, false, failTicks},
		"the gateway is not reading": {func(watchedVault) {}, true, failTicks},
		"it only answers pings":      {func(v watchedVault) { v.hear(v.vaultQueue, &vaultpb.Ack{}) }, false, 2 * stallTicks},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := watchVault(t)
			v.send(v.large)
			if n := v.ticksInService(c.unread, func() { c.each(v) }); n != c.want {
				t.Errorf("a large request waits, and %s: it stayed for %d ticks, want %d", name, n, c.want)
			}
		})
	}
}

func TestAVaultThatWasBehindGetsLongerButNotForEver(t *testing.T) {
	for took, want := range map[time.Duration]int{behindAfter: stallTicks, 2 * behindAfter: busyTicks, time.Minute: busyTicks} {
		synctest.Test(t, func(t *testing.T) {
			v := watchVault(t)
			v.send(v.vaultQueue)
			time.Sleep(took)
			v.hear(v.vaultQueue, &vaultpb.Ack{Synced: 1})
			v.send(v.vaultQueue)
			if n := v.ticksInService(false, func() {}); n != want {
				t.Errorf("after an Ack that took %v, it stayed for %d ticks, want %d", took, n, want)
			}
		})
	}
}
