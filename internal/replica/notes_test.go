package replica

import (
	"fmt"
	"os"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/replica/saved"
	"github.com/tapseal/tapseal/internal/sim"
)

func signedNote(c *nodetest.Cluster, signer string, number int) *audit.Note {
	note := &audit.Note{Ciphertext: fmt.Append(nil, number)}
	c.Sign(note, signer)
	return note
}

// notesOnDisk returns how many notes a replica would have if it crashed now.
func (c *cluster) notesOnDisk(replica string) int {
	store, _, err := saved.Open(c.replicas[replica].notes.folder(), c.Accord.Domain(notesFolder))
	must(c.t, err)
	return store.View().Len()
}

func TestAConfirmedNoteIsOnAMajorityOfDisksAndSpreadsToTheRest(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nil, nil)
		c.stops["replica-2"]()
		const count = ledger.NotesPage + 1
		var earlier []audit.Note
		for i := 1; i < count; i++ {
			earlier = append(earlier, *signedNote(c.Cluster, "office-0", i))
		}
		must(t, c.office.SaveNote(c.ctx, signedNote(c.Cluster, "office-0", 0)))
		if a, b := c.notesOnDisk("replica-0"), c.notesOnDisk("replica-1"); a != 1 || b != 1 {
			t.Fatalf("the two running replicas have %d and %d notes on disk", a, b)
		}
		want(t, c.office.SaveNote(c.ctx, signedNote(c.Cluster, "replica-0", count)), ledger.ErrRejected)
		want(t, c.client("checker-0").SaveNote(c.ctx, signedNote(c.Cluster, "office-0", count)), ledger.ErrRejected)
		must(t, c.replicas["replica-0"].notes.add(earlier))

		// Only replica-0 is left with any notes.
		c.stops["replica-1"]()
		folder := c.replicas["replica-1"].notes.folder()
		files, err := folder.List()
		must(t, err)
		for _, name := range files {
			must(t, folder.Remove(name))
		}
		c.stops["replica-0"]()
		for _, name := range c.Accord.Names(audit.Replica) {
			c.start(name)
		}
		c.eventually("the notes to spread", func() bool { return c.notesOnDisk("replica-1") == count && c.notesOnDisk("replica-2") == count })
	})
}

func TestAReplicaThatCannotWriteDoesNotConfirmANote(t *testing.T) {
	c := nodetest.New(t, nil)
	notes := &savedNotes{self: c.Self("replica-0")}
	_, err := notes.open()
	must(t, err)
	must(t, os.WriteFile(notes.self.Dir, nil, 0o600)) // a file in the folder's place
	note := []audit.Note{*signedNote(c, "office-0", 0)}
	for range 2 { // The second time, it has the note in memory.
		if notes.add(note) == nil {
			t.Fatal("the note was confirmed")
		}
	}
	must(t, os.Remove(notes.self.Dir))
	must(t, notes.add(note))
}

func TestAReplicaLimitsTheNumberOfNotes(t *testing.T) {
	notes := &savedNotes{self: nodetest.New(t, nil).Self("replica-0")}
	all := make([]audit.Note, audit.MaxNotes+1)
	for i := range all {
		all[i].Ciphertext = fmt.Append(nil, i)
	}
	must(t, notes.add(all[:audit.MaxNotes]))
	must(t, notes.add(all[:1]))
	want(t, notes.add(all[audit.MaxNotes:]), errTooManyNotes)
}

func TestACursorFromAnotherProcessListsTheNotesAgain(t *testing.T) {
	c := nodetest.New(t, nil)
	before := &savedNotes{self: c.Self("replica-0")}
	must(t, before.add([]audit.Note{*signedNote(c, "office-0", 0)}))
	first, err := before.page(0)
	must(t, err)
	same, err := before.page(first.Cursor)
	must(t, err)
	restarted, err := (&savedNotes{self: before.self}).page(first.Cursor)
	must(t, err)
	if len(first.Facts) != 1 || len(same.Facts) != 0 || len(restarted.Facts) != 1 {
		t.Errorf("pages of %d, %d and %d notes", len(first.Facts), len(same.Facts), len(restarted.Facts))
	}
}
