// Package cluster creates a cluster's files, and runs each of its nodes as a process under one supervisor.
// It is for demos, tests and rehearsals. A real deployment runs tapseald under its own service manager
// instead.
//
// On Linux no node outlives the supervisor, even if the supervisor is killed. Nodes know nothing about it, so a
// node that is started by hand with the same arguments works in the same way. Creating a cluster is a separate
// step from starting it. So a restart can never write a replica's first state (its genesis) again, which would
// start a second history.
//
// Read up.go first, and then supervisor.go.
package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/internal/site"
)

// LogFile is the path of a node's log.
func LogFile(d site.Dir, name string) string { return filepath.Join(string(d), "logs", name+".log") }

func manifestFile(d site.Dir) string { return filepath.Join(string(d), "cluster.json") }
func layoutFile(d site.Dir) string   { return filepath.Join(string(d), "nodes.json") }

// A Manifest is the content of cluster.json, from which tests and tools learn the nodes' addresses and
// pids. The file appears once the cluster is serving, and is replaced atomically whenever a node gets a new
// process.
type Manifest struct {
	Links   []string `json:"links"` // Links[N] is the URL of tap-N
	Console string   `json:"console"`
	Nodes   []Node   `json:"nodes"`
}

// Bare reports whether the links are bare servers, which run the model with no audit and so give no receipts.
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

	// Console is the URL of an office's own console.
	Console string `json:"console,omitempty"`

	// Rack is the name of its rack, if it has one. A name such as "0" is given as a number.
	Rack any `json:"rack,omitempty"`

	// BypassPID is the pid of the bare server that took a dead tap's address, under the bypass cheat.
	// Killing that process lets the tap start again.
	BypassPID int `json:"bypass_pid,omitempty"`

	retired bool // it was retired before the cluster started, so it may exit without ever being ready
}

// ReadManifest reads cluster.json.
func ReadManifest(d site.Dir) (Manifest, error) {
	var m Manifest
	err := readJSON(manifestFile(d), &m)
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
