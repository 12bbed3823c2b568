// Package drawn keeps a vault's copy of each exchange that it has revealed, until every sample of it has matched. The
// shards are pruned as soon as the reveals are in, so without it nobody could look into a mismatch.
//
// Until the verdict, a copy also has the opening as a tap encrypted it, in case every replica loses that. No reveal
// depends on these copies: a vault that cannot write one reveals all the same.
package drawn

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
)

// A Case is one exchange, with the challenges of one epoch that drew it.
type Case struct {
	Epoch      uint64
	Challenges []Challenge // never empty
	Exchange   link.Exchange
	Answer     link.Piece // as far as the challenges reach

	Posted [][]byte // its openings as taps encrypted them, until every challenge has a verdict
	Erased bool     // only the epoch, the challenges and erasedID are left

	erasedID ExchangeID
}

// An ExchangeID is the same for all cases of one exchange, and says nothing of its text. The zero value means unknown.
type ExchangeID [16]byte

// ID returns the identifier of the case's exchange. A stream that crosses a seal, or a follow-up, gives an exchange
// cases in several epochs.
func (k *Case) ID() ExchangeID {
	x := &k.Exchange
	if k.Erased || x.TextSalt == (wire.Salt{}) {
		return k.erasedID
	}
	sum := sha256.Sum256(slices.Concat([]byte("tapseal drawn exchange\x00"), x.TextSalt[:], x.MetaSalt[:]))
	return ExchangeID(sum[:])
}

// A Challenge is a challenge's index in its epoch, with its verdict if the vault has recorded one.
type Challenge struct {
	Index   uint32
	Verdict evidence.Reason
}

func (k *Case) code(c *canon.Coder) {
	c.U64(&k.Epoch)
	canon.List(c, &k.Challenges, func(ch *Challenge, c *canon.Coder) {
		c.U32(&ch.Index)
		canon.Enum(c, &ch.Verdict, evidence.LastReason)
	})
	c.Require(len(k.Challenges) > 0, "a case has no challenge")
	k.Exchange.Code(c)
	k.Answer.Code(c)
	server := []byte(k.Answer.Server)
	c.Bytes(&server)
	if c.Reading() {
		k.Answer.Server = string(server)
	}
	if !c.Reading() || c.More() { // Cases of data format 3 and earlier end here.
		canon.List(c, &k.Posted, func(blob *[]byte, c *canon.Coder) { c.Bytes(blob) })
		c.Bool(&k.Erased)
	}
	if k.Erased && (!c.Reading() || c.More()) { // Those of data format 4 end here.
		c.Fixed(k.erasedID[:])
	}
}

// Verdict returns the recorded verdict of one of the case's challenges.
func (k *Case) Verdict(index uint32) evidence.Reason {
	if i := slices.IndexFunc(k.Challenges, func(ch Challenge) bool { return ch.Index == index }); i >= 0 {
		return k.Challenges[i].Verdict
	}
	return evidence.Undecided
}

// newestKey returns the key that cases are encrypted with. During a rotation it is the one that will remain.
func newestKey(s config.Secrets) wire.Key { return cmp.Or(s.NextRetention, s.Retention) }

// cipherOf returns the cipher of cases under a retention key. Its label is also the version of their format.
func cipherOf(retention wire.Key) cipher.AEAD {
	key, _ := hkdf.Key(sha256.New, retention[:], nil, "tapseal drawn 1", 32) // None of these fails with a key of that size.
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// checksumSize is the length of the checksum that ends a case's file, for [Check], which has no key. Files of data formats 1 and 2 lack it.
const checksumSize = 4

// Encrypt returns the case's file.
func (k *Case) Encrypt(s config.Secrets) []byte {
	size := len(k.Exchange.Prompt) + len(k.Answer.Text) + len(k.Answer.Metadata) + 5*len(k.Challenges) + 4<<10 // It can be large, so it is made in place.
	for _, blob := range k.Posted {
		size += len(blob)
	}
	data := canon.Append(make([]byte, 0, size), k.code)
	file := cipherOf(newestKey(s)).Seal(data[:0], nil, data, nil)
	return binary.BigEndian.AppendUint32(file, disk.Checksum(0, file))
}

// hasChecksum reports whether a file ends with the checksum of the rest.
func hasChecksum(file []byte) bool {
	end := len(file) - checksumSize
	return end > 0 && disk.Checksum(0, file[:end]) == binary.BigEndian.Uint32(file[end:])
}

// ErrUndecryptable is the error of [Decrypt] for a file that no key opens.
var ErrUndecryptable = errors.New("it is damaged, or under a retention key that this key file lacks")

// Decrypt returns the case in a file, and which of the retention keys it is under.
func Decrypt(s config.Secrets, file []byte) (*Case, wire.Key, error) {
	for _, key := range accord.RetentionKeys(s) {
		for _, sealed := range [][]byte{file[:max(len(file)-checksumSize, 0)], file} {
			if data, err := cipherOf(key).Open(nil, nil, sealed, nil); err == nil {
				k := new(Case)
				return k, key, canon.Decode(data, k.code)
			}
		}
	}
	return nil, wire.Key{}, ErrUndecryptable
}
