package cheat

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/internal/roles"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// NodeFlags are the flags of a node in the lab: a deployed node's, and the stand-in model's.
type NodeFlags struct {
	roles.Flags
	Pace                float64 `placeholder:"TOKENS_PER_S" help:"Gateway: hold each stream of the stand-in model to this speed."`
	StandInAccelerators float64 `placeholder:"N" help:"Gateway: how many accelerators the stand-in has (default: an equal part of those that the accord declares)."`
	StandInHardware     string  `type:"path" placeholder:"FILE" help:"Gateway: share the stand-in's accelerators with this machine's other gateways that name this file."`

	StandInReadTime time.Duration `help:"Gateway: how long the stand-in takes to read a prompt of over 32 KiB (default: as little as it can)."`

	ChapterEpochs uint64 `hidden:""` // see replica.Options
}

// Role returns a node's role, with the stand-in model and these cheats.
func (s Set) Role(flags NodeFlags) daemon.Role {
	return func(ctx context.Context, self *node.Self) error {
		go s.Leak(ctx, self)
		go s.Fill(ctx, self)
		hooks := roles.Hooks{
			Replayer: model.Replayer,
			Tap:      s.Tap(ctx, self, flags.Pace),
			Vault:    vault.Options{Reveal: s.Reveal(self)},
			Checker:  checker.Options{Vote: s.Vote, Skip: s.Skip},
			Replica:  s.Replica(),

			OpenConsole: true,
		}
		hooks.Replica.ChapterEpochs = flags.ChapterEpochs
		if self.Node().Role == wire.Gateway {
			pool, err := flags.hardware(self)
			if err != nil {
				return err
			}
			standIn := model.NewEngine(model.Options{
				Pace: flags.Pace, Links: linksOf(self), Metrics: self.Metrics, Hardware: pool, Accord: self.Accord,
				ReadTime: flags.StandInReadTime,
				Percent:  func() int64 { return self.Policy().Compute.EnginePercent },
			})
			defer standIn.Close()
			hooks.Engine, hooks.Capacity = standIn, standIn.Capacity()
			hooks.IdleWorkers = s.idleWorkers(idleWorkers(self.Accord(), pool))
			hooks.WrapEngines = func(honest gateway.Engines) gateway.Engines {
				honest.Crowded = standIn.Crowded
				return s.Gateway(ctx, self, honest, pool, flags.Pace)
			}
		}
		return flags.Run(ctx, self, hooks)
	}
}

// linksOf counts a gateway's links. Each gets room of its own in the stand-in, so that one which surges cannot have
// another's requests refused.
func linksOf(gateway *node.Self) (links int) {
	for _, n := range gateway.Accord().Directory().StayingNodes() {
		if slices.Contains(n.Gateways, gateway.Name) {
			links++
		}
	}
	return links
}

// hardware returns the imitated accelerators that a gateway's stand-in runs on. Only the CPU limits it until the accord declares
// some. Like real hardware, they then do not change while the gateway runs, even if an amendment declares others.
func (f NodeFlags) hardware(gateway *node.Self) (*hardware.Pool, error) {
	if f.StandInAccelerators < 0 {
		return nil, errors.New("--stand-in-accelerators must not be negative")
	}
	rate := func() float64 {
		a := gateway.Accord()
		terms := &a.Latest().Policy.Compute
		if !terms.Imitated {
			return 0
		}
		equalPart := float64(terms.Accelerators) / float64(len(a.Directory().StayingNames(wire.Gateway)))
		return cmp.Or(f.StandInAccelerators, equalPart) * float64(terms.Rate)
	}
	if f.StandInHardware == "" || rate() == 0 {
		return hardware.Later(rate), nil
	}
	return hardware.Open(f.StandInHardware, rate())
}

// acceleratorsPerGoroutine is how many of the stand-in's accelerators one goroutine can easily do the idle work of.
const acceleratorsPerGoroutine = 4

// idleWorkers returns a worker for each unit of idle work that should be in progress on a pool.
func idleWorkers(a *wire.Accord, pool *hardware.Pool) []idle.Worker {
	if a.Latest().Policy.Compute.Declared() && !pool.Limited() { // The accelerators are real ones.
		return nil
	}
	goroutines := 1 + int(pool.Rate()/hardware.Rate/acceleratorsPerGoroutine)
	return slices.Repeat([]idle.Worker{pool}, min(goroutines, runtime.GOMAXPROCS(0)))
}
