//go:build linux

package promises

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"sync"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file has what differs if the accord sets a release schedule. A receipt is then for a tick, and its index is masked.

// tapSeeds holds every signing key that the soak has seen a tap have, since an amendment may replace one.
type tapSeeds struct {
	mu    sync.Mutex
	byTap map[string][][]byte
}

// unmask returns the index of a masked release's record. Only a mask from the right key gives one that a lane could reach.
func (r *run) unmask(release verify.Release) (index uint64, ok bool) {
	s, tap := &r.tapSeeds, release.Lane.Tap
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seed := range s.byTap[tap] {
		if index := release.Unmasked(r.accord.Mask(seed, release.Lane)); index < 1<<32 {
			return index, true
		}
	}
	var keys struct{ Signing string }
	text, _ := os.ReadFile(filepath.Join(r.Dir, "keys", tap+".key"))
	_ = toml.Unmarshal(text, &keys) // with no key, the result says so
	seed, _ := hex.DecodeString(keys.Signing)
	if s.byTap == nil {
		s.byTap = map[string][][]byte{}
	}
	s.byTap[tap] = append(s.byTap[tap], seed)
	index = release.Unmasked(r.accord.Mask(seed, release.Lane))
	return index, index < 1<<32
}

// checkScheduled checks a sound receipt under a schedule, and unmasks its index. x has not yet taken note of the receipt.
func (r *run) checkScheduled(x *exchange, receipt *verify.Receipt) (ok bool) {
	masked := receipt.Masked()
	receipt.Index, ok = r.unmask(receipt.Release)
	if !masked || !ok {
		r.violate("schedule", "%v got a receipt whose index is not masked with its lane's mask", x)
		return false
	}
	// One more byte stands for the text that must have been waiting behind the release.
	released := x.got.Bytes[x.receipted:len(x.got.Bytes):len(x.got.Bytes)]
	if x.everyRelease && receipt.Finish == 0 && len(released) > 0 && r.accord.NextRelease(append(released, '.')) != len(released) {
		r.violate("schedule", "%v got a release of %d bytes", x, len(released))
	}
	r.count("receipts checked against the schedule", 1)
	return true
}

// releasedAtTick takes a sound receipt for a tick, with the bytes that came with it.
func (h *history) releasedAtTick(r verify.Receipt, bytes uint32) {
	defer h.lock()()
	l := h.lane(r.Lane)
	l.scheduled = true
	h.sawRelease(l, r.Release)
	l.unplaced[r.Index] += uint64(bytes)
	h.place(l, r.Index)
}

// overdrawn reports whether clients got more bytes of a lane than the draws hold, up to and including the part p. A tick's
// text may be in an earlier epoch than the tick, so under a schedule the sums run from the start of the lane.
func (l *lane) overdrawn(p *part) bool {
	if !l.scheduled {
		return p.released > p.To.Bytes-p.From.Bytes
	}
	var sum uint64
	for i := range l.parts {
		sum += l.parts[i].released
		if sum > l.parts[i].To.Bytes {
			return true
		}
	}
	return false
}
