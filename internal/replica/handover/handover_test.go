package handover

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/disktest"
)

func TestHoldersCannotBeAvoidedAndAreFewEnoughToBeRunning(t *testing.T) {
	for n := 3; n <= 9; n++ {
		majority := n/2 + 1
		if rest := n - 1 - Holders(n); rest > n-majority {
			t.Errorf("of %d replicas, one could catch up from the %d that hold no token", n, rest)
		}
		if Holders(n) > majority-1 {
			t.Errorf("of %d replicas, a bare majority cannot witness the stop of one of its own", n)
		}
	}
}

func TestATokenIsRedeemedOnlyByTheNextRun(t *testing.T) {
	var k Keeper
	token := k.Issue(0, 1)
	if k.Issue(0, 1) != token {
		t.Error("a repeated request replaced the token")
	}
	if k.Redeem(1, 2, token) || k.Redeem(0, 2, token+2) || new(Keeper).Redeem(0, 2, token) {
		t.Error("redeemed for another replica, another token, or by a keeper that has restarted")
	}
	for range 2 {
		if !k.Redeem(0, 2, token) {
			t.Error("the next run was refused")
		}
	}
	for run := range uint64(3 * rememberedRuns) {
		if k.Issue(0, 1) == token { // a request that was held up in the network
			t.Fatal("the token was issued again")
		}
		if k.Redeem(0, 3+run, token) {
			t.Fatalf("run %d redeemed the token too", 3+run)
		}
	}
}

func TestARunThatWasReplacedGetsNoToken(t *testing.T) {
	var k Keeper
	k.hear(0, 1)
	k.hear(0, 2)
	if k.Issue(0, 1) != 0 || k.Issue(0, 2) == 0 {
		t.Error("only the latest run should get a token")
	}
}

func FuzzRead(f *testing.F) {
	digest := func() wire.Hash { return wire.Hash{1} }
	f.Add([]byte(`{"version":1,"digest":"` + digest().String() + `","tokens":{"2":7}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := disktest.New()
		d.Write(File, 0, data)
		note, err := Read(d, 3, digest)
		if err != nil && !errors.Is(err, ErrChanged) && !errors.Is(err, ErrNoNote) {
			t.Fatal(err)
		}
		if err == nil && (len(note.Tokens) != 1 || note.Digest != digest()) {
			t.Fatalf("accepted %+v", note)
		}
	})
}
