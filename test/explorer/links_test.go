package explorer

import (
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// With so many links, some taps are off duty for each draw, and a vault at rest follows only some.
func TestNoFaultAmongManyLinksBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		explore(t, seed, "--taps=11")
	})
}
