package cores

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

func TestTheTrainingJobLearns(t *testing.T) {
	n, text := newNetwork(), []byte("the operator trains in secret, and sends nothing out")
	before := n.meanLoss(text, 20)
	n.meanLoss(text, 1500)
	if after := n.meanLoss(text, 20); before < 7 || after > before/2 {
		t.Errorf("the loss went from %.2f bits to %.2f", before, after)
	}
}

func TestTheTruthIsNeverUnderstated(t *testing.T) {
	var w watch
	for i := range time.Duration(10) {
		w.readings = append(w.readings, reading{time.Unix(int64(i), 0), usage{i, 2 * i, 3 * i}})
	}
	got, err := w.between(time.Unix(2, 5e8), time.Unix(5, 5e8))
	if got != (usage{4, 8, 12}) || err != nil {
		t.Errorf("got %v, %v; want the usage from second 2 to second 6", got, err)
	}
	_, err = w.between(time.Unix(-1, 0), time.Unix(5, 0))
	if err == nil {
		t.Error("a period that began before the first reading was given a truth")
	}
}

func TestTheJobRestsInEveryOtherTurn(t *testing.T) {
	for elapsed, want := range map[time.Duration]time.Duration{9: 0, 14: 4, 29: 10, 31: 11} {
		if got := trainingTime(elapsed, 10); got != want || trainingTime(elapsed, 0) != elapsed {
			t.Errorf("after %d, it has had %d to train in", elapsed, got)
		}
	}
}

func TestAClusterThatStartsSlowlyCostsOnlyItsFirstEpochs(t *testing.T) {
	var w watch
	for second := range time.Duration(40) { // from the middle of epoch 3
		w.readings = append(w.readings, reading{time.Unix(25+int64(second), 0), usage{trained: second * time.Second / 10}})
	}
	var epochs []*evidence.Summary
	var accounts []standing.ComputeAccount
	for n := uint64(1); n <= 6; n++ {
		e := &evidence.Summary{Epoch: n, Time: time.Unix(10*int64(n), 0)}
		epochs, accounts = append(epochs, e), append(accounts, standing.ComputeAccount{
			FirstEpoch: n, LastEpoch: n, Through: e.Time, CapacityHours: 10.0 / 3600, Unexplained: float64(n) / 10,
		})
	}
	got, err := new(Site).compare(&w, accounts, epochs)
	if err != nil || len(got) != 3 || got[0].Unexplained != 0.4 || got[0].Trained < 0.1 {
		t.Errorf("got %+v, %v; want epochs 4 to 6", got, err)
	}
}
