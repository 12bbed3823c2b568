// Package roles runs a node in its role: tap, gateway, vault, replica, checker, replayer or office.
// The node's key and the accord say which. This is the one package that imports all the roles' packages.
package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/tap"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/office"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/replica"
)

// Flags are the command-line flags that only some roles use.
type Flags struct {
	daemon.TLSFlags
	EngineFlags
	AcceleratorFlags

	MaxRate           float64       `placeholder:"PER_S" help:"Tap: refuse requests beyond this rate, to protect links that share its gateways or machine."`
	ProxyCert         string        `type:"path" placeholder:"FILE" help:"Tap: the certificates of the proxies that end TLS in front of it, in PEM. It may change at any time."`
	ProxyProtocolFrom []api.Network `placeholder:"ADDRESS" help:"Tap: the addresses or ranges of balancers that send the PROXY protocol."`
	ForwardedForFrom  []api.Network `placeholder:"ADDRESS" help:"Tap: the addresses or ranges of balancers that end TLS and add X-Forwarded-For."`
	RequestLog        string        `default:"requests.log" placeholder:"FILE" help:"Gateway: where to write a line for each request, or \"off\" (default: requests.log, in the data folder)."`
	OTLP              string        `name:"otlp" placeholder:"URL" help:"Gateway: also send each request's spans to this OpenTelemetry collector, over HTTP."`
	Capacity          int64         `placeholder:"BYTES" help:"Vault: the most to store (default: its whole file system)."`
	Token             string        `env:"TAPSEAL_CONSOLE_TOKEN" help:"Office: the console's password (default: made in DATA/console-token)."`
	ProxyToken        string        `env:"TAPSEAL_PROXY_TOKEN" help:"Office: the token of a proxy that signs people in, and says who they are."`
	Webhook           string        `env:"TAPSEAL_WEBHOOK" placeholder:"URL" help:"Office: post each finding here."`
	Witness           []string      `sep:"none" placeholder:"KEY@URL" help:"Office: have this outside witness cosign the epoch log. May be repeated."`
	Archive           string        `env:"TAPSEAL_ARCHIVE" placeholder:"DIR" help:"Office: copy every epoch's evidence to this folder."`
	Probes            string        `type:"path" placeholder:"FILE" help:"Checker: probe the links with these requests, so as to pass for a customer."`
	Roster            string        `type:"path" placeholder:"FILE" help:"Checker: let a link fail over to this roster's sites."`
	Replayer          bool          `help:"Refuse to start unless the key is a replayer's, which can neither vote nor decrypt."`
}

// Hooks let the lab give a node its stand-in model, and make the node cheat on purpose to test that the audit catches
// it. A deployed node passes the zero value.
type Hooks struct {
	// Engine serves the models for which a gateway has no server, and Replayer finds their replayers.
	Engine   inference.Engine
	Replayer func(*wire.Model) inference.Replayer

	Capacity    int           // the most exchanges that a link may keep open on a gateway, if not [gatewayCapacity]
	IdleWorkers []idle.Worker // for a gateway that has no --idle-worker
	WrapEngines func(gateway.Engines) gateway.Engines

	Tap     func(*tap.Options) error
	Vault   vault.Options
	Checker checker.Options
	Replica replica.Options

	OpenConsole bool // a console that was given no token makes none, and admits anybody on its own machine
}

// Run does the node's work until ctx ends.
func (f Flags) Run(ctx context.Context, self *node.Self, hooks Hooks) error {
	if err := checkFolder(self); err != nil {
		return err
	}
	publicTLS, err := f.PublicTLS(ctx, self)
	if err != nil {
		return err
	}
	role := self.Node().Role
	if f.Replayer && role != wire.Replayer {
		return fmt.Errorf(`--replayer needs a replayer's key, but this is the key of %s: run "tapseal keys replayer" on the checker's host, and bring only the file that it writes`, self.Name)
	}
	if err := process.MarkFolder(self, self.Accord().Own()); err != nil {
		return err
	}
	if err := process.Migrate(self); err != nil && role == wire.Office { // which must not forget the last root
		return err
	} else if err != nil {
		self.Log.Warn("the node goes on without a file of the earlier release", "err", err)
	}
	switch role {
	case wire.Replayer:
		engines, err := f.replayers(self, hooks.Replayer)
		if err != nil {
			return err
		}
		worker, err := f.replayerWorker(self)
		if err != nil {
			return err
		}
		return checker.RunReplayer(ctx, self, engines, worker)
	case wire.Tap:
		options := tap.Options{TLS: publicTLS, MaxRate: f.MaxRate, ProxyCertificates: f.ProxyCert,
			ProxyProtocolFrom: f.ProxyProtocolFrom, ForwardedForFrom: f.ForwardedForFrom}
		if hooks.Tap != nil {
			if err := hooks.Tap(&options); err != nil {
				return err
			}
		}
		return tap.Run(ctx, self, options)
	case wire.Gateway:
		return f.runGateway(ctx, self, hooks)
	case wire.Vault:
		options := hooks.Vault
		options.Capacity = f.Capacity
		return vault.Run(ctx, self, options)
	case wire.Replica:
		return hooks.Replica.Run(ctx, self)
	case wire.Checker:
		options := hooks.Checker
		options.Probes, options.Roster = f.Probes, f.Roster
		return checker.Run(ctx, self, options)
	case wire.Office:
		options := console.Options{Webhook: f.Webhook, Witnesses: f.Witness, TLS: publicTLS}
		if f.Token != "" || !hooks.OpenConsole {
			if options.Token, err = console.Token(self, f.Token); err != nil {
				return err
			}
		}
		if options.ProxyToken, err = console.ProxyToken(f.ProxyToken, options.Token); err != nil {
			return err
		}
		return office.Run(ctx, self, options, f.Archive)
	default:
		return fmt.Errorf("this binary cannot run a %s", role)
	}
}

// gatewayCapacity is the most exchanges that one link may keep open on a gateway. It only bounds the gateway's memory,
// since an engine that is full says so itself.
const gatewayCapacity = 1 << 16

func (f Flags) runGateway(ctx context.Context, self *node.Self, hooks Hooks) error {
	if len(f.Engine) == 0 && hooks.Engine == nil {
		return errors.New("a gateway needs an inference server: give it --engine NAME=URL")
	}
	watching, stop := context.WithCancel(context.WithoutCancel(ctx)) // the gateway drains after ctx has ended
	defer stop()
	engine, err := f.Route(watching, self, hooks.Engine)
	if err != nil {
		return err
	}
	workers, err := f.gatewayWorkers(self, hooks.IdleWorkers)
	if err != nil {
		return err
	}
	idler := gateway.NewIdler(watching, self, workers)
	engines := gateway.Engines{Requests: engine, Lacks: engine.Lacks, Starting: engine.Starting, Seeds: idler}
	engines.SeedsFail, engines.Fleet, engines.Read = idler.Fails, engine.Service(), engine.Read
	engines.Log.Collector = f.OTLP
	if filepath.IsAbs(f.RequestLog) {
		engines.Log.File = f.RequestLog
	} else if f.RequestLog != "" && f.RequestLog != "off" {
		engines.Log.File = filepath.Join(self.Dir, f.RequestLog)
	}
	if len(f.Engine) > 0 {
		go engine.HearOthers(watching, self)
	}
	if hooks.WrapEngines != nil {
		engines = hooks.WrapEngines(engines)
	}
	return gateway.Run(ctx, self, engines, cmp.Or(hooks.Capacity, gatewayCapacity))
}
