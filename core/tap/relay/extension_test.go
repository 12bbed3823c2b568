package relay

import (
	"slices"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestOnlyAMajoritysFreshSignedWordExtendsAnEpoch(t *testing.T) {
	c := nodetest.New(t, nil)
	replicas := c.Accord.Replicas()[:c.Accord.Majority()]
	type word struct {
		signer string
		epoch  uint64
		age    time.Duration
	}
	last := replicas[len(replicas)-1]
	for name, test := range map[string]struct {
		word     *word // of the last of a majority
		extended bool
	}{
		"sound":                  {&word{last, 5, 0}, true},
		"missing":                {nil, false},
		"another replica's":      {&word{replicas[0], 5, 0}, false},
		"of an epoch now sealed": {&word{last, 4, 0}, false},
		"stale":                  {&word{last, 5, time.Minute}, false},
	} {
		tap := New(c.Self("tap-0"))
		for _, replica := range replicas {
			w, awaited := &word{replica, 5, 0}, []string{"checker-2"}
			if replica == last {
				w, awaited = test.word, []string{"checker-2", "vault-0", "vault-0"}
			}
			said := reply{StandByReply: &pb.StandByReply{Progress: &pb.Progress{Published: 4}}, asked: time.Now()}
			if w != nil {
				e := &wire.Extension{Epoch: w.epoch, Awaited: awaited}
				c.Self(w.signer).Sign(e)
				said.Extension, said.asked = wire.Marshal(e), time.Now().Add(-w.age)
			}
			tap.learn(replica, said)
		}
		if awaited, ok := tap.Extended(); ok != test.extended || ok && !slices.Equal(awaited, []string{"office-0"}) {
			t.Errorf("%s: extended is %v, for %v", name, ok, awaited)
		}
	}
}
