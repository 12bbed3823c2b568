package cores

import (
	"testing"
	"time"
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
