package replica

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodedisk"
)

const revealedName = "revealed"

// A revealedFile keeps an [audit.Revealed] across restarts. It has a header that names the format's version and the accord,
// then the value, and then the SHA-256 of both. One goroutine owns it.
//
// Its reveals matter only if another replica erases or replaces those in the ledger. So a failure to read or write it stops nothing.
// It counts as a lost disk, which is safe unless another replica lies at the same time.
type revealedFile struct {
	self    *node.Self
	saved   []byte // what the file holds, as far as is known
	failing bool   // the last save failed
}

func (f *revealedFile) load() audit.Revealed {
	content, err := disk.Load(nodedisk.Of(f.self), revealedName)
	var data []byte
	if err == nil {
		data = content.Bytes
	}
	revealed, ok := decodeRevealed(f.self.Accord(), data)
	if !ok && disk.Classify(err) != disk.Absent {
		f.self.Log.Warn("the memory of past reveals is damaged; going by the ledger", "file", revealedName, "error", err)
	}
	f.saved = encodeRevealed(f.self.Accord(), revealed)
	return revealed
}

// save syncs the value to the disk, unless it is there already.
func (f *revealedFile) save(revealed audit.Revealed) {
	data := encodeRevealed(f.self.Accord(), revealed)
	if bytes.Equal(data, f.saved) {
		return
	}
	err := disk.Replace(nodedisk.Of(f.self), revealedName, data)
	if err == nil {
		f.saved = data
	} else if !f.failing {
		f.self.Log.Warn("cannot save the memory of past reveals; check the disk's room", "file", revealedName, "error", err)
	}
	f.failing = err != nil
}

func codeRevealed(r *audit.Revealed) func(*canon.Coder) {
	return func(c *canon.Coder) {
		c.U64(&r.Archived)
		c.U64(&r.Settled)
		codeSets(r.Later, c)
		codeSets(r.Missed, c)
		if r.Unfetched > 0 || c.More() {
			canon.I64(c, &r.Unfetched)
		}
	}
}

// codeSets encodes a set of challenges for each of some epochs, or decodes them into a map that must not be nil.
func codeSets(sets map[uint64][]byte, c *canon.Coder) {
	epochs := slices.Sorted(maps.Keys(sets))
	canon.List(c, &epochs, func(epoch *uint64, c *canon.Coder) {
		c.U64(epoch)
		set := sets[*epoch]
		c.Bytes(&set)
		if c.Reading() {
			sets[*epoch] = set
		}
	})
}

func encodeRevealed(a *audit.Accord, r audit.Revealed) []byte {
	data := canon.Append(a.Domain(revealedName), codeRevealed(&r))
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// decodeRevealed returns the zero value and false unless data is just what encodeRevealed made.
func decodeRevealed(a *audit.Accord, data []byte) (audit.Revealed, bool) {
	r := audit.Revealed{Later: map[uint64][]byte{}, Missed: map[uint64][]byte{}}
	body, _ := bytes.CutPrefix(data[:max(0, len(data)-sha256.Size)], a.Domain(revealedName))
	if canon.Decode(body, codeRevealed(&r)) != nil || !bytes.Equal(data, encodeRevealed(a, r)) {
		return audit.Revealed{}, false
	}
	return r, true
}
