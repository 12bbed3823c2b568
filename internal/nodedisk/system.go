package nodedisk

import "github.com/tapseal/tapseal/core/node"

// OnSystem reports whether a node runs on the operating system's machine, and not on a simulated one.
func OnSystem(self *node.Self) bool {
	m := self.Machine
	if pinned, ok := m.(*pinning); ok {
		m = pinned.Machine
	}
	_, ok := m.(node.System)
	return ok
}
