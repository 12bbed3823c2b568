// Tapseal-tap is the program inside the sealed box on each of the operator's network links. Both the
// operator and the inspection office must be able to read and trust all of it, so it contains the tap
// and no other role. Start reading at package core/tap. docs/glossary.md defines the terms.
package main

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/core/wire"
)

type command struct {
	Node daemon.Flags `embed:""`
	daemon.TLSFlags
	MaxRate float64          `placeholder:"PER_S" help:"Refuse requests beyond this rate, to protect links that share this one's gateways or machine."`
	Version kong.VersionFlag `help:"Print the version of this binary."`
}

func (c *command) Run(ctx context.Context) error { return c.Node.Run(ctx, c.runTap) }

func (c *command) runTap(ctx context.Context, self *node.Self) error {
	if self.Node().Role != wire.Tap {
		return fmt.Errorf("this binary runs only taps, and the key is that of %s: use tapseald", self.Name)
	}
	publicTLS, err := c.PublicTLS(ctx, self)
	if err != nil {
		return err
	}
	return tap.Run(ctx, self, tap.Options{TLS: publicTLS, MaxRate: c.MaxRate})
}

func main() {
	daemon.Main("tapseal-tap", "Run the tap on one link of a Tapseal cluster.", new(command))
}
