// Package kept names the files in which a checker keeps spare copies of openings. It is apart from the checker, so
// that tapseal fsck builds on every system.
package kept

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// Folder holds the files, within a checker's data folder.
const Folder = "openings"

// Pattern matches the files from the data folder, and not their drafts.
var Pattern = Folder + "/*-" + strings.Repeat("[0-9a-f]", 2*sha256.Size)

// Name returns the name of the file for a blob with the given hash. Names sort by epoch.
func Name(epoch uint64, hash []byte) string { return fmt.Sprintf("%010d-%x", epoch, hash) }

// IsIntact reports whether a file still has the hash that is in its name.
func IsIntact(name string, blob []byte) bool {
	return strings.HasSuffix(name, fmt.Sprintf("%x", sha256.Sum256(blob)))
}
