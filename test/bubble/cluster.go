package bubble

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/allkeys"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A Cluster is a running cluster. Its methods are safe for concurrent use. Those that return no error fail the test
// instead, so call them from the test's own goroutine.
//
// Wherever a method takes names of nodes, a role such as "vault" stands for all of the accord's nodes with that role.
type Cluster struct {
	// HTTP reaches the links and the console, from the machine named "client".
	HTTP *http.Client

	t           testing.TB
	net         *sim.Network
	dir         string
	flags       map[string][]string // of "tapseal node", by role or by name
	client      *sim.Process        // the users' machine
	misinformed string              // the replica that holds an amendment which the ledger never took
	desk        *sim.Process        // where the parties' tools run; no fault touches it
	log         sharedLog
	running     sync.WaitGroup // every process, the dead too
	replayer    int            // how many replayers there are

	mu       sync.Mutex
	accord   *wire.Accord                // the latest that is known; see Accord
	keys     map[wire.Key]config.Secrets // all that were ever made, by their public half
	hosts    map[string]*host
	tools    map[tool]*node.Self
	metrics  map[string]bool // each that was asked for, and whether any node had it
	stopping bool
}

// A host is a node's machine, with its files and its latest run. It is guarded by Cluster.mu.
type host struct {
	*sim.Machine
	accord *wire.Accord // its accord.toml
	flags  []string     // from RestartWith
	wrap   func(daemon.Role) daemon.Role
	adjust func(*node.Self)
	hooks  rpc.Hooks
	run    *run
	failed error // why it ended by itself, which fails the test
}

// A run is one process of a node.
type run struct {
	*sim.Process
	entry   wire.Node  // in the accord that it started with
	self    *node.Self // nil if it could not start
	monitor http.Handler
	stop    context.CancelFunc // as SIGTERM does
	ended   chan struct{}
}

// restartDelay is how long after its exit a node is started again, to take up an amendment.
const restartDelay = 100 * time.Millisecond

// administratorDelay is how long a node has to exit by itself, after an amendment has changed it. See replaceStale.
const administratorDelay = 2 * time.Second

// Start makes a cluster with the flags of "tapseal up", and returns once every node is ready. Unless the flags say
// otherwise, it has one tap, four replicas, nine vaults, and 20 samples in each epoch of a second.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := New(t, flags...)
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	return c
}

// New is like [Start], but starts no node.
func New(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{
		t: t, net: sim.NewNetwork(), dir: t.TempDir(), keys: map[wire.Key]config.Secrets{}, hosts: map[string]*host{},
		tools: map[tool]*node.Self{}, metrics: map[string]bool{},
	}
	c.log.began = time.Now()
	var up cluster.Flags
	c.check(parse(&up, append([]string{"--taps=1", "--epoch=1s", "--samples=20"}, flags...)))
	plan, options, err := up.Resolve()
	c.check(err)
	if options.Bypass {
		t.Fatal("the bypass cheat needs real processes")
	}
	plan.FirstPort, c.flags, c.replayer = 7000, options.Flags, wire.Checkers*up.New.Replayers
	terms, _, err := plan.Resolve()
	c.check(err)
	for _, secrets := range allkeys.Generate(&terms) {
		c.keys[secrets.Public()] = secrets
	}
	c.accord, err = wire.NewAccord(terms)
	c.check(err)
	c.client, c.desk = c.host("client").NewProcess(), c.host("desk").NewProcess()
	c.HTTP = &http.Client{Timeout: Timeout, Transport: &http.Transport{DialContext: rpc.DialFunc(c.client), MaxIdleConnsPerHost: 64}}
	t.Cleanup(c.cleanUp)
	if plan.HTTPS {
		c.serveHTTPS()
	}
	for _, name := range c.Names() {
		c.host(name) // gives it the first accord
	}
	for _, name := range c.Names("replica") {
		h := c.host(name)
		self, err := node.NewOn(h.NewProcess(), c.accord, name, c.Secrets(name), h.Dir, slog.New(slog.DiscardHandler))
		c.check(err)
		c.check(replica.Create(self))
	}
	return c
}

// parse fills in a struct of command-line flags.
func parse(into any, flags []string) error {
	parser, err := kong.New(into)
	if err == nil {
		_, err = parser.Parse(flags)
	}
	return err
}

// Accord returns the accord with every amendment that the ledger has taken.
func (c *Cluster) Accord() *wire.Accord {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest()
}

// latest is Accord, for a caller that holds mu.
func (c *Cluster) latest() *wire.Accord {
	for _, name := range c.accord.Replicas() {
		if h := c.hosts[name]; h != nil && h.run != nil && h.run.self != nil && name != c.misinformed {
			if a := h.run.self.Accord(); a.ID() == c.accord.ID() && len(a.Amendments()) > len(c.accord.Amendments()) {
				c.accord = a
			}
		}
	}
	return c.accord
}

// Names replaces each role among its arguments by the names of the accord's nodes with that role. With no
// arguments it returns every node.
func (c *Cluster) Names(who ...string) (names []string) {
	if len(who) == 0 {
		who = site.Roles
	}
	for _, w := range who {
		switch {
		case w == site.Replayer:
			for i := range c.replayer {
				names = append(names, fmt.Sprint(w, "-", i))
			}
		case slices.Contains(site.Roles, w):
			names = append(names, c.Accord().Own().Names(wire.Role(w))...)
		default:
			names = append(names, w)
		}
	}
	return names
}

// Node returns a node's entry in the latest terms that have it.
func (c *Cluster) Node(name string) wire.Node {
	c.t.Helper()
	n, ok := lastEntry(c.Accord(), name)
	if !ok {
		c.t.Fatalf("the cluster has no %s", name)
	}
	return n
}

// lastEntry returns a node's latest entry, or for a replayer its checker's.
func lastEntry(a *wire.Accord, name string) (wire.Node, bool) {
	return a.Directory().Node(cluster.ListedAs(name))
}

// Secrets returns a node's secret keys, or with "operator" the operator's.
func (c *Cluster) Secrets(name string) config.Secrets {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.secrets(name)
}

// secrets is Secrets, for a caller that holds mu.
func (c *Cluster) secrets(name string) config.Secrets {
	if name == accord.OperatorName {
		return c.keys[c.latest().Latest().Operator]
	}
	n, _ := lastEntry(c.latest(), name)
	if n.Name != name {
		return c.keys[n.Key].Replayer()
	}
	return c.keys[n.Key]
}

// host returns a node's host, which it makes if need be. A new one is given the latest accord.
func (c *Cluster) host(name string) *host {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hosts[name] == nil {
		c.hosts[name] = &host{accord: c.latest(), Machine: c.net.Add(name, filepath.Join(c.dir, name))}
	}
	return c.hosts[name]
}

// hostsOf returns the hosts of some nodes, and fails the test if the accord never had one of them.
func (c *Cluster) hostsOf(who []string) (hosts []*host) {
	c.t.Helper()
	for _, w := range who {
		for _, name := range c.Names(w) {
			if name != "client" {
				c.Node(name)
			}
			hosts = append(hosts, c.host(name))
		}
	}
	return hosts
}

// nodeFlags are the flags of "tapseal node" that mean something here.
type nodeFlags struct {
	cheat.NodeFlags
	Cheat    []string
	Drain    time.Duration `default:"5s"` // as after SIGINT
	Linger   time.Duration
	Balanced *bool
	Listen   string
	LogLevel slog.Level `default:"info"`
}

// start runs a new process on a host whose last one is dead. The caller holds mu.
//
// A host keeps its first accord.toml, so that it must learn of amendments by itself. Only if an amendment has changed
// its own key or address, is it given the new file and key, as docs/operate/amend.md tells its administrator to.
func (c *Cluster) start(h *host) {
	if c.stopping {
		return
	}
	entry, _ := lastEntry(c.latest(), h.Name)
	was, _ := lastEntry(h.accord, h.Name)
	role, _ := site.SplitName(h.Name)
	if role == string(wire.Replayer) && hasUnmovedReplica(h.accord, c.latest()) {
		was.Addr = entry.Addr // This replayer finds its checker by itself.
	}
	if !samePlace(was, entry) {
		c.Note("give %s the amended accord", h.Name)
		h.accord = c.latest()
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &run{Process: h.NewProcess(), entry: entry, stop: stop, ended: make(chan struct{})}
	h.run = r
	h.SetOff(false)

	var flags nodeFlags
	var cheats cheat.Set
	err := parse(&flags, slices.Concat([]string{"--request-log=off"}, c.flags[role], c.flags[h.Name], h.flags))
	log := slog.New(slog.NewTextHandler(processLog{&c.log, r.Process}, &slog.HandlerOptions{Level: flags.LogLevel, ReplaceAttr: withoutTime}))
	if err == nil {
		cheats, err = cheat.Parse(flags.Cheat)
	}
	if err == nil {
		r.self, err = node.NewOn(r.Process, quorum.WithSavedAmendments(h.accord, h.Dir), entry.Name, c.secrets(h.Name), h.Dir, log)
	}
	if err == nil {
		r.self.Drain, r.self.Linger, r.self.RPC.Bind, r.monitor = flags.Drain, flags.Linger, flags.Listen, r.self.Monitor()
		r.self.RPC.Hooks, r.self.Balanced = h.hooks, flags.Balanced
		if h.adjust != nil {
			h.adjust(r.self)
		}
	}
	flags.ChapterEpochs = cmp.Or(flags.ChapterEpochs, 2) // so that every fault meets old epochs on disk
	work := cheats.Role(flags.NodeFlags)
	if h.wrap != nil {
		work = h.wrap(work)
	}
	c.running.Go(func() {
		if err == nil {
			log.Info("starting")
			err = daemon.Following(ledger.Follow, work)(ctx, r.self)
			r.self.Close()
		}
		_, killed := r.State() // which happens before ctx ends
		byItself := ctx.Err() == nil && !killed
		log.Info("ended", "error", err)
		stop()
		r.Die(false)
		close(r.ended)
		if byItself {
			c.supervise(h, r, err)
		}
		if r.self != nil { // a goroutine that outlived the role may have dialled again
			time.Sleep(sim.LastTimeout)
			r.self.Close()
		}
	})
}

func hasUnmovedReplica(old, latest *wire.Accord) bool {
	return slices.ContainsFunc(old.Own().Nodes, func(was wire.Node) bool {
		is, _ := latest.Own().Node(was.Name)
		return was.Role == wire.Replica && is.Addr == was.Addr
	})
}

func samePlace(a, b wire.Node) bool {
	return a.Key == b.Key && a.Addr == b.Addr && a.Public == b.Public
}

// supervise handles a process that has ended by itself. If an amendment has changed its entry, or another node has
// yet to leave its address, the node starts again. If one has retired it, it stays down. Any other end is a failure.
func (c *Cluster) supervise(h *host, r *run, err error) {
	time.Sleep(restartDelay)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch now, _ := lastEntry(c.latest(), h.Name); {
	case errors.Is(err, node.ErrRetired):
	case samePlace(r.entry, now) && (r.self == nil || r.self.Current().Err() == nil) && !errors.Is(err, syscall.EADDRINUSE):
		h.failed = fmt.Errorf("%s ended by itself: %v", h.Name, err)
	case h.run == r:
		c.start(h)
	}
}

// replaceStale restarts every node that is still running with a key or an address that an amendment has replaced. A
// node cannot hear of its own new key, since nobody answers its old one. So its administrator must do this.
func (c *Cluster) replaceStale() {
	c.mu.Lock()
	defer c.mu.Unlock()
	again := false
	for _, h := range c.hosts {
		if h.run == nil || c.stopping {
			continue
		}
		now, _ := lastEntry(c.latest(), h.Name)
		self := h.run.self
		stranded := self != nil && self.Node().Addr != now.Addr && !hasUnmovedReplica(self.Accord(), c.latest())
		if samePlace(h.run.entry, now) && !stranded {
			continue
		}
		if paused, _ := h.run.State(); paused {
			again = true
			continue
		}
		c.Note("restart %s with the amended accord", h.Name)
		c.kill(h, false)
		c.start(h)
	}
	if again {
		time.AfterFunc(administratorDelay, c.replaceStale)
	}
}

// Wrap replaces a node's role from its next start, for a test that needs hooks which no cheat has. The function is
// given the usual role, and may ignore it.
func (c *Cluster) Wrap(name string, wrap func(usual daemon.Role) daemon.Role) {
	h := c.hostsOf([]string{name})[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	h.wrap = wrap
}

// Adjust changes a node's settings or keys at each later start, before anything runs. A role must not write to them,
// since the node is already following amendments.
func (c *Cluster) Adjust(name string, adjust func(*node.Self)) {
	h := c.hostsOf([]string{name})[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	h.adjust = adjust
}

// SetHooks gives a node hooks on all that it sends, from its next start.
func (c *Cluster) SetHooks(name string, hooks rpc.Hooks) {
	h := c.hostsOf([]string{name})[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	h.hooks = hooks
}

// Machine returns a machine of the test's own on the cluster's network, for a proxy, a load balancer or a webhook.
// Cuts can name it. Whatever listens there is closed when the test ends.
func (c *Cluster) Machine(name string) node.Machine { return c.host(name).NewProcess() }

func (c *Cluster) cleanUp() {
	c.mu.Lock()
	c.stopping = true
	for _, h := range c.hosts {
		if h.run != nil {
			h.run.Die(false)
			h.run.stop()
		}
		if h.failed != nil {
			c.t.Error(h.failed)
		}
	}
	for name, found := range c.metrics {
		if !found {
			c.t.Errorf("no node had the metric %s", name)
		}
	}
	c.mu.Unlock()
	c.desk.Die(false)
	c.client.Die(false)
	c.net.Close()
	c.running.Wait()
	for _, self := range c.tools {
		self.Close()
	}
	time.Sleep(sim.LastTimeout)

	if bytes.Contains(c.log.text.Bytes(), []byte("serving only saved evidence")) && !c.log.haltAllowed {
		c.t.Error("a replica halted")
	}
	if c.t.Failed() || os.Getenv("TAPSEAL_KEEP_LOGS") != "" {
		kept, err := os.CreateTemp("", "tapseal-bubble-*.log")
		c.check(err)
		defer kept.Close()
		_, err = kept.Write(c.log.text.Bytes())
		c.check(err)
		c.t.Logf("the nodes' log is kept in %s", kept.Name())
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// A sharedLog has the lines of every node in order, and the test's faults among them.
type sharedLog struct {
	began time.Time

	mu          sync.Mutex
	text        bytes.Buffer
	haltAllowed bool
}

func (l *sharedLog) add(who, line string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Fprintf(&l.text, "%8.3f %s %s\n", time.Since(l.began).Seconds(), who, strings.TrimSpace(line))
}

// A processLog adds a process's lines to the log, for as long as it is alive.
type processLog struct {
	log *sharedLog
	p   *sim.Process
}

func (l processLog) Write(line []byte) (int, error) {
	return len(line), l.p.Use(func() error {
		l.log.add(l.p.Name, string(line))
		return nil
	})
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

// AllowHalt lets replicas halt without failing the test, as they do when a liar has spoilt the ledger.
func (c *Cluster) AllowHalt() { c.log.haltAllowed = true }

// Note adds a line to the log, under the name "test".
func (c *Cluster) Note(format string, args ...any) { c.log.add("test", fmt.Sprintf(format, args...)) }

// Elapsed returns the time since the cluster was made, with which each line of the log begins.
func (c *Cluster) Elapsed() time.Duration { return time.Since(c.log.began) }

// Log returns what some nodes have logged in all their runs. With no names it returns the whole log.
func (c *Cluster) Log(who ...string) string {
	names := c.Names(who...)
	c.log.mu.Lock()
	defer c.log.mu.Unlock()
	var text strings.Builder
	for line := range strings.Lines(c.log.text.String()) {
		if len(who) == 0 || slices.Contains(names, strings.Fields(line)[1]) {
			text.WriteString(line)
		}
	}
	return text.String()
}
