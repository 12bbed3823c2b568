package gateway

import (
	"errors"
	"math"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
)

// This file keeps a gateway within its memory. Half of what it may have is for open exchanges, and is shared out by the rule of
// package room. An exchange is charged when it is admitted, so none has to be cut for lack of memory.

const (
	// perExchange is for its goroutine, its connection and its answer so far.
	perExchange = 32 << 10
	// promptCopies are the prompt, the engine's request, and the shards on their way to the vaults.
	promptCopies = 4
)

var errNoMemory = errors.New("the gateway has no memory for the request")

// A memory is the account of that half. It is safe for concurrent use, and its zero value limits nothing.
type memory struct {
	size int64

	mu     sync.Mutex
	shares room.Shares
}

// A charge is what one exchange holds of a memory.
type charge struct {
	client room.Client
	bytes  int64
}

// take charges a client for a request, or reports that it does not fit. An answer that another gateway has begun may have whatever
// is free.
func (m *memory) take(client room.Client, x *link.Exchange) (_ charge, ok bool) {
	if m.size == 0 || x.Idle() {
		return charge{}, true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes, free := perExchange+promptCopies*int64(len(x.Prompt)), m.size-m.shares.Total()
	if bytes > free || !x.Admitted && !m.shares.Fits(client, bytes, free, math.MaxInt64) {
		return charge{}, false
	}
	m.shares.Add(client, bytes)
	return charge{client, bytes}, true
}

func (m *memory) giveBack(c charge) {
	if c.bytes > 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.shares.Add(c.client, -c.bytes)
	}
}

// fullness returns the part that is charged.
func (m *memory) fullness() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return float64(m.shares.Total()) / float64(max(m.size, 1))
}
