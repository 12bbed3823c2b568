package verify

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"
)

// LeaseDates returns the date of each replica's lease of the key of a release, in a response's header.
func (a *Accord) LeaseDates(header string, release Signed) (dates []time.Time) {
	var key []byte
	for _, t := range a.since(anyEpoch) {
		if k := t.keys[node{release.tap, "tap"}]; key == nil && k != nil && ed25519.Verify(k, []byte(release.message), []byte(release.signature)) {
			key = k
		}
	}
	data, _ := base64.RawURLEncoding.Strict().DecodeString(header)
	r, last := &reader{data: data}, ""
	leased := slices.Concat(a.domain("lease"), []byte{byte(len(release.tap))}, []byte(release.tap), key)
	for range min(r.u32(), 6) {
		date := r.take(8)
		lease := voucher{r.name(), r.take(64)}
		if r.err == nil && lease.signer > last && a.vouches(lease, slices.Concat(leased, date)) {
			dates, last = append(dates, time.Unix(int64(binary.BigEndian.Uint64(date)), 0)), lease.signer
		}
	}
	return dates
}
