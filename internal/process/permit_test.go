package process

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestAnUpgradedVaultStillProvesWhatWasAudited(t *testing.T) {
	w := rulestest.New(t, 1)
	epoch := w.DrawnEpoch()
	permit := &wire.PrunePermit{Epoch: epoch}
	w.SignAs(permit, "tap-0")
	self := w.Cluster.Self("vault-0")
	withFiles(t, self, map[string]string{"settled-1": string(wire.Marshal(permit))})
	seal := &wire.Published{Seal: wire.Seal{Epoch: epoch, Rules: wire.Format4Rules}}
	if err := errors.Join(self.Save("seal", wire.Marshal(seal)), Migrate(self)); err != nil {
		t.Fatal(err)
	}
	kept := quorum.LoadMemory(self).Reminder()
	shown := &wire.Reminder{Permit: kept.Permit}
	if w.State().Contradiction(shown) == "" {
		t.Error("replicas that lack the epoch's reveals would go on")
	}
	w.RevealAll(epoch)
	if why := w.State().Contradiction(shown); why != "" {
		t.Errorf("replicas that have them would stop: %s", why)
	}

	kept.Seal.Seal.Rules = wire.CurrentRules
	if canon.Decode(canon.Encode(kept.Code), new(wire.Reminder).Code) == nil {
		t.Error("a tap's word counts for an epoch of this release")
	}
}
