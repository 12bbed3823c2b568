package register

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
)

// A View is what the register knows of one site. It is immutable.
type View struct {
	*recount.Reading
	Accord *wire.Accord // nil if the register has none, or no key to ask with
	Err    error        // why the last attempt to read the site, or to keep what was read, failed

	Witnessed epochlog.Witnessed // as its offices last said

	// Replaced has the last reading of each history that the site's replicas have since replaced, oldest first.
	Replaced []*recount.Reading

	// unknown says why the office may have seen more of the site than the view has. No period passes while it is set.
	unknown error
}

// A follower reads one site.
type follower struct {
	config Config
	site   evidence.Site // of which only the name and the accord never change
	view   atomic.Pointer[View]
	wake   chan struct{}

	witnessed atomic.Pointer[epochlog.Witnessed] // nil until the site's offices have been asked
	asking    sync.WaitGroup

	// These belong to the goroutine that reads.
	self       *node.Self        // nil while the site is not open
	reader     *recount.Reader   // likewise
	keepers    []*recount.Keeper // for each of the view's histories, the present one last; nil until they are recalled
	keptAccord *wire.Accord      // the last that was saved
	asked      time.Time         // when the offices last were
}

func newFollower(c Config, s evidence.Site) *follower {
	f := &follower{config: c, site: s, wake: make(chan struct{}, 1)}
	v := &View{Reading: new(recount.Reading)}
	v.Err = f.prepare(v)
	if v.Err != nil {
		f.warn(v.Err)
	}
	f.view.Store(v)
	return f
}

// ReadSite reads one site once, with no roster.
func ReadSite(ctx context.Context, c Config, s evidence.Site) *View {
	f := newFollower(c, s)
	defer f.close()
	f.read(ctx)
	return f.view.Load()
}

func (f *follower) warn(err error) {
	f.config.Log.Warn("cannot read or keep all of a site's record", "site", f.site.Name, "error", err)
}

// prepare takes up the site's files, and gives the view what was kept of the site, unless it has that.
func (f *follower) prepare(v *View) error {
	if v.Accord == nil {
		v.Accord, v.unknown = f.recallAccord()
	}
	err := f.open(v)
	if f.keepers == nil && v.Accord != nil {
		v.unknown = f.recall(v)
	}
	return cmp.Or(v.unknown, err)
}

func (f *follower) recallAccord() (*wire.Accord, error) {
	if _, err := os.Stat(f.path("accord.toml")); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	a, err := config.LoadAccord(f.path("accord.toml"))
	if err != nil || a.ID() != f.site.Accord {
		return nil, err
	}
	return a, nil
}

// recall gives a view every history that was kept of the site, or else none.
func (f *follower) recall(v *View) error {
	var keepers []*recount.Keeper
	var histories []*recount.Reading
	for unkept := v.Reading; ; { // What was read while a file could not be is added to its own history.
		k := f.keeper(v, len(keepers))
		r, err := k.Recall()
		if err == nil && unkept.Last() > 0 && r.CheckRootsIn(unkept) == nil {
			err = k.Keep(unkept)
			if err == nil {
				unkept = new(recount.Reading)
				continue
			}
		}
		if err != nil {
			return err
		}
		if n := len(histories); n > 0 && r.Last() == 0 {
			f.keepers, v.Replaced, v.Reading = keepers, histories[:n-1], histories[n-1]
			return nil
		}
		keepers, histories = append(keepers, k), append(histories, r)
	}
}

// keeper returns the keeper of the history that has replaced so many others.
func (f *follower) keeper(v *View, replaced int) *recount.Keeper {
	name := "kept.v4"
	if replaced > 0 {
		name += fmt.Sprint(".", replaced+1)
	}
	return recount.NewKeeper(v.Accord, f.path(name))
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

// tell gives the site's checkers the roster, through its ledger, and reports whether it could.
func (f *follower) tell(ctx context.Context, roster evidence.Roster) bool {
	if f.self == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	notice := &evidence.RosterNotice{Roster: roster}
	f.self.Sign(notice)
	return ledger.New(f.self).Save(ctx, notice) == nil
}

func (f *follower) close() {
	f.asking.Wait()
	if f.self != nil {
		f.self.Close()
	}
}

// Unless latest is nil, it also tells the site of each new edition.
func (f *follower) run(ctx context.Context, latest *atomic.Pointer[listed]) {
	defer f.close()
	for told := 0; ctx.Err() == nil; {
		f.read(ctx)
		if latest != nil && f.view.Load().Err == nil {
			if roster := latest.Load().roster; len(roster) > told && f.tell(ctx, roster) {
				told = len(roster)
			}
		}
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
	if failure != nil { // The office's key may have been replaced, or a file mended.
		err = f.prepare(&v)
	}
	if f.self != nil {
		err = cmp.Or(v.unknown, f.readNews(ctx, &v))
		v.Witnessed = f.askOffices(ctx, v.Last()+1)
	}
	if f.keepers != nil { // Even a silent site's files may have to be written again.
		err = cmp.Or(f.keep(&v), err)
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil && failure == nil {
		f.warn(err)
	}
	v.Err = err
	f.view.Store(&v)
}

// askOffices now and then asks the site's offices about their witnesses, and returns what they last said. It waits only
// for the first answer, so that an office which hangs holds up no later reading.
func (f *follower) askOffices(ctx context.Context, epoch uint64) epochlog.Witnessed {
	if self := f.self; time.Since(f.asked) >= recount.StaleAfter/2 {
		f.asked = time.Now()
		f.asking.Go(func() { f.witnessed.Store(new(epochlog.AskOffices(ctx, self, epoch, ""))) })
	}
	if f.witnessed.Load() == nil {
		f.asking.Wait()
	}
	return *f.witnessed.Load()
}

// readNews brings a view's reading up to date. If the replicas have replaced its history, it sets that aside whole and
// reads the new one, so that a violation in either shows.
func (f *follower) readNews(ctx context.Context, v *View) error {
	next, err := f.reader.Next(ctx, v.Reading)
	if errors.Is(err, recount.ErrTwoHistories) && f.keepers != nil && len(v.Replaced) < mostReplaced {
		conflict := err
		next, err = f.reader.Next(ctx, new(recount.Reading))
		if err != nil || !errors.Is(cmp.Or(v.CheckRootsIn(next), v.Trouble), recount.ErrTwoHistories) {
			return conflict // The replicas disagree among themselves.
		}
		f.config.Log.Error("a site's history has been replaced", "site", f.site.Name, "error", conflict)
		f.keepers = append(f.keepers, f.keeper(v, len(f.keepers)))
		v.Replaced = append(slices.Clip(v.Replaced), v.SetAside())
	}
	v.Accord = f.self.Accord()
	if err != nil {
		return err
	}
	v.Reading = next
	if len(v.Replaced) > 0 {
		return recount.ErrTwoHistories
	}
	return next.Trouble
}

// mostReplaced keeps a site from filling the register's memory and disk with histories.
const mostReplaced = 8

// keep saves whatever the folder lacks of a view.
func (f *follower) keep(v *View) error {
	if v.Last() == 0 && len(v.Findings) == 0 {
		return nil
	}
	var errs []error
	for i, r := range v.histories() {
		errs = append(errs, f.keepers[i].Keep(r))
	}
	if _, err := os.Stat(f.path("accord.toml")); err != nil || v.Accord != f.keptAccord {
		errs = append(errs, config.UpdateAccord(f.path("accord.toml"), v.Accord))
	}
	err := errors.Join(errs...)
	if err == nil {
		f.keptAccord = v.Accord
	}
	return err
}

// histories returns a reading of each of the site's histories, the present one last.
func (v *View) histories() []*recount.Reading { return append(slices.Clip(v.Replaced), v.Reading) }
