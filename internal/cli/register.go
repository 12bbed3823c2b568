package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
)

// registerCmd runs the office's register, which shows all of a roster's sites as one.
type registerCmd struct {
	rosterDirFlag
	Listen  string `placeholder:"HOST:PORT" help:"Where to listen, if the URL in the roster is forwarded to it."`
	Monitor string `placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz."`
	Token   string `env:"TAPSEAL_CONSOLE_TOKEN" help:"The password (default: made in D/data/register/console-token)."`
	NoToken bool   `hidden:"" help:"For the lab: make no token, and admit anybody on this machine."`
	TLSCert string `name:"tls-cert" type:"path" placeholder:"FILE" and:"tls" help:"For https: the certificate chain."`
	TLSKey  string `name:"tls-key" type:"path" placeholder:"FILE" and:"tls" help:"And that certificate's key."`
}

// hasSites reports whether the folder is that of a roster, and not of one site.
func (f ClientFlags) hasSites() bool { return site.Dir(f.Dir).HasSites() }

// atSite returns the flags for one site in a roster's folder.
func (f ClientFlags) atSite(s evidence.Site) ClientFlags {
	return ClientFlags{Dir: string(site.Dir(f.Dir).Site(s.Name)), As: f.As}
}

func (f ClientFlags) roster() (evidence.Roster, error) {
	return accord.LoadRoster(site.Dir(f.Dir).Roster())
}

// openSite is like [ClientFlags.Self] for one site in a roster's folder, whether or not it is running.
func (f ClientFlags) openSite(s evidence.Site) (*node.Self, error) {
	outside, _, err := f.atSite(s).selves()
	if err == nil && outside == nil {
		err = fmt.Errorf("%s has only the operator's keys, which the replicas do not answer", f.atSite(s).Dir)
	}
	return outside, err
}

// register returns the register of a roster's folder.
func (f ClientFlags) register(log *slog.Logger, roster func() (evidence.Roster, error)) (*register.Register, error) {
	return register.New(f.registerConfig(log, roster))
}

func (f ClientFlags) registerConfig(log *slog.Logger, roster func() (evidence.Roster, error)) register.Config {
	return register.Config{
		Roster: roster, Open: f.openSite, Data: site.Dir(f.Dir).Data(accord.RegisterName), Log: log,
	}
}

// anySite opens the first of a roster's sites that it can.
func (f ClientFlags) anySite(roster evidence.Roster) (self *node.Self, first error) {
	for _, s := range roster.Latest().Sites {
		self, err := f.openSite(s)
		if err == nil {
			return self, nil
		}
		first = cmp.Or(first, err)
	}
	return nil, first
}

func (c registerCmd) Run(ctx context.Context) (err error) {
	log, folder := slog.New(slog.NewJSONHandler(os.Stderr, nil)), ClientFlags{Dir: c.Dir}
	r, err := folder.register(log, folder.roster)
	if err != nil {
		return err
	}
	roster, _ := r.Sites()
	self, err := folder.anySite(roster)
	if err != nil {
		return err
	}
	defer self.Close()
	self.Dir, self.Log = site.Dir(c.Dir).Data(accord.RegisterName), log
	server := console.RegisterServer{Register: r, Self: self, Key: func() (ed25519.PrivateKey, error) {
		roster, _ := r.Sites()
		return c.key(accord.RegisterName, roster.Latest().Office)
	}}
	if _, err := server.Key(); err != nil {
		return err
	}
	if c.Token != "" || !c.NoToken {
		if server.Token, err = console.Token(self, c.Token); err != nil {
			return err
		}
	}
	address := roster.Latest().Register
	certificate := daemon.TLSFlags{TLSCert: c.TLSCert, TLSKey: c.TLSKey}
	server.TLS, err = certificate.TLSFor(ctx, self, wire.Node{Name: "the register", Public: address})
	if err != nil {
		return err
	}
	u, _ := url.Parse(address) // TLSFor has parsed it.
	l, err := net.Listen("tcp", cmp.Or(c.Listen, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme))))
	if err != nil {
		return err
	}
	defer l.Close()
	if c.Monitor != "" {
		monitor, err := net.Listen("tcp", c.Monitor)
		if err != nil {
			return err
		}
		defer monitor.Close()
		go (&http.Server{Handler: registerMonitor(r, self), ReadHeaderTimeout: 10 * time.Second}).Serve(monitor)
	}
	log.Info("starting", "version", build.Release, "roster", roster.ID(), "url", address)
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	wg.Go(func() { r.Run(ctx) })
	return server.Serve(ctx, l)
}

func registerMonitor(r *register.Register, self *node.Self) http.Handler {
	self.SetReady(r.Ready)
	count := func(name, help string, is func(*register.Judgement, standing.Site) bool) {
		self.Gauge("register_sites_"+name, help, func() float64 {
			j := r.Judge(recount.Span{Last: time.Minute})
			return float64(len(slices.DeleteFunc(j.BySite, func(s standing.Site) bool { return !is(j, s) })))
		})
	}
	count("silent", "Sites whose record the register cannot read.",
		func(_ *register.Judgement, s standing.Site) bool { return s.Silent })
	count("failing", "Sites whose last reading failed, or could not be kept on disk.",
		func(j *register.Judgement, s standing.Site) bool { return j.Views[s.Name].Err != nil })
	return self.Monitor()
}
