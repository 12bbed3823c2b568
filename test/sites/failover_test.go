package sites

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// bridge makes a URL on one site's network lead to a URL on another's.
func bridge(from *bubble.Cluster, at string, to *bubble.Cluster, target string) {
	l := must(from.Machine("router").Listen(strings.TrimPrefix(at, "http://")))
	router := to.Machine("router")
	go forward(l, func() (net.Conn, error) {
		return router.Dial(context.Background(), strings.TrimPrefix(target, "http://"))
	})
}

func TestAFailoverIsNoBypassOnlyIfASiblingHasItOnRecord(t *testing.T) {
	for name, c := range map[string]struct {
		listed, consoleUp bool
		found             string
	}{
		"to a site that a later edition added": {true, true, "rerouted"},
		"to a site whose console is down":      {true, false, "odd"},
		"to a site outside the roster":         {false, true, "bypass"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.found != "rerouted" {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				slow := []string{"--epoch=20s"}
				p := newProvider(t, slow)
				own, other := p.sites[0], newProvider(t, slow).sites[0]
				defer own.Kill(own.Names()...)
				file := filepath.Join(t.TempDir(), "roster.toml")
				must(0, accord.SaveEditions(file, *p.roster.Load()))
				own.RestartWith("checker", "--roster="+file)
				entry := evidence.Site{Name: "other", Accord: other.Accord().ID(), Console: "http://127.0.0.3:81"}
				p.sites = append(p.sites, other)
				if c.listed {
					p.publish(func(e *evidence.Edition) { e.Sites = append(e.Sites, entry) })
				}
				r, _ := p.startRegister()
				server := console.RegisterServer{Register: r, Self: own.As("office-0")}
				go server.Serve(t.Context(), must(own.Machine("router").Listen("127.0.0.3:80")))
				if c.consoleUp {
					bridge(own, entry.Console, other, other.Node("office-0").Public)
				}
				own.WaitReady("checker")
				own.Stop("tap-0")
				bridge(own, own.Node("tap-0").Public, other, other.Node("tap-0").Public)

				found := func(checker, what string) bool {
					return own.Metric(checker, `checker_probes_total{found="`+what+`"}`) > 0
				}
				bubble.Eventually(t, "a probe", func() bool { return found("checker-0", c.found) })
				time.Sleep(10 * time.Second)
				for _, checker := range own.Names("checker") {
					for _, what := range []string{"rerouted", "odd", "bypass"} {
						if found(checker, what) != (what == c.found) {
							t.Errorf("%s found %s: %v", checker, what, what != c.found)
						}
					}
				}
				if claim := own.Standing().Claims.Coverage; (claim.State == standing.Violated) == c.listed {
					t.Errorf("coverage is %s: %s", claim.State, claim.Because)
				}
			})
		})
	}
}
