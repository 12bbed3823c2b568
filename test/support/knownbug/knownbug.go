// Package knownbug marks a test as expected to fail, which Go has no way to say.
//
// Such a test runs like any other, and a failure of its set-up is a real failure. Only its last check, that the promise
// holds, returns an error instead of failing the test. The test hands that error to [Shows]:
//
//	knownbug.Shows(t, everyChallengeEnded(c), "still pending")
//
// docs/known-issues.md must name every test that uses this package. A test in test/docs checks that.
package knownbug

import (
	"strings"
	"testing"
)

// Shows fails the test unless broken is the known failure: an error whose text contains want. If broken is nil the bug
// has been fixed, and the test fails so that somebody removes the mark.
func Shows(t testing.TB, broken error, want string) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %q did not show. If it is fixed, make this an ordinary test, and take it out of docs/known-issues.md", want)
		return
	}
	MayShow(t, broken, want)
}

// MayShow is [Shows] for a bug that shows only some of the time: it also passes if broken is nil.
func MayShow(t testing.TB, broken error, want string) {
	t.Helper()
	switch {
	case want == "":
		t.Errorf("say which failure is expected")
	case broken == nil:
		t.Logf("the known bug %q did not show this time", want)
	case strings.Contains(broken.Error(), want):
		t.Logf("expected failure: %v", broken)
	default:
		t.Errorf("the known bug is %q, but this is another failure: %v", want, broken)
	}
}
