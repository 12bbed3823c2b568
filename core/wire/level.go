package wire

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/build"
)

// This file has the accord's two levels. Package build says what they are for.

// withLevels returns the terms as files have them: with level always stated, and with tap_level only once it has risen.
func (t Terms) withLevels() Terms {
	t.Level = cmp.Or(t.Level, 1)
	if t.TapLevel == 1 {
		t.TapLevel = 0
	}
	return t
}

// checkRaised returns an error unless each of the levels of next is that of v, or one more.
func (v *Version) checkRaised(next *Version) error {
	by, tapBy := next.Level-v.Level, next.TapLevel-v.TapLevel
	if min(by, tapBy) < 0 || max(by, tapBy) > 1 {
		return fmt.Errorf("an amendment may only keep a level, or raise it by one: level is %d now, and tap_level is %d", v.Level, v.TapLevel)
	}
	return nil
}

// ErrLevel means that a build does not speak an accord's level.
var ErrLevel = errors.New("install a release that speaks it")

// CheckSpokenBy returns an error, which wraps [ErrLevel], unless a build can act in a role under these terms. A tap goes by the
// tap level alone, and every other role needs both.
func (v *Version) CheckSpokenBy(b build.Info, role Role) error {
	switch {
	case !b.TapLevels.Has(v.TapLevel):
		return fmt.Errorf("the accord has tap_level %d, and release %s speaks only %s: %w", v.TapLevel, b.Version, b.TapLevels, ErrLevel)
	case role != Tap && !b.Levels.Has(v.Level):
		return fmt.Errorf("the accord has level %d, and release %s speaks only %s: %w", v.Level, b.Version, b.Levels, ErrLevel)
	}
	return nil
}

// CheckReadBy is like [Version.CheckSpokenBy], but lets earlier levels pass. A build reads all that those have stored, and its
// copy of the accord may merely lack the amendments that raised them.
func (v *Version) CheckReadBy(b build.Info, role Role) error {
	raised := *v
	raised.Level, raised.TapLevel = max(v.Level, b.Levels[0]), max(v.TapLevel, b.TapLevels[0])
	return raised.CheckSpokenBy(b, role)
}
