package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/site"
)

// Options configure one run of a cluster. Except for Engines they are not saved, so they may differ from run to run.
//
// A lab cluster runs every role as "tapseal node", which is what tapseald and tapseal-tap run, plus the lab's cheats.
type Options struct {
	Flags   map[string][]string // further flags of "tapseal node", by role or by name
	Restart bool                // start a node again when it dies
	Bare    bool                // run only an unaudited server at each tap's address, as a baseline
	Bypass  bool                // cheat: put an unaudited server at the address of a tap that dies
	Engines Engines
	Log     *slog.Logger

	// Serving is called once every node is ready and cluster.json is written.
	Serving func(Manifest)

	cores int // how many this cluster may take for its own, if not all
}

// Up runs the nodes of the cluster in dir until ctx ends, and returns once all
// are gone. If dir holds no cluster yet, Up first creates one from the plan.
//
// Three things describe a cluster. The plan says what to create, and is ignored after that. The layout, nodes.json,
// lists the nodes that run from this folder. The manifest, cluster.json, has this run's command lines and pids.
func Up(ctx context.Context, dir string, plan site.Plan, opts Options) error {
	for who := range opts.Flags {
		if err := checkRecipient(who); err != nil {
			return err
		}
	}
	d, lock, err := claim(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := createOnce(ctx, d, plan, opts); err != nil {
		return err
	}
	if err := opts.Engines.remember(d); err != nil {
		return err
	}
	manifest, err := plannedManifest(d, opts)
	if err != nil {
		return err
	}
	s := &supervisor{dir: d, opts: opts, manifest: manifest}
	return s.run(ctx)
}

func checkRecipient(who string) error {
	role, number := site.SplitName(who)
	if !slices.Contains(site.Roles, role) || who != role && who != fmt.Sprintf("%s-%d", role, max(number, 0)) {
		return fmt.Errorf("flags are given to %q, which is neither a role nor a node such as tap-0", who)
	}
	return nil
}

// claim readies a folder for a supervisor. The caller closes the lock.
func claim(dir string) (d site.Dir, lock *os.File, err error) {
	dir, err = filepath.Abs(dir)
	if err == nil {
		lock, err = process.Lock(dir)
	}
	if err != nil {
		return "", nil, err
	}
	d = site.Dir(dir)
	// A killed supervisor leaves its manifest behind.
	err = errors.Join(os.MkdirAll(filepath.Join(dir, "logs"), 0o755), os.RemoveAll(manifestFile(d)))
	if err != nil {
		lock.Close()
	}
	return d, lock, err
}

// createOnce creates a cluster in d, unless that holds one.
func createOnce(ctx context.Context, d site.Dir, plan site.Plan, opts Options) (err error) {
	if _, err := os.Stat(layoutFile(d)); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if plan.Models, err = opts.Engines.declare(ctx, plan.Models); err != nil {
		return err
	}
	if plan.HTTPS && !opts.givesCertificate() {
		if err := WriteCertificate(d, plan.Hosts); err != nil {
			return err
		}
	}
	return create(plan, func(host string) site.Dir { return d }) // Every host's files go in this one folder.
}

// plannedManifest returns the folder's manifest, with no pids yet.
func plannedManifest(d site.Dir, opts Options) (m Manifest, err error) {
	a, err := config.LoadAccord(d.Accord())
	if err != nil {
		return m, err
	}
	for _, n := range a.Directory().StayingNodes() {
		if n.Role == wire.Tap {
			m.Links = append(m.Links, n.Public)
		} else if n.Role == wire.Office && !opts.Bare {
			m.Console = cmp.Or(m.Console, n.Public)
		}
	}
	var placed layout
	if err := readJSON(layoutFile(d), &placed); err != nil {
		return m, err
	} else if placed.Version != layoutVersion {
		return m, fmt.Errorf("%s is of version %d, which this binary cannot read", layoutFile(d), placed.Version)
	}
	if placed.Nodes, err = followAmendments(d, a, placed.Nodes); err != nil {
		return m, err
	}
	binary, err := os.Executable()
	if err != nil {
		return m, err
	}
	for _, at := range placed.Nodes {
		role, _ := site.SplitName(at.Name)
		n := Node{Name: at.Name, Role: role, Data: d.Data(at.Name), Log: LogFile(d, at.Name), Monitor: "http://" + at.Monitor}
		_, n.retired = a.Retirement(n.Name)
		listed, _ := a.Directory().StayingNode(n.Name)
		if listed.Role == wire.Office {
			n.Console = listed.Public
		}
		if number, err := strconv.Atoi(listed.Rack); err == nil {
			n.Rack = number
		} else if listed.Rack != "" {
			n.Rack = listed.Rack
		}
		// The prefix, if there is one, is a wrapper command such as taskset.
		n.Argv = slices.Concat(at.Prefix,
			[]string{binary, "node", "--key", d.Key(n.Name), "--accord", d.Accord(), "--data", n.Data, "--monitor", at.Monitor},
			hardwareFlags(d, a, placed.Nodes, role), opts.Engines.flags(n.Name), opts.Flags[role], opts.Flags[n.Name])
		switch {
		case opts.Bare && role != "tap":
			continue
		case opts.Bare:
			n.Argv = append(n.Argv, "--bare")
		case role == site.Replayer:
			n.Argv = append(n.Argv, "--replayer")
		}
		m.Nodes = append(m.Nodes, n)
	}
	for i, threads := range shareThreads(m.Nodes, cmp.Or(opts.cores, runtime.GOMAXPROCS(0))) {
		n := &m.Nodes[i]
		n.Argv = slices.Insert(n.Argv, slices.Index(n.Argv, "--key"), fmt.Sprint("--threads=", threads))
	}
	if !opts.givesCertificate() {
		useCertificate(d, m.Nodes)
	}
	return m, nil
}

// hardwareFlags returns the flags by which a folder's gateways share their part of the declared accelerators. Any of them
// can then use the whole part, however unevenly the traffic comes.
func hardwareFlags(d site.Dir, a *wire.Accord, placed []site.Assignment, role string) []string {
	if wire.Role(role) != wire.Gateway || !a.Latest().Policy.Compute.Imitated {
		return nil
	}
	gateways := a.Directory().StayingNames(wire.Gateway)
	here := slices.DeleteFunc(slices.Clone(placed), func(at site.Assignment) bool { return !slices.Contains(gateways, at.Name) })
	part := float64(a.Latest().Policy.Compute.Accelerators) * float64(len(here)) / float64(len(gateways))
	return []string{fmt.Sprint("--stand-in-accelerators=", part), "--stand-in-hardware=" + filepath.Join(string(d), "hardware")}
}
