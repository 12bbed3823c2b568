package epochlog

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
)

// Check reads the leaves in a stopped office's data folder, which may have none, and returns how many there are.
func Check(dataDir string, a *wire.Accord) (count int, problems []error) {
	s := &leaves{disk: disk.Folder(filepath.Join(dataDir, "log")), domain: a.Domain("log-leaves")}
	names, err := s.disk.List()
	if err != nil && disk.Classify(err) != disk.Absent {
		return 0, []error{err}
	}
	for _, name := range names {
		first, err := strconv.ParseUint(strings.TrimSuffix(name, ".leaves"), 10, 64)
		if err == nil {
			n, damage := s.file(first).Check()
			if rest := s.file(first).Unlisted(); len(damage) == 0 && len(rest) > 0 && canon.Decode(rest, codeLeaf(new(evidence.Summary))) != nil {
				damage = append(damage, fmt.Errorf("%s no longer lists some of its roots", name))
			}
			count, problems = count+n, append(problems, damage...)
		}
	}
	return count, problems
}
