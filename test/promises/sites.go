//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// This file has the runs with two sites under one roster, which is made as docs/operate/sites.md says. The first site
// gets the faults and the cheats. The second gets a light load and all the usual checks, and must not notice the first.

const (
	stormySite, calmSite = "site-0", "site-1"
	registerURL          = "http://127.0.0.1:7100" // in the rig's own namespace
	registerMonitor      = "127.0.0.1:7101"
)

// A roster is what a run has besides its own site.
type roster struct {
	dir      string
	calm     *run
	register *rig.Node
	violated atomic.Bool // the register has shown a violation
}

// A rosterStanding is what the register says of all sites.
type rosterStanding struct {
	standing
	Sites  map[string]string
	BySite []struct {
		Name   string
		Silent bool
	} `json:"by_site"`
}

// startSites is like start, and then adds the other site and the register.
func startSites(ctx context.Context, c Config, stop func()) (_ *run, err error) {
	all := &roster{dir: c.Dir}
	calm := Config{
		Dir: filepath.Join(c.Dir, calmSite), Binary: c.Binary, Seed: c.Seed + 1, Timeout: c.Timeout, Poll: 5 * time.Second,
		Deadline: c.Deadline, Replicas: 4, Rate: 1, Samples: 4, small: true, Until: c.Until, Out: c.Out,
	}
	c.Dir = filepath.Join(c.Dir, stormySite)
	if err := errors.Join(os.Mkdir(c.Dir, 0o755), os.Mkdir(calm.Dir, 0o755)); err != nil {
		return nil, err
	}
	r, err := start(c, rig.New, stop)
	if err != nil {
		return nil, err
	}
	if all.calm, err = start(calm, r.rig.Beside, stop); err != nil {
		return nil, err
	}
	keys, proposal := filepath.Join(all.dir, "keys"), r.rig.Scratch("edition")
	for _, args := range [][]string{
		{"keys", "new", "--dir", keys, "register"},
		{"keys", "new", "--dir", keys, "operator"},
		{"roster", "propose", "--dir", all.dir, "--name=Soak", "--register", registerURL, "--out", proposal,
			"--office", filepath.Join(keys, "register.pub"), "--add", stormySite + "," + calmSite},
		{"roster", "enact", "--dir", all.dir, proposal, "--sign"},
	} {
		if err := r.command(ctx, args...); err != nil {
			return nil, err
		}
	}
	for _, checker := range append(r.rig.Role("checker"), all.calm.rig.Role("checker")...) {
		checker.End(syscall.SIGTERM)
		checker.Argv = append(checker.Argv, "--roster", filepath.Join(all.dir, "roster.toml"))
		checker.Start()
	}
	all.register = r.rig.Outsider("register", registerMonitor, "--dir", all.dir)
	all.register.Start()
	r.roster = all
	return r, nil
}

// watchSites loads and watches the other site, and watches the register. Call finish after the last calm.
func (r *run) watchSites(ctx context.Context, watching *sync.WaitGroup) (finish func()) {
	if r.roster == nil {
		return func() {}
	}
	calm := r.roster.calm
	calm.watch(ctx, watching)
	watching.Go(func() {
		for sleep(ctx, time.Second) {
			r.askRegister(ctx)
		}
	})
	stopLoad := calm.startLoad(ctx)
	return func() {
		stopLoad()
		if calm.calm(ctx, false) {
			r.checkDossier(ctx, r.roster.dir, "roster.toml")
			calm.checkEnding(ctx)
		}
	}
}

// askRegister checks what the register says of the whole life, which may be out of date but must not be wrong.
func (r *run) askRegister(ctx context.Context) (s rosterStanding, ok bool) {
	violated := r.roster.violated.Load()
	page, ok := r.pageOf(ctx, registerURL, "/api/v1/standing")
	if !ok || json.Unmarshal(page, &s) != nil {
		return s, false
	}
	r.count("standings of all sites: "+s.Standing, 1)
	if err := s.contradiction(!r.Cheat && !r.Withhold, violated); err != nil {
		r.violate("sites", "the register says %+v, but %v", s, err)
	}
	if s.Standing == "not-compliant" {
		r.roster.violated.Store(true)
	}
	return s, true
}

func (s rosterStanding) isSilent(site string) bool {
	for _, part := range s.BySite {
		if part.Name == site {
			return part.Silent
		}
	}
	return false
}

// contradiction takes whether the first site is honest, and whether the register had already shown that it is not.
func (s rosterStanding) contradiction(honest, violated bool) error {
	rank := func(of string) int {
		return slices.Index([]string{"not-compliant", "unconfirmed", "answers-only", "compliant"}, of)
	}
	switch {
	case rank(s.Standing) > min(rank(s.Sites[stormySite]), rank(s.Sites[calmSite])):
		return errors.New("it is better than its worst site's, or leaves one out")
	case s.Sites[calmSite] == "not-compliant" || honest && s.Standing == "not-compliant":
		return errors.New("it accuses an honest site")
	case violated && s.Standing != "not-compliant":
		return errors.New("it had shown a violation")
	case s.isSilent(stormySite) && inOrder(s.Standing):
		return errors.New("a site is silent")
	}
	return nil
}

// checkRegister checks, in a calm, that the register catches up with every outage and every cheat so far.
func (r *run) checkRegister(ctx context.Context) bool {
	t := truth{caught: r.caught(), outages: r.outages}
	return r.roster == nil || r.await(ctx, "the register shows what happened", func() error {
		s, ok := r.askRegister(ctx)
		t.compute, t.channels = s.Claims.Compute.State != "not-checked", s.Claims.Channels.State != "not-checked"
		current := ok && !s.isSilent(stormySite) && !s.isSilent(calmSite) && (!r.convicted() || s.Standing == "not-compliant")
		return errors.Join(unless(current, "it says %+v", s), t.contradiction(s.standing))
	})
}

// strikeRegister kills the register at a random moment of a storm, and starts it again.
func (f *fault) strikeRegister() {
	sleep(f.ctx, f.between(0, f.Storm+1))
	f.hold = f.between(0, 2*time.Second)
	f.kill(nodes{f.roster.register}, syscall.SIGKILL, nil)
}

// lostSite cuts the power of a whole site, and then restarts the register. The other site must serve and be audited.
func (f *fault) lostSite() {
	calm, began := f.roster.calm, time.Now()
	defer f.stop(f.rig.Nodes, syscall.SIGKILL)()
	each(f.rig.Nodes, (*rig.Node).LosePower)
	silent := func() error {
		s, ok := f.askRegister(f.ctx)
		return unless(ok && s.isSilent(stormySite) && !s.isSilent(calmSite), "it says %+v", s)
	}
	f.await(f.ctx, "the register calls the lost site silent", silent)
	f.kill(nodes{f.roster.register}, syscall.SIGKILL, nil)
	f.await(f.ctx, "it does so after a restart", silent)
	if calm.awaitService(f.ctx) && calm.awaitAudit(f.ctx) && calm.failed.get().After(began) {
		f.violate("availability", "a request to the other site failed at %s", stamp(calm.failed.get()))
	}
}
