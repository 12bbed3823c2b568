package openai

import (
	"math/bits"
	"sync"
)

// This file reuses the memory of prompts, which is nearly half of what a tap allocates for a chat, and nearly all for an agent's call.

const (
	stepBits      = 3 // each power of two has eight sizes of buffer
	smallestReuse = 1 << 10
	rarerFrom     = 64 << 10 // Few buffers of each larger size are free, so one that is half as large again will do.
	largestReuse  = 1 << 20
)

var promptMemory [21 << stepBits]sync.Pool // of *[]byte, by sizeClass

// sizeClass returns the index and the size of the largest buffer of at most n bytes, and the step to the next.
func sizeClass(n int) (class, size, step int) {
	power := bits.Len(uint(n)) - 1
	step = 1 << (power - stepBits)
	return power<<stepBits + n/step - 1<<stepBits, n / step * step, step
}

// newPromptMemory returns an empty buffer with room for n bytes.
func newPromptMemory(n int) []byte {
	if n < smallestReuse || n > largestReuse {
		return make([]byte, 0, n)
	}
	_, size, step := sizeClass(n - 1)
	class, size, _ := sizeClass(size + step)
	last := class
	if n > rarerFrom {
		last += 3
	}
	for ; class <= last; class++ {
		if b, ok := promptMemory[class].Get().(*[]byte); ok {
			return *b
		}
	}
	return make([]byte, 0, size)
}

// Reuse takes back the memory of a [Request]'s prompt. Nothing may refer to any of it afterwards.
func Reuse(prompt []byte) {
	if n := cap(prompt); n >= smallestReuse && n <= largestReuse {
		class, _, _ := sizeClass(n)
		promptMemory[class].Put(new(prompt[:0]))
	}
}

var requests = sync.Pool{New: func() any { return new(Request) }} // all of them zero

// Discard takes back q itself, though nothing that its fields refer to. Nobody may use q afterwards.
func (q *Request) Discard() {
	*q = Request{}
	requests.Put(q)
}
