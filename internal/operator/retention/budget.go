package retention

import (
	"sync"
	"time"
)

// An allowance says how much text a gateway may store in addition for one purpose: one byte for so many that it
// retains, and so many bytes a second. At most burst can be saved up.
type allowance struct{ oneIn, rate, burst int64 }

var (
	// Clients choose how long and how large their exchanges are, and must not be able to multiply the vaults' load.
	forRenewals = allowance{oneIn: 4, rate: 256 << 10, burst: 32 << 20}
	// A whole prompt takes about 25 times the space of its recipe. If all that are late were stored again, that would
	// make more of them late. This much is about a twentieth of what agents' calls store anyway.
	forLateness = allowance{oneIn: 256, rate: 16 << 10, burst: 4 << 20}
)

// A budget keeps the account of one allowance. The zero value is ready to use.
type budget struct {
	mu      sync.Mutex
	balance int64
	at      time.Time // when the balance was last brought up to date
	text    int64     // how much the gateway had retained by then
}

// take reports whether so many bytes may be stored now, given how much text the gateway has retained since its start.
// It may go into debt, since an exchange cannot be divided.
func (b *budget) take(a allowance, size int, text int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	earned := int64(min(time.Since(b.at), time.Hour).Seconds()*float64(a.rate)) + (text-b.text)/a.oneIn
	b.balance, b.at, b.text = min(b.balance+earned, a.burst), time.Now(), text
	if b.balance < 0 {
		return false
	}
	b.balance -= int64(size)
	return true
}

// spend counts bytes that have been stored already.
func (b *budget) spend(size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance -= size
}
