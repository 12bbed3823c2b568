// Package metrictest reads a node's metrics as a scrape would.
package metrictest

import (
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/monitor"
)

// Value returns the series of the given full name, or false if it is not registered.
func Value(m *monitor.Metrics, name string) (float64, bool) {
	var page strings.Builder
	m.Write(&page)
	_, rest, _ := strings.Cut(page.String(), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil
}
