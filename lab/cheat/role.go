package cheat

import (
	"context"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/internal/roles"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// Role returns a node's role, with these cheats. With none, it is what a deployed node runs.
func (s Set) Role(flags roles.Flags) daemon.Role {
	return func(ctx context.Context, self *node.Self) error {
		go s.Leak(ctx, self)
		go s.Fill(ctx, self)
		return flags.Run(ctx, self, roles.Hooks{
			WrapEngines: func(honest gateway.Engines, pool *hardware.Pool) gateway.Engines {
				return s.Gateway(ctx, self, honest, pool, flags.Pace)
			},
			Tap:     s.Tap(ctx, self, flags.Pace),
			Vault:   vault.Options{Reveal: s.Reveal(self)},
			Checker: checker.Options{Vote: s.Vote, Skip: s.Skip},
			Replica: s.Replica(),
		})
	}
}
