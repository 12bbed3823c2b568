package amendments

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// One name has two profiles, and only answers that claim the second are wrong.
func TestFailuresAreCountedUnderTheProfileThatAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, cheating := start(t, "--models=nano", "--taps=1", "--gateways=1", "--samples=20", "--policy=probe=1000h"), new(atomic.Bool)
		sound, blamed := model.Retrained(), model.Named("nano")
		answerWith(c, blamed, cheating)
		c.WaitSealed(c.Amend(c.Declare("nano", sound, blamed)))
		for prompt := range 30 {
			c.WaitAnswer("tap-0", bubble.Request(fmt.Sprint(prompt), 5, false))
		}
		c.Settle()
		cheating.Store(true)
		for range 20 {
			textOf(t, c, "nano")
		}
		cheating.Store(false)
		failed := uint64(c.Settle().Mismatch)
		first, second := sound.Declaration(), blamed.Declaration()
		for _, when := range []string{"at first", "from its cache"} {
			time.Sleep(10 * time.Second)
			var where struct{ Profiles []standing.Place }
			err := json.Unmarshal([]byte(c.Page("/api/v1/where?period=all")), &where)
			where.Profiles = slices.DeleteFunc(where.Profiles, func(p standing.Place) bool { return p.Name == "" }) // pending
			if err != nil || len(where.Profiles) < 2 {
				t.Fatalf("%s, the console lists %+v (%v)", when, where, err)
			}
			worst, next := where.Profiles[0], where.Profiles[1]
			if worst.Name != second.Digest().String() || failed == 0 || worst.Failed() != failed || !strings.Contains(worst.Label, "nano") {
				t.Errorf("%s, of %d failures, the worst profile is %+v", when, failed, worst)
			}
			if next.Name != first.Digest().String() || next.Failed() > 0 || next.Routine.Checked == 0 {
				t.Errorf("%s, the next is %+v", when, next)
			}
			if !strings.Contains(c.Page("/where"), worst.Label) || !strings.Contains(c.Page("/where.csv?by=profile"), worst.Name) {
				t.Errorf("%s, the page or the CSV lacks it", when)
			}
			c.Restart("office")
		}
	})
}
