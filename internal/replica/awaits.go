package replica

import (
	"slices"
	"strings"
)

// awaits reports whether this replica is waiting for a node after a cold start, or for that node's witnesses.
// The name "" stands for any node.
func (g *guard) awaits(name string) bool {
	var awaited []string
	if state := g.local(); state.AwaitsReminders() {
		awaited = g.awaited(state)
	} else if state.AwaitsVaults() {
		awaited = g.awaitedVaults(state)
	}
	return name == "" && len(awaited) > 0 || slices.Contains(strings.Fields(strings.Join(awaited, " ")), name)
}
