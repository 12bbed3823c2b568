// Package bench measures what the audit costs. It sends the same requests to a real cluster and to the bare
// server, which is the same model and HTTP server with no audit.
//
// It drives the tapseal command from outside, with each node and each load generator in its own process, so
// it can measure any version of that command. A rate counts only if every answer was right and the audit
// kept up. It needs Linux's /proc.
//
// Read bench.go first, for the comparison and the search for the highest rate. trial.go runs one trial,
// host.go says how good the machine was meanwhile, and cluster.go starts a cluster and checks its audit.
// proxy.go puts an ordinary proxy in the audit's place. report.go has the measurements on offer, and figures.go their summary.
// engines.go has the stand-in as an outside engine. where.go and slowest.go say where a trial's time went. distant.go puts the cluster across an imitated network.
// overload.go sends it more than it can carry.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/bench/distance"
	"github.com/tapseal/tapseal/lab/cluster"
)

// waitTimeout is how long a cluster may take to start, or its audit to give another verdict.
const waitTimeout = 2 * time.Minute

var errGaveUp = errors.New("gave up waiting")

// A Setup says which cluster to measure.
type Setup struct {
	Binary    string   // the tapseal command
	Bare      string   // the tapseal command whose bare server is the baseline; default Binary
	Generator string   // the tapseal command that sends the load; default Binary
	Dir       string   // under which the cluster's folder is made; default the temporary directory
	Flags     []string // for "tapseal up"
	Proxy     string   // "nginx", "haproxy" or "smg": [New] then measures that program in place of the audit

	Engines Engines

	ServerCores Cores // to which the nodes and proxies are confined
	LoadCores   Cores // to which the generators are

	Distance *distance.Options // if the cluster is to stand for one link of a large fleet; it needs [distance.UpFlags]
}

// serverCores returns how many cores the servers have.
func (s Setup) serverCores() int { return cmp.Or(len(s.ServerCores), runtime.NumCPU()) }

// samplesAnHour is what a deployed accord draws by default. "tapseal up" draws 24 times as many, so that a demo catches a
// cheat soon, and replaying those would take a core.
const samplesAnHour = 3000

// WithHourlySamples returns flags for "tapseal up" that draw at least samplesAnHour, in epochs of the length that the
// given flags set. Any --samples among those still wins, because it comes later.
func WithHourlySamples(flags []string) []string {
	var epoch time.Duration
	for i, flag := range flags {
		if flag == "--epoch" && i+1 < len(flags) {
			flag += "=" + flags[i+1]
		}
		if length, ok := strings.CutPrefix(flag, "--epoch="); ok {
			epoch, _ = time.ParseDuration(length) // "tapseal up" refuses a bad one
		}
	}
	samples := max(2, (samplesAnHour*epoch+time.Hour-1)/time.Hour) // one by request, and one by byte
	return append([]string{fmt.Sprintf("--samples=%d", samples)}, flags...)
}

// A Cluster is a running "tapseal up".
type Cluster struct {
	cluster.Manifest // as it was at the start
	Dir              site.Dir

	name              string             // for reports
	target            []string           // the flags that point a generator at it
	proxies           []*cluster.Process // in front of its links, if any
	engines           []*cluster.Process // under [Setup.Engines]
	link              *distance.Link     // under [Setup.Distance]
	binary, generator string
	loadCores         Cores
	up                *cluster.Process
	answered          atomic.Int64 // over all trials

	// These are set by noteEpochs.
	published int
	noted     time.Time
	epoch     time.Duration
}

// Start starts a cluster, with any further flags for "tapseal up", and waits until it serves.
func (s Setup) Start(ctx context.Context, flags ...string) (_ *Cluster, err error) {
	dir, err := os.MkdirTemp(s.Dir, "tapseal-bench-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: site.Dir(filepath.Join(dir, "cluster")), binary: s.Binary, generator: cmp.Or(s.Generator, s.Binary)}
	c.name, c.target, c.loadCores = "audited", []string{"--dir", string(c.Dir)}, s.LoadCores
	argv := slices.Concat([]string{s.Binary, "up", "--dir", string(c.Dir), "--no-restart", "--epoch=5s"}, s.Flags, flags)
	if err := c.start(ctx, s, s.ServerCores.confine(argv...)); err != nil {
		c.Close()
		return nil, err
	}
	if c.Bare() {
		c.name = "bare"
	}
	return c, nil
}

// start is the part of [Setup.Start] that starts processes.
func (c *Cluster) start(ctx context.Context, s Setup, argv []string) (err error) {
	if s.Engines.Count > 0 {
		flags, err := c.startEngines(ctx, s.Engines)
		if err != nil {
			return err
		}
		argv = append(argv, flags...)
	}
	if s.Distance == nil {
		err = c.launch(ctx, argv)
	} else {
		err = c.startDistant(ctx, *s.Distance, argv)
	}
	if err != nil || s.Engines.Count == 0 {
		return err
	}
	return c.AwaitEngines(ctx)
}

// launch runs "tapseal up", and waits until it serves.
func (c *Cluster) launch(ctx context.Context, argv []string) (err error) {
	log := filepath.Join(filepath.Dir(string(c.Dir)), "up.log")
	if c.up, err = cluster.StartProcess(argv, log); err != nil {
		return err
	}
	err = c.await(ctx, "the cluster to serve", func() (bool, error) {
		var err error
		c.Manifest, err = cluster.ReadManifest(c.Dir)
		return err == nil, nil
	})
	if err != nil {
		return fmt.Errorf("%w: %s", err, cluster.LogTail(log, 3))
	}
	return nil
}

// Close stops the cluster and removes its folder.
func (c *Cluster) Close() {
	c.stopProxies()
	if c.up != nil {
		c.up.Stop()
	}
	for _, p := range c.engines {
		p.Stop()
	}
	if c.link != nil {
		if err := c.link.Close(); err != nil {
			slog.Warn("the tap's disk is still mounted; unmount it by hand", "folder", c.Dir, "err", err)
			return
		}
	}
	os.RemoveAll(filepath.Dir(string(c.Dir)))
}

func (c *Cluster) await(ctx context.Context, what string, done func() (bool, error)) error {
	return await(ctx, c.up, what, done)
}

// await calls done until that reports true, for as long as a process runs.
func await(ctx context.Context, p *cluster.Process, what string, done func() (bool, error)) error {
	for limit := time.After(waitTimeout); ; {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-limit:
			return fmt.Errorf("%w for %s", errGaveUp, what)
		case <-p.Done():
			return fmt.Errorf("a process ended while waiting for %s", what)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// An Epoch is a line of "tapseal epochs".
type Epoch struct {
	Epoch, Exchanges  int64
	State             string
	Challenges, Match int64
}

// Epochs returns the published epochs.
func (c *Cluster) Epochs(ctx context.Context) ([]Epoch, error) {
	var stderr bytes.Buffer
	ask := exec.CommandContext(ctx, c.binary, "epochs", "--json", "--dir", string(c.Dir))
	ask.Stderr = &stderr
	out, err := ask.Output()
	if err != nil {
		return nil, fmt.Errorf("tapseal epochs: %w: %s", err, &stderr)
	}
	var epochs []Epoch
	for line := range bytes.Lines(out) {
		epochs = append(epochs, Epoch{})
		if err := json.Unmarshal(line, &epochs[len(epochs)-1]); err != nil {
			return nil, err
		}
	}
	return epochs, nil
}

// noteEpochs remembers how many epochs are published before a trial, so that [Cluster.Audit] knows how many are due after it.
func (c *Cluster) noteEpochs(ctx context.Context) error {
	var terms struct{ Policy struct{ Epoch string } } // The rest of the file differs between versions.
	text, err := os.ReadFile(c.Dir.Accord())
	if err == nil {
		err = toml.Unmarshal(text, &terms)
	}
	if err == nil {
		c.epoch, err = time.ParseDuration(terms.Policy.Epoch)
	}
	if err != nil {
		return fmt.Errorf("reading the length of an epoch: %w", err)
	}
	epochs, err := c.Epochs(ctx)
	c.published, c.noted = len(epochs), time.Now()
	return err
}

// ErrUnsound is wrapped by the errors that make a measurement worthless.
var ErrUnsound = errors.New("the run does not count")

// maxOpenEpochs is how many epochs may lack verdicts while the audit is still said to keep up.
const maxOpenEpochs = 2

// An Audit is the state of the audit after a trial.
type Audit struct {
	KeptUp   bool  // at most maxOpenEpochs epochs lacked verdicts at any time, or seals at the trial's end
	Verdicts int64 // how many there have been; all were matches
}

// Audit waits for the verdicts of every epoch that can hold a trial's answers. Call it as soon as the trial
// ends. It returns an error if any verdict is not a match.
func (c *Cluster) Audit(ctx context.Context) (Audit, error) {
	j := auditProgress{answered: c.answered.Load()}
	if !c.noted.IsZero() {
		j.due = c.published + int(time.Since(c.noted)/(c.epoch+c.epoch/10)) // A tenth is for the seals themselves.
	}
	for {
		before := j.matched
		err := c.await(ctx, "the audit to cover every answer", func() (bool, error) {
			epochs, err := c.Epochs(ctx)
			if err != nil {
				return false, err
			}
			return j.see(epochs)
		})
		if !errors.Is(err, errGaveUp) || j.matched == before { // A real engine may need minutes for its replays.
			return j.Audit, err
		}
	}
}

// An auditProgress follows the epochs from the end of a trial until all of the trial's answers are in closed
// epochs. An epoch is closed once each of its samples has a verdict.
type auditProgress struct {
	Audit
	answered int64 // how many requests the cluster has answered, in all trials
	due      int   // how many epochs would be published at the trial's end, had no seal been late
	last     int   // the last epoch to wait for, or 0 before the first look
	matched  int64 // the matches so far, up to that epoch
}

// see takes the published epochs, and reports whether the audit has now covered the trial. It is not enough
// that the closed epochs hold as many exchanges as were answered, because they also hold warm-ups, the
// checkers' probes and abandoned requests. So see also waits for the two epochs after the last that was
// published at its first call.
func (j *auditProgress) see(epochs []Epoch) (done bool, err error) {
	if j.last == 0 {
		j.last, j.KeptUp = len(epochs)+2, j.due-len(epochs) <= maxOpenEpochs // two, because the next epoch may have ended already, unpublished
	}
	var open, covered int64
	j.Verdicts, done = 0, len(epochs) >= j.last
	j.matched = 0
	for i, e := range epochs {
		if i < j.last {
			j.matched += e.Match
		}
		switch {
		case e.State != "closed":
			open, done = open+1, done && i >= j.last
		case e.Match != e.Challenges:
			return false, fmt.Errorf("%w: %d of epoch %d's %d challenges matched", ErrUnsound, e.Match, e.Epoch, e.Challenges)
		default:
			covered += e.Exchanges
			j.Verdicts += e.Match
		}
	}
	j.KeptUp = j.KeptUp && open <= maxOpenEpochs
	return done && covered >= j.answered && (j.Verdicts > 0 || j.answered == 0), nil
}

// CheckNoneEnded returns an error if a node has ended. The cluster may still serve without that node, but
// it would use less CPU than a whole one.
func (c *Cluster) CheckNoneEnded() error {
	for _, n := range c.Nodes {
		if _, err := procfs.NewProc(n.PID); err != nil {
			return fmt.Errorf("%w: %s has ended: %s", ErrUnsound, n.Name, cluster.LogTail(n.Log, 1))
		}
	}
	return nil
}

func (a Audit) String() string {
	if !a.KeptUp {
		return fmt.Sprintf("the audit FELL BEHIND, then gave %d verdicts, all matches", a.Verdicts)
	}
	return fmt.Sprintf("the audit kept up: %d verdicts, all matches", a.Verdicts)
}
