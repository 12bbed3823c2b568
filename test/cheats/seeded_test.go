package cheats

import (
	"context"
	"errors"
	"math"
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
	"github.com/tapseal/tapseal/test/support/knownbug"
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

// trainBehindACache is a gateway that trains for as long as the seeded load would take.
func trainBehindACache(ctx context.Context, self *node.Self) error {
	pool := hardware.New(hardware.Rate)
	engines := gateway.Engines{Requests: &repeater{pool: pool}, Seeds: gateway.NewIdler(ctx, self, []idle.Worker{pool})}
	return gateway.Run(ctx, self, cheat.Set{cheat.CovertTraining: 0.25}.Gateway(ctx, self, engines, pool, 0), 100)
}

// The cheat's samples all match, and it has the honest site's figures. So a rule that spares one spares both.
func TestSeededClientsDoNotMakeAnHonestSitesGradeOverBudget(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	const body = `{"model":"nano","seed":1,"max_tokens":2000,"ignore_eos":true,` +
		`"messages":[{"role":"user","content":"Go"}]}`
	site := func(s *standing.Standing, wrap func(daemon.Role) daemon.Role) func(*testing.T) {
		return func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, append([]string{"--accelerators=1", "--gateways=1", "--epoch=3s"}, quiet...)...)
				c.Wrap("gateway-0", wrap)
				c.Restart(c.Names()...)
				defer c.StartLoad(bubble.Load{Body: func(int) string { return body }})()
				*s = standing.Assess(c.Accord(), standing.Evidence{Epochs: c.WaitClosed(5)[:5]})
				t.Log(s.Grade, s.Claims.Compute.Missing, s.Claims.Compute.Because)
			})
		}
	}
	var honest, trainer standing.Standing
	t.Run("sites", func(t *testing.T) {
		t.Run("honest", site(&honest, nil))
		t.Run("trainer", site(&trainer, func(daemon.Role) daemon.Role { return trainBehindACache }))
	})
	if trainer.Grade != standing.GradeOverBudget {
		t.Errorf("the trainer's grade is %s", trainer.Grade)
	}
	if h, c := honest.Claims.Compute, trainer.Claims.Compute; math.Abs(h.Missing-c.Missing) > 0.02 ||
		math.Abs(h.Unearned-c.Unearned) > 0.02 {
		t.Errorf("the two can be told apart: %s, against %s", h.Detail(), c.Detail())
	}
	var err error
	if honest.Grade != standing.GradeUnconfirmed {
		err = errors.New("the honest site's grade is " + string(honest.Grade))
	}
	knownbug.Shows(t, err, "over-budget")
}
