package objectstore

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	length  = flag.Duration("length", 10*time.Second, "how long each run of BenchmarkHealthy writes")
	repeats = flag.Int("repeats", 3, "how many times BenchmarkHealthy runs the designs in turn")
)

func milliseconds(sorted []time.Duration, quantile float64) float64 {
	return sorted[int(quantile*float64(len(sorted)-1))].Seconds() * 1000
}

// BenchmarkHealthy writes, reveals 3,000 samples, and then reads everything back.
func BenchmarkHealthy(b *testing.B) {
	s := startStore(b)
	for _, t := range []traffic{{200, true, *length}, {1000, true, *length}, {2000, false, *length}, {20_000, false, *length}} {
		for run := range *repeats {
			for _, d := range []design{coded, buffered, fourfold, copies} {
				name := fmt.Sprintf("%s-%.0f/%s/%d", map[bool]string{true: "paced", false: "whole"}[t.paced], t.rate, d.name, run)
				b.Run(name, func(b *testing.B) { measure(b, startCluster(b, d, s), t) })
			}
		}
	}
}

func measure(b *testing.B, c *cluster, t traffic) {
	stored := func() int {
		if c.buffered {
			return c.store.numbers(b, "used")[0]
		}
		return int(c.Bytes())
	}
	empty, clients := stored(), c.connect()
	began := c.usages()
	w := c.write(clients, t)
	if !c.awaitReady(time.Minute) {
		b.Fatal("the vaults did not become ready")
	}
	if c.buffered {
		c.store.do(b, "encode")
	}
	wrote, settled := c.usages(), time.Now().Add(8*time.Second) // Ceph's figures lag.
	perRequest := 1e6 / float64(w.requests.Load())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(milliseconds(w.waits, 0.5), "p50-ms")
	b.ReportMetric(milliseconds(w.waits, 0.99), "p99-ms")
	b.ReportMetric(milliseconds(w.delays, 0.99), "p99-from-due-ms")
	b.ReportMetric((wrote.driver.cpu-began.driver.cpu)*perRequest, "driver-us")
	b.ReportMetric((wrote.vaults.cpu-began.vaults.cpu)*perRequest, "vaults-us")
	b.ReportMetric((wrote.store.cpu-began.store.cpu)*perRequest, "store-us")
	b.ReportMetric(float64(wrote.vaults.memory+wrote.store.memory)/1e6, "memory-MB")

	began, revealing := c.usages(), time.Now()
	unreadable := c.open(w.draw(3000), 10*time.Second)
	b.ReportMetric(time.Since(revealing).Seconds(), "reveal-s")
	revealed := c.usages()
	b.ReportMetric(revealed.cpu()-began.cpu(), "reveal-cpu-s")

	unreadable += c.open(w.exchanges, 10*time.Second)
	if unreadable > 0 || len(w.exchanges) != int(w.requests.Load()) {
		b.Errorf("of %d requests, %d were confirmed, and %d samples could not be opened", w.requests.Load(), len(w.exchanges), unreadable)
	}
	if c.buffered {
		time.Sleep(time.Until(settled))
		b.ReportMetric(float64(c.Bytes())/1e6, "logs-MB")
	}
	b.ReportMetric(float64(stored()-empty)/float64(w.text.Load()), "stored/text")
}

func (u usages) cpu() float64 { return u.driver.cpu + u.vaults.cpu + u.store.cpu }
