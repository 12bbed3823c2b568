package recount

import (
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestAKeeperLooksOnlyAtWhatIsNewOrWasLeftOver(t *testing.T) {
	k, first := &Keeper{kept: map[any]bool{}, epochs: map[uint64]*evidence.Summary{}}, new(Reading)
	first.Epochs = []*evidence.Summary{{Epoch: 1}}
	first.Observed.Reports = []*evidence.ProbeReport{{Epoch: 1}, {Epoch: 2}}
	if n := len(k.news(first)); n != 2 {
		t.Fatalf("an epoch and its report make %d records", n)
	}
	clear(k.kept) // So whatever it looks up again, it also returns again.
	clear(k.epochs)
	next := *first
	next.Epochs = append(next.Epochs, &evidence.Summary{Epoch: 2})
	if n := len(k.news(&next)); n != 2 {
		t.Errorf("the next epoch and its report make %d records", n)
	}
}
