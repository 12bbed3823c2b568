package cluster

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine"
)

func TestEveryReplayerGetsAnEngineThatNoOtherCheckerHas(t *testing.T) {
	for engines := wire.Checkers; engines <= 3*wire.Checkers; engines++ {
		var e Engines
		for i := range engines {
			e.Replay = append(e.Replay, engine.Address{Model: "m", URL: fmt.Sprint("http://engine-", i)})
		}
		owners, used := map[string]int{}, map[string]bool{}
		for replayer := range 3 * wire.Checkers {
			flags := e.flags(fmt.Sprint("replayer-", replayer))
			if len(flags) == 0 {
				t.Fatalf("replayer %d gets none of %d engines", replayer, engines)
			}
			used[flags[0]] = true // a replayer uses the first that works
			for _, flag := range flags {
				if owner, dealt := owners[flag]; dealt && owner != replayer%wire.Checkers {
					t.Errorf("two checkers have %s", flag)
				}
				owners[flag] = replayer % wire.Checkers
			}
		}
		if len(used) != engines {
			t.Errorf("%d of %d engines are used", len(used), engines)
		}
	}
}
