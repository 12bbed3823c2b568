package pairedsha

import (
	"encoding/binary"
	"sync"
)

// A Batch works on two hashes at a time. Each step of SHA-256 waits for the one before, so a processor with instructions
// for it can do a second hash in those gaps. Any other processor gets crypto/sha256.
//
// So a call may leave its work to the next. Until Flush, leave a long input as it is, read no sum, and use a state only
// through this batch. The zero value is ready, and must not be copied after use.
type Batch struct {
	jobs    [2]job
	waiting int // which of them may have work left
	unused  [32]byte
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch lends a batch to a caller that has nowhere to keep one, until Close.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Close is Flush for a batch from NewBatch, which must not be used again.
func (b *Batch) Close() {
	b.Flush()
	batches.Put(b)
}

// A job is whole blocks that have yet to go into a chaining value. At the end of a hash, that value is its sum.
type job struct {
	chain      *[32]byte
	next, rest []byte // next is empty only if the job is done
	room       [MaxCopied + 3*64]byte
}

// MaxCopied is the longest input that a Batch is done with when the call returns.
const MaxCopied = 384

// Write is [State.Write].
func (b *Batch) Write(s *State, input []byte) {
	if s.fits(input) {
		return
	} else if !paired {
		s.Write(input)
		return
	}
	j, length := b.jobFor(s), s.length()
	held := int(length % 64)
	whole := (held+len(input))&^63 - held
	copied := whole
	if whole > MaxCopied {
		copied = 64 - held
	}
	*(*[64]byte)(j.room[:]) = *s.buffer()
	j.chain, j.next, j.rest = s.chain(), append(j.room[:held], input[:copied]...), input[copied:whole]
	*s.buffer() = [64]byte{}
	copy(s.buffer()[:], input[whole:])
	binary.BigEndian.PutUint64(s[100:], length+uint64(len(input)))
	b.run()
}

// Sum is [State.Sum].
func (b *Batch) Sum(sum *[32]byte, s *State, last []byte) {
	if !paired || len(last) > MaxCopied {
		b.Flush()
		*sum = s.Sum(last)
		return
	}
	j, length := b.jobFor(s), s.length()
	*sum, *(*[64]byte)(j.room[:]) = *s.chain(), *s.buffer()
	end := int(length%64) + copy(j.room[length%64:], last)
	*(*[72]byte)(j.room[end:]) = [72]byte{0x80} // the padding of FIPS 180-4, 5.1.1
	j.chain, j.next, j.rest = sum, j.room[:(end+72)&^63], nil
	binary.BigEndian.PutUint64(j.next[len(j.next)-8:], 8*(length+uint64(len(last))))
	b.run()
}

// Hash is Sum for a whole input.
func (b *Batch) Hash(sum *[32]byte, input []byte) { b.Sum(sum, &empty, input) }

// jobFor returns the job that is free, once no other is changing s.
func (b *Batch) jobFor(s *State) *job {
	if b.jobs[b.waiting].chain == s.chain() {
		b.Flush()
	}
	return &b.jobs[1-b.waiting]
}

// run works on both jobs until one is done.
func (b *Batch) run() {
	x, y := &b.jobs[0], &b.jobs[1]
	for len(x.next) > 0 && len(y.next) > 0 {
		n := min(len(x.next), len(y.next), maxAtOnce)
		blocks(x.chain, y.chain, &x.next[0], &y.next[0], n)
		x.advance(n)
		y.advance(n)
	}
	b.waiting = min(len(y.next), 1)
}

// maxAtOnce keeps a call of blocks to about 50 µs, since the collector cannot interrupt assembly.
const maxAtOnce = 64 << 10

func (j *job) advance(n int) {
	j.next = j.next[n:]
	if len(j.next) == 0 {
		j.next, j.rest = j.rest, nil
	}
}

// Flush finishes all that the batch was given, and lets go of it.
func (b *Batch) Flush() {
	for j := &b.jobs[b.waiting]; len(j.next) > 0; {
		n := min(len(j.next), maxAtOnce)
		blocks(j.chain, &b.unused, &j.next[0], &j.next[0], n)
		j.advance(n)
	}
	for i := range b.jobs {
		b.jobs[i].chain, b.jobs[i].next, b.jobs[i].rest = nil, nil, nil
	}
}
