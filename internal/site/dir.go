// Package site describes where a deployment's files and nodes are: the folder in which a party keeps
// its copy of the accord and its keys ([Dir]), and the list of hosts from which a new accord is
// planned ([ParseHosts], [Plan]). The command line's tools use it. Running nodes do not, because they
// are given each path as a flag.
//
// Read dir.go first.
package site

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/process"
)

// A Dir is the folder of one party or one host. It is what the tools' --dir flag names.
//
//	accord.toml     the accord, with the amendments that are known here
//	keys/NAME.key   the secret keys that are held here
//	data/NAME/      each node's state
//
// The folder of several sites has roster.toml in place of the accord, and a Dir for each site.
type Dir string

func (d Dir) path(parts ...string) string {
	return filepath.Join(string(d), filepath.Join(parts...))
}

// Accord is the path of the accord.
func (d Dir) Accord() string { return d.path("accord.toml") }

// Roster is the path of the roster.
func (d Dir) Roster() string { return d.path("roster.toml") }

// HasSites reports whether the folder is that of a roster, and not of one site.
func (d Dir) HasSites() bool {
	_, noRoster := os.Stat(d.Roster())
	_, noAccord := os.Stat(d.Accord())
	return noRoster == nil && noAccord != nil
}

// Site is the folder of one of the roster's sites.
func (d Dir) Site(name string) Dir { return Dir(d.path(name)) }

// Key is the path of a node's secret key.
func (d Dir) Key(name string) string { return d.path("keys", name+".key") }

// KeyNames returns the names of the keys in the folder.
func (d Dir) KeyNames() []string {
	entries, _ := os.ReadDir(d.path("keys"))
	var names []string
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), ".key"); ok {
			names = append(names, name)
		}
	}
	return names
}

// Data is the folder of a node's state, which holds no key or configuration.
func (d Dir) Data(name string) string { return d.path("data", name) }

// As returns an identity that holds the named node's key, so that a tool can call other nodes as that node.
// The identity has no data folder and logs nothing. The caller closes it.
func (d Dir) As(name string) (*node.Self, error) {
	a, err := config.LoadAccord(d.Accord())
	if err != nil {
		return nil, err
	}
	return process.Identify(a, d.Key(name), "", slog.New(slog.DiscardHandler))
}
