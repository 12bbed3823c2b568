package vault

import (
	"encoding/binary"

	"github.com/tapseal/tapseal/core/canon"
)

// settledFile is the state file that tells the next run what this one may have pruned, and how far it had got. The loss
// of it costs no data: the vault then frees files later, and is slower to call a block lost.
const settledFile = "settled"

// A settledNote is the start of that file.
type settledNote struct {
	epoch uint64 // the last settled one that the vault has applied; data format 3 has nothing else
	swept uint64 // for localStore.sweptEarlier
}

func (v *Vault) codeSettled(note *settledNote) func(*canon.Coder) {
	return func(c *canon.Coder) {
		c.U64(&note.epoch)
		c.U64(&note.swept)
		v.watermarks.codeOutlived(c)
	}
}

// saveSettled writes the file, if there is news. Pruning goes on after a failure, since the disk may be full.
func (v *Vault) saveSettled(swept uint64) {
	note := settledNote{max(v.settled.epoch, v.watermarks.settled.Load()), swept}
	if note != v.settled && v.self.Save(settledFile, canon.Encode(v.codeSettled(&note))) == nil {
		v.settled = note
	}
}

// loadSettled reads what an earlier run saved, if it can.
func (v *Vault) loadSettled() {
	b, _ := v.self.Load(settledFile) // Load reports damage itself.
	if len(b) == 8 {
		v.settled.epoch = binary.BigEndian.Uint64(b)
	} else if canon.Decode(b, v.codeSettled(&v.settled)) == nil {
		v.sweptEarlier.Store(v.settled.swept)
	}
}
