package vault

import "testing"

func TestTheOldestEpochIsOpenedFirst(t *testing.T) {
	var b openerQueue
	for range openers - 1 {
		b.enqueue(9)
	}
	opener := <-b.enqueue(9)
	late, first, second := b.enqueue(8), b.enqueue(7), b.enqueue(7)
	for i, p := range []ticket{first, second, late} {
		if len(p) > 0 {
			t.Fatalf("waiter %d went out of turn", i)
		}
		b.giveBack(opener)
		if len(p) == 0 || <-p != opener {
			t.Fatalf("waiter %d did not get the opener", i)
		}
	}
	b.giveBack(opener)
	if <-b.enqueue(9) == opener {
		t.Fatal("an idle vault kept the plaintext that it had read")
	}
}
