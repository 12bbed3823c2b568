package replica

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// losses are the epochs of which no replica can give some evidence: an opening, the bundle or the certificates.
type losses struct {
	log    *slog.Logger
	epochs sync.Map // from an epoch to its loss
}

type loss struct {
	since    time.Time
	reported bool
}

// note has the vaults asked for their copies at once. But read errors may pass, so it reports them only once they
// have lasted.
func (l *losses) note(epoch uint64, what string, absence error) {
	noted, _ := l.epochs.LoadOrStore(epoch, loss{since: time.Now()})
	switch lost := noted.(loss); {
	case lost.reported:
		return
	case errors.Is(absence, lanes.ErrNoBlob):
		l.log.Error("evidence is lost", "reason", "no replica has "+what, "epoch", epoch)
	case time.Since(lost.since) >= unreadableFor:
		l.log.Error("evidence cannot be read", "reason", "disk errors keep every replica from giving "+what,
			"epoch", epoch)
	default:
		return
	}
	l.epochs.Store(epoch, loss{reported: true})
}

// has reports whether no replica could give some of an epoch's evidence, even if that has not been reported yet.
func (l *losses) has(epoch uint64) bool {
	_, lost := l.epochs.Load(epoch)
	return lost
}

// first returns the first such epoch after the given one, or 0.
func (l *losses) first(after uint64) (first uint64) {
	for key := range l.epochs.Range {
		if epoch := key.(uint64); epoch > after && (first == 0 || epoch < first) {
			first = epoch
		}
	}
	return first
}

// reported counts the epochs whose evidence is gone from every replica, or has stayed unreadable.
func (l *losses) reported() (n int) {
	for _, lost := range l.epochs.Range {
		if lost.(loss).reported {
			n++
		}
	}
	return n
}

// found notes that none of an epoch's evidence is missing now.
func (l *losses) found(epoch uint64) { l.epochs.Delete(epoch) }
