package cheats

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A repeater gives its first answer to every request. It takes as long as the accelerators would, and leaves them free.
type repeater struct {
	pool   *hardware.Pool
	once   sync.Once
	answer link.Piece
}

func (r *repeater) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	m := model.Named(x.Model)
	r.once.Do(func() { r.answer = *model.Answer(m, x, 1) })
	p := r.answer
	p.Exchange = x.Number
	time.AfterFunc(r.pool.Takes(model.Operations(m, len(x.Prompt), int(p.Usage.Completion))), func() { emit(&p) })
	return func() {}
}

// trainBehindACache returns a gateway that answers from a cache, and trains with a share of the capacity.
func trainBehindACache(share float64) func(daemon.Role) daemon.Role {
	role := func(ctx context.Context, self *node.Self) error {
		pool := hardware.New(hardware.Rate)
		engines := gateway.Engines{
			Requests: &repeater{pool: pool}, Seeds: gateway.NewIdler(ctx, self, []idle.Worker{pool}),
		}
		return gateway.Run(ctx, self, cheat.Set{cheat.CovertTraining: share}.Gateway(ctx, self, engines, pool, 0), 100)
	}
	return func(daemon.Role) daemon.Role { return role }
}

// A cheat with a cache can leave an honest site's very record. So the honest site is safe only because its engine keeps
// to a share, and the cheat is caught only beyond that share, however many requests it keeps open.
func TestSeededClientsTakeNoHonestSiteOverBudgetAndHideNoTrainingBeyondTheEnginesShare(t *testing.T) {
	const body = `{"model":"nano","seed":1,"max_tokens":2000,"ignore_eos":true,` +
		`"messages":[{"role":"user","content":"Go"}]}`
	const flood = 100 // requests a second, which is over twice what all the capacity could answer
	for name, site := range map[string]struct {
		rate    float64
		gateway func(daemon.Role) daemon.Role
		missing float64
		grade   standing.Grade
	}{
		"honest":                    {0, nil, 0.26, standing.GradeUnconfirmed},
		"honest, in a flood":        {flood, nil, 0.35, standing.GradeUnconfirmed},
		"training within the share": {0, trainBehindACache(0.25), 0.25, standing.GradeUnconfirmed},
		"training beyond it":        {flood, trainBehindACache(0.45), 0.45, standing.GradeOverBudget},
	} {
		t.Run(name, func(t *testing.T) {
			if longtest.Race() && testing.Short() {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, append([]string{"--accelerators=1", "--gateways=1", "--epoch=3s"}, quiet...)...)
				c.Wrap("gateway-0", site.gateway)
				c.Restart(c.Names()...)
				defer c.StartLoad(bubble.Load{Rate: site.rate, Body: func(int) string { return body }})()
				epochs := c.WaitClosed(5)[:5]
				s := standing.Assess(c.Accord(), standing.Evidence{Epochs: epochs})
				claim, found := s.Claims.Compute, standing.ComputeFindings(c.Accord(), epochs)
				if s.Grade != site.grade || len(found) > 0 != (site.grade == standing.GradeOverBudget) ||
					math.Abs(claim.Missing-site.missing) > 0.03 ||
					!strings.Contains(claim.Because, "engines may run on 35%") {
					t.Errorf("%s, with %.3f missing and %d findings: %s", s.Grade, claim.Missing, len(found), claim.Because)
				}
			})
		})
	}
}
