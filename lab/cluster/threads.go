package cluster

import (
	"math"

	"github.com/tapseal/tapseal/internal/site"
)

// cpuWeight is the relative amount of CPU that each role uses under the reference load.
var cpuWeight = map[string]float64{"gateway": 20, "tap": 4, site.Replayer: 4, "replica": 2.5, "vault": 1.5, "checker": 1, "office": 1}

// overcommit lets a node that is busier than its peers use more than its share.
const overcommit = 3

// leastShare is the part of the machine that a node of these roles may use, however many peers it has. At a real
// model's pace, the busiest link's tap needs far more than its weight says. Vaults and replicas need little on average,
// but a draw can occupy three of their threads, and writes must not wait for those.
var leastShare = map[string]float64{"tap": 1.0 / 5, "vault": 1.0 / 7, "replica": 1.0 / 7}

// shareThreads returns a GOMAXPROCS for each of one machine's nodes.
//
// By default every Go process assumes that it has all the cores. Two dozen such processes wake a thread for
// nearly every message, and spend more time on that than on the messages.
func shareThreads(nodes []Node, cores int) []int {
	var total float64
	for _, n := range nodes {
		total += cpuWeight[n.Role]
	}
	threads := make([]int, len(nodes))
	for i, n := range nodes {
		share := max(overcommit*cpuWeight[n.Role]/total, leastShare[n.Role])
		threads[i] = min(cores, max(2, int(math.Round(share*float64(cores)))))
		if n.Role == "replica" { // Each verifies every vote, on half of its threads, so they limit the whole audit.
			threads[i] = max(threads[i], min(4, cores/3))
		}
	}
	return threads
}
