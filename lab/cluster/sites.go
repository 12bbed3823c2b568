package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
)

// This file runs several sites on one machine ("tapseal up --sites"). Each is an ordinary cluster in a folder of its
// own, and the folder above them has the roster and runs the register.

// UpSites is like [Up], for the sites of a roster and their register. If dir holds no roster yet, it first creates n
// sites from the plan. In the options' Flags, a name such as "site-1/gateway" stands for one site's nodes.
func UpSites(ctx context.Context, dir string, n int, plan site.Plan, opts Options) error {
	d, lock, err := claim(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !d.HasSites() {
		if err := createSites(ctx, d, n, plan, opts); err != nil {
			return err
		}
	}
	roster, err := accord.LoadRoster(d.Roster())
	if err != nil {
		return err
	}
	var names []string
	for _, s := range roster.Latest().Sites {
		if _, err := os.Stat(layoutFile(d.Site(s.Name))); err == nil && !s.HasLeft() {
			names = append(names, s.Name)
		} else if !s.HasLeft() { // Up would make another in its place.
			opts.Log.Warn("a site has no cluster here, so it is not started", "site", s.Name)
		}
	}
	if err := opts.checkSites(names); err != nil {
		return err
	}

	g, ctx := errgroup.WithContext(ctx)
	var serving []chan Manifest
	for _, name := range names {
		own, ready := opts.atSite(d, name), make(chan Manifest, 1)
		own.Serving, serving = func(m Manifest) { ready <- m }, append(serving, ready)
		own.cores = max(2, runtime.GOMAXPROCS(0)/len(names))
		g.Go(func() error {
			if err := Up(ctx, string(d.Site(name)), plan, own); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	g.Go(func() error {
		all := Manifest{Nodes: []Node{}}
		for _, ready := range serving {
			select {
			case m := <-ready:
				all.Links = append(all.Links, m.Links...)
			case <-ctx.Done():
				return nil
			}
		}
		register, err := registerNode(d, opts)
		if err != nil {
			return err
		}
		if !opts.Bare {
			all.Console, all.Nodes = roster.Latest().Register, []Node{register}
		}
		return (&supervisor{dir: d, opts: opts, manifest: all}).run(ctx)
	})
	return g.Wait()
}

// checkSites refuses flags for a site that is not among the names, or for no node.
func (o Options) checkSites(names []string) error {
	for who := range o.Flags {
		name, node, ofOneSite := strings.Cut(who, "/")
		if !ofOneSite {
			node = who
		} else if !slices.Contains(names, name) {
			return fmt.Errorf("flags are given to %q, but the sites are %s", who, strings.Join(names, ", "))
		}
		if err := checkRecipient(node); err != nil && !isRegister(who) {
			return err
		}
	}
	return nil
}

// atSite returns the options of one site under d.
func (o Options) atSite(d site.Dir, name string) Options {
	flags := maps.Clone(o.Flags)
	maps.DeleteFunc(flags, func(who string, _ []string) bool {
		return strings.Contains(who, "/") || isRegister(who)
	})
	for who, own := range o.Flags {
		if who, ok := strings.CutPrefix(who, name+"/"); ok {
			flags[who] = slices.Concat(flags[who], own)
		}
	}
	flags["checker"] = slices.Concat([]string{"--roster=" + d.Roster()}, flags["checker"])
	o.Flags, o.Log = flags, o.Log.With("site", name)
	return o
}

// createSites makes the sites that are not there yet, and then their roster. So it can be repeated if it is cut short.
func createSites(ctx context.Context, d site.Dir, n int, plan site.Plan, opts Options) error {
	var names []string
	for i := range n {
		names = append(names, fmt.Sprint("site-", i))
	}
	if err := opts.checkSites(names); err != nil {
		return err
	}
	if p := &plan.Policy; p.DeclaresVolume() && p.VolumeSamples == 0 {
		p.VolumeSamples = int64(p.Samples + p.Samples%2)
	}
	var err error
	if plan.Models, err = opts.Engines.declare(ctx, plan.Models); err != nil {
		return err
	}
	certified := plan.HTTPS && !opts.givesCertificate()
	if certified {
		if err := WriteCertificate(d, plan.Hosts); err != nil {
			return err
		}
	}
	first := evidence.Edition{Number: 1, Name: plan.Name}
	for _, name := range names {
		own := plan
		own.Name += ", " + name
		if err := createOnce(ctx, d.Site(name), own, opts); err != nil {
			return err
		}
		if certified {
			if err := copyCertificate(d, d.Site(name)); err != nil {
				return err
			}
		}
		a, err := config.LoadAccord(d.Site(name).Accord())
		if err != nil {
			return err
		}
		first.Sites = append(first.Sites, evidence.SiteOf(name, a, time.Now()))
	}
	ports, err := FreePorts(1)
	if err != nil {
		return err
	}
	first.Register = fmt.Sprintf("http://%s:%d", loopback, ports[0])
	if certified {
		first.Register = strings.Replace(first.Register, "http", "https", 1)
	}
	return signRoster(d, first)
}

// copyCertificate gives a site the certificate of the folder above it, so that clients trust one authority.
func copyCertificate(from, to site.Dir) error {
	for _, path := range []func(site.Dir) string{AuthorityFile, CertificateFile, CertificateKeyFile} {
		data, err := os.ReadFile(path(from))
		if err == nil {
			err = os.WriteFile(path(to), data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// signRoster makes both parties' keys, and writes a roster's first edition.
func signRoster(d site.Dir, first evidence.Edition) error {
	operator, office := config.Secrets{Signing: accord.NewSecret()}, config.Secrets{Signing: accord.NewSecret()}
	first.Operator, first.Office = operator.Public(), office.Public()
	if err := (evidence.Roster{}).CheckNext(&first); err != nil {
		return err
	}
	first.OperatorSignature, first.OfficeSignature = first.Sign(operator.SigningKey()), first.Sign(office.SigningKey())
	err := errors.Join(os.MkdirAll(filepath.Dir(d.Key(accord.OperatorName)), 0o700),
		config.Replace(d.Key(accord.OperatorName), operator, 0o600),
		config.Replace(d.Key(accord.RegisterName), office, 0o600))
	if err != nil {
		return err
	}
	return accord.SaveEditions(d.Roster(), []evidence.Edition{first})
}

func isRegister(who string) bool { return strings.TrimSuffix(who, "-0") == accord.RegisterName }

func registerNode(d site.Dir, opts Options) (Node, error) {
	const name = accord.RegisterName
	binary, err := os.Executable()
	if err != nil {
		return Node{}, err
	}
	ports, err := FreePorts(1)
	if err != nil {
		return Node{}, err
	}
	monitor := fmt.Sprint(loopback, ":", ports[0])
	argv := []string{binary, name, "--dir", string(d), "--monitor", monitor, "--no-token"}
	if _, err := os.Stat(AuthorityFile(d)); err == nil {
		argv = append(argv, "--tls-cert="+CertificateFile(d), "--tls-key="+CertificateKeyFile(d))
	}
	return Node{
		Name: name + "-0", Role: name, Data: d.Data(name), Log: LogFile(d, name), Monitor: "http://" + monitor,
		Argv: slices.Concat(argv, opts.Flags[name], opts.Flags[name+"-0"]),
	}, nil
}
