// Package register reads and verifies the evidence of every site in a roster, and judges the sites as one.
//
// A register only reads. No site waits for it or for another site, and it can be rebuilt from those that still run. It
// keeps what it has verified of each, so that to cut a site off, or to destroy it, hides nothing that had been seen.
//
// Start at [Register.Judge]. follower.go reads one site, and judge.go says which of its epochs a period has. Package
// console has the register's pages.
package register

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// refresh is the pause between readings of a site, and of the roster.
const refresh = time.Second

// A Config says where a register finds its roster and its sites.
type Config struct {
	// Roster returns the verified roster. It is called again and again, to follow new editions.
	Roster func() (evidence.Roster, error)
	// Open returns a new identity with which to ask a site's replicas. The register closes it.
	Open func(evidence.Site) (*node.Self, error)
	// Data is the folder for what has been verified. Several registers may share it.
	Data string
	Log  *slog.Logger
}

// A Register has the latest reading of each site. It is safe for concurrent use, but only one call of [Register.Run] or
// [Register.Read] may be under way.
type Register struct {
	config Config
	listed atomic.Pointer[listed]
	failed atomic.Pointer[error] // why the roster could not be read or kept at the last attempt

	judging sync.Mutex // guards recent
	recent  map[time.Duration]recentJudgement
}

// listed is a roster, with a follower for each of its sites.
type listed struct {
	roster    evidence.Roster
	followers []*follower
}

// New returns a register that has read nothing but its own folder.
func New(c Config) (*Register, error) {
	r := &Register{config: c, recent: map[time.Duration]recentJudgement{}}
	r.listed.Store(new(listed))
	r.followRoster()
	if len(r.listed.Load().roster) == 0 {
		return nil, *r.failed.Load()
	}
	return r, nil
}

// followRoster adopts any new editions, and returns the followers of the sites that they add.
// It keeps them in the data folder, so that an old copy of the roster drops no site.
func (r *Register) followRoster() []*follower {
	was, path := r.listed.Load(), filepath.Join(r.config.Data, "roster.toml")
	roster, kept, err := r.mergeRosters(was.roster, path)
	defer func() { r.failed.Store(&err) }()
	if err != nil {
		return nil
	}
	if kept < len(roster) {
		err = cmp.Or(os.MkdirAll(r.config.Data, 0o700), accord.SaveEditions(path, roster))
	}
	sites := roster.Latest().Sites[len(was.followers):]
	added := make([]*follower, len(sites))
	parallel.Each(sites, func(i int, s evidence.Site) { added[i] = newFollower(r.config, s) })
	r.listed.Store(&listed{roster, slices.Concat(was.followers, added)})
	return added
}

// mergeRosters returns a roster with the configured one's editions, and those that are kept at a path. It also returns
// how many are kept.
func (r *Register) mergeRosters(roster evidence.Roster, path string) (evidence.Roster, int, error) {
	given, err := r.config.Roster()
	if err != nil {
		return nil, 0, err
	}
	kept, err := accord.LoadRoster(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, fmt.Errorf("%w; mend that file, or put the latest roster in its place", err)
	}
	roster, err = roster.Merge(given)
	if err == nil {
		roster, err = roster.Merge(kept)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w; an edition cannot be taken back, so give both parties %s, and enact another",
			err, path)
	}
	return roster, len(kept), nil
}

// Run keeps every site's reading up to date until ctx ends.
func (r *Register) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	failing := false
	for added := r.listed.Load().followers; ctx.Err() == nil; {
		for _, f := range added {
			wg.Go(func() { f.run(ctx, &r.listed) })
		}
		err := *r.failed.Load()
		if err != nil && !failing {
			r.config.Log.Error("cannot read or keep the roster, so the last edition still stands", "error", err)
		}
		failing = err != nil
		sleep.For(ctx, refresh)
		added = r.followRoster()
	}
}

// Read reads every site, for a register that does not run. It keeps the quick ones up to date until it has tried the
// slowest, or their readings would go stale meanwhile.
func (r *Register) Read(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	l := r.listed.Load()
	var following sync.WaitGroup
	parallel.Each(l.followers, func(_ int, f *follower) {
		f.read(ctx)
		following.Go(func() {
			sleep.For(ctx, refresh)
			f.run(ctx, nil)
		})
	})
	stop()
	following.Wait()
}

// freshWithin is the longest that [Register.Hurry] waits. That is enough for sites that are near.
const freshWithin = 300 * time.Millisecond

// Hurry has a running register read every site now. It waits only briefly, and not for sites that are silent.
func (r *Register) Hurry(ctx context.Context) {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, freshWithin)
	defer cancel()
	parallel.Each(r.listed.Load().followers, func(_ int, f *follower) {
		sleep.Wake(f.wake)
		for v := f.view.Load(); v.Read.Before(asked) && v.Doubt(asked) == "" && sleep.For(ctx, freshWithin/100); {
			v = f.view.Load()
		}
	})
}

// Sites returns the roster, and what is known of each of its sites.
func (r *Register) Sites() (evidence.Roster, []*View) {
	l := r.listed.Load()
	views := make([]*View, len(l.followers))
	for i, f := range l.followers {
		views[i] = f.view.Load()
	}
	return l.roster, views
}

// Ready returns an error until the register has tried to read every site, and while it cannot use its roster's file.
func (r *Register) Ready() error { return cmp.Or(*r.failed.Load(), r.Tried()) }

// Tried returns an error until the register has tried to read every site, even those that have left.
func (r *Register) Tried() error {
	roster, views := r.Sites()
	for i, s := range roster.Latest().Sites {
		if views[i].Read.IsZero() && views[i].Err == nil {
			return fmt.Errorf("reading %s", s.Name)
		}
	}
	return nil
}

// A Judgement is the standing of all the sites, with what it was made from.
type Judgement struct {
	standing.AllSites
	RosterID string `json:"roster"`
	Edition  int    `json:"edition"`
	// Digest is that of the edition, since a number could be a rival's too.
	Digest wire.Hash `json:"edition_digest"`
	// Cautions say what a reader might wrongly take the judgement to cover.
	Cautions []string `json:"cautions,omitempty"`
	// Lacking names, for a dossier, the sites whose evidence it lacks, even if they had left. It is complete without any.
	Lacking []string `json:"lacking,omitempty"`

	Roster evidence.Roster  `json:"-"`
	Views  map[string]*View `json:"-"` // of the period's sites, by name
	Others map[string]*View `json:"-"` // of the rest

	Parts map[string]*recount.Judgement `json:"-"` // of those of the period's sites whose accord is at hand
}

// Judge judges a period from the latest readings. It uses no network.
func (r *Register) Judge(p recount.Span) *Judgement {
	roster, views := r.Sites()
	now := time.Now()
	return judge(roster, views, p, now, func(v *View) string { return v.Doubt(now) })
}

type recentJudgement struct {
	*Judgement
	until time.Time
}

// Recent is like [Register.Judge] for the last stretch of time, which must be one of a few. Callers share a judgement
// for four times as long as it took, so that pages which are left open cannot starve the readers.
func (r *Register) Recent(last time.Duration) *Judgement {
	r.judging.Lock()
	defer r.judging.Unlock()
	if began := time.Now(); !began.Before(r.recent[last].until) {
		j := r.Judge(recount.Span{Last: last})
		r.recent[last] = recentJudgement{j, time.Now().Add(4 * time.Since(began))}
	}
	return r.recent[last].Judgement
}
