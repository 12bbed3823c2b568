// Package epochlog publishes the epoch log, which is the RFC 6962 tree of all epochs' roots. It makes the
// log's tiles and checkpoints (log.go), and has outside witnesses cosign the checkpoints (witness.go).
//
// Its files (leaves.go) only save time. The ledger keeps each epoch's cosigned root for ever, and whatever is missing
// is rebuilt from those, so an office that has lost its disk serves the same bytes as before.
package epochlog

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// ErrNotFound means that the log has no such tile or checkpoint, or does not have it yet.
var ErrNotFound = errors.New("the epoch log does not have that")

// A Log is the epoch log, as far as the office has read it. It only grows, and is safe for concurrent use.
//
// The office adds its own signatures to each checkpoint, and witnesses are told only [Log.Key]. A witness
// accepts a checkpoint with any one signature that it knows. If it knew the replicas' keys, one lying
// replica could send it a false checkpoint, and it would refuse the true log from then on.
type Log struct {
	self *node.Self

	extending sleep.Mutex
	size      atomic.Uint64
	leaves    *leaves
}

// New returns the log as far as self's data folder has it. self signs its checkpoints.
func New(self *node.Self) *Log {
	l := &Log{self: self, leaves: &leaves{disk: nodedisk.Of(self, "log"), domain: self.Accord().Domain("log-leaves")}}
	l.size.Store(l.leaves.last())
	return l
}

// Size returns the number of epochs in the log.
func (l *Log) Size() uint64 { return l.size.Load() }

// Damaged returns an epoch whose leaf could not be read, or 0. Giving it to [Log.Extend] mends that.
func (l *Log) Damaged() uint64 { return l.leaves.damaged.Load() }

// Extend adds those of the epochs that the log lacks. They must be consecutive, leave no gap after the log, and have had their cosignatures
// verified. If what the replicas cosigned for an epoch does not extend the log, Extend
// stops there and returns an error.
func (l *Log) Extend(epochs []*evidence.Summary) error {
	l.extending.Lock()
	defer l.extending.Unlock()
	for _, e := range epochs {
		if e.Epoch <= l.Size() {
			l.leaves.mend(e)
			continue
		}
		if e.Epoch != l.Size()+1 || !l.isExtendedBy(e.Earlier) {
			return fmt.Errorf("the replicas cosigned a log at epoch %d that does not extend the epochs before it", e.Epoch)
		}
		l.leaves.put(e)
		l.size.Store(e.Epoch)
	}
	return nil
}

// isExtendedBy reports whether a compact range is that of the log. It takes the replicas' word if the last leaf is
// damaged, as it would on an empty disk.
func (l *Log) isExtendedBy(earlier wire.CompactRange) bool {
	if len(earlier) == 0 || l.Size() == 0 {
		return uint64(len(earlier)) == l.Size()
	}
	root := earlier[0]
	for _, subtree := range earlier[1:] {
		root = wire.NodeHash(subtree, root)
	}
	last, err := l.leaves.get(l.Size())
	return err != nil || last.LogRoot() == root
}

// Tile returns a hash tile or an entry bundle, by its path in https://c2sp.org/tlog-tiles, such as
// "tile/0/001" or "tile/entries/002.p/7". Each entry is an epoch's root.
func (l *Log) Tile(path string) (data []byte, _ error) {
	tile, err := torchwood.ParseTilePath(path)
	if err != nil || torchwood.TilePath(tile) != path {
		return nil, ErrNotFound
	}
	// The first two conditions keep the arithmetic of the third from overflowing.
	size, level := int64(l.Size()), max(tile.L, 0)
	if level > 7 || uint64(tile.N) > uint64(size) || tile.N*torchwood.TileWidth+int64(tile.W) > size>>(level*torchwood.TileHeight) {
		return nil, ErrNotFound
	}
	if tile.L >= 0 {
		return tlog.ReadTileData(tile, l.leaves)
	}
	for i := range int64(tile.W) {
		e, err := l.leaves.get(uint64(tile.N*torchwood.TileWidth + i + 1))
		if err != nil {
			return nil, err
		}
		data, err = torchwood.AppendTileEntry(data, e.Root[:])
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// Checkpoint returns the log's checkpoint at the given size, signed by a majority of replicas and by the
// office.
func (l *Log) Checkpoint(size uint64) ([]byte, error) {
	if size < 1 || size > l.Size() {
		return nil, ErrNotFound
	}
	last, err := l.leaves.get(size)
	if err != nil {
		return nil, err
	}
	cosigned, err := last.Checkpoint(l.self.Accord())
	if err != nil {
		return nil, err
	}
	signers, err := l.signers()
	if err != nil {
		return nil, err
	}
	text, _ := splitNote(cosigned)
	signed, err := note.Sign(&note.Note{Text: text}, signers...)
	_, signature := splitNote(signed)
	return append(cosigned, signature...), err
}

// splitNote returns a signed note's text, with its last newline, and its signature lines.
func splitNote(signed []byte) (text, signatures string) {
	text, signatures, _ = strings.Cut(string(signed), "\n\n")
	return text + "\n", signatures
}

// Key returns the key that a witness needs in order to follow the log, in the format of package note. It has the name of the log's origin.
func (l *Log) Key() (string, error) { return l.verifierKey(l.keys()[0]) }

// keys returns the keys that sign checkpoints: the present one, the earlier ones, and the office's own, which earlier versions gave to witnesses.
//
// A witness's protocol cannot change a key, so the log must go on signing with each that it has ever given out. They derive from
// the draw keys, because the office's key file keeps those when they are replaced.
func (l *Log) keys() (keys []ed25519.PrivateKey) {
	for _, secret := range append([]wire.Key{l.self.Secrets.Draw}, l.self.Secrets.Retired...) {
		seed, _ := hkdf.Key(sha256.New, secret[:], nil, string(l.self.Accord().Domain("log-key")), ed25519.SeedSize) // Only a longer key can fail.
		keys = append(keys, ed25519.NewKeyFromSeed(seed))
	}
	return append(keys, l.self.Key)
}

func (l *Log) verifierKey(key ed25519.PrivateKey) (string, error) {
	return note.NewEd25519VerifierKey(l.self.Accord().Origin(), key.Public().(ed25519.PublicKey))
}

// signers returns a signer for each of the log's keys. Package note takes a private key only in its own text format.
func (l *Log) signers() (signers []note.Signer, _ error) {
	for _, key := range l.keys() {
		public, err := l.verifierKey(key)
		if err != nil {
			return nil, err
		}
		const ed25519Type = 1
		name, rest, _ := strings.Cut(public, "+")
		hash, _, _ := strings.Cut(rest, "+")
		secret := base64.StdEncoding.EncodeToString(append([]byte{ed25519Type}, key.Seed()...))
		signer, err := note.NewSigner(fmt.Sprintf("PRIVATE+KEY+%s+%s+%s", name, hash, secret))
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
	}
	return signers, nil
}

// consistencyProof proves that the log at the old size is a prefix of the log at the given size.
func (l *Log) consistencyProof(old, size uint64) (tlog.TreeProof, error) {
	if old == 0 {
		return nil, nil
	}
	return tlog.ProveTree(int64(size), int64(old), l.leaves)
}
