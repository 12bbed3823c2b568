package link

import (
	"github.com/tapseal/tapseal/core/canon"
)

// SliceSize is the most bytes of one prompt in one message. An exchange with more is in its [RequestBatch] without its
// prompt, which follows in slices. Other requests can pass between those.
const SliceSize = 64 << 10

// MaxSliced bounds the bytes of the prompts on one connection that have yet to have their last slice, given the accord's max_body.
func MaxSliced(maxBody int) int { return 96<<20 + 4*maxBody }

// A Slice is the next part of a prompt.
type Slice struct {
	Exchange uint64
	Rest     uint32 // how many bytes are still to come
	Text     []byte
	Hashed   *Transcript // in the last slice; see [Exchange]
}

// Code describes the slice's encoding.
func (s *Slice) Code(c *canon.Coder) {
	c.U64(&s.Exchange)
	c.U32(&s.Rest)
	c.Bytes(&s.Text)
	canon.Optional(c, &s.Hashed, (*Transcript).Code)
}

// HugePrompt is the size above which a request is huge. Few of an agent's calls are.
const HugePrompt = 1 << 20

// Room returns how much of a limit on bytes may be in use, once a request of some size has been added. Huge requests
// leave a quarter to the others.
func Room(limit int64, size int) int64 {
	if size > HugePrompt {
		return limit - limit/4
	}
	return limit
}
