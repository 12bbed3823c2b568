package sites

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestAFailoverIsNoBypassWhateverRosterTheCheckersWereStartedWith(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	for _, flag := range []string{"none", "one that lacks their site"} {
		t.Run(flag, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				slow := []string{"--epoch=20s"}
				p := newProvider(t, slow)
				other, own := p.sites[0], newProvider(t, slow).sites[0]
				defer own.Kill(own.Names()...)
				if flag != "none" {
					file := filepath.Join(t.TempDir(), "roster.toml")
					must(0, accord.SaveEditions(file, *p.roster.Load()))
					own.RestartWith("checker", "--roster="+file)
				}
				p.sites = append(p.sites, own)
				p.publish(func(e *evidence.Edition) {
					e.Sites = append(e.Sites, evidence.Site{Name: "new", Accord: own.Accord().ID(), Console: "http://127.0.0.3:81"})
				})
				r, _ := p.startRegister()
				server := console.RegisterServer{Register: r, Self: own.As("office-0")}
				go server.Serve(t.Context(), must(own.Machine("router").Listen("127.0.0.3:80")))
				bridge(own, p.roster.Load().Latest().Sites[0].Console, other, other.Node("office-0").Public)
				time.Sleep(3 * time.Second)
				own.Stop("tap-0")
				bridge(own, own.Node("tap-0").Public, other, other.Node("tap-0").Public)
				found := func(what string) bool { return own.Metric("checker-0", `checker_probes_total{found="`+what+`"}`) > 0 }
				bubble.Eventually(t, "a probe", func() bool { return found("rerouted") || found("bypass") || found("odd") })
				if found("bypass") || found("odd") {
					t.Error("the failover is not recognised")
				}
			})
		})
	}
}
