// Tapseald runs one node of a deployed cluster. It looks up its key in the accord, the file that lists every
// node, and takes the role that it finds there. Unlike "tapseal node", it contains none of the testing tools
// from lab/, such as the stand-in model and the cheats. docs/operate/deploy.md says how to run it.
package main

import (
	"context"

	"github.com/alecthomas/kong"
	_ "golang.org/x/crypto/x509roots/fallback" // public certificate authorities, for a container that has none

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/roles"
)

type command struct {
	roles.Given
	Node    process.Flags    `embed:""`
	Role    roles.Flags      `embed:""`
	Version kong.VersionFlag `help:"Print the version of this binary."`
}

func (c *command) Run(ctx context.Context) error {
	return c.Node.Run(ctx, func(ctx context.Context, self *node.Self) error {
		if err := c.Check(self.Node().Role); err != nil {
			return err
		}
		return c.Role.Run(ctx, self, roles.Hooks{})
	})
}

func main() {
	process.Main("tapseald", "Run one node of a Tapseal cluster.", new(command))
}
