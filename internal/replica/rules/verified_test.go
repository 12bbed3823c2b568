package rules_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A signature is spoiled in the store, which is the only way to see whether it is verified again.
func TestAnEndorserVerifiesExactlyThoseVotesOfABundleThatItLacks(t *testing.T) {
	w, epoch := pastItsTerm(t)
	voteProvisionally(w, epoch, evidence.Replayed, 0, 1, 2)
	must(t, w.EndChallenges(epoch))
	w.CertifyTimesheets()
	sound := w.State()
	for e := range sound.View.Range(wire.EpochPrefix(epoch)+"vote/", "") {
		var v evidence.Vote
		must(t, wire.Unmarshal(e.Value, &v))
		v.Signature[0]++
		w.Commit(kv.Txn{Put: []kv.Entry{{Key: e.Key, Value: wire.Marshal(&v)}}})
		break
	}
	proposal := w.ProposeArchive(epoch)
	if err := w.Check(w.State(), proposal); err != nil {
		t.Errorf("a saved vote is verified again: %v", err)
	}
	if w.Check(sound, proposal) == nil {
		t.Error("a forged vote passes for the saved one")
	}
}
