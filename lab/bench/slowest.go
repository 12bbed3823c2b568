package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/operator/requestlog"
)

// This file reads from the gateways' request logs where a trial's slowest requests spent their time.

// A timedRequest is one line of such a log.
type timedRequest struct {
	tap    string
	stages [requestlog.Stages]float64 // ms
	delay  float64                    // by which requests are ranked
}

// readRequests returns those that began in a trial's measured period. An older build logs none.
func (c *Cluster) readRequests(t *Trial) (requests []timedRequest) {
	for _, n := range c.Nodes {
		files, _ := filepath.Glob(filepath.Join(n.Data, "requests.log*")) // The pattern is sound.
		for _, file := range files {
			text, _ := os.ReadFile(file) // The figure "logged" shows what is missing.
			requests = appendRequests(requests, text, t.Start, t.Plan)
		}
	}
	return requests
}

func appendRequests(requests []timedRequest, log []byte, from time.Time, p Plan) []timedRequest {
	for text := range bytes.Lines(log) {
		var line requestlog.Line
		if json.Unmarshal(text, &line) != nil || line.Time.Before(from) || line.Time.Sub(from) >= p.Duration {
			continue
		}
		r := timedRequest{tap: line.Tap}
		for stage := range requestlog.Stages {
			r.stages[stage] = line.Ms[stage.String()]
			if stage.IsAudit() || p.Pace == 0 { // A paced answer's time says only how long it is.
				r.delay += r.stages[stage]
			}
		}
		requests = append(requests, r)
	}
	return requests
}

// addSlowest adds each stage's mean over all the requests and over the slowest 1%, its own p99, and the link that had most of those.
func addSlowest(f *Figures, requests []timedRequest) {
	if len(requests) == 0 {
		return
	}
	slices.SortFunc(requests, func(a, b timedRequest) int { return cmp.Compare(b.delay, a.delay) })
	slowest := requests[:1+(len(requests)-1)/100]
	for stage := range requestlog.Stages {
		times := make([]float64, len(requests))
		for i := range requests {
			times[i] = requests[i].stages[stage]
		}
		f.add("slowest", "in_"+stage.String(), "%s", fmt.Sprintf("%.1f/%.1f", mean(times), mean(times[:len(slowest)])))
		slices.Sort(times)
		f.add("stages' p99", stage.String()+"_p99", "%.1f", times[len(times)-len(slowest)])
	}
	byTap, worst := map[string]int{}, ""
	for _, r := range slowest {
		byTap[r.tap]++
		if byTap[r.tap] > byTap[worst] {
			worst = r.tap
		}
	}
	f.add("slowest", "slowest_at", "%s", fmt.Sprintf("%s:%d%%", worst, 100*byTap[worst]/len(slowest)))
	f.add("slowest", "logged", "%d", len(requests))
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}
