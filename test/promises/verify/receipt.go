package verify

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

// A Lane is one shift of one tap.
type Lane struct {
	Tap    string
	Number uint64
}

func (l Lane) String() string { return fmt.Sprint(l.Tap, "/", l.Number) }
func (r *reader) lane() Lane  { return Lane{r.name(), r.u64()} }

// A Release is a tap's word that a record of its lane is a frame, and is on a majority.
type Release struct {
	Lane   Lane
	Index  uint64
	Pieces uint32
	Root   Hash
}

// Nonce returns the nonce that the release's record must have.
func (r Release) Nonce() [16]byte {
	lane := slices.Concat([]byte{byte(len(r.Lane.Tap))}, []byte(r.Lane.Tap), u64(r.Lane.Number))
	h := sum(tag("nonce"), lane, binary.BigEndian.AppendUint32(nil, r.Pieces), r.Root[:])
	return [16]byte(h[:])
}

// A Receipt puts a response so far in a released record.
type Receipt struct {
	Release
	Salt Hash
	Ending
	Signed Signed
}

// Signed is a release as its tap signed it.
type Signed struct{ tap, message, signature string }

// KeyIsReplaced reports whether a release is signed with another key than its tap has in the latest terms.
func (a *Accord) KeyIsReplaced(s Signed) bool {
	return !a.signs(math.MaxUint64, "tap", s.tap, []byte(s.message), []byte(s.signature))
}

// Receipt checks that a receipt covers a request, and all of the response before it but its comments.
// The caller must compare its ending with what the response showed.
func (a *Accord) Receipt(receipt, endpoint string, request, response []byte) (Receipt, error) {
	if strings.HasPrefix(receipt, "ts1.") {
		return Receipt{}, errors.New("a receipt of format version 1")
	}
	if len(receipt) > 3 && receipt[:2] == "ts" && '3' <= receipt[2] && receipt[2] <= '9' && receipt[3] == '.' {
		return Receipt{}, errors.New("a receipt of a later format")
	}
	encoded, ok := strings.CutPrefix(receipt, "ts2.")
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !ok || err != nil || strings.ContainsAny(encoded, "\r\n") {
		return Receipt{}, errors.New("not a receipt")
	}
	data, ok = bytes.CutPrefix(data, []byte{0})
	r := &reader{data: data}
	r.require(ok, "a legacy receipt")
	lane := r.lane()
	vouched := append(a.domain("voucher"), r.since(0)...)
	release := Release{lane, r.u64(), r.u32(), r.hash()}
	tagged := release.Pieces >= 1<<31
	if tagged {
		release.Pieces, vouched = release.Pieces-1<<31, append(vouched, r.take(16)...)
	}
	r.require(r.name() == release.Lane.Tap, "the release is signed by another than its lane's tap")
	message, signature := append(a.domain("release"), r.since(0)...), r.take(64)
	var vouchers []voucher
	if tagged {
		n := r.u32()
		r.require(n == 0 || n == 2, "a receipt has two vouchers or none")
		if n == 2 {
			vouchers = []voucher{{r.name(), r.take(64)}, {r.name(), r.take(64)}}
			r.require(vouchers[0].signer < vouchers[1].signer, "the vouchers are out of order")
		}
	}
	slot := &a.releases[release.Index%uint64(len(a.releases))]
	if known := slot.Load(); known == nil || *known != string(r.since(0)) {
		r.require(a.signs(anyEpoch, "tap", release.Lane.Tap, message, signature), "the release's signature is wrong")
		for _, v := range vouchers {
			r.require(r.err == nil && a.vouches(v, vouched), "a voucher's signature is wrong")
		}
		if r.err == nil {
			slot.Store(new(string(r.since(0))))
		}
	}
	leaf, path, atPreamble := r.u32(), r.path(), len(r.since(0))
	salt, named := r.hash(), r.name()
	r.take(16 * int(min(r.u32(), 1<<10)))
	preamble, atCoverage := sum(a.domain("receipt"), r.since(atPreamble)), len(r.since(0))
	_, ending := r.hash(), r.ending()
	if ending.Finish != 0 {
		r.hash() // of the closing
	}
	length := r.u64()
	r.end()
	r.require(!tagged || vouchers != nil || ending == Ending{}, "the last receipt has no vouchers")
	r.require(release.Lane.Number > 0, "lanes are numbered from 1")
	r.require(leaf < release.Pieces, "the receipt is for no piece of its frame")
	request = bytes.Trim(request, " \t\r\n")
	committed := sum([]byte{0}, tag("sent"), u64(uint64(len(request))), request, response, preamble[:],
		r.since(atCoverage))
	r.require(includes(release.Root, uint64(release.Pieces), uint64(leaf), committed, path) &&
		length == uint64(len(response)) && named == endpoint, "the receipt is not for this request and response")
	return Receipt{release, salt, ending, Signed{lane.Tap, string(message), string(signature)}}, r.err
}

type voucher struct {
	signer    string
	signature []byte
}

// goodVouchers has each message and signature that has been verified, since a lane's come with all its answers.
var goodVouchers sync.Map

func (a *Accord) vouches(v voucher, body []byte) bool {
	message := slices.Concat(body, []byte{byte(len(v.signer))}, []byte(v.signer))
	key := string(message) + string(v.signature)
	if _, known := goodVouchers.Load(key); !known && !a.signs(anyEpoch, "replica", v.signer, message, v.signature) {
		return false
	}
	goodVouchers.Store(key, nil)
	return true
}

// HasPieces reports whether a frame's record may be of so many pieces.
func (r Record) HasPieces(n uint64) bool { return r.Number == n || r.Masked() && r.Number == max(n, 8) }

// hasSize reports whether an exchange's record may be of an answer of n bytes. A masked one has a power of two, which
// is largest if each byte came in a frame of its own.
func (r Record) hasSize(n uint32) bool {
	if !r.Masked() || n == 0 {
		return r.Size == Pad(n)
	}
	return r.Size&(r.Size-1) == 0 && Pad(n) <= r.Size && uint64(r.Size) < 2*uint64(Pad(1))*uint64(n)
}

// Masked reports whether a record's numbers are hidden.
func (r Record) Masked() bool { return r.Frame >= 1<<63 }

func (a *Accord) textHash(salt Hash, request, text []byte, e Ending) Hash {
	h := sha256.New()
	for _, part := range [][]byte{a.domain("text"), salt[:], request, text, e.end()} {
		h.Write(part)
	}
	return Hash(h.Sum(nil))
}

func includes(root Hash, size, index uint64, leaf Hash, path [][]byte) bool {
	return proof.VerifyInclusion(rfc6962.DefaultHasher, index, size, leaf[:], path, root[:]) == nil
}
