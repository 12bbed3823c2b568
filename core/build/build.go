// Package build says which build a program is, and which levels it speaks.
//
// A level is one edition of everything that nodes send, sign and store. The accord names the level in force, and an amendment
// raises it. A build speaks its own level and the one before, and does only what the accord's level allows. So installing it
// changes nothing, and the build before can come back until the level is raised.
//
// What taps speak and clients verify has a level of its own, the tap level, since a sealed box or a user's package may go
// without an upgrade for months. CONTRIBUTING.md says how to make a change behind either.
package build

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Release is the version of this source. It is written here, and not taken from a Git tag, so that a clone, a
// shallow clone and a source archive all build the same bytes. CONTRIBUTING.md says when to change it.
const Release = "0.3.0"

// A Level is numbered from 1.
type Level int64

// Levels are those that a build speaks, oldest first. There are one or two.
type Levels []Level

// upTo returns the levels of a build whose own is the given one.
func upTo(own Level) Levels { return slices.Compact(Levels{max(own-1, 1), own}) }

// Has reports whether a level is among them.
func (l Levels) Has(level Level) bool { return slices.Contains(l, level) }

// String returns text such as "1,2".
func (l Levels) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]Level(l)), "[]"), " ", ",")
}

// An Info describes a build.
type Info struct {
	Version   string `json:"version"`
	Commit    string `json:"commit"`
	Levels    Levels `json:"levels"`
	TapLevels Levels `json:"tap_levels"`
}

// This is the running program's build. Package daemon fills in its commit, before main begins.
var This = Info{Release, "unknown", upTo(Newest), upTo(NewestTap)}

// String returns the form in which a node tells others its build. No later release may change it, except to add to its end.
func (i Info) String() string {
	return fmt.Sprintf("%s commit %s levels %s tap-levels %s", i.Version, i.Commit, i.Levels, i.TapLevels)
}

var infoPattern = regexp.MustCompile(`^([\w.+-]{1,40}) commit ([\w-]{1,64}) levels (\d{1,4}(?:,\d{1,4})?) tap-levels (\d{1,4}(?:,\d{1,4})?)(?: |$)`)

// Parse is the inverse of [Info.String]. For any other text it returns nil.
func Parse(text string) *Info {
	m := infoPattern.FindStringSubmatch(text)
	if m == nil {
		return nil
	}
	levels := func(list string) (l Levels) {
		for digits := range strings.SplitSeq(list, ",") {
			n, _ := strconv.Atoi(digits) // The pattern has checked them.
			l = append(l, Level(n))
		}
		return l
	}
	return &Info{m[1], m[2], levels(m[3]), levels(m[4])}
}
