package bench

import (
	"bufio"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// Metrics has the sum of each of the taps', gateways' and replicas' metrics, over those nodes and all labels. A name lacks the
// prefix "tapseal_". Only a histogram's buckets keep their labels.
type Metrics map[string]float64

// mean returns the mean of a histogram of seconds.
func (m Metrics) mean(name string) time.Duration {
	return time.Duration(m[name+"_sum"] / max(m[name+"_count"], 1) * float64(time.Second))
}

// firstBound follows a histogram's name in those of its buckets.
const firstBound = `_bucket{le="`

// p99 returns the bound of the bucket that has a histogram's 99th percentile, in seconds.
func (m Metrics) p99(name string) float64 {
	least := math.Inf(1)
	for key, count := range m {
		if label, ok := strings.CutPrefix(key, name+firstBound); ok && count >= 0.99*m[name+"_count"] {
			if bound, err := strconv.ParseFloat(strings.TrimSuffix(label, `"}`), 64); err == nil {
				least = min(least, bound)
			}
		}
	}
	return least
}

// metricsUntil returns how much the metrics grow from now until the given time, or nil if a node does not give them.
func (c *Cluster) metricsUntil(ctx context.Context, end time.Time) Metrics {
	if c.Bare() {
		return nil
	}
	grown := Metrics{}
	if c.addMetrics(ctx, grown, -1) != nil {
		return nil
	}
	sleep.For(ctx, time.Until(end))
	if c.addMetrics(ctx, grown, 1) != nil {
		return nil
	}
	return grown
}

// addMetrics adds their present values to a sum, or subtracts them, by the sign.
func (c *Cluster) addMetrics(ctx context.Context, sum Metrics, sign float64) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // A caller may have paused a node.
	defer cancel()
	for _, n := range c.Nodes {
		if n.Role != "tap" && n.Role != "gateway" && n.Role != "replica" {
			continue
		}
		if err := sum.add(ctx, n.Monitor+"/metrics", sign); err != nil {
			return err
		}
	}
	return nil
}

func (m Metrics) add(ctx context.Context, url string, sign float64) error {
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(get)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		line, ours := strings.CutPrefix(lines.Text(), "tapseal_")
		if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); ours && err == nil {
			if end := strings.LastIndexByte(line, ' '); strings.Contains(line, firstBound) {
				m[line[:end]] += sign * value
			} else if end := strings.IndexAny(line, "{ "); end > 0 {
				m[line[:end]] += sign * value
			}
		}
	}
	return lines.Err()
}
