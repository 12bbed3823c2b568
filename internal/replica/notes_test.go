package replica

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/saved"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func signedNote(c *nodetest.Cluster, signer string, number int) *audit.Note {
	note := &audit.Note{Ciphertext: fmt.Append(nil, number)}
	c.Sign(note, signer)
	return note
}

// notesOnDisk returns how many notes a replica would have if it crashed now.
func (c *cluster) notesOnDisk(replica string) int {
	store, _, err := saved.Open(nodedisk.Of(c.replicas[replica].self), c.Accord.Domain(saved.FileName))
	must(c.t, err)
	return store.View().Count("note/")
}

func TestAConfirmedNoteIsOnAMajorityOfDisksAndSpreadsToTheRest(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		c.stops["replica-2"]()
		const count = ledger.MaxBatch + 1
		var earlier []audit.Fact
		for i := 1; i < count; i++ {
			earlier = append(earlier, signedNote(c.Cluster, "office-0", i))
		}
		must(t, c.office.Save(c.ctx, signedNote(c.Cluster, "office-0", 0)))
		if a, b := c.notesOnDisk("replica-0"), c.notesOnDisk("replica-1"); a != 1 || b != 1 {
			t.Fatalf("the two running replicas have %d and %d notes on disk", a, b)
		}
		want(t, c.office.Save(c.ctx, signedNote(c.Cluster, "replica-0", count)), ledger.ErrRejected)
		want(t, c.client("checker-0").Save(c.ctx, signedNote(c.Cluster, "office-0", count)), ledger.ErrRejected)
		must(t, c.replicas["replica-0"].saveOwn(earlier...))

		// Only replica-0 is left with any notes.
		c.stops["replica-1"]()
		must(t, nodedisk.Of(c.replicas["replica-1"].self).Remove(saved.FileName))
		c.stops["replica-0"]()
		for _, name := range c.Accord.Names(audit.Replica) {
			c.start(name)
		}
		c.eventually("the notes to spread", func() bool { return c.notesOnDisk("replica-1") == count && c.notesOnDisk("replica-2") == count })
	})
}

// alone returns the office's client of a replica that runs no tasks, and the replica.
func alone(t *testing.T, c *nodetest.Cluster) (*ledger.Client, *replica) {
	r := newReplica(c.Self("replica-0"))
	must(t, os.MkdirAll(r.self.Dir, 0o700))
	srv := r.self.RPC.Server(access)
	pb.RegisterReplicaServer(srv, service{replica: r})
	listener, err := r.self.Machine.Listen(r.self.Node().Addr)
	must(t, err)
	go srv.Serve(listener)
	t.Cleanup(srv.Stop)
	return ledger.New(c.Self("office-0")).Pinned("replica-0"), r
}

func TestAReplicaThatCannotWriteDoesNotConfirmANote(t *testing.T) {
	c := nodetest.New(t, nil)
	office, r := alone(t, c)
	_, err := r.openEvidence()
	must(t, err)
	must(t, os.RemoveAll(r.self.Dir))
	must(t, os.WriteFile(r.self.Dir, nil, 0o600)) // a file in the folder's place
	note := signedNote(c, "office-0", 0)
	for range 2 { // The second time, it has the note in memory.
		if office.Save(t.Context(), note) == nil {
			t.Fatal("the note was confirmed")
		}
	}
	must(t, errors.Join(os.Remove(r.self.Dir), os.Mkdir(r.self.Dir, 0o700)))
	must(t, office.Save(t.Context(), note))
}

func TestAReplicaLimitsTheNumberOfNotes(t *testing.T) {
	c := nodetest.New(t, nil)
	office, r := alone(t, c)
	all := make([]audit.Fact, audit.MaxNotes)
	for i := range all {
		all[i] = &audit.Note{Ciphertext: fmt.Append(nil, i)}
	}
	must(t, r.addVerified(all...))
	must(t, office.Save(t.Context(), signedNote(c, "office-0", 0)))
	want(t, office.Save(t.Context(), signedNote(c, "office-0", audit.MaxNotes)), ledger.ErrRejected)
}

func TestACursorFromAnotherProcessListsTheNotesAgain(t *testing.T) {
	c := nodetest.New(t, nil)
	office, before := alone(t, c)
	must(t, office.Save(t.Context(), signedNote(c, "office-0", 0)))
	list := func(r *replica, after uint64) *pb.Facts {
		page, err := service{replica: r}.Notes(t.Context(), &pb.Cursor{After: after})
		must(t, err)
		return page
	}
	first := list(before, 0)
	same, restarted := list(before, first.Cursor), list(newReplica(c.Self("replica-0")), first.Cursor)
	if len(first.Facts) != 1 || len(same.Facts) != 0 || len(restarted.Facts) != 1 {
		t.Errorf("pages of %d, %d and %d notes", len(first.Facts), len(same.Facts), len(restarted.Facts))
	}
}
