package register

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// A View is what the register knows of one site. It is immutable.
type View struct {
	*recount.Reading
	Accord *wire.Accord // nil if the register has none, or no key to ask with
	Err    error        // why the last attempt to read the site, or to keep what was read, failed
}

// A follower reads one site.
type follower struct {
	config Config
	site   evidence.Site // of which only the name and the accord never change
	view   atomic.Pointer[View]
	wake   chan struct{}

	// These belong to the goroutine that reads. They are nil while the site is not open.
	self   *node.Self
	reader *recount.Reader
	keeper *recount.Keeper

	keptAccord *wire.Accord // the last that was saved
}

func newFollower(c Config, s evidence.Site) *follower {
	f := &follower{config: c, site: s, wake: make(chan struct{}, 1)}
	v := &View{Reading: new(recount.Reading)}
	if kept, err := config.LoadAccord(f.path("accord.toml")); err == nil && kept.ID() == s.Accord {
		v.Accord = kept
	}
	v.Err = f.open(v)
	f.recall(v)
	f.view.Store(v)
	return f
}

// recall gives a view what was kept of the site, the first time that it has an accord.
func (f *follower) recall(v *View) {
	if f.keeper == nil && v.Accord != nil {
		f.keeper, v.Reading = recount.NewKeeper(v.Accord, f.path("kept.v4"))
	}
}

func (f *follower) path(name string) string { return filepath.Join(f.config.Data, f.site.Name, name) }

// open takes up the site's files, and gives v their accord. It does nothing if they hold no newer key or amendment.
func (f *follower) open(v *View) error {
	self, err := f.config.Open(f.site)
	if err != nil {
		return err
	}
	if id := self.Accord().ID(); id != f.site.Accord {
		self.Close()
		return fmt.Errorf("the roster names the accord %s, and the site's folder has %s", f.site.Accord, id)
	}
	if f.self != nil && self.Key.Equal(f.self.Key) && f.self.Accord().Includes(self.Accord().Version()) {
		self.Close()
		return nil
	}
	if v.Accord != nil {
		_, _ = self.Adopt(v.Accord.Amendments()) // If they conflict, the seals say which were enacted.
	}
	f.close()
	f.self, f.reader, v.Accord = self, recount.NewReader(self, f.path("verified.v4")), self.Accord()
	return nil
}

func (f *follower) close() {
	if f.self != nil {
		f.self.Close()
	}
}

func (f *follower) run(ctx context.Context) {
	defer f.close()
	for ctx.Err() == nil {
		f.read(ctx)
		select {
		case <-ctx.Done():
		case <-f.wake:
		case <-time.After(refresh):
		}
	}
}

// read replaces the view. It keeps a reading before it shows it, so that no later start shows less.
func (f *follower) read(ctx context.Context) {
	v := *f.view.Load()
	failure := v.Err
	var err error
	if failure != nil { // The office's key may have been replaced.
		err = f.open(&v)
		f.recall(&v)
	}
	if f.self != nil {
		var next *recount.Reading
		next, err = f.reader.Next(ctx, v.Reading)
		v.Accord = f.self.Accord()
		if err == nil {
			v.Reading, err = next, cmp.Or(f.keep(next, v.Accord), next.Trouble)
		}
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil && failure == nil {
		f.config.Log.Warn("cannot read or keep all of a site's record", "site", f.site.Name, "error", err)
	}
	v.Err = err
	f.view.Store(&v)
}

func (f *follower) keep(r *recount.Reading, a *wire.Accord) error {
	if err := f.keeper.Keep(r); err != nil || a == f.keptAccord || r.Last() == 0 {
		return err
	}
	err := config.UpdateAccord(f.path("accord.toml"), a)
	if err == nil {
		f.keptAccord = a
	}
	return err
}

// servedAfter reports whether any epoch after the given one is known to have had output, whether recorded or
// concealed, or has a challenge that leaving must not undo. An epoch with no output can have follow-ups and credit.
func (v *View) servedAfter(epoch uint64) bool {
	matters := func(e *evidence.Summary) bool {
		return e.Epoch > epoch && (e.Totals.HasOutput() || e.Failures() > 0 || e.FollowUps.Match < e.FollowUps.Challenges)
	}
	concealed := func(f *evidence.Finding) bool { return f.Epoch > epoch && f.Kind() == "concealment" }
	return slices.ContainsFunc(v.Epochs, matters) || slices.ContainsFunc(v.Findings, concealed)
}

// isFinished reports whether a site has left in good order, so that its replicas are no longer needed: its last epoch
// is final, and the next shows that it had stopped.
func (v *View) isFinished(s evidence.Site) bool {
	next := v.Epoch(s.LastEpoch + 1)
	return s.HasLeft() && v.Range.Skip+uint64(v.Archived) >= s.LastEpoch && next != nil && !next.Unverified &&
		!v.servedAfter(s.LastEpoch)
}

// judge returns a site's part in the standing of a period, or nil if it was not in the roster then.
func (v *View) judge(s evidence.Site, p recount.Span, now time.Time, doubt string) *standing.Site {
	period := v.Timeline().Between(p.From, p.To)
	if p.Last > 0 {
		p.From = now.Add(-p.Last)
		period = v.Observed.Timeline.Latest(v.Observed.At.Sub(p.From))
	}
	if s.HasLeft() && !v.servedAfter(s.LastEpoch) && v.Err != errUnproved {
		if last := v.Epoch(s.LastEpoch); p.From.After(s.Left) && (last == nil || p.From.After(last.Time)) {
			return nil
		}
		if v.isFinished(s) {
			if period.First > s.LastEpoch {
				return nil
			}
			if !period.Ended || period.Last > s.LastEpoch {
				period.Ended, period.Last = true, s.LastEpoch
			}
			doubt = ""
		}
	}
	if v.Accord == nil {
		return new(standing.UnreadSite(s.Name, fmt.Sprintf("Nothing can be read of this site: %v.", v.Err)))
	}
	if period.Ended && period.Last == 0 && v.Accord.Loss() == nil { // It had not begun.
		return nil
	}
	epochs := period.Of(v.Epochs)
	site := &standing.Site{
		Name: s.Name, Standing: v.Assess(v.Accord, period, doubt), Silent: doubt != "", Accord: v.Accord, Epochs: epochs,
	}
	if len(epochs) > 0 {
		site.Age = v.Timeline().Age(epochs[len(epochs)-1].Epoch)
	}
	return site
}
