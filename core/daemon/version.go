package daemon

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// Release is the version of this source. It is written here, and not taken from a Git tag, so that a clone, a
// shallow clone and a source archive all build the same bytes. CONTRIBUTING.md says when to change it.
const Release = "0.1.0-dev"

// Version describes this build of the named binary, in one line. A plain "go build" in a Git checkout adds the
// commit. A reproducible build does not.
func Version(name string) string {
	line := fmt.Sprintf("%s %s %s %s/%s", name, Release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return line
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			line += " commit " + setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			line += " (modified)"
		}
	}
	return line
}
