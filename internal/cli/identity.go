package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/site"
)

// ClientFlags say which cluster a command calls, and which node's key it calls with.
type ClientFlags struct {
	Dir string `required:"" type:"path" placeholder:"D" help:"The folder that holds accord.toml and keys/."`
	As  string `placeholder:"NAME" help:"Use this node's key (default: the office's, or else any usable key in keys/)."`

	anyLevel bool // the command can misread nothing under a later level than its build's; see keepToLevel
}

// keepToLevel stops a command whose build does not speak the accord's level, now or as soon as it hears of that. It
// would take sound evidence for missing or false.
func (f ClientFlags) keepToLevel(self *node.Self) error {
	if f.anyLevel {
		return nil
	}
	self.BeforeRaise = func(terms *wire.Version) error {
		daemon.Exit("tapseal", terms.CheckReadBy(build.This, wire.Office))
		return nil
	}
	return self.Accord().Own().CheckReadBy(build.This, wire.Office)
}

// Reader returns a reader that counts verdicts from the checkers' signed votes, and so does not rely on a
// replica's own counts. It caches its counts under cache/ in the folder given by --dir.
func (f ClientFlags) Reader(self *node.Self) *recount.Reader {
	return recount.NewReader(self, commandsCache(f.Dir, self.Name))
}

// commandsCache returns where in a party's folder the commands cache what they have verified with a node's key.
func commandsCache(dir, name string) string { return filepath.Join(dir, "cache", name+".verified.v4") }

// read reads the verdicts, findings and coverage of the inspection's whole life. It also returns the accord,
// with any amendments that it learned of on the way.
func (f ClientFlags) read(ctx context.Context) (*wire.Accord, *recount.Reading, error) {
	self, err := f.Self()
	if err != nil {
		return nil, nil, err
	}
	reading, err := f.Reader(self).Next(ctx, new(recount.Reading))
	return self.Accord(), reading, err
}

// Self returns the identity under which the command calls the replicas: the accord, and one node's key. A
// command needs a key because replicas answer only callers whose key is in the accord, and is not the operator's.
func (f ClientFlags) Self() (*node.Self, error) {
	outside, inside, err := f.selves()
	if err == nil && outside == nil {
		return nil, fmt.Errorf("the replicas do not answer the operator's keys, such as that of %s: ask the office, or use its console", inside.Name)
	}
	if err == nil && stopped(outside) {
		return nil, fmt.Errorf("%w: every replica and checker refuses connections", quorum.ErrUnavailable)
	}
	return outside, err
}

// stopped reports whether nothing listens at any replica's or checker's address. A call would go on trying for ten seconds,
// which is worth it only while some of the inspection is running.
func stopped(self *node.Self) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return !slices.ContainsFunc(self.Accord().Directory().StayingNodes(), func(n wire.Node) bool {
		if n.Role != wire.Replica && n.Role != wire.Checker {
			return false
		}
		conn, err := self.Machine.Dial(ctx, n.Addr)
		if err == nil {
			conn.Close()
		}
		return !errors.Is(err, syscall.ECONNREFUSED)
	})
}

// anySelf is like Self, but falls back on one of the operator's keys, with which the command calls the taps instead.
func (f ClientFlags) anySelf() (*node.Self, error) {
	outside, inside, err := f.selves()
	return cmp.Or(outside, inside), err
}

// selves returns an identity for each side of the taps: outside the operator's site, and inside it. Either is nil if
// the folder has no such key, but not both.
func (f ClientFlags) selves() (outside, inside *node.Self, _ error) {
	dir := site.Dir(f.Dir)
	if dir.HasSites() {
		return nil, nil, f.errOneSite()
	}
	a, err := dir.LoadAccord()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf(`%s has no accord.toml: give --dir the folder that holds it and keys/, such as that of "tapseal up"`, f.Dir)
	} else if err != nil {
		return nil, nil, err
	}
	return f.selvesUnder(a)
}

// inPlaceOfRetired chooses again if one of some identities, which may be nil, has learnt that its node is retired.
func (f ClientFlags) inPlaceOfRetired(used ...*node.Self) (outside, inside *node.Self, ok bool) {
	for _, self := range used {
		if self != nil && !self.Admits(self.Name) {
			outside, inside, err := f.selvesUnder(self.Accord())
			return outside, inside, err == nil
		}
	}
	return nil, nil, false
}

// selvesUnder is selves, for an accord that may be newer than the folder's.
func (f ClientFlags) selvesUnder(a *wire.Accord) (outside, inside *node.Self, err error) {
	dir, names := site.Dir(f.Dir), []string{f.As}
	if f.As == "" {
		names = append(a.Directory().StayingNames(wire.Office), dir.KeyNames()...)
	}
	for _, name := range names {
		var self *node.Self
		self, err = process.Identify(a, dir.Key(name), "", slog.New(slog.DiscardHandler))
		if err == nil {
			err = f.keepToLevel(self)
		}
		switch {
		case errors.Is(err, wire.ErrLevel):
			return nil, nil, err
		case err != nil:
		case self.Node().Role == wire.Replayer:
			err = fmt.Errorf("%s is a replayer's key, which only its checker answers", dir.Key(name))
		case !self.Admits(self.Name):
			err = fmt.Errorf("%s is the key of a retired node", dir.Key(name))
		case self.Node().Role.Inside():
			inside = cmp.Or(inside, self)
		default:
			outside = cmp.Or(outside, self)
		}
	}
	if outside == nil && inside == nil {
		return nil, nil, fmt.Errorf("no key to ask with: %w", err)
	}
	return outside, inside, nil
}

// officesAtHand returns the accord's offices whose key files are in a folder.
func officesAtHand(dir site.Dir, a *wire.Accord) []string {
	held := dir.KeyNames()
	return slices.DeleteFunc(a.Directory().StayingNames(wire.Office), func(name string) bool { return !slices.Contains(held, name) })
}
