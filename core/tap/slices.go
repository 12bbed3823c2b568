package tap

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
)

// slicing holds the prompts that a connection has yet to send in slices. Their exchanges are numbered and counted
// already, so the operator gets no byte of a prompt that will have no record.
//
// Each prompt has the turn at which it would end if it had the connection to itself. So a smaller one overtakes a
// larger, but only until as many bytes have been sent as the larger has.
type slicing struct {
	prompts []slicedPrompt // by turn
	bytes   int            // their whole size
	sent    int            // bytes so far
}

type slicedPrompt struct {
	link.Slice // all that is left of it
	size, turn int
}

// fits reports whether there is room for a prompt, given its [api.Call.Heavy] and the accord's max_body. One that needs no
// slices needs none.
func (q *slicing) fits(size, heavy, maxBody int) bool {
	limit := link.MaxSliced(maxBody)
	wanted := size + heavy*maxBody // with room for the largest prompt of a lighter client
	huge := wanted
	for i := 0; size > link.HugePrompt && i < len(q.prompts); i++ {
		if q.prompts[i].size > link.HugePrompt {
			huge += q.prompts[i].size
		}
	}
	return size <= link.SliceSize || q.bytes+wanted <= limit && int64(huge) <= link.Room(int64(limit), size)
}

// add queues a request's prompt, and returns the request without it.
func (q *slicing) add(request *link.Exchange, hashed link.Transcript) *link.Exchange {
	size := len(request.Prompt)
	p := slicedPrompt{link.Slice{Exchange: request.Number, Text: request.Prompt, Hashed: &hashed}, size, q.sent + size}
	at, _ := slices.BinarySearchFunc(q.prompts, p.turn+1, func(p slicedPrompt, turn int) int { return p.turn - turn })
	q.prompts, q.bytes = slices.Insert(q.prompts, at, p), q.bytes+size
	rest := *request
	rest.Prompt = nil
	return &rest
}

// next removes and returns the slice to send now. Its Text is empty if there is none.
func (q *slicing) next() link.Slice {
	if len(q.prompts) == 0 {
		return link.Slice{}
	}
	p := &q.prompts[0]
	s := p.Slice
	if parts := (len(s.Text) + link.SliceSize - 1) / link.SliceSize; parts > 1 {
		n := len(s.Text) / parts
		s, p.Text = link.Slice{Exchange: s.Exchange, Text: s.Text[:n], Rest: uint32(len(s.Text) - n)}, s.Text[n:]
	} else {
		q.bytes -= p.size
		q.prompts = slices.Delete(q.prompts, 0, 1)
	}
	q.sent += len(s.Text)
	return s
}
