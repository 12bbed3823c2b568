package vault

import "testing"

func TestTheOldestEpochIsOpenedFirst(t *testing.T) {
	var q turnQueue
	for range openers {
		<-q.enqueue(9)
	}
	begun := func(turn ticket) bool {
		select {
		case <-turn:
			return true
		default:
			return false
		}
	}
	late, first, second := q.enqueue(8), q.enqueue(7), q.enqueue(7)
	for i, turn := range []ticket{first, second, late} {
		if begun(turn) {
			t.Fatalf("waiter %d went out of turn", i)
		}
		q.endTurn()
		if !begun(turn) {
			t.Fatalf("waiter %d did not get its turn", i)
		}
	}
}
