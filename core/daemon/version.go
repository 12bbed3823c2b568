package daemon

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/tapseal/tapseal/core/build"
)

// Version describes this build of the named binary, in one line.
func Version(name string) string {
	b := build.This
	return fmt.Sprintf("%s %s %s %s/%s commit %s levels %s tap-levels %s",
		name, b.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH, b.Commit, b.Levels, b.TapLevels)
}

func init() { build.This.Commit = findCommit() }

// commit is set by deploy/build.sh, whose programs must not depend on whether Git is there.
var commit string

// findCommit returns the start of the commit's hash, with a mark if files were changed since, or "unknown".
func findCommit() string {
	hash, modified := strings.CutSuffix(commit, "-modified")
	if info, ok := debug.ReadBuildInfo(); ok && hash == "" {
		if parts := strings.Split(info.Main.Version, "-"); len(parts) == 3 { // "go install" gives a pseudo-version.
			hash = parts[2]
		}
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				hash = setting.Value
			}
			modified = modified || setting.Key == "vcs.modified" && setting.Value == "true"
		}
	}
	hash = cmp.Or(hash[:min(len(hash), 12)], "unknown")
	if modified {
		return hash + "-modified"
	}
	return hash
}
