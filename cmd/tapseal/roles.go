package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/checker"
	"github.com/tapseal/tapseal/internal/model"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/office"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/tap"
	"github.com/tapseal/tapseal/lab/bare"
	"github.com/tapseal/tapseal/lab/cheat"
)

// roleFlags are the flags of "tapseal node" that only some roles use.
type roleFlags struct {
	TLSCert  string   `name:"tls-cert" type:"path" placeholder:"FILE" and:"tls" help:"Tap or office with an https address: its certificate chain, in PEM."`
	TLSKey   string   `name:"tls-key" type:"path" placeholder:"FILE" and:"tls" help:"And that certificate's key."`
	MaxRate  float64  `placeholder:"PER_S" help:"Tap: refuse requests beyond this rate, to protect links that share its gateways or machine."`
	Capacity int64    `placeholder:"BYTES" help:"Vault: the most to store (default: its whole file system)."`
	Token    string   `env:"TAPSEAL_CONSOLE_TOKEN" help:"Office: the console's password, which it needs off loopback."`
	Webhook  string   `env:"TAPSEAL_WEBHOOK" placeholder:"URL" help:"Office: post each finding here."`
	Probes   string   `type:"path" placeholder:"FILE" help:"Checker: probe the links with these requests, so as to pass for a customer."`
	Replayer bool     `help:"With a checker's key: run one of that checker's replayers."`
	Bare     bool     `help:"With a tap's key: serve the model on its link with no audit."`
	Pace     float64  `placeholder:"TOKENS_PER_S" help:"Gateway or bare server: hold each stream to this speed."`
	Cheat    []string `placeholder:"KIND[=SHARE]" help:"Gateway, vault or checker: misbehave, for a drill."`
}

// runRole does the node's work until ctx ends.
func (f roleFlags) runRole(ctx context.Context, self *node.Self) error {
	publicTLS, err := f.publicTLS(self.Node())
	if err != nil {
		return err
	}
	cheats, err := cheat.Parse(f.Cheat)
	if err != nil {
		return err
	}
	engineOptions := model.Options{Pace: f.Pace, Metrics: self.Metrics}
	switch role := self.Node().Role; {
	case f.Bare && role == audit.Tap:
		return runBare(ctx, self, engineOptions, publicTLS)
	case f.Replayer && role == audit.Checker:
		return checker.RunReplayer(ctx, self)
	case f.Bare || f.Replayer:
		return fmt.Errorf("--bare needs a tap's key and --replayer a checker's, but this is the key of %s", self.Name)
	case role == audit.Gateway:
		engine := model.NewEngine(engineOptions)
		defer engine.Close()
		return gateway.Run(ctx, self, cheats.Engine(engine, f.Pace), engine.Capacity())
	case role == audit.Vault:
		return vault.Run(ctx, self, vault.Options{Capacity: f.Capacity, Reveal: cheats.Reveal(self)})
	case role == audit.Tap:
		return tap.Run(ctx, self, tap.Options{TLS: publicTLS, MaxRate: f.MaxRate})
	case role == audit.Replica:
		return replica.Run(ctx, self)
	case role == audit.Checker:
		return checker.Run(ctx, self, checker.Options{Vote: cheats.Vote, Probes: f.Probes})
	case role == audit.Office:
		return office.Run(ctx, self, console.Options{Token: f.Token, Webhook: f.Webhook, TLS: publicTLS})
	default:
		return fmt.Errorf("this binary cannot run a %s", role)
	}
}

// publicTLS returns the TLS settings for the node's public address, or nil for plain HTTP.
func (f roleFlags) publicTLS(n audit.Node) (*tls.Config, error) {
	public, err := url.Parse(n.Public)
	if err != nil {
		return nil, err
	}
	if (public.Scheme == "https") != (f.TLSCert != "") {
		return nil, fmt.Errorf("--tls-cert and --tls-key go with an https address in the accord, and %s has %q", n.Name, n.Public)
	}
	if f.TLSCert == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(f.TLSCert, f.TLSKey)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, err
}

func runBare(ctx context.Context, self *node.Self, options model.Options, publicTLS *tls.Config) error {
	listener, err := self.ListenPublic()
	if err != nil {
		return err
	}
	var names []string
	for _, m := range self.Accord().Models {
		names = append(names, m.Name)
	}
	engine := model.NewEngine(options)
	defer engine.Close()
	self.SetReady(func() error { return nil })
	return bare.Serve(ctx, listener, engine, names, openai.Options{TLS: publicTLS, Metrics: self.Metrics})
}
