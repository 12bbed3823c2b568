package raftkv

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each epoch leaves a seal of 64 lanes, its cosignatures and a freeze behind for ever. Its
// reveals and votes come and go: an hour's 12,000 in a few epochs, and a token number in the rest,
// since what is deleted leaves no trace either way.
func TestAYearOfHourlyEpochsStaysSmall(t *testing.T) {
	const epochs, sealBytes = 365 * 24, 64 * 280
	longtest.Only(t)
	c := startCluster(t, 3)
	leader, followers := c.roles()
	for e := range epochs {
		prefix, frozen, count := fmt.Sprintf("epoch/%05d/", e), fmt.Sprintf("frozen/%05d", e), 100
		if e%500 == 0 {
			count = 12000
		}
		txns := []Txn{{Create: []Entry{{Key: fmt.Sprintf("seal/%05d", e), Value: make([]byte, sealBytes)}}}}
		txns = append(txns, facts(fmt.Sprintf("cosignature/%05d/", e), 3)...)
		txns = append(txns, facts(prefix, count, frozen)...)
		txns = append(txns, Txn{Create: []Entry{{Key: frozen, Value: make([]byte, 200)}}, DeletePrefix: []string{prefix}})
		c.commit(leader, txns...)
	}
	v := c.read(followers[0])
	size := int64(len(c.backup(followers[0])))
	if v.Count("") != 5*epochs || size > 2*v.Bytes()+2*compactionSlack+48*5*epochs {
		t.Errorf("%d keys of %d bytes in a file of %d", v.Count(""), v.Bytes(), size)
	}
	var mem runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&mem)
	t.Logf("%d keys, %d MB live, %d MB on disk, %d MB of heap a replica", v.Count(""), v.Bytes()>>20, size>>20, mem.HeapAlloc/3>>20)

	for _, wiped := range []bool{false, true} {
		c.kill(followers[0])
		if wiped {
			c.wipe(followers[0])
		}
		began := time.Now()
		c.start(followers[0])
		if got := c.read(followers[0]).Revision(); got != v.Revision() {
			t.Errorf("it came back at revision %d, not %d", got, v.Revision())
		}
		took := time.Since(began)
		t.Logf("wiped %v: rejoined in %v", wiped, took)
		if took > 10*time.Second {
			t.Error("too slow")
		}
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, batch := range []int{1, 12000} {
		b.Run(fmt.Sprint(batch, " facts"), func(b *testing.B) {
			c := newCluster(b, 3)
			c.quiet = true
			c.start(c.hosts...)
			leader, _ := c.roles()
			for i := 0; b.Loop(); i++ {
				c.commit(leader, facts(fmt.Sprint(i, "/"), batch, "frozen")...)
			}
			b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "facts/s")
		})
	}
}

// BenchmarkRejoin times a wiped follower from its start to its first linearizable read.
func BenchmarkRejoin(b *testing.B) {
	for _, keys := range []int{1000, 100000, 500000} {
		b.Run(fmt.Sprint(keys, " keys"), func(b *testing.B) {
			c := newCluster(b, 3)
			c.quiet = true
			c.start(c.hosts...)
			leader, followers := c.roles()
			c.commit(leader, facts("fact/", keys)...)
			for b.Loop() {
				b.StopTimer()
				c.kill(followers[0])
				c.wipe(followers[0])
				b.StartTimer()
				c.start(followers[0])
				c.read(followers[0])
			}
		})
	}
}

// BenchmarkOutage times how long the ledger takes no writes after each kind of failure.
func BenchmarkOutage(b *testing.B) {
	for _, n := range []int{3, 5} {
		for name, fail := range map[string]func(c *cluster, leader *host, followers []*host){
			"follower restarts": func(c *cluster, _ *host, followers []*host) { c.kill(followers[0]); c.start(followers[0]) },
			"leader restarts":   func(c *cluster, leader *host, _ []*host) { c.kill(leader); c.start(leader) },
			"all restart":       func(c *cluster, _ *host, _ []*host) { c.kill(c.hosts...); c.start(c.hosts...) },
		} {
			b.Run(fmt.Sprint(n, " replicas/", name), func(b *testing.B) {
				c := newCluster(b, n)
				c.quiet = true
				c.start(c.hosts...)
				c.commit(c.hosts[0], facts("fact/", 12000)...)
				for b.Loop() {
					b.StopTimer()
					c.serving(c.hosts...)
					leader, followers := c.roles()
					b.StartTimer()
					fail(c, leader, followers)
					c.commit(followers[1], Txn{Put: []Entry{{Key: "tick"}}})
				}
			})
		}
	}
}
