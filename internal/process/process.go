// Package process is what the programs that can run any role add to package daemon, and the sealed tap does without: a
// richer command line, the guards on a data folder, and the profiler.
package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // served only under --profile
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/typed"
)

// Flags are the command-line flags that every node takes.
type Flags struct {
	daemon.Flags
	Profile       bool `env:"TAPSEAL_PROFILE" help:"Serve /debug/pprof at --monitor too."`
	IdleIfRetired bool `help:"Once retired, answer at --monitor until the accord file changes, instead of exiting. For Kubernetes."`
}

// Stores names, for each role that tells others that data is safely on disk, the folder in its data folder that holds most of it.
var Stores = map[wire.Role]string{wire.Replica: "lanes", wire.Vault: "shards"}

// Run runs a role as the node that the flags name, and follows amendments meanwhile: see [daemon.Following].
func (f Flags) Run(ctx context.Context, role daemon.Role) error {
	given, _ := os.ReadFile(f.Accord) // RunAlone reports an error.
	err := f.RunAlone(ctx, func(ctx context.Context, self *node.Self) error {
		if err := ledger.CheckNotTooNew(ctx, self); err != nil {
			return err
		}
		return daemon.Tuned(daemon.Following(ledger.Follow, role))(ctx, self)
	})
	if !f.IdleIfRetired || !errors.Is(err, node.ErrRetired) {
		return err
	}
	slog.New(slog.NewJSONHandler(os.Stderr, nil)).Info("retired, and idle from now on")
	return f.idleRetired(ctx, given)
}

// RunAlone is like Run, but does not contact the replicas to follow amendments. Run is built on it, and
// the bare server, which serves the model with no audit, calls it directly.
func (f Flags) RunAlone(ctx context.Context, role daemon.Role) error {
	self, err := f.Open(accord.Identify)
	if err != nil {
		return err
	}
	defer self.Close()
	// Replicas and vaults tell other nodes that data is safely on disk. A second process on the same
	// folder could overwrite that data, and a disk that is mounted or unmounted could hide it.
	if store, ok := Stores[self.Node().Role]; ok {
		lock, err := Lock(f.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
		nodedisk.Pin(self, store)
		if table, err := os.ReadFile("/proc/self/mountinfo"); err == nil { // Only Linux has it.
			note := filepath.Join(noteFolder(f.Key), self.Name+mountsSuffix)
			fstab, _ := os.ReadFile("/etc/fstab") // A container has none.
			mounts := parseMounts(string(table))
			if err := checkFstab(resolve(filepath.Join(self.Dir, store)), string(fstab), mounts); err != nil {
				return err
			}
			if err := checkPlace(self, store, mounts, note); err != nil {
				return err
			}
			if self.Node().Role == wire.Vault {
				noteCovered(self, store, mounts, filepath.Join(noteFolder(f.Key), self.Name+".diskless"))
			}
		}
	}
	if err := CheckFormat(f.Data); err != nil {
		return err
	}
	self.BeforeRaise = func(terms *wire.Version) error { return MarkFolder(self, terms) }
	pages := self.Monitor()
	if f.Profile {
		pages.Handle("/debug/pprof/", http.DefaultServeMux)
	}
	return f.Serve(ctx, self, pages, role)
}

// A Command is a struct of flags, with the work that they configure.
type Command interface {
	Run(ctx context.Context) error
}

// Main is the whole main function of a node's binary. It parses the command line into command, and runs
// the command until SIGINT or SIGTERM.
func Main(name, description string, command Command) {
	parser := kong.Must(command, kong.Name(name), kong.Description(description), typed.Flags(),
		kong.Vars{"version": daemon.Version(name)})
	line, err := parser.Parse(os.Args[1:])
	if err == nil { // A service may override its default settings with later flags, but not which node it is.
		err = typed.CheckOnce(line, func(f *kong.Flag) bool {
			return f.Name == "accord" || f.Name == "key" || f.Name == "data"
		})
	}
	if err != nil {
		daemon.Exit(name, fmt.Errorf("%w; see %s --help", err, name))
	}
	daemon.Exit(name, command.Run(daemon.UntilSignal()))
}

// Identify returns the node of the accord whose secret key is in the given file. The caller closes it.
func Identify(a *wire.Accord, keyFile, dir string, log *slog.Logger) (*node.Self, error) {
	secrets, err := config.LoadSecrets(keyFile)
	if err != nil {
		return nil, err
	}
	n, err := accord.Identify(secrets, a)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	return node.New(a, n.Name, secrets, dir, log.With("node", n.Name))
}
