//go:build linux

package explorer

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestNoLossOfAnOfficeAmongOtherFaultsBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		flags := []string{fmt.Sprint("--offices=", 2+seed%5/4)}
		if seed%3 == 0 {
			flags = append(flags, holding(seed)...)
		}
		explore(t, seed, flags...)
	})
}

// loseOffice ends the last office for good, and has another put a new one in its place.
func (a *action) loseOffice() {
	offices := a.Names("office")
	lost, added := offices[len(offices)-1], a.newName("office")
	if !a.take(lost) {
		return
	}
	defer a.begin([]string{lost}, "lose %s", lost)()
	a.Wipe(lost)
	if !a.amend("replace "+lost+" by "+added, []string{lost, added}, a.Retire(lost), a.Add(added)) {
		a.Restart(lost)
	}
}
