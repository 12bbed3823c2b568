package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
)

// oldProposalsFile is where data formats 1 to 3 kept the proposals of undecided slots.
const oldProposalsFile = "raft"

// migrateProposals moves those proposals into the store. A replica that has cosigned one can vote for no other, and
// the store has only its hash. If every replica's file is lost, settleCarried frees the slot.
//
// Removing the file is the commit point. After a crash before that, the next start does the same again.
func (b *base) migrateProposals() error {
	folder := nodedisk.Of(b.self)
	data, err := disk.ReadFile(folder, oldProposalsFile)
	if disk.Classify(err) == disk.Absent {
		return nil
	} else if err != nil {
		return err
	}
	found := oldProposals(data)
	for _, cosigned := range []bool{true, false} { // The store keeps the first for each slot.
		for _, proposal := range found {
			if b.local().Cosigned(proposal) == cosigned {
				_ = b.noteProposal(proposal) // It refuses those whose slots are decided.
			}
		}
	}
	if err := b.store.Sync(); err != nil {
		return err
	}
	return folder.Remove(oldProposalsFile)
}

// settleCarried is the task that asks every replica for the values which this one had cosigned before an upgrade, and
// lacks: see rules/carried.go.
func (d *decider) settleCarried(ctx context.Context, state rules.State) error {
	for _, slot := range state.CarriedSlots() {
		if err := d.guard.checkReady(); err != nil {
			return err
		}
		found, err := fromEach(state.Accord.Directory().NamesSince(wire.Replica, state.LastSealed()+1), func(name string) (held []*evidence.Certificate, _ error) {
			reply, err := askVoter(ctx, d, name, voter.Close, ballotpb.BallotsClient.Close, closingOf(slot, 0))
			if proposal := new(evidence.Certificate); wire.Unmarshal(reply.GetProposal(), proposal) == nil {
				held = append(held, proposal)
			}
			if lock := rules.ParseTally(reply.GetTally()); lock != nil {
				held = append(held, &lock.Certificate)
			}
			if err == nil && name != d.self.Name { // Afterwards, since a certificate takes the place of both.
				_, err = d.copier.copyPeer(ctx, name, 0)
			}
			return held, err
		})
		if err != nil {
			return err
		}
		d.change(func(state rules.State) kv.Txn { return state.SettleCarried(slot, slices.Concat(found...)) })
	}
	return nil
}

// oldProposals returns the unverified proposals in that file: first the chosen ones, and then those in its log. A
// damaged file has none, and the other replicas' files must do.
func oldProposals(data []byte) (found []*evidence.Certificate) {
	end := len(data) - 4
	if end < 0 || disk.Checksum(0, data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil
	}
	var values, commands [][]byte
	err := canon.Decode(data[:end], func(c *canon.Coder) {
		c.Fixed(make([]byte, 5*8+1)) // five counters and a flag
		canon.List(c, &values, func(value *[]byte, c *canon.Coder) {
			c.Bytes(new([]byte)) // its key
			c.Bytes(value)
		})
		canon.List(c, &commands, func(command *[]byte, c *canon.Coder) {
			c.Fixed(make([]byte, 2*8)) // its place in the log
			c.Bytes(command)
		})
	})
	if err != nil {
		return nil
	}
	for _, command := range commands {
		values = append(values, commandValue(command))
	}
	for _, value := range values {
		if proposal := new(evidence.Certificate); wire.Unmarshal(value, proposal) == nil {
			found = append(found, proposal)
		}
	}
	return found
}

// commandValue returns the value in an entry of that log, which is field 4 of a protobuf, or nil.
func commandValue(command []byte) []byte {
	for {
		number, _, size := protowire.ConsumeField(command)
		if size < 0 {
			return nil
		}
		if number == 4 {
			value, _ := protowire.ConsumeBytes(command[protowire.SizeTag(number):])
			return value
		}
		command = command[size:]
	}
}
