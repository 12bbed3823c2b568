package gateway

import (
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// Arriving puts prompts together from their slices on one connection. The zero value is ready.
type Arriving struct {
	exchanges map[uint64]*link.Exchange
	bytes     int // the capacity of their prompts
}

// Awaits takes each new exchange, and reports whether its prompt is still to come.
func (a *Arriving) Awaits(x *link.Exchange) bool {
	if len(x.Prompt) > 0 {
		return false
	} else if a.exchanges == nil {
		a.exchanges = map[uint64]*link.Exchange{}
	}
	x.Prompt, a.exchanges[x.Number] = nil, x
	return true
}

var errSlice = errors.New("a slice does not fit any prompt that is awaited")

// Add takes a message's encoded slice, which may be empty. It returns the exchange that is now whole, or nil.
func (a *Arriving) Add(encoded []byte) (*link.Exchange, error) {
	var s link.Slice
	if len(encoded) == 0 {
		return nil, nil
	} else if err := canon.Decode(encoded, s.Code); err != nil {
		return nil, err
	}
	x, lacking := a.exchanges[s.Exchange], len(s.Text)+int(s.Rest)
	if x != nil && x.Prompt == nil && a.bytes+lacking <= link.MaxSliced(wire.MaxBody) {
		x.Prompt, a.bytes = make([]byte, 0, lacking), a.bytes+lacking
	}
	if x == nil || len(x.Prompt)+lacking != cap(x.Prompt) {
		return nil, errSlice
	}
	x.Prompt = append(x.Prompt, s.Text...)
	if s.Rest > 0 {
		return nil, nil
	}
	delete(a.exchanges, x.Number)
	x.Hashed, a.bytes = s.Hashed, a.bytes-len(x.Prompt)
	return x, nil
}
