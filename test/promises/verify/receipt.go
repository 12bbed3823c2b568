package verify

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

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

// A Receipt puts a piece at a leaf of a released frame.
type Receipt struct {
	Release
	Leaf uint32
	Salt Hash
	Ending
}

// Receipt checks that a receipt covers a canonical request and all the text received before it.
// The caller must compare its ending with what the response showed.
func (a *Accord) Receipt(receipt string, request, text []byte) (Receipt, error) {
	if strings.HasPrefix(receipt, "ts1.") {
		return Receipt{}, errors.New("a receipt of format version 1")
	}
	encoded, ok := strings.CutPrefix(receipt, "ts2.")
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !ok || err != nil || strings.ContainsAny(encoded, "\r\n") {
		return Receipt{}, errors.New("not a receipt")
	}
	r := &reader{data: data}
	release := Release{r.lane(), r.u64(), r.u32(), r.hash()}
	r.require(r.name() == release.Lane.Tap, "the release is signed by another than its lane's tap")
	message, signature := append(a.domain("release"), r.since(0)...), r.take(64)
	slot := &a.releases[release.Index%uint64(len(a.releases))]
	if known := slot.Load(); known == nil || *known != string(r.since(0)) {
		r.require(a.signs(anyEpoch, "tap", release.Lane.Tap, message, signature), "the release's signature is wrong")
		if r.err == nil {
			slot.Store(new(string(r.since(0))))
		}
	}
	leaf, path, salt, blinded, ending := r.u32(), r.path(), r.hash(), r.hash(), r.ending()
	r.end()
	r.require(release.Lane.Number > 0, "lanes are numbered from 1")
	r.require(leaf < release.Pieces, "the receipt is for no piece of its frame")
	committed := digest(a.textHash(salt, request, text, ending), blinded)
	r.require(includes(release.Root, uint64(release.Pieces)+1, uint64(leaf), committed, path), "the receipt is not for this request and response")
	return Receipt{release, leaf, salt, ending}, r.err
}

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
