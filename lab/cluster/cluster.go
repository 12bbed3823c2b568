// Package cluster makes a cluster's files and runs its nodes, each as its own
// process, for demos, tests and rehearsals.
//
// No process outlives its supervisor, even one that is killed. Nodes know
// nothing of the supervisor: one started by hand from its argv works alone.
// Creating a cluster is not starting it, so no start writes a second genesis.
package cluster

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node"
)

// A Dir is the folder of a cluster, or of one host's share of it.
type Dir string

func (d Dir) path(parts ...string) string {
	return filepath.Join(string(d), filepath.Join(parts...))
}

// Accord is the path of the accord.
func (d Dir) Accord() string { return d.path("accord.toml") }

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

// Log is the path of a node's log.
func (d Dir) Log(name string) string { return d.path("logs", name+".log") }

func (d Dir) manifest() string { return d.path("cluster.json") }
func (d Dir) layout() string   { return d.path("nodes.json") }

// A Manifest is cluster.json. It appears once the cluster is serving, and is
// replaced atomically whenever a node gets a new process.
type Manifest struct {
	Links   []string `json:"links"` // Links[N] is the URL of tap-N
	Console string   `json:"console"`
	Nodes   []Node   `json:"nodes"`
}

// Bare reports whether the links are bare servers, which give no receipts.
func (m Manifest) Bare() bool {
	return len(m.Nodes) > 0 && slices.Contains(m.Nodes[0].Argv, "--bare")
}

// A Node says how one node runs, and how to run it again.
type Node struct {
	Name    string   `json:"name"`
	Role    string   `json:"role"`
	PID     int      `json:"pid"` // of its latest process, which may have ended
	Data    string   `json:"data"`
	Log     string   `json:"log"`
	Argv    []string `json:"argv"`
	Monitor string   `json:"monitor"` // the URL under which are /metrics, /healthz and /readyz

	// BypassPID is the bare server that took a dead tap's address, under the
	// bypass cheat. Ending it lets the tap come back.
	BypassPID int `json:"bypass_pid,omitempty"`
}

// ReadManifest reads cluster.json.
func (d Dir) ReadManifest() (Manifest, error) {
	var m Manifest
	err := readJSON(d.manifest(), &m)
	return m, err
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

// writeJSON replaces the file at path, so that no reader sees half of it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// As returns a second holder of the named node's key, with which to ask the others. The caller closes it.
func (d Dir) As(name string) (*node.Self, error) {
	a, err := accord.Load(d.Accord())
	if err != nil {
		return nil, err
	}
	return node.Identify(a, d.Key(name), "", slog.New(slog.DiscardHandler))
}
