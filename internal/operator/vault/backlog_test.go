package vault

import "testing"

func TestTheOldestEpochIsOpenedFirst(t *testing.T) {
	var b backlog
	for range openers - 1 {
		b.join(9)
	}
	opener := <-b.join(9)
	late, first, second := b.join(8), b.join(7), b.join(7)
	for i, p := range []place{first, second, late} {
		if len(p) > 0 {
			t.Fatalf("waiter %d went out of turn", i)
		}
		b.leave(opener)
		if len(p) == 0 || <-p != opener {
			t.Fatalf("waiter %d did not get the opener", i)
		}
	}
	b.leave(opener)
	if <-b.join(9) == opener {
		t.Fatal("an idle vault kept the plaintext that it had read")
	}
}
