package commands

import (
	"context"
	"fmt"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/roles"
	"github.com/tapseal/tapseal/lab/bare"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/model"
)

// nodeCmd runs one node, as tapseald does. Unlike tapseald, it has the stand-in model, and can make the node cheat or run a bare
// server: the model with no audit. "tapseal up" runs this command once for each node.
type nodeCmd struct {
	roles.Given
	Node  process.Flags   `embed:""`
	Role  cheat.NodeFlags `embed:""`
	Bare  bool            `help:"With a tap's key: serve the model on its link with no audit."`
	Cheat []string        `placeholder:"KIND[=SHARE]" help:"Misbehave, for a drill."`
}

func (c nodeCmd) Run(ctx context.Context) error {
	cheats, err := cheat.Parse(c.Cheat)
	if err != nil {
		return err
	}
	if c.Bare {
		return c.Node.RunAlone(ctx, c.runBare)
	}
	return c.Node.Run(ctx, func(ctx context.Context, self *node.Self) error {
		plays := []wire.Role{self.Node().Role}
		if plays[0] == wire.Tap {
			plays = append(plays, wire.Gateway) // it runs the model when it is a bare server, and under some cheats
		}
		if err := c.Check(plays...); err != nil {
			return err
		}
		return cheats.Role(c.Role)(ctx, self)
	})
}

// runBare serves the declared models at a tap's address, with no audit.
func (c nodeCmd) runBare(ctx context.Context, self *node.Self) error {
	if self.Node().Role != wire.Tap {
		return fmt.Errorf("--bare needs a tap's key, but this is the key of %s", self.Name)
	}
	publicTLS, err := c.Role.PublicTLS(ctx, self)
	if err != nil {
		return err
	}
	listener, err := self.ListenPublic()
	if err != nil {
		return err
	}
	var models []*wire.Model
	for _, m := range self.Accord().Latest().Models {
		models = append(models, &m)
	}
	standIn := model.NewEngine(model.Options{Pace: c.Role.Pace, ReadTime: c.Role.StandInReadTime, Metrics: self.Metrics})
	defer standIn.Close()
	engine, err := c.Role.Route(ctx, self, standIn)
	if err != nil {
		return err
	}
	self.SetReady(func() error { return nil })
	return bare.Serve(ctx, listener, engine, models, api.Options{TLS: publicTLS, Metrics: self.Metrics})
}
