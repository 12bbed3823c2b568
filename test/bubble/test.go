package bubble

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/sim"
)

// Timeout is how long a test waits for something that must happen, on the fake clock.
const Timeout = 2 * time.Minute

// Test runs a test on a fake clock, in parallel with other tests. See [sim.Test].
func Test(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	sim.Test(t, test)
}

// Eventually waits until done returns true, and fails the test if that takes longer than [Timeout]. The
// failure's message is "gave up waiting for " followed by what.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	if !Within(Timeout, done) {
		t.Fatalf("gave up waiting for %s", what)
	}
}

// Within reports whether done returns true within a time.
func Within(limit time.Duration, done func() bool) bool {
	deadline := time.Now().Add(limit)
	for pause := 10 * time.Millisecond; !done(); pause = min(2*pause, 250*time.Millisecond) {
		if !time.Now().Before(deadline) {
			return false
		}
		time.Sleep(min(pause, time.Until(deadline)))
	}
	return true
}
