package replica

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/saved"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func signedNote(c *nodetest.Cluster, signer string, number int) *evidence.Note {
	note := &evidence.Note{Ciphertext: fmt.Append(nil, number)}
	c.Sign(note, signer)
	return note
}

// notesOnDisk returns how many notes a replica would have if it crashed now.
func (c *cluster) notesOnDisk(replica string) int {
	store := newStore(nodedisk.Of(c.replicas[replica].self), c.Accord)
	if err := store.Open(); disk.Classify(err) != disk.Absent {
		must(c.t, err)
	}
	return store.View().Count("note/")
}

func TestAConfirmedNoteIsOnAMajorityOfDisksAndSpreadsToTheRest(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		c.awaitReady()
		c.stops["replica-2"]()
		const count = quorum.MaxBatch + 1
		var earlier []wire.Fact
		for i := 1; i < count; i++ {
			earlier = append(earlier, signedNote(c.Cluster, "office-0", i))
		}
		must(t, c.office.Save(c.ctx, signedNote(c.Cluster, "office-0", 0)))
		if a, b := c.notesOnDisk("replica-0"), c.notesOnDisk("replica-1"); a != 1 || b != 1 {
			t.Fatalf("the two running replicas have %d and %d notes on disk", a, b)
		}
		want(t, c.office.Save(c.ctx, signedNote(c.Cluster, "replica-0", count)), quorum.ErrRejected)
		want(t, c.client("checker-0").Save(c.ctx, signedNote(c.Cluster, "office-0", count)), quorum.ErrRejected)
		must(t, c.replicas["replica-0"].saveOwn(earlier...))

		// Only replica-0 is left with any notes.
		c.stops["replica-1"]()
		must(t, nodedisk.Of(c.replicas["replica-1"].self).Remove(saved.FileName))
		c.stops["replica-0"]()
		for _, name := range c.Accord.Replicas() {
			c.start(name)
		}
		c.eventually("the notes to spread", func() bool { return c.notesOnDisk("replica-1") == count && c.notesOnDisk("replica-2") == count })
	})
}

// alone returns a cluster, the office's client of one replica, and that replica.
func alone(t *testing.T) (*cluster, *ledger.Client, *replica) {
	c := newCluster(t, nil, func(p *wire.Policy) { p.Epoch.Duration = time.Hour })
	c.awaitReady()
	return c, c.office.Pinned("replica-0"), c.replicas["replica-0"]
}

func TestAReplicaThatCannotWriteDoesNotConfirmANote(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, office, r := alone(t)
		drive := r.self.Machine.(*sim.Process).Drive
		drive.SetFree(0)
		note := signedNote(c.Cluster, "office-0", 0)
		for range 2 { // The second time, it has the note in memory.
			if office.Save(c.ctx, note) == nil {
				t.Fatal("the note was confirmed")
			}
		}
		drive.SetFree(1 << 30)
		must(t, office.Save(c.ctx, note))
	})
}

func TestAReplicaLimitsTheNumberOfNotes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, office, r := alone(t)
		c.copyingDown.Store(true) // The others need not see that these are unsigned.
		all := make([]wire.Fact, evidence.MaxNotes)
		for i := range all {
			all[i] = &evidence.Note{Ciphertext: fmt.Append(nil, i)}
		}
		r.save(all...)
		must(t, office.Save(c.ctx, signedNote(c.Cluster, "office-0", 0)))
		want(t, office.Save(c.ctx, signedNote(c.Cluster, "office-0", evidence.MaxNotes)), quorum.ErrRejected)
	})
}

func TestACursorFromAnotherProcessListsTheNotesAgain(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c, office, before := alone(t)
		must(t, office.Save(c.ctx, signedNote(c.Cluster, "office-0", 0)))
		list := func(r *replica, after uint64) *pb.Facts {
			page, err := r.service.Notes(c.ctx, &pb.Cursor{After: after})
			must(t, err)
			return page
		}
		first := list(before, 0)
		same := list(before, first.Cursor)
		c.stops["replica-0"]()
		c.start("replica-0")
		c.awaitReady()
		if restarted := list(c.replicas["replica-0"], first.Cursor); len(first.Facts) != 1 || len(same.Facts) != 0 || len(restarted.Facts) != 1 {
			t.Errorf("pages of %d, %d and %d notes", len(first.Facts), len(same.Facts), len(restarted.Facts))
		}
	})
}
