// Package nodedisk gives a node's stores their folders. It is apart from package node so that the tap, which stores
// nothing, links no file layer.
package nodedisk

import (
	"path/filepath"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/disk"
)

// A Machine has a file system of its own. Any other [node.Machine] has the operating system's.
type Machine interface {
	node.Machine
	Folder(path string) disk.Disk
}

// Of returns a node's data folder or, given a name, a folder inside it. The folder may be missing.
func Of(self *node.Self, name ...string) disk.Disk {
	path := filepath.Join(self.Dir, filepath.Join(name...))
	if m, ok := self.Machine.(Machine); ok {
		return m.Folder(path)
	}
	return disk.Folder(path)
}
