package cases

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A replica lists whatever the test puts in it.
type replica struct {
	pb.UnimplementedReplicaServer

	mu      sync.Mutex
	notes   [][]byte
	refuses bool
	onlyOne bool // its limit on notes is 1
	asked   int
}

func (r *replica) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	return new(pb.Progress), nil
}

func (r *replica) Save(_ context.Context, req *pb.Submission) (*pb.Results, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := func(note []byte) string { return must(evidence.ParseFact(note)).Key() }
	if r.refuses || r.onlyOne && len(r.notes) > 0 && key(r.notes[0]) != key(req.Facts[0]) {
		return nil, status.Error(codes.InvalidArgument, "no")
	}
	if !slices.ContainsFunc(r.notes, func(note []byte) bool { return slices.Equal(note, req.Facts[0]) }) {
		r.notes = append(r.notes, slices.Clone(req.Facts[0]))
	}
	return &pb.Results{Results: []*pb.Result{{Code: pb.Result_STORED}}, Run: 1}, nil
}

func (r *replica) Notes(_ context.Context, cursor *pb.Cursor) (*pb.Facts, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.asked++
	return &pb.Facts{Facts: r.notes[cursor.After:], Cursor: uint64(len(r.notes))}, nil
}

// serve runs the replicas until the test ends.
func serve(t *testing.T, c *nodetest.Cluster, replicas ...*replica) {
	office := []wire.Role{wire.Office}
	for i, r := range replicas {
		self := c.Self(fmt.Sprint("replica-", i))
		srv := self.RPC.Server(rpc.Access{pb.Replica_Status_FullMethodName: office, pb.Replica_Save_FullMethodName: office, pb.Replica_Notes_FullMethodName: office})
		pb.RegisterReplicaServer(srv, r)
		go srv.Serve(must(self.Machine.Listen(self.Node().Addr)))
		t.Cleanup(srv.Stop)
	}
}

func run(t *testing.T, b *Notebook) {
	var running sync.WaitGroup
	running.Go(func() { b.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

const finding = "bypassed/tap-0/1"

func remark(text string) Note {
	return Note{Finding: finding, Time: time.Now().UTC(), Author: "Ada", Text: text}
}

func TestLyingReplicasCanNeitherForgeNorHideANote(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
		b := NewNotebook(c.Self("office-0"))
		genuine := remark("genuine")
		// The forgers are even given the office's cipher, so that only the signature stops them.
		selfSigned, altered := b.encrypt(remark("forged")), b.encrypt(genuine)
		c.Sign(selfSigned, "replica-0")
		altered.Ciphertext = selfSigned.Ciphertext
		encrypted := b.encrypt(genuine)
		stored := wire.Marshal(encrypted)
		genuine.Ref = encrypted.Ref()
		forgers := []*replica{{notes: [][]byte{wire.Marshal(selfSigned)}}, {notes: [][]byte{wire.Marshal(altered)}}}
		hider, honest := new(replica), &replica{notes: [][]byte{stored, stored}}
		serve(t, c, forgers[0], forgers[1], hider, honest)
		run(t, b)

		nodetest.Eventually(t, "two replicas to be read", func() bool { return len(b.Missing().Unread) <= 2 })
		for _, forger := range forgers {
			nodetest.Eventually(t, "a forger's first answer to be dealt with", func() bool {
				forger.mu.Lock()
				defer forger.mu.Unlock()
				return forger.asked >= 2
			})
		}
		if got := b.On(""); !slices.Equal(got, []Note{genuine}) {
			t.Errorf("the notes are %+v", got)
		}
		if got := b.Missing(); !slices.Equal(got.Unread, []string{"replica-0", "replica-1"}) || got.Unreadable != 0 {
			t.Errorf("missing: %+v", got)
		}
	})
}

func TestANoteIsConfirmedOnlyByAMajority(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		for refusing, confirmed := range []bool{true, true, false} {
			c := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
			serve(t, c, &replica{refuses: refusing > 0}, &replica{refuses: refusing > 1}, new(replica), new(replica))
			b := NewNotebook(c.Self("office-0"))
			_, err := b.Add(t.Context(), remark("a note"))
			if (err == nil) != confirmed || (len(b.On("")) == 1) != confirmed || errors.As(err, new(InvalidError)) {
				t.Errorf("with %d of 4 refusing: error %v, notes %+v", refusing, err, b.On(""))
			}
		}
	})
}

func TestNotesOutliveTheOfficesKeyIfItsFileKeepsTheOldOne(t *testing.T) {
	self := nodetest.New(t, nil).Self("office-0")
	stored := NewNotebook(self).encrypt(remark("a note"))
	old := self.Secrets.Draw
	self.Secrets.Draw, _ = accord.NewDrawKey()
	without := NewNotebook(self)
	self.Secrets.Retired = []wire.Key{old}
	with := NewNotebook(self)
	without.insert(*stored)
	with.insert(*stored)
	if len(with.On("")) != 1 || len(without.On("")) != 0 || without.Missing().Unreadable != 1 {
		t.Errorf("with the old key: %+v; without: %+v, %+v", with.On(""), without.On(""), without.Missing())
	}
}

func TestTheLargestNoteFitsAndShortOnesLookAlike(t *testing.T) {
	b := NewNotebook(nodetest.New(t, nil).Self("office-0"))
	wide := func(n int) string { return strings.Repeat("𝔸", n) }
	largest := Note{Finding: strings.Repeat("f", 320), Time: time.Now().UTC(), Author: wide(evidence.MaxAuthor), Verified: true, Text: wide(evidence.MaxText)}
	must(0, largest.tidy())
	var stored evidence.Note
	must(0, wire.Unmarshal(wire.Marshal(b.encrypt(largest)), &stored))
	if got := must(b.decrypt(&stored)); got != largest {
		t.Errorf("the note came back as %+v", got)
	}
	if bare, short := b.encrypt(remark("")), b.encrypt(remark(strings.Repeat("x", 200))); len(bare.Ciphertext) != len(short.Ciphertext) {
		t.Errorf("short notes take %d and %d bytes", len(bare.Ciphertext), len(short.Ciphertext))
	}
	stored.Ciphertext = make([]byte, evidence.MaxNoteSize+1)
	if wire.Unmarshal(wire.Marshal(&stored), new(evidence.Note)) == nil {
		t.Error("a replica would take a note that is too long")
	}
}

// No replica is running, so a note that passed the checks would give another kind of error.
func TestNotesAreLimited(t *testing.T) {
	self := nodetest.New(t, nil).Self("office-0")
	for want, prepare := range map[string]func(*Note){
		"Give your name": func(n *Note) { n.Author = " " },
		"one line":       func(n *Note) { n.Author = "Ada\nOkafor" },
		"Write a note":   func(n *Note) { n.Text = "\r\n" },
		"at most 1000":   func(n *Note) { n.Text = strings.Repeat("x", evidence.MaxText+1) },
		"UTF-8":          func(n *Note) { n.Text = "\xff" },
	} {
		b, n := NewNotebook(self), remark("a note")
		prepare(&n)
		_, err := b.Add(t.Context(), n)
		if !errors.As(err, new(InvalidError)) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFormThatIsSentTwiceShowsOnce(t *testing.T) {
	b := NewNotebook(nodetest.New(t, nil).Self("office-0"))
	for i, text := range []string{"first", "first", "second", "first"} {
		n := remark(text)
		n.Time = time.Unix(int64(i), 0)
		b.insert(*b.encrypt(n))
	}
	if got := b.On(finding); len(got) != 3 || got[1].Text != "second" {
		t.Errorf("the notes are %+v", got)
	}
}

func TestTheSameWordsLaterAreANewNote(t *testing.T) {
	b := NewNotebook(nodetest.New(t, nil).Self("office-0"))
	for _, second := range []int64{0, 20, 40, 7 * 24 * 3600} {
		n := remark("Rang the operator again. No reply.")
		n.Time = time.Unix(second, 0)
		b.insert(*b.encrypt(n))
	}
	if got := b.On(finding); len(got) != 3 || got[1].Time.Unix() != 40 {
		t.Errorf("the notes are %+v", got)
	}
}

// FuzzNote checks that what a replica sends has only one encoding, and that only the office's signature passes.
func FuzzNote(f *testing.F) {
	c := nodetest.New(f, nil)
	genuine := wire.Marshal(NewNotebook(c.Self("office-0")).encrypt(remark("a note")))
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, data []byte) {
		var note evidence.Note
		if wire.Unmarshal(data, &note) != nil {
			return
		}
		if !slices.Equal(wire.Marshal(&note), data) {
			t.Error("a second encoding")
		}
		if note.Verify(c.Accord) == nil && !slices.Equal(data, genuine) {
			t.Error("a forgery")
		}
	})
}

func TestAReplacedKeyAndOneReplicaCannotDeleteANote(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		for holders, left := range map[int]int{1: 1, 2: 0} { // Two have it only if it was made while the key was in force.
			c := nodetest.New(t, nodetest.Counts{wire.Replica: 4})
			stored := NewNotebook(c.Self("office-0")).encrypt(remark("genuine"))
			deletion := &evidence.Note{Deletes: stored.Ref()}
			c.Sign(deletion, "office-0")
			next := c.Secrets["office-0"]
			next.Signing = accord.NewSecret()
			c.Amend(func(terms *wire.Terms) {
				terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Office })].Key = next.Public()
			})
			c.Secrets["office-0"] = next
			replicas := []*replica{{}, {}, {}, {notes: [][]byte{wire.Marshal(stored)}}}
			for _, r := range replicas[:holders] {
				r.notes = [][]byte{wire.Marshal(deletion)}
			}
			serve(t, c, replicas...)
			b := NewNotebook(c.Self("office-0"))
			run(t, b)
			nodetest.Eventually(t, "every replica to be read", func() bool { return len(b.Missing().Unread) == 0 })
			if got := b.On(""); len(got) != left {
				t.Errorf("%d replicas list the deletion, and the notes are %+v", holders, got)
			}
		}
	})
}

func TestDeletingANoteTakesOnlyTheRepeatsThatItHides(t *testing.T) {
	b := NewNotebook(nodetest.New(t, nil).Self("office-0"))
	for second, id := range map[int64]string{0: "a", 10: "", 100: "b", 200: "a", 300: ""} {
		n := remark("Rang again")
		n.Time, n.ID = time.Unix(second, 0), id
		b.insert(*b.encrypt(n))
	}
	var taken []int
	for _, n := range b.On("") {
		taken = append(taken, len(b.copiesOf(n.Ref)))
	}
	if !slices.Equal(taken, []int{3, 1, 1}) {
		t.Errorf("deleting each note that is shown would take %v", taken)
	}
}

func TestANoteCanBeDeletedThoughTheReplicasTakeNoMore(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		serve(t, c, &replica{onlyOne: true}, &replica{onlyOne: true}, &replica{onlyOne: true})
		b := NewNotebook(c.Self("office-0"))
		added := must(b.Add(t.Context(), remark("a user's text")))
		if _, err := b.Add(t.Context(), remark("another")); err == nil {
			t.Fatal("the replicas are not full")
		}
		_, err := b.Delete(t.Context(), added.Ref, evidence.Remark{Author: "Bo", Time: time.Now()})
		if got := b.On(""); err != nil || len(got) != 1 || got[0].Author != "Bo" {
			t.Errorf("after the error %v, the notes are %+v", err, got)
		}
	})
}

func TestDeletingANoteDoesNotMakeRepeatsOfItsNeighbours(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		for _, ids := range [][3]string{{}, {"a", "b", "c"}} {
			c := nodetest.New(t, nil)
			serve(t, c, new(replica), new(replica), new(replica))
			b := NewNotebook(c.Self("office-0"))
			var added []Note
			for i, text := range []string{"Rang them", "tpyo", "Rang them"} {
				n := remark(text)
				n.Author, n.ID = "Ada Okafor", ids[i]
				added = append(added, must(b.Add(t.Context(), n)))
				time.Sleep(time.Second)
			}
			for _, i := range []int{1, 0} {
				must(b.Delete(t.Context(), added[i].Ref, evidence.Remark{Author: "Bo", Time: time.Now()}))
				if got := b.On(""); !slices.Contains(got, added[2]) {
					t.Errorf("with the ids %q, after deleting note %d, the notes are %+v", ids, i, got)
				}
			}
		}
	})
}
