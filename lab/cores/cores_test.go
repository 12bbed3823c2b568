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
		w.readings = append(w.readings, reading{time.Unix(int64(i), 0), i * time.Second, 2 * i * time.Second})
	}
	trained, served, err := w.between(time.Unix(2, 5e8), time.Unix(5, 5e8))
	if trained != 4*time.Second || served != 8*time.Second || err != nil {
		t.Errorf("got %v and %v, %v; want the time from second 2 to second 6", trained, served, err)
	}
	_, _, err = w.between(time.Unix(-1, 0), time.Unix(5, 0))
	if err == nil {
		t.Error("a period that began before the first reading was given a truth")
	}
}
