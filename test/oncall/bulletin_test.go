package oncall

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/test/bubble"
)

// settled is ample for a bulletin to reach a gateway, with a replica down.
const settled = 5 * wire.BulletinEvery

func bulletin(t *testing.T, c *bubble.Cluster) *wire.Bulletin {
	t.Helper()
	b := reports.Ask(t.Context(), c.As("vault-0"), c.Names("tap")).Bulletin
	if b == nil {
		t.Fatal("no tap has a bulletin")
	}
	return b
}

// calls returns, by its name, whom the operator should call about each line of its status.
func calls(t *testing.T, c *bubble.Cluster) map[string]string {
	inside, parties := c.As("vault-0"), map[string]string{}
	for _, line := range health.Survey(t.Context(), nil, inside) {
		if party := health.WhomToCall(inside.Accord(), line); party != "" {
			parties[line.Name] = party
		}
	}
	return parties
}

func TestTheOperatorLearnsOfItsMismatchesAndFindingsButNothingOfTheCheckers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--cheat=other-model=0.5", "--cheat=lying-checker=1")
		c.Chat(40)
		c.Kill("tap-0")
		time.Sleep(20 * time.Second)
		c.Restart("tap-0")
		c.WaitReady("tap-0")
		c.Settle()
		c.RestartWith("gateway", "--cheat=")
		c.Kill("replica-0")
		time.Sleep(2 * settled)

		b, sum := bulletin(t, c), c.Settle()
		if b.Mismatch == 0 || b.Mismatch > uint64(sum.Mismatch) || b.Match == 0 || b.Match > uint64(sum.Match) || b.LastFailed == 0 {
			t.Errorf("the bulletin is %+v, and the verdicts are %+v", b, sum)
		}
		if !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == "dissent" }) {
			t.Fatal("no checker has a finding")
		}
		if !slices.Contains(b.Findings, wire.FindingCount{Kind: "outage", Subject: "tap-0", Count: 1}) ||
			slices.ContainsFunc(b.Findings, func(f wire.FindingCount) bool {
				return strings.HasPrefix(f.Subject, "checker") || f.Kind == "unexplained-gap"
			}) {
			t.Errorf("the bulletin's findings are %+v", b.Findings)
		}
		if got := c.Metric("gateway-0", "site_failed_challenges"); !(got > 0) {
			t.Errorf("the gateway's metrics have %v failed challenges", got)
		}
		if got := calls(t, c); len(got) != 1 || got["verdicts"] != "your own staff" {
			t.Errorf("the operator is told to call %v", got)
		}
	})
}

func TestATapPassesOnNoBulletinThatAnOfficeHasNotSigned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s")
		time.Sleep(settled)
		c.Kill("office-0")
		time.Sleep(settled)
		before := bulletin(t, c)
		forged := &wire.Bulletin{Time: before.Time + 1000, Mismatch: 7}
		c.As("replica-0").Sign(forged)
		for _, replica := range c.Names("replica") {
			must(replicapb.NewReplicaClient(c.As("office-0").RPC.Dial(replica)).Bulletin(t.Context(), &replicapb.Data{Data: wire.Marshal(forged)}))
		}
		time.Sleep(time.Minute + settled)
		if after := bulletin(t, c); after.Time != before.Time || after.Mismatch != 0 {
			t.Errorf("the bulletin is now %+v", after)
		}
	})
}

func TestTheOperatorIsToldWhomToCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--taps=2")
		partyOf := func(name string) string {
			return health.WhomToCall(c.Accord(), health.Line{Name: name, State: health.Down})
		}
		time.Sleep(settled)
		if got := calls(t, c); len(got) > 0 {
			t.Errorf("with no fault, the operator is told to call %v", got)
		}

		c.SlowDisk(400*time.Millisecond, "replica-1")
		time.Sleep(settled)
		if got, lag := calls(t, c), c.Metric("gateway-0", `site_replica_lag_seconds{tap="tap-0",replica="replica-1"}`); len(got) > 0 || lag < 0.4 {
			t.Errorf("one slow replica has a lag of %v s, and the operator is told to call %v", lag, got)
		}
		c.SlowDisk(400*time.Millisecond, "replica-2")
		time.Sleep(settled)
		if got := calls(t, c); len(got) != 2 || got["replica-1"] != partyOf("replica-1") || got["replica-2"] != partyOf("replica-2") {
			t.Errorf("with two slow replicas, the operator is told to call %v", got)
		}
		c.MendDisk("replica")

		c.Partition([]string{"tap-0"}, c.Names("replica"))
		time.Sleep(settled)
		for range 3 {
			c.Post("tap-0", bubble.Request("hello", 2, true))
		}
		c.Post("tap-0", "{")
		time.Sleep(settled)
		if got := calls(t, c); len(got) != 1 || got["tap-0"] != partyOf("tap-0") {
			t.Errorf("with a tap cut off, the operator is told to call %v", got)
		}
		page := must(c.Monitor("gateway-0", "/metrics"))
		refused := c.Metric("gateway-0", `site_tap_refusals_total{tap="tap-0",code="unavailable"}`)
		if !strings.Contains(page, `tapseal_site_tap_ready{tap="tap-0",reason="majority"} 0`) || refused < 3 || strings.Contains(page, "invalid") {
			t.Errorf("the gateway's metrics are:\n%s", page)
		}
	})
}

func TestCheckersWithoutEnginesShowBeforeAnyDrawButAbsentCheckersDoNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=1h")
		want := func(when string, lacking float64) {
			t.Helper()
			time.Sleep(settled)
			got, call := c.Metric("gateway-0", "site_checkers_lack_engines"), calls(t, c)
			if got != lacking || len(call) != int(lacking) || lacking > 0 && call["checkers"] == "" {
				t.Errorf("%s, the metric is %v, and the operator is told to call %v", when, got, call)
			}
		}
		c.Kill("replayer-0")
		want("with one replayer down", 0)
		c.Kill("replayer-1")
		want("with two replayers down", 1)
		c.Restart("replayer")
		want("with the replayers back", 0)
		c.Kill("checker-0", "checker-1")
		want("with two checkers down, whose probes have stopped", 0)
	})
}

func TestTheOperatorIsNotToldToCallAboutACheckerThatIsBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=1h")
		c.Kill("replica", "office", "checker")
		c.Restart("replica", "office", "checker-0", "checker-1")
		time.Sleep(settled)
		if got := calls(t, c); got["ledger"] != health.WhomToCall(c.Accord(), health.Line{Name: "office-0", State: health.Down}) {
			t.Errorf("while checker-2 is absent, the operator is told to call %v", got)
		}
		if page := must(c.Monitor("gateway-0", "/metrics")); !strings.Contains(page, "tapseal_site_awaited{") || strings.Contains(page, "checker-2") {
			t.Error("the operator's metrics show no wait, or show that a checker is away")
		}
		if ledger := c.Status()[0]; !strings.Contains(ledger.Detail, "checker-2") {
			t.Errorf("the office is not told whom to call: %+v", ledger)
		}
		c.Restart("checker-2")
		time.Sleep(settled)
		if got, page := calls(t, c), must(c.Monitor("gateway-0", "/metrics")); len(got) > 0 || strings.Contains(page, "tapseal_site_awaited{") {
			t.Errorf("once it is back, the operator is told to call %v, or its metrics name an awaited node", got)
		}
	})
}

// With six down, the others fetch the draw but cannot open it, so the replicas are the first to refuse.
func TestAnOperatorWhoseVaultsAreDownIsToldToCallNobodyElse(t *testing.T) {
	for name, down := range map[string]int{"all": 9, "six": 6} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--epoch=5s", "--deadline=5s", "--samples=4", "--policy=probe=1000h")
				c.Chat(20)
				c.Kill(c.Names("vault")[:down]...)
				for range 3 {
					time.Sleep(settled)
					for name, party := range calls(t, c) {
						if party != "your own staff" {
							t.Fatalf("the operator is told to call %s about %s", party, name)
						}
					}
				}
			})
		})
	}
}
