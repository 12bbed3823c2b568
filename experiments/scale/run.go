package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/floor"
	"github.com/tapseal/tapseal/lab/load"
)

const (
	// floorSenders is how many of the taps' hosts measure the floor. If all did, its syncs would outnumber the replicas' own.
	floorSenders = 4
	// streamsPerGenerator keeps each "tapseal load" well inside a common limit of 20,000 open files.
	streamsPerGenerator = 12_000
	// timeToConnect is how long the generators get to start, and to open their first connections.
	timeToConnect = 2 * time.Second
)

// A record is what one host measured in one trial, or the office's list of epochs at the end of a session.
type record struct {
	Session, Trial int
	Host           string
	Cores          int
	Signature      time.Duration // how long its processor takes to make one
	Conditions     bench.Conditions
	Floor          floor.Waits
	Grown          map[string]map[string]float64 // by node, how much each of its counters rose in a second
	Results        map[string][]*load.Result     // by tap

	Epochs    []bench.Epoch
	LastEpoch int // the first to be published after the load had ended
}

type runCmd struct {
	Dir   string `required:"" help:"What prepare wrote."`
	Host  string `required:"" help:"This host's address in the lists of hosts."`
	Start int64  `required:"" help:"When the timetable starts, in Unix seconds. The hosts' clocks must agree within a tenth of a second."`
	Work  string `required:"" help:"Where the nodes keep their data: use a real disk."`

	Engines []int `placeholder:"PID" help:"This host's inference servers, whose processor time is reported apart."`

	printing  sync.Mutex
	signature time.Duration
}

func readTimetable(dir string) (sessions []session, err error) {
	data, err := os.ReadFile(filepath.Join(dir, "timetable.json"))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &sessions)
	return sessions, err
}

func (c *runCmd) Run(ctx context.Context) error {
	sessions, err := readTimetable(c.Dir)
	if err != nil {
		return err
	}
	os.Setenv("TAPSEAL_CONSOLE_TOKEN", rand.Text()) // the office needs one, though nobody signs in
	c.signature = timeSignature()
	failures := make([]error, len(sessions))
	var running sync.WaitGroup
	for i, s := range sessions {
		p := &part{runCmd: c, session: s, number: i, folder: filepath.Join(c.Work, fmt.Sprint(c.Host, "-", i))}
		running.Go(func() {
			if err := p.play(ctx); err != nil {
				failures[i] = fmt.Errorf("session %d: %w", i, err)
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}

// A part is one host's part in one session.
type part struct {
	*runCmd
	session
	number int
	folder string
}

func (p *part) at(t time.Duration) time.Time { return time.Unix(p.Start, 0).Add(t) }

func (p *part) await(ctx context.Context, t time.Duration) { sleep.For(ctx, time.Until(p.at(t))) }

func (p *part) runs(role string) bool { return slices.Contains(p.hostsOf(role), p.Host) }

func (p *part) print(r record) error {
	p.printing.Lock()
	defer p.printing.Unlock()
	r.Session, r.Host, r.Cores, r.Signature = p.number, p.Host, runtime.NumCPU(), p.signature
	return json.NewEncoder(os.Stdout).Encode(r)
}

// prepared returns the path of one of the folders that prepare made for the session.
func (p *part) prepared(name string) string { return filepath.Join(p.Dir, fmt.Sprint(p.number), name) }

func (p *part) onlySends() bool { return slices.Contains(p.Senders, p.Host) }

func (p *part) play(ctx context.Context) error {
	if p.onlySends() {
		return p.measureAll(ctx)
	}
	if !slices.ContainsFunc(p.Hosts, func(h site.Host) bool { return h.Address == p.Host }) {
		return nil
	}
	p.await(ctx, p.Begin)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := os.MkdirAll(p.folder, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(p.folder)
	// The copy keeps the files' modes, because a node refuses a key that others can read.
	copying := exec.Command("cp", "-a", p.prepared(p.Host)+"/.", p.prepared("certificate")+"/.", p.folder)
	if out, err := copying.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	if p.runs("replica") {
		l, err := net.Listen("tcp", net.JoinHostPort(p.Host, fmt.Sprint(p.FloorPort)))
		if err != nil {
			return err
		}
		go func() {
			if err := floor.Serve(ctx, l, p.folder); err != nil {
				log.Print(err)
			}
		}()
	}
	if p.Bare && !p.runs("tap") {
		p.await(ctx, p.End)
		return nil
	}

	argv := []string{p.Binary, "up", "--no-restart", "--dir", p.folder, fmt.Sprint("--pace=", p.Pace), fmt.Sprint("--bare=", p.Bare)}
	up, err := cluster.StartProcess(append(argv, p.Up...), p.folder+".log")
	if err != nil {
		return err
	}
	defer up.Stop()
	return p.measureAll(ctx)
}

// manifest waits until this host's nodes are serving.
func (p *part) manifest(ctx context.Context, by time.Duration) (cluster.Manifest, error) {
	if p.onlySends() {
		return cluster.Manifest{}, nil
	}
	for {
		m, err := cluster.ReadManifest(site.Dir(p.folder))
		if err == nil {
			return m, nil
		}
		if time.Now().After(p.at(by)) || ctx.Err() != nil {
			return m, fmt.Errorf("the nodes were not ready in time: %s", cluster.LogTail(p.folder+".log", 2))
		}
		sleep.For(ctx, 50*time.Millisecond)
	}
}

// A generator is a "tapseal load" that sends to one tap.
type generator struct {
	*exec.Cmd
	tap string
	out bytes.Buffer
}

func (p *part) startGenerators(ctx context.Context, n int) (generators []*generator, err error) {
	t, timeout := p.Trials[n], 5*time.Second
	if p.Pace > 0 {
		timeout += time.Duration(4000/p.Pace) * time.Second // for a long answer that is not streamed
	}
	accordFile := site.Dir(p.prepared(p.Hosts[0].Address)).Accord()
	accord, err := config.LoadAccord(accordFile)
	if err != nil {
		return nil, err
	}
	common := []string{"load", "--json", "--quiet", "--start", p.at(t.Begin).Format(time.RFC3339Nano),
		fmt.Sprint("--pace=", p.Pace), fmt.Sprint("--warmup=", t.Steady-t.Begin),
		fmt.Sprint("--duration=", t.End-t.Steady), fmt.Sprint("--timeout=", timeout)}
	if !p.Bare {
		common = append(common, "--accord", accordFile)
	}
	taps := accord.Own().Names(wire.Tap)
	for _, name := range taps {
		_, link := site.SplitName(name)
		if p.senderOf(link) != p.Host {
			continue
		}
		rate, count := t.linkRate(link, len(taps)), 1
		if p.Pace > 0 {
			count = int(math.Ceil(rate * load.AnswerMean / p.Pace / streamsPerGenerator))
		}
		tap, _ := accord.Own().Node(name)
		for i := range count {
			own := []string{"--links", tap.Public, fmt.Sprint("--rate=", rate/float64(count)),
				fmt.Sprint("--seed=", n<<24|link<<8|i)}
			g := &generator{tap: name, Cmd: exec.CommandContext(ctx, p.Binary, slices.Concat(common, own, p.Load)...)}
			g.Env = append(os.Environ(), "SSL_CERT_FILE="+cluster.AuthorityFile(site.Dir(p.prepared("certificate"))))
			g.Stdout, g.Stderr = &g.out, os.Stderr
			if err := g.Start(); err != nil {
				return nil, err
			}
			generators = append(generators, g)
		}
	}
	return generators, nil
}

// measureAll keeps each trial to the timetable, even if the one before it is still waiting for answers.
func (p *part) measureAll(ctx context.Context) error {
	failures := make([]error, len(p.Trials)+1)
	var trials sync.WaitGroup
	for n := range p.Trials {
		trials.Go(func() { failures[n] = p.measure(ctx, n) })
	}
	if p.runs("office") && !p.Bare {
		failures[len(p.Trials)] = p.awaitVerdicts(ctx)
	}
	trials.Wait()
	p.await(ctx, p.End)
	return errors.Join(failures...)
}

// measure plays this host's part in trial n, and prints its record.
func (p *part) measure(ctx context.Context, n int) error {
	t := p.Trials[n]
	p.await(ctx, t.Begin-timeToConnect)
	m, err := p.manifest(ctx, t.Steady)
	if err != nil {
		return err
	}
	generators, err := p.startGenerators(ctx, n)
	if err != nil {
		return err
	}
	var host bench.Host
	if taps := p.hostsOf("tap"); p.runs("tap") && (slices.Index(taps, p.Host)+1)%max(len(taps)/floorSenders, 1) == 0 {
		for _, replica := range p.hostsOf("replica") {
			host.FloorServers = append(host.FloorServers, net.JoinHostPort(replica, fmt.Sprint(p.FloorPort)))
		}
	}

	p.await(ctx, t.Steady)
	before, errBefore := p.readCounters(m, generators)
	r := record{Trial: n, Results: map[string][]*load.Result{}}
	r.Conditions, err = host.Watch(ctx, time.Until(p.at(t.End)))
	after, errAfter := p.readCounters(m, generators)
	err = errors.Join(err, errBefore, errAfter)
	for node, counters := range after {
		for name, value := range counters {
			counters[name] = (value - before[node][name]) / (t.End - t.Steady).Seconds()
			if counters[name] == 0 {
				delete(counters, name)
			}
		}
	}
	r.Floor, r.Grown = r.Conditions.Floor, after

	for _, g := range generators {
		if p.Pace > 0 { // streams that are still open count with what they have waited so far
			_ = g.Process.Signal(os.Interrupt)
		}
	}
	for _, g := range generators {
		_ = g.Wait() // it fails if an answer was wrong, and its result then says so
		result, failure := load.Merged(&g.out)
		if failure == nil {
			r.Results[g.tap] = append(r.Results[g.tap], result)
		}
		err = errors.Join(err, failure)
	}
	return errors.Join(err, p.print(r))
}

// processorTime is the counter of a process's processor time, so its growth in a second is in cores.
const processorTime = "process_cpu_seconds_total"

// processTime returns the seconds of processor time that a process has had, or zero if it has gone.
func processTime(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

// readCounters returns the counters of the host and of each node. The processor time of the generators is that of a node
// named load, and the inference servers' is that of one named engine.
func (p *part) readCounters(m cluster.Manifest, generators []*generator) (map[string]map[string]float64, error) {
	usage, err := readUsage()
	if err != nil {
		return nil, err
	}
	counters := map[string]map[string]float64{"load": {}, "engine": {}, wholeHost: usage}
	for _, g := range generators {
		counters["load"][processorTime] += processTime(g.Process.Pid)
	}
	for _, pid := range p.Engines {
		counters["engine"][processorTime] += processTime(pid)
	}
	for _, node := range m.Nodes {
		response, err := (&http.Client{Timeout: 2 * time.Second}).Get(node.Monitor + "/metrics")
		if err != nil {
			return counters, fmt.Errorf("%s: %w: %s", node.Name, err, cluster.LogTail(node.Log, 1))
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return counters, err
		}
		counters[node.Name] = map[string]float64{}
		for line := range strings.Lines(string(text)) {
			series, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			name, _, _ := strings.Cut(series, "{")
			rises := slices.Contains([]string{"total", "sum", "count", "bucket"}, name[strings.LastIndexByte(name, '_')+1:])
			if rises && (strings.HasPrefix(name, "tapseal_") || name == processorTime) {
				counters[node.Name][strings.TrimPrefix(series, "tapseal_")], _ = strconv.ParseFloat(value, 64)
			}
		}
	}
	return counters, nil
}

// awaitVerdicts prints the epochs, once all that hold the session's answers are closed, or else as the session ends.
func (p *part) awaitVerdicts(ctx context.Context) error {
	// An epoch is published within moments of its seal. So the next one to appear after this wait was sealed after the load.
	p.await(ctx, p.Trials[len(p.Trials)-1].End+time.Second/2)
	var r record
	for {
		out, err := exec.CommandContext(ctx, p.Binary, "epochs", "--json", "--dir", p.folder).Output()
		if err != nil {
			return errors.Join(fmt.Errorf("tapseal epochs: %w", err), p.print(r))
		}
		r.Epochs = nil
		for line := range bytes.Lines(out) {
			var e bench.Epoch
			if err := json.Unmarshal(line, &e); err != nil {
				return err
			}
			r.Epochs = append(r.Epochs, e)
		}
		if r.LastEpoch == 0 {
			r.LastEpoch = len(r.Epochs) + 1
		}
		if r.closed() == r.LastEpoch || time.Until(p.at(p.End)) < time.Second {
			return p.print(r)
		}
		sleep.For(ctx, time.Second/2)
	}
}

// closed returns how many of the epochs up to LastEpoch have all their verdicts.
func (r *record) closed() (n int) {
	for _, e := range r.Epochs[:min(r.LastEpoch, len(r.Epochs))] {
		if e.State == "closed" {
			n++
		}
	}
	return n
}
