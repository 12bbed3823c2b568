package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tapseal/tapseal/lab/load"
)

// This file turns comparisons into the summary with which "tapseal bench" ends. docs/internals/performance.md explains
// each figure.

// A Figure is one result of a run. Its name is unique within the run.
type Figure struct {
	Topic       string // figures on one topic share a line of the summary
	Name, Value string
}

// outcome is the topic of the figures that say whether a run met the targets, and whether it counts.
const outcome = "outcome"

// Figures are the results of one run of one build or proxy.
type Figures []Figure

func (f *Figures) add(topic, name, format string, value any) {
	if yes, ok := value.(bool); ok {
		value = map[bool]string{true: "yes", false: "no"}[yes]
	}
	*f = append(*f, Figure{topic, name, fmt.Sprintf(format, value)})
}

// Value returns the value of a figure, or "" if there is none of that name.
func (f Figures) Value(name string) string {
	if i := slices.IndexFunc(f, func(figure Figure) bool { return figure.Name == name }); i >= 0 {
		return f[i].Value
	}
	return ""
}

// Figures returns what the comparison found.
func (c *Comparison) Figures() (f Figures) {
	t, idle := c.Audited, c.Audited.Plan.Rate == 0
	f.add(outcome, "rate", "%.0f", t.Plan.Rate)
	if !idle {
		var worst time.Duration
		for _, g := range t.judged() {
			worst = max(worst, c.of(g).Added().Worst())
		}
		f.add(outcome, "sustained", "%v", c.Sustained())
		f.add(outcome, "added_ms", "%.1f", ms(worst))
		f.add(outcome, "lost", "%d", t.Counts().Sent-t.Counts().Answered)
	}
	if n := t.resent(); n > 0 {
		f.add(outcome, "resent", "%d", n)
	}
	f.add(outcome, "added_cores", "%.2f", c.OwnCores())
	if _, outside := t.CPU[engineRole]; outside && c.Proxy == "" && !idle { // The bare server has the adapter's cost too.
		f.add(outcome, "all_cores", "%.2f", t.Cores())
		f.add(outcome, "gateway_us_token", "%.2f", t.TokenCost("gateway"))
		f.add("token", "engine_us_token", "%.2f", t.TokenCost(engineRole))
	}
	f.add(outcome, "stolen", "%.2f", c.stolen())
	f.add(outcome, "starved", "%v", c.stolen() > MaxStolen)
	if c.Proxy == "" {
		f.add(outcome, "matched", "%d", c.Audit.Verdicts)
	}
	if c.Sealed > 0 {
		f.add(outcome, "sealed", "%d", c.Sealed)
	}
	if c.Proxy == "" {
		t.addThreads(&f)
	}
	if idle {
		return f
	}
	if c.Proxy != "" {
		f.add(outcome, "us", "%.0f", t.Cost(c.Proxy))
		f.add(outcome, "us_token", "%.2f", t.TokenCost(c.Proxy))
		return f
	}
	for _, g := range t.judged() {
		c.of(g).addDelays(&f, g)
	}
	for _, role := range pathRoles {
		f.add("request", role+"_us", "%.0f", t.Cost(role))
		f.add("token", role+"_us_token", "%.2f", t.TokenCost(role))
	}
	f.add("request", "bare_us", "%.0f", c.Bare.ServerCost())
	f.add("token", "bare_us_token", "%.2f", c.Bare.ServerCost()/c.Bare.meanAnswer())
	if fresh := float64(t.Bytes().New + t.Bytes().Answers); fresh > 0 { // an older generator counts no bytes
		f.add("space", "stored", "%.2f", float64(t.Stored)/fresh)
		f.add("space", "stored_for_samples", "%.2f", float64(t.Samples)/fresh)
		if shards, ok := t.Metrics["retention_shard_bytes_total"]; ok { // which also holds if files are written over
			f.add("space", "shards", "%.2f", shards/fresh)
		}
	}
	f.add("space", "written_kb", "%.1f", float64(t.Written)/1e3/float64(max(t.completed(), 1)))
	f.add("space", "tap_mb", "%d", t.Memory["tap"]/1e6)
	f.add("space", "gateway_mb", "%d", t.Memory["gateway"]/1e6)
	if frames, ok := t.Metrics["tap_commit_seconds_count"]; ok {
		f.add("stages", "frames", "%.0f", frames/t.Plan.Duration.Seconds())
		t.addStages(&f)
	}
	t.addTail(&f)
	addSlowest(&f, c.requests)
	return f
}

// pathRoles are the roles that work on every request.
var pathRoles = []string{"tap", "gateway", "vault", "replica"}

// addDelays adds the latencies of a comparison of one group. Those of chats have no prefix.
func (c *Comparison) addDelays(f *Figures, g load.Group) {
	topic, prefix, added := string(g), string(g)+"_", c.Added()
	if g == load.Ordinary {
		prefix = ""
	}
	f.add(topic+" added", prefix+"added_first_p50", "%.1f", ms(c.Audited.Median()-c.Bare.Median()))
	f.add(topic+" added", prefix+"added_first_p99", "%.1f", ms(added.FirstToken))
	f.add(topic+" added", prefix+"added_gap_p99", "%.1f", ms(added.Gap))
	f.add(topic+" added", prefix+"added_whole_p99", "%.1f", ms(added.Total))
	first := c.Audited.Ordinary.FirstToken
	f.add(topic, prefix+"raw_first_p50", "%.1f", ms(first.At(50)))
	f.add(topic, prefix+"raw_first_p99", "%.1f", ms(first.At(99)))
	f.add(topic, prefix+"raw_first_max", "%.0f", ms(first.At(100)))
}

// printCosts writes a table of the processor time that each role used in some trials, which are keyed by their names.
func printCosts(w io.Writer, trials map[string]*Trial) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "side\trole\tcores\tµs a request\tµs a token")
	for _, side := range slices.Sorted(maps.Keys(trials)) {
		t := trials[side]
		for _, role := range slices.Sorted(maps.Keys(t.CPU)) {
			name := role
			if role == "tap" && side != "audited" { // A bare server runs with a tap's key.
				name = "server"
			}
			fmt.Fprintf(table, "%s\t%s\t%.2f\t%.0f\t%.2f\n",
				side, name, t.CPU[role].Seconds()/t.Plan.Duration.Seconds(), t.Cost(role), t.TokenCost(role))
		}
	}
	table.Flush()
}

// A Summary has every run of several subjects, such as two builds and a proxy. The zero value is empty.
type Summary struct {
	subjects []string // in the order of their first runs
	runs     map[string][]Figures
}

// Add adds a run. The subject is written as it is, so it should be like "build=./tapseal pace=0".
func (s *Summary) Add(subject string, run Figures) {
	if s.runs == nil {
		s.runs = map[string][]Figures{}
	}
	if s.runs[subject] == nil {
		s.subjects = append(s.subjects, subject)
	}
	s.runs[subject] = append(s.runs[subject], run)
}

// String has a line for each subject and topic, and the outcomes come last. Each figure has a value for every run, in
// order, or "-" where a run lacks it:
//
//	summary build=./tapseal pace=0 rate=20000,20000 sustained=yes,no added_ms=17.2,31.0
func (s *Summary) String() string {
	var details, outcomes strings.Builder
	for _, subject := range s.subjects {
		topics, lines := joinRuns(s.runs[subject])
		for _, topic := range topics {
			text := &details
			if topic == outcome {
				text = &outcomes
			}
			fmt.Fprintf(text, "summary %s%s\n", subject, lines[topic])
		}
	}
	return details.String() + outcomes.String()
}

// joinRuns returns the topics of some runs in order, and each topic's figures as text.
func joinRuns(runs []Figures) (topics []string, lines map[string]string) {
	lines, written := map[string]string{}, map[string]bool{}
	for _, figure := range slices.Concat(runs...) {
		if written[figure.Name] {
			continue
		}
		written[figure.Name] = true
		if lines[figure.Topic] == "" {
			topics = append(topics, figure.Topic)
		}
		var values []string
		for _, run := range runs {
			values = append(values, cmp.Or(run.Value(figure.Name), "-"))
		}
		lines[figure.Topic] += " " + figure.Name + "=" + strings.Join(values, ",")
	}
	return topics, lines
}
