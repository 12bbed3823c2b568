package llama

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
)

// maxLost is the share of the server's throughput that the audit may take.
const maxLost = 0.10

func (t *turn) answers() []answer { return slices.Concat(t.saturated, slices.Concat(t.paced...)) }

// checkSameAnswers returns an error unless both sides did the same work, and nearly all of it to the end.
func (r round) checkSameAnswers() error {
	direct, audited := r.direct.answers(), r.audited.answers()
	incomplete := 0
	for i, d := range direct {
		if a := audited[i]; a.text != d.text || a.tokens != d.tokens {
			return fmt.Errorf("%w: the direct answer is %q and the audited one is %q; try \"tapseal engine check\"", bench.ErrUnsound, d.text, a.text)
		}
		if d.tokens == 0 {
			incomplete++
		}
	}
	if incomplete > 1+len(direct)/100 {
		return fmt.Errorf("%w: the server gave up on %d of %d answers", bench.ErrUnsound, incomplete, len(direct))
	}
	return nil
}

// add joins another turn's results to t's.
func (t *turn) add(other *turn) {
	t.saturated = append(t.saturated, other.saturated...)
	t.elapsed += other.elapsed
	t.engineCPU += other.engineCPU
	for i, answers := range other.paced {
		t.paced[i] = append(t.paced[i], answers...)
	}
	t.audit = bench.Audit{KeptUp: t.audit.KeptUp && other.audit.KeptUp, Verdicts: t.audit.Verdicts + other.audit.Verdicts}
}

// throughput returns the tokens a second at saturation, and a line that describes that run.
func (t *turn) throughput() (float64, string) {
	tokens := 0.0
	for _, a := range t.saturated {
		tokens += float64(a.tokens)
	}
	seconds := t.elapsed.Seconds()
	return tokens / seconds, fmt.Sprintf("%.0f tokens/s, %.2f requests/s, %.0f µs of engine CPU a token",
		tokens/seconds, float64(len(t.saturated))/seconds, 1e6*t.engineCPU.Seconds()/tokens)
}

// percentile returns the latencies that the given share of the answers stayed within.
func percentile(answers []answer, share float64) bench.P99 {
	of := func(latency func(answer) time.Duration) time.Duration {
		var all []time.Duration
		for _, a := range answers {
			all = append(all, latency(a))
		}
		slices.Sort(all)
		return all[int(math.Ceil(share*float64(len(all))))-1]
	}
	return bench.P99{
		FirstToken: of(func(a answer) time.Duration { return a.first }),
		Gap:        of(func(a answer) time.Duration { return a.gap }),
		Total:      of(func(a answer) time.Duration { return a.total }),
	}
}

// report writes the results of some rounds taken together, and whether they meet the targets.
func (m *measurement) report(title string, rounds ...round) {
	var direct, audited turn
	for _, t := range []*turn{&direct, &audited} {
		t.paced, t.audit.KeptUp = make([][]answer, len(m.Loads)), true
	}
	for _, r := range rounds {
		direct.add(r.direct)
		audited.add(r.audited)
	}
	outcome := map[bool]string{true: "met", false: "MISSED"}
	fmt.Fprintf(m.Log, "%s: %d answers, the same on both sides; %v\n", title, len(direct.answers()), audited.audit)

	directRate, directLine := direct.throughput()
	auditedRate, auditedLine := audited.throughput()
	lost := 1 - auditedRate/directRate
	fmt.Fprintf(m.Log, "  saturated: the audit takes %.1f%% (%s)\n    direct   %s\n    audited  %s\n", 100*lost, outcome[lost <= maxLost], directLine, auditedLine)

	for i, load := range m.Loads {
		d, a := direct.paced[i], audited.paced[i]
		added := percentile(a, 0.99).Over(percentile(d, 0.99))
		fmt.Fprintf(m.Log, "  %.0f%% load, %.1f requests/s, %d answers:\n", 100*load, load*m.capacity, len(d))
		fmt.Fprintf(m.Log, "    direct p99 %v\n    added p99  %v (%s)\n    added p50  %v\n",
			percentile(d, 0.99), added, outcome[added.Worst() <= bench.MaxAdded], percentile(a, 0.5).Over(percentile(d, 0.5)))
	}
}
