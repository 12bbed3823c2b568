package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/load"
)

// streamsPerGenerator is how many streams one "tapseal load" process, called a generator, is expected to have
// open. It keeps each well inside a common limit of 20,000 open files.
const streamsPerGenerator = 12_000

// ratePerGenerator is the most that one generator is asked to send. A single goroutine of it schedules every request.
const ratePerGenerator = 45_000

// A Plan is the load of one trial.
type Plan struct {
	Rate             float64   // with 0, nothing is sent
	Start            time.Time // default: as soon as the generators can have connected
	Warmup, Duration time.Duration
	Seed             uint64
	Pace             float64 // the pace that the cluster was started with
	Mix
	Flags     []string       // further flags for "tapseal load"
	Interrupt bool           // at the end, do not wait for the last answers: at a slow pace that takes a minute
	History   bool           // keep every audited exchange for [Cluster.CheckSealed], which doubles the generators' work
	Watch     map[int]string // further processes whose CPU to measure: a role for each pid
	Host      Host           // measures the conditions
	During    func()         // called when the warm-up ends, in its own goroutine
}

// A Mix says which shares of the requests are not chats. See [load.Config].
type Mix struct {
	Agents, Huge float64
	AgentPause   time.Duration
}

// flags returns the flags for "tapseal load". There are none for chats alone, which older generators can send too.
func (m Mix) flags() []string {
	if m.Agents+m.Huge == 0 {
		return nil
	}
	return []string{
		fmt.Sprint("--agents=", m.Agents), fmt.Sprint("--huge=", m.Huge), fmt.Sprint("--agent-pause=", m.AgentPause),
	}
}

// A Trial is what happened under a plan.
type Trial struct {
	*load.Result
	Plan     Plan                     `json:"-"`
	Ordinary *load.GroupResult        `json:"-"` // the chats, which its methods describe; but see [Trial.Of]
	CPU      map[string]time.Duration // by role, with "load" for the generators, after the warm-up
	Threads  map[string]Threads       // likewise
	Memory   map[string]int           // resident bytes by role, at the end of that period
	Host     Conditions               // over that period
	Stored   int64                    // bytes that the vaults gained in that period
	Samples  int64                    // those of them that are copies of drawn samples
	Written  int64                    // bytes that all nodes sent to their disks in that period
	Metrics  Metrics                  `json:"-"` // how much they grew in it; nil for a bare server, or if a node did not answer
}

// Run sends a plan's load. A wrong answer is an error.
func (c *Cluster) Run(ctx context.Context, p Plan) (_ *Trial, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	generators := p.generators()
	roles := map[int]string{}
	for _, n := range c.Nodes {
		roles[n.PID] = n.Role
	}
	for _, engine := range c.engines {
		roles[engine.PID()] = engineRole
	}
	maps.Copy(roles, p.Watch)
	start := cmp.Or(p.Start, time.Now().Add(timeToConnect(p.Rate)))
	var commands []*exec.Cmd
	outputs, complaints := make([]bytes.Buffer, generators), make([]bytes.Buffer, generators)
	for i := range generators {
		argv := c.loadCommand(p, start, i)
		cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
		cmd.Stdout, cmd.Stderr = &outputs[i], &complaints[i]
		if err := cmd.Start(); err != nil {
			return nil, err
		}
		commands, roles[cmd.Process.Pid] = append(commands, cmd), "load"
	}
	calm, err := c.disturb(p, start)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, calm()) }()

	sleep.For(ctx, time.Until(start.Add(p.Warmup)))
	before := usage(roles)
	if p.During != nil {
		go p.During()
	}
	end, stored := start.Add(p.Warmup+p.Duration), make(chan [2]int64, 1)
	go func() {
		all, samples := c.storedUntil(ctx, end)
		stored <- [2]int64{all, samples}
	}()
	metrics := make(chan Metrics, 1)
	go func() { metrics <- c.metricsUntil(ctx, end) }()
	conditions, hostErr := p.Host.Watch(ctx, time.Until(end))
	t := &Trial{Plan: p, CPU: map[string]time.Duration{}, Threads: map[string]Threads{}, Memory: map[string]int{}, Host: conditions}
	for pid, used := range usage(roles) {
		t.CPU[roles[pid]] += used.cpu - before[pid].cpu
		t.Threads[roles[pid]] = t.Threads[roles[pid]].with(before[pid], used)
		t.Memory[roles[pid]] += used.resident
		if roles[pid] != "load" {
			t.Written += used.written - before[pid].written
		}
	}

	if p.Interrupt {
		for _, cmd := range commands {
			_ = cmd.Process.Signal(os.Interrupt) // it may have ended already
		}
	}

	var results []io.Reader
	for i, cmd := range commands {
		// A generator also fails if answers were wrong, or if there were none. It then still prints its result, which says so.
		if err := cmd.Wait(); err != nil && outputs[i].Len() == 0 {
			return nil, fmt.Errorf("tapseal load: %w: %s", err, &complaints[i])
		}
		results = append(results, &outputs[i])
	}
	t.Result = &load.Result{Seconds: p.Duration.Seconds(), Groups: map[load.Group]*load.GroupResult{}}
	if generators > 0 {
		if t.Result, err = load.Merged(io.MultiReader(results...)); err != nil {
			return nil, err
		}
	}
	t.Metrics = <-metrics
	gained := <-stored
	t.Ordinary, t.Stored, t.Samples = t.Group(load.Ordinary), gained[0], gained[1]
	c.answered.Add(t.Counts().Answered)
	if t.Counts().Wrong > 0 {
		var report strings.Builder
		_ = t.Print(&report)
		return nil, fmt.Errorf("%w: answers were wrong\n%s", ErrUnsound, &report)
	}
	return t, hostErr
}

// generators returns how many generators share the plan's load.
func (p Plan) generators() int {
	n := p.Rate / ratePerGenerator
	if p.Pace > 0 {
		n = max(n, p.Rate*load.MeanAnswer(p.Agents+p.Huge)/p.Pace/streamsPerGenerator)
	}
	return int(math.Ceil(n))
}

// loadCommand returns the command of one of a plan's generators.
func (c *Cluster) loadCommand(p Plan, start time.Time, generator int) []string {
	seed := p.Seed<<8 + uint64(generator)
	argv := slices.Concat([]string{
		c.generator, "load", "--json", "--quiet", "--start", start.Format(time.RFC3339Nano),
		fmt.Sprint("--rate=", p.Rate/float64(p.generators())), fmt.Sprint("--seed=", seed),
		fmt.Sprint("--warmup=", p.Warmup), fmt.Sprint("--duration=", p.Duration),
		fmt.Sprint("--pace=", p.Pace), fmt.Sprint("--timeout=", timeout(p.Pace)),
	}, c.target, p.Mix.flags(), p.Flags)
	if p.History && !c.Bare() {
		argv = append(argv, fmt.Sprint("--history=", c.historyPrefix(), seed))
	}
	return c.loadCores.confine(argv...)
}

// timeToConnect returns how long the generators get to start, and to open their first connections. Those grow with the
// rate, and each needs a TLS handshake. A generator that is late sends everything overdue at once, and a cluster near
// its limit then takes the whole trial to catch up.
func timeToConnect(rate float64) time.Duration {
	return 500*time.Millisecond + time.Duration(rate)*50*time.Microsecond
}

// timeout returns how long a server may be silent. It is short, so that an overloaded trial ends soon, but
// it leaves time for a long unstreamed answer at the given pace.
func timeout(pace float64) time.Duration {
	if pace > 0 {
		return time.Duration(5+4000/pace) * time.Second
	}
	return 5 * time.Second
}

// Of returns the trial with another group in the place of Ordinary.
func (t *Trial) Of(g load.Group) *Trial {
	other := *t
	other.Ordinary = cmp.Or(t.Groups[g], new(load.GroupResult))
	return &other
}

// judged returns the groups to which the targets apply, if they sent anything.
func (t *Trial) judged() (groups []load.Group) {
	for _, g := range []load.Group{load.Ordinary, load.Agents, load.Huge} {
		if r := t.Of(g).Ordinary; r.Sent > 0 || r.FirstToken.At(100) > 0 { // interrupted streams do not count as sent
			groups = append(groups, g)
		}
	}
	return groups
}

// each joins a description of each judged group. It names the groups, unless there are only chats.
func (t *Trial) each(describe func(load.Group) string) string {
	if t.Plan.Agents+t.Plan.Huge == 0 {
		return describe(load.Ordinary)
	}
	var parts []string
	for _, g := range t.judged() {
		parts = append(parts, fmt.Sprintf("[%s: %s]", g, describe(g)))
	}
	return strings.Join(parts, " ")
}

// Storage describes what the vaults stored, for each byte of answers and of requests that were not sent before.
func (t *Trial) Storage() string {
	n := t.Bytes()
	fresh, repeated := float64(max(n.New+n.Answers, 1)), float64(n.Repeated)/float64(max(n.New+n.Repeated, 1))
	return fmt.Sprintf("stores %.2f for each new byte (%.1f%% repeated), %.2f of it for drawn samples",
		float64(t.Stored)/fresh, 100*repeated, float64(t.Samples)/fresh)
}

// Answered returns the share of ordinary requests that were answered.
func (t *Trial) Answered() float64 {
	return 1 - float64(t.Ordinary.Sent-t.Ordinary.Answered)/float64(max(t.Ordinary.Sent, 1))
}

// Rate returns the chats and agents' calls answered each second. For an interrupted trial, whose last answers
// were not awaited, it returns the rate that was offered.
func (t *Trial) Rate() float64 {
	if t.Plan.Interrupt {
		return t.Plan.Rate
	}
	var answered int64
	for _, g := range t.judged() {
		answered += t.Groups[g].Answered
	}
	return float64(answered) / t.Seconds
}

// P99 is the 99th percentile of three latencies: the time to the first token, the longest pause within a
// stream, and the time to the end of the answer.
type P99 struct{ FirstToken, Gap, Total time.Duration }

// P99 returns the latency of ordinary requests.
func (t *Trial) P99() P99 {
	return P99{t.Ordinary.FirstToken.At(99), t.Ordinary.Gap.At(99), t.Ordinary.Total.At(99)}
}

// Over returns what p adds to base.
func (p P99) Over(base P99) P99 {
	return P99{p.FirstToken - base.FirstToken, p.Gap - base.Gap, p.Total - base.Total}
}

// Worst returns the highest of the three.
func (p P99) Worst() time.Duration { return max(p.FirstToken, p.Gap, p.Total) }

func (p P99) String() string {
	return fmt.Sprintf("first token %.1f, gap %.1f, total %.1f ms", ms(p.FirstToken), ms(p.Gap), ms(p.Total))
}

func (t *Trial) String() string {
	text := fmt.Sprintf("%.0f/s, %s; %v", t.Plan.Rate, t.each(func(g load.Group) string {
		of, r := t.Of(g), t.Of(g).Ordinary
		return fmt.Sprintf("%d refused, %d failed; p50 %.1f; p99 %v, unsent %.1f",
			r.Refused, r.Failed, ms(of.Median()), of.P99(), ms(r.Unsent.At(99)))
	}), t.Host)
	if n := t.resent(); n > 0 {
		text += fmt.Sprintf("; %d sent again after a GOAWAY", n)
	}
	if t.Collections > 0 {
		text += fmt.Sprintf("; the generators collected garbage %d times", t.Collections)
	}
	return text
}

// Median returns the median time to an ordinary request's first token.
func (t *Trial) Median() time.Duration { return t.Ordinary.FirstToken.At(50) }

// Cores returns how many cores the servers kept busy. It leaves out the load generators and any outside engines.
func (t *Trial) Cores() (cores float64) {
	for role, used := range t.CPU {
		if role != "load" && role != engineRole {
			cores += used.Seconds() / t.Plan.Duration.Seconds()
		}
	}
	return cores
}

// Cost returns the microseconds of CPU that the given roles, or all of them, used for each answer.
// Answers that came after the measured period are left out, as is the CPU that made them.
func (t *Trial) Cost(roles ...string) (us float64) {
	for role, used := range t.CPU {
		if len(roles) == 0 || slices.Contains(roles, role) {
			us += 1e6 * used.Seconds() / float64(max(t.completed(), 1))
		}
	}
	return us
}

// completed returns how many answers ended in the measured period.
func (t *Trial) completed() (n int64) {
	for _, group := range t.Groups {
		n += group.Completed
	}
	return n
}

// resent returns how often requests were sent again.
func (t *Trial) resent() (n int64) {
	for _, group := range t.Groups {
		n += group.Resent
	}
	return n
}

// TokenCost is Cost for each token of an answer.
func (t *Trial) TokenCost(roles ...string) float64 { return t.Cost(roles...) / t.meanAnswer() }

// meanAnswer returns the mean tokens of an answer. An interrupted trial has seen the end of too few long answers, so
// it goes by the workload's mean.
func (t *Trial) meanAnswer() float64 {
	var tokens int64
	for _, group := range t.Groups {
		tokens += group.Tokens
	}
	if t.Plan.Interrupt || tokens == 0 {
		return load.MeanAnswer(t.Plan.Agents + t.Plan.Huge)
	}
	return float64(tokens) / float64(t.Counts().Answered)
}

// ServerCost is the Cost of every role but the load generators and any outside engines.
func (t *Trial) ServerCost() float64 { return t.Cost() - t.Cost("load", engineRole) }

// Costs describes how many cores each role kept busy. It leaves out roles that were all but idle.
func (t *Trial) Costs() string {
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(t.CPU)) {
		if cores := t.CPU[role].Seconds() / t.Plan.Duration.Seconds(); cores >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.1f", role, cores))
		}
	}
	return strings.Join(parts, ", ")
}
