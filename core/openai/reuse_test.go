package openai

import "testing"

func TestReusedMemoryIsEmptyAndLargeEnoughAndWastesLittle(t *testing.T) {
	for n := 1; n < 2*largestReuse; n += 1 + n/100 {
		b := newPromptMemory(n)
		if len(b) > 0 || cap(b) < n || cap(b) > 2*n || n <= rarerFrom && cap(b) > n+n/4 {
			t.Fatalf("for %d bytes, got %d of %d", n, len(b), cap(b))
		}
		Reuse(append(b, 1))
		Reuse(make([]byte, n))
	}
}
