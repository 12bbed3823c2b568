package vault

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// The vault prunes an epoch as soon as it has noted it.
func TestTheNoteOfASettledEpochOutlivesAPowerCut(t *testing.T) {
	c := nodetest.New(t, nil)
	self := c.Self("vault-0")
	for seed := range uint64(100) {
		folder := onNewDisk(self)
		before := loaded(self)
		for epoch := range uint64(3) {
			before.note(c.Reminder(epoch+2, epoch+1))
		}
		folder.LosePower(rand.New(rand.NewPCG(seed, 0)))
		after := loaded(self)
		got := after.saver.memory.Reminder().Reach()
		if after.settled != (settledNote{3, 2}) || got != (wire.Reach{Sealed: 4, Settled: 3}) {
			t.Fatalf("seed %d: the vault has %+v, and remembers %+v", seed, after.settled, got)
		}
	}
}

// loaded returns a vault that has only its state files.
func loaded(self *node.Self) *Vault {
	v := &Vault{self: self, saver: committedSaver{self: self}}
	v.saver.load(&v.committed)
	v.loadSettled()
	return v
}

// note does what comes before the pruning of a settled epoch.
func (v *Vault) note(proof *wire.Reminder) {
	v.saver.offer(proof)
	v.Settled(&wire.Seal{Epoch: proof.Reach().Settled})
	v.saver.save(&v.committed)
	v.saveSettled(2)
}

func onNewDisk(self *node.Self) *disktest.Disk {
	machine := sim.NewNetwork().Add(self.Name, self.Dir)
	self.Machine = machine.NewProcess()
	return machine.Drive
}

func TestNoChangedBitKeepsAVaultFromSavingTheNextSeal(t *testing.T) {
	c := nodetest.New(t, nil)
	self := c.Self("vault-0")
	self.Log = slog.New(slog.DiscardHandler)
	run := func(epoch uint64) *Vault {
		v := loaded(self)
		v.note(c.Reminder(epoch, epoch))
		return v
	}
	for _, name := range []string{quorum.ReminderFile, settledFile} {
		for bit := range 8 * 400 {
			folder := onNewDisk(self)
			run(4)
			folder.Flip(name+node.StateSuffix, bit)
			run(5)
			v := run(0)
			sealed, epoch := v.saver.memory.Reminder().Reach().Sealed, v.settled.epoch
			if sealed != 5 || epoch != 5 || self.IsDamaged(name) {
				t.Fatalf("after bit %d of %s changed, it has seal %d and epoch %d", bit, name, sealed, epoch)
			}
		}
	}
}
