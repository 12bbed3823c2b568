package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file has the task by which each replica checks a seal and cosigns it. A majority's cosignatures publish the seal.
// rules/cosign.go says what is checked, and why.

// cosign returns the task that cosigns the next seal, or waits for one.
//
// Saving the seal's root in cosignedFile is the commit point. A crash before it leaves nothing. After it, the
// replica can only sign the same seal again.
func (r *replica) cosign() task {
	return func(ctx context.Context, state rules.State) error {
		r.epochAge(state) // This task wakes as soon as a seal arrives, so it is the one to note when the new epoch began.
		select {
		// After a start, the office first gets a chance to show that the ledger is an old copy (see loss.go).
		case <-r.mayCosign:
		case <-state.View.Changed():
			return nil
		case <-ctx.Done():
			return nil
		}
		last, err := r.lastCosigned()
		if err != nil {
			return err
		}
		seal, refusal := state.NextToCosign(r.self.Name, last)
		r.refusal.Store(&refusal)
		switch {
		case refusal != nil:
			return errors.Join(refusal, r.saveExhibit(state.FalseSealExhibit(seal)))
		case seal == nil:
			r.await(ctx, state, func(later rules.State) bool { return later.LastSealed() != state.LastSealed() })
			return nil
		}
		if err := r.holdRecords(ctx, seal, state.Seal(seal.Epoch-1)); err != nil {
			return fmt.Errorf("the records of epoch %d: %w", seal.Epoch, err)
		}
		// Memory changes first, because a save that fails may still have reached the disk.
		last = last.After(seal)
		r.cosigned.Store(&last)
		if err := saveCosigned(r.self, last); err != nil {
			return err
		}
		failpoint.At("cosign")
		return r.commit(ctx, state.Cosign(seal))
	}
}

// lastCosigned returns the last seal that this replica cosigned, and reads cosignedFile if that has not been done.
func (r *replica) lastCosigned() (rules.Cosigned, error) {
	if r.cosigned.Load() == nil {
		loaded, err := loadCosigned(r.self)
		if err != nil {
			return loaded, err
		}
		r.cosigned.CompareAndSwap(nil, &loaded)
	}
	return *r.cosigned.Load(), nil
}

// holdRecords returns nil once this replica has synced every record that seal covers, and has checked that they extend
// those under previous.
func (r *replica) holdRecords(ctx context.Context, seal, previous *audit.Seal) error {
	var heads, before []audit.Head
	for _, e := range seal.Cut {
		heads, before = append(heads, e.Head), append(before, rules.HeadIn(previous, e.Head.Lane))
	}
	return r.lanes.Hold(ctx, heads, before)
}

// cosignedFile holds the epoch and root of the last seal that this replica cosigned. They come after a header that names
// the format's version and the accord, and before the SHA-256 of all that.
const cosignedFile = "cosigned"

func encodeCosigned(a *audit.Accord, c rules.Cosigned) []byte {
	data := slices.Concat(a.Domain("cosigned"), binary.BigEndian.AppendUint64(nil, c.Epoch), c.Root[:])
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func saveCosigned(self *node.Self, c rules.Cosigned) error {
	return disk.Replace(nodedisk.Of(self), cosignedFile, encodeCosigned(self.Accord(), c))
}

// loadCosigned returns what saveCosigned last saved. If the file is missing or damaged, it returns the zero value, and the
// replica then knows what it has cosigned only from its ledger. Like a lost disk, that is safe unless another replica lies
// at the same time.
func loadCosigned(self *node.Self) (c rules.Cosigned, _ error) {
	content, err := disk.Load(nodedisk.Of(self), cosignedFile)
	if disk.Classify(err) == disk.Absent {
		return c, nil
	} else if err != nil {
		return c, err
	}
	body, _ := bytes.CutPrefix(content.Bytes, self.Accord().Domain("cosigned"))
	if len(body) >= 8+len(c.Root) {
		c = rules.Cosigned{Epoch: binary.BigEndian.Uint64(body), Root: audit.Hash(body[8:])}
	}
	if !bytes.Equal(content.Bytes, encodeCosigned(self.Accord(), c)) {
		self.Log.Warn("the memory of the last cosigned seal is damaged; going by the ledger", "file", cosignedFile)
		return rules.Cosigned{}, nil
	}
	return c, nil
}
