package receipt

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file checks that a new answer's key is still in force: see [wire.Lease].

// ErrOutOfDate means that the replicas confirmed a new answer's key, but not within an hour of this machine's time. Either a clock is
// wrong, or the key has been replaced or withdrawn. An error that wraps it also wraps [ErrInvalid].
var ErrOutOfDate = errors.New("its key was not confirmed within an hour of the request")

var (
	errNoLeases  = errors.New("the answer has no header " + openai.LeaseHeader + ": look for a proxy that drops it, or a tap of an earlier release")
	errNotLeased = errors.New("no two replicas confirm that its key is in force")
)

// A true tap's leases are seldom older than two minutes. From suspectAfter on, a client asks the console whether the key has been
// replaced, and so need not give a thief the whole hour. It asks no more often than that, since its own clock may be fast.
const suspectAfter = wire.LeaseTerm / 6

// keyOf returns the key with which a verified release is signed.
func keyOf(a *wire.Accord, r *wire.Release) wire.Key {
	keys := a.KeysOf(r.Signer, wire.Tap)
	for _, key := range keys[1:] { // Most taps have had only one.
		if a.SignedWith(r, key) {
			return key
		}
	}
	return keys[0]
}

// checkLeases checks that a response's header has two replicas' leases of a tap's key, for a request that was sent at the given time.
// It returns how old the older of them was then, and whether any other lease has a key that the accord lacks.
func checkLeases(a *wire.Accord, header, tap string, key wire.Key, sent time.Time) (age time.Duration, unknown bool, _ error) {
	if header == "" {
		return 0, unknown, errNoLeases
	}
	var leases wire.Leases
	data, err := wire.ReceiptEncoding.DecodeString(header)
	if err != nil || canon.Decode(data, leases.Code) != nil {
		return 0, unknown, errors.New("the header " + openai.LeaseHeader + " is malformed")
	}
	var inDate int
	var others []time.Time
	for _, l := range leases {
		l.Tap, l.TapKey = tap, key
		if l.Verify(a) != nil {
			unknown = true
			continue
		}
		const lastDate = 1 << 37 // in the year 6325, so that a liar's date cannot overflow
		date := time.Unix(int64(min(l.Date, lastDate)), 0)
		if date.Sub(sent).Abs() >= wire.LeaseTerm {
			others = append(others, date)
			continue
		}
		if inDate < wire.Vouchers {
			inDate, age = inDate+1, max(age, sent.Sub(date))
		}
	}
	if inDate == wire.Vouchers {
		return age, unknown, nil
	}
	if inDate+len(others) < wire.Vouchers {
		return 0, unknown, errNotLeased
	}
	slices.SortFunc(others, time.Time.Compare)
	return 0, unknown, fmt.Errorf("%w: a replica confirmed it at %s, and this machine's clock said %s. If that clock is right, the key may be stolen, so tell the office",
		ErrOutOfDate, others[len(others)/2].UTC().Format(time.RFC3339), sent.UTC().Format(time.RFC3339))
}
