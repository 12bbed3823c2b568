package console

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

// Epoch 2 lacks votes of checker-2, but no two replicas have called it absent from that. Its absence from epoch 1 is real (P9).
func TestVotesThatWereCutOffAreNoAbsence(t *testing.T) {
	w := newWorld(3)
	w.epochs[0].Participation[2].Votes, w.epochs[1].Participation[2].Votes = 2990, 2000
	w.find(evidence.CheckerAbsent, "checker-2", 0, time.Minute)
	o := get[Overview](t, w.console(t, Options{}), "/overview")
	if c := o.Checkers[2]; c.Backlog != 0 || c.Behind || len(o.Attention) != 1 || o.Attention[0].Page != "/findings/checker-absent/checker-2/1" {
		t.Errorf("the checker is shown as %+v, with %+v", c, o.Attention)
	}
}
