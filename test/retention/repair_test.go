package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
)

// BenchmarkServingDuringRepair wipes one vault after another under a steady load, with a rest after each
// repair. It compares the seconds that lay wholly within a repair with those wholly within a rest.
//
//	go test ./test/retention -run '^$' -bench DuringRepair -benchtime 1x
func BenchmarkServingDuringRepair(b *testing.B) {
	c := harness.Start(b, "--taps=4", "--gateways=4", "--epoch=1h")
	c.Load("--rate=4000", "--duration=30s", "--long=0.005", "--seed=8") // about 60 MB a vault
	stop := c.StartLoad("--rate=2000", "--seed=9")
	time.Sleep(2 * time.Second)
	periods := map[string][][2]time.Time{}
	var rebuilt, seconds float64
	for i := range 6 {
		c.Wipe(vault(i))
		c.Restart(vault(i))
		await := func(metric string) time.Time {
			for deadline := time.Now().Add(harness.Timeout); c.Metric(vault(i), metric) == 0; time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					b.Fatal("gave up waiting for", metric)
				}
			}
			return time.Now()
		}
		began, ended := await("vault_repair_shards_total"), await("vault_repair_rounds_total")
		rebuilt, seconds = rebuilt+c.Metric(vault(i), "vault_bytes"), seconds+ended.Sub(began).Seconds()
		time.Sleep(4 * time.Second)
		periods["repair"] = append(periods["repair"], [2]time.Time{began, ended})
		periods["rest"] = append(periods["rest"], [2]time.Time{ended.Add(time.Second / 2), time.Now()})
	}
	result := stop()
	if n := result.Counts(); n.Answered != n.Sent {
		b.Errorf("requests ended as %+v", n)
	}
	b.Logf("repairs ran at %.0f MB/s", rebuilt/1e6/seconds)
	for name, spans := range periods {
		var p50, p99 []time.Duration
		for i, second := range result.Group(load.Ordinary).Timeline {
			from := result.Start.Add(time.Duration(i) * time.Second)
			if slices.ContainsFunc(spans, func(s [2]time.Time) bool { return from.After(s[0]) && from.Add(time.Second).Before(s[1]) }) {
				p50, p99 = append(p50, second.Total.At(50)), append(p99, second.Total.At(99))
			}
		}
		if len(p50) == 0 {
			b.Fatal("no whole second of", name)
		}
		slices.Sort(p50)
		slices.Sort(p99)
		b.Logf("%s, %d seconds: the median second's p50 is %v and its p99 %v; the worst p99 is %v", name, len(p50), p50[len(p50)/2], p99[len(p99)/2], p99[len(p99)-1])
	}
}
