package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/sim"
)

// oldFile returns a file of proposals as data format 3 has it, with one that is either applied or still in the log.
func oldFile(f *evidence.Certificate, applied bool) []byte {
	key, value := []byte(f.Key()), wire.Marshal(f)
	command := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), 7)
	command = protowire.AppendBytes(protowire.AppendTag(command, 3, protowire.BytesType), key)
	command = protowire.AppendBytes(protowire.AppendTag(command, 4, protowire.BytesType), value)
	values, log := [][]byte{value}, [][]byte{}
	if !applied {
		values, log = nil, [][]byte{command}
	}
	return withChecksum(canon.Encode(func(c *canon.Coder) {
		c.Fixed(make([]byte, 41))
		canon.List(c, &values, func(v *[]byte, c *canon.Coder) { c.Bytes(&key); c.Bytes(v) })
		canon.List(c, &log, func(v *[]byte, c *canon.Coder) { c.Fixed(make([]byte, 16)); c.Bytes(v) })
	}))
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, disk.Checksum(0, data))
}

// A cluster of data format 3 is killed when some replicas have cosigned an opening. To make it worse than it can be,
// only those have the opening's proposal, the others have a rival's, and all are killed again before they can vote.
func TestASlotThatFormat3LeftUndecidedIsFinished(t *testing.T) {
	for cosigned := 1; cosigned <= 3; cosigned++ {
		for _, applied := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d cosigned, applied %v", cosigned, applied), func(t *testing.T) {
				sim.Test(t, func(t *testing.T) { upgradeUndecided(t, cosigned, applied) })
			})
		}
	}
}

func upgradeUndecided(t *testing.T, cosigned int, applied bool) {
	c := newClusterOfFour(t)
	slot, rivals := c.contest()
	names, root := c.Accord.Replicas(), c.firstRoot()
	if got := c.cosigners(c.forgedChoice(rivals[0]), names[4-cosigned:]...); len(got) != cosigned {
		t.Fatalf("%v cosigned", got)
	}
	for i, name := range names {
		c.stops[name]()
		file := oldFile(rivals[0], applied)
		if i < 4-cosigned {
			file = oldFile(rivals[1], false)
		}
		must(t, disk.Replace(nodedisk.Of(c.Self(name)), oldProposalsFile, file))
	}
	for _, name := range names {
		c.start(name)
		c.eventually("its folder is upgraded", c.replicas[name].opened.Load)
		c.stops[name]()
		if _, err := nodedisk.Of(c.Self(name)).Size(oldProposalsFile); err == nil {
			t.Error("the old file is still there")
		}
	}
	for _, name := range names {
		c.start(name)
	}
	if cosigned > 1 {
		c.wantDecided(rivals[0], time.Minute)
	}
	for _, r := range c.replicas { // One cosignature binds nobody else.
		c.eventually("the slot is decided", func() bool { return r.local().IsDecided(slot) })
	}
	c.wantFirstEpoch(root)
}

func FuzzOldProposals(f *testing.F) {
	for _, applied := range []bool{true, false} {
		file := oldFile(&evidence.Certificate{Value: []byte("value")}, applied)
		f.Add(file[:len(file)-4])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, proposal := range oldProposals(withChecksum(bytes.Clone(data))) {
			if !bytes.Contains(data, wire.Marshal(proposal)) {
				t.Errorf("the file does not hold %+v", proposal)
			}
		}
	})
}

// upgradeWithoutProposals has two replicas cosign an opening, and then starts all four on stores from before there were
// bookmarks. None has the value, unless it is given a file.
func upgradeWithoutProposals(t *testing.T, withFile ...string) (*cluster, evidence.Slot, []*evidence.Certificate) {
	c := newClusterOfFour(t)
	slot, rivals := c.contest()
	names := c.Accord.Replicas()
	if got := c.cosigners(c.forgedChoice(rivals[0]), names[2:]...); len(got) != 2 {
		t.Fatalf("%v cosigned", got)
	}
	for _, name := range names {
		c.stops[name]()
		store := c.replicas[name].store
		store.Update(func(draft *kv.View) { draft.Apply(kv.Txn{DeletePrefix: []string{"own/count", "own/pledged"}}) })
		must(t, store.Close())
	}
	for _, name := range withFile {
		must(t, disk.Replace(nodedisk.Of(c.Self(name)), oldProposalsFile, oldFile(rivals[0], true)))
	}
	for _, name := range names {
		c.start(name)
	}
	c.awaitReady()
	return c, slot, rivals
}

// The stores have only the hash of what was cosigned.
func TestASlotIsFinishedThoughFormat3sProposalsAreLost(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, slot, rivals := upgradeWithoutProposals(t)
		must(t, c.replicas["replica-1"].decider.decide(c.ctx, slot, rivals[1].Value))
		c.wantDecided(rivals[1], time.Minute)
	})
}

func TestNoCosignatureIsTakenBackWhileOneReplicaHasItsValue(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, _, rivals := upgradeWithoutProposals(t, "replica-1")
		c.ballotsDown.Store(true)
		time.Sleep(5 * time.Second)
		if got := c.cosigners(c.forgedChoice(rivals[1]), "replica-2", "replica-3"); len(got) > 0 {
			t.Fatalf("%v cosigned a rival", got)
		}
		c.ballotsDown.Store(false)
		c.wantDecided(rivals[0], time.Minute)
	})
}
