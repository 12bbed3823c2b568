package cases

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

// A Note is one person's private remark on a case or a finding. It is never changed.
type Note struct {
	Finding      string    `json:"finding"` // the finding's ID, or "case/" and the case's name
	Time         time.Time `json:"time"`    // by the office's clock
	Author       string    `json:"author"`
	Verified     bool      `json:"verified"` // a proxy authenticated the author, who otherwise only typed a name
	Acknowledges bool      `json:"acknowledges"`
	Text         string    `json:"text"`

	// ID is the same each time that a form, or a program, sends this note. It may be empty.
	ID string `json:"id,omitempty"`

	// Ref names the stored note, for [Notebook.Delete].
	Ref wire.Hash `json:"ref"`
}

const maxID = 64

func (n *Note) tidy() error {
	err := tidy(&n.Author, &n.Text) // With its limits, a note always fits in [evidence.MaxNoteSize].
	if err == nil && n.Text == "" && !n.Acknowledges {
		return InvalidError("Write a note.")
	}
	if err == nil && len(n.ID) > maxID {
		return InvalidError(fmt.Sprintf("The id may have at most %d bytes.", maxID))
	}
	return err
}

// form returns a hash that is the same each time that the note is sent, or "" if it has no ID. A form's random ID salts it.
func (n Note) form() string {
	if n.ID == "" {
		return ""
	}
	fields := fmt.Appendf(nil, "%x %x %x %t %t %x", n.ID, n.Finding, n.Author, n.Verified, n.Acknowledges, n.Text)
	return wire.Hash(sha256.Sum256(fields)).String()
}

const (
	formatVersion = 3
	paddingStep   = 512 // so that a bare acknowledgement looks to a replica like a short remark
)

func (n *Note) code(c *canon.Coder) {
	text := func(s *string) {
		b := []byte(*s)
		c.Bytes(&b)
		*s = string(b)
	}
	version, nanoseconds := uint8(formatVersion), n.Time.UnixNano()
	c.U8(&version)
	c.Require(version == 2 || version == formatVersion, "a note of an unknown version")
	text(&n.Finding)
	canon.I64(c, &nanoseconds)
	n.Time = time.Unix(0, nanoseconds).UTC()
	text(&n.Author)
	c.Bool(&n.Verified)
	c.Bool(&n.Acknowledges)
	text(&n.Text)
	if version > 2 {
		text(&n.ID)
	}
}

// padded returns the encoding of a note that is followed by padding.
func padded(n *Note, padding []byte) func(*canon.Coder) {
	return func(c *canon.Coder) {
		n.code(c)
		c.Bytes(&padding)
	}
}

// ciphers returns the cipher for new notes, and then those of the office's earlier keys. They derive from the draw keys,
// because only the office has those, and its key file keeps the old ones when they are replaced.
func ciphers(self *node.Self) (all []cipher.AEAD) {
	shared := accord.SecretsAt(self.Secrets, self.Accord()).Draw // Every office has the one that the accord names.
	for _, secret := range append([]wire.Key{shared, self.Secrets.Draw}, self.Secrets.Retired...) {
		key := must(hkdf.Key(sha256.New, secret[:], nil, string(self.Accord().Domain("note-key")), 32))
		all = append(all, must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key)))))
	}
	return all
}

// must is for calls that fail only if a constant here, such as a key's length, is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// encrypt returns a note as the replicas store it.
func (b *Notebook) encrypt(n Note) *evidence.Note {
	over := len(canon.Encode(padded(&n, nil))) % paddingStep
	plaintext := canon.Encode(padded(&n, make([]byte, (paddingStep-over)%paddingStep)))
	stored := &evidence.Note{Ciphertext: b.ciphers[0].Seal(nil, nil, plaintext, nil)}
	b.self.Sign(stored)
	return stored
}

func (b *Notebook) decrypt(stored *evidence.Note) (n Note, _ error) {
	for _, aead := range b.ciphers {
		if plaintext, err := aead.Open(nil, nil, stored.Ciphertext, nil); err == nil {
			err := canon.Decode(plaintext, padded(&n, nil))
			return n, err
		}
	}
	return n, errors.New(`the office's key file lacks the key; new keys must be made with "tapseal keys new --replacing"`)
}
