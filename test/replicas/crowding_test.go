package replicas

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestOneClientsLargeOpeningsKeepNoOtherClientOut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=probe=1000h")
		c.Kill("replayer-1", "replayer-2") // as if their replays were slow
		c.leaveFree(reserve+6<<20, "replica")
		var broken error
		for i := 0; i < 40 && broken == nil; i++ {
			prompt := make([]byte, 256<<10)
			rand.Read(prompt)
			c.Post("tap-0", bubble.Request(hex.EncodeToString(prompt), 1, false))
			time.Sleep(time.Second / 2)
			if a := c.Post("tap-0", bubble.Request("Hello", 1, false)); !a.Whole() {
				broken = fmt.Errorf("a small request got status %d", a.Status)
				c.waitFull()
			}
		}
		c.must(broken)
		c.makeRoom("replica")
		c.WaitAnswer("tap-0", bubble.Request(strings.Repeat("a", 512<<10), 1, false))
	})
}

// No opening is stored until the epoch has ended, so the taps must count what they have taken.
func TestABurstOfLongPromptsIsServedAsFarAsItsOpeningsFit(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 2, smallDisks: true}, "--vaults=3", "--epoch=5s", "--samples=100", "--policy=probe=1000h")
		c.leaveFree(reserve*3/2+9<<20, "replica")
		time.Sleep(2 * time.Second)
		answers, served := make([]bubble.Answer, 32), 0
		long := func(i int) string { return fmt.Sprint(i, strings.Repeat("a", 1<<20-1000)) } // 1 MiB in an opening
		var clients sync.WaitGroup
		for i := range answers {
			clients.Go(func() { answers[i] = c.Post(c.Names("tap")[i%2], bubble.Request(long(i), 1, false)) })
		}
		clients.Wait()
		for _, a := range answers {
			if a.Whole() {
				served++
			} else if a.Status != http.StatusTooManyRequests {
				t.Errorf("a long prompt got status %d", a.Status)
			}
		}
		if served != 4 {
			t.Errorf("%d prompts of 1 MiB were served, with room for 9", served)
		}
		if a := c.Post("tap-0", bubble.Request(strings.Repeat("a", 40<<10), 1, false)); !a.Whole() {
			t.Errorf("a prompt of which any number would fit got status %d", a.Status)
		}
		c.WantClean()
		excused := 0 // Checkers excuse a refused probe only by this count.
		for _, e := range c.Epochs() {
			excused += int(e.Service.TurnedAway[wire.ByClient])
		}
		if excused != len(answers)-served {
			t.Errorf("%d refusals count as over a quota, of %d", excused, len(answers)-served)
		}
		c.WaitAnswer("tap-0", bubble.Request(long(0), 1, false))
	})
}

// A tap cannot know beforehand how long an answer will be.
func TestOneClientsLongAnswersKeepNoOtherClientOut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--vaults=3", "--policy=probe=1000h")
		c.Kill("replayer-1", "replayer-2")
		c.leaveFree(reserve+2<<20, "replica")
		var broken error
		for i := 0; i < 40 && broken == nil; i++ {
			c.Post("tap-0", bubble.Request(fmt.Sprint(i), 20_000, false))
			time.Sleep(time.Second / 2)
			if a := c.Post("tap-0", bubble.Request("Hello", 1, false)); !a.Whole() {
				broken = fmt.Errorf("a small request got status %d", a.Status)
			}
		}
		c.must(broken)
	})
}

// Neither a prompt nor an answer is long enough to be counted by itself.
func TestAClientIsChargedForItsAnswersOpenings(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--vaults=3", "--policy=probe=1000h")
		c.leaveFree(reserve+2<<20, "replica")
		time.Sleep(time.Second)
		long := bubble.Request(strings.Repeat("a", 30<<10), 4000, false)
		for i, key := range []string{"one", "one", "another"} {
			if a := c.PostAs(key, "tap-0", long); a.Whole() == (i == 1) {
				t.Errorf("request %d got status %d", i, a.Status)
			}
		}
		if a := c.PostAs("one", "tap-0", bubble.Request("Hello", 5, false)); !a.Whole() {
			t.Errorf("a request that cannot be long got status %d", a.Status)
		}
	})
}

func TestLongPromptsAreServedWhileNoOfficeDraws(t *testing.T) {
	longUnderRace(t)
	for name, size := range map[string]int{"ordinary": 200 << 10, "beyond that": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--vaults=3", "--epoch=2s", "--samples=5", "--policy=probe=1000h")
				c.leaveFree(reserve*3/2+8<<20, "replica")
				c.Kill("office")
				for i := range 30 {
					if a := c.Post("tap-0", bubble.Request(fmt.Sprint(i, strings.Repeat("a", size)), 1, false)); !a.Whole() {
						t.Fatalf("after %d epochs, a prompt got status %d", i, a.Status)
					}
					time.Sleep(2 * time.Second)
				}
				c.Restart("office")
				c.WantClean()
			})
		})
	}
}

// A prompt just over a power of two takes twice its size in an opening.
func TestAPromptIsChargedWithItsPadding(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--vaults=3", "--samples=100", "--policy=probe=1000h")
		c.leaveFree(reserve*3/2+3<<20, "replica")
		time.Sleep(2 * time.Second)
		if a := c.Post("tap-0", bubble.Request(strings.Repeat("a", 1<<20), 1, false)); a.Status != http.StatusTooManyRequests {
			t.Errorf("a prompt whose opening takes 2 MiB got status %d, with room for 1.5", a.Status)
		}
		if a := c.Post("tap-0", bubble.Request(strings.Repeat("a", 1<<20-1000), 1, false)); !a.Whole() {
			t.Errorf("a prompt whose opening takes 1 MiB got status %d", a.Status)
		}
	})
}
