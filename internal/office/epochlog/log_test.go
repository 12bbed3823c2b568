package epochlog

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// history returns n epochs without cosignatures. Histories of different dates share no root.
func history(n int, date uint64) (epochs []*evidence.Summary) {
	for seal := (&wire.Seal{Epoch: 1, UnixMilli: date}); len(epochs) < n; seal = seal.Next() {
		epochs = append(epochs, evidence.SummaryOf((&wire.Published{Seal: *seal})))
	}
	return epochs
}

func newLog(t testing.TB, epochs []*evidence.Summary) *Log {
	l := New(nodetest.New(t, nodetest.Counts{}).Self("office-0"))
	must(0, l.Extend(epochs))
	return l
}

// The largest size, which is seven years of hourly epochs, has tiles on three levels. A client may hold a checkpoint
// of any earlier size, and needs the partial tiles of that size.
func TestAStockClientReadsTheTilesOfEverySize(t *testing.T) {
	epochs := history(1<<16+300, 0)
	l := newLog(t, epochs)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, err := l.Tile(r.URL.Path[1:])
		if err != nil {
			http.NotFound(w, r)
		}
		w.Write(data)
	}))
	defer server.Close()
	for _, size := range []int64{1, 2, 255, 256, 257, 1 << 16, int64(len(epochs))} {
		client := must(torchwood.NewClient(must(torchwood.NewTileFetcher(server.URL))))
		tree := tlog.Tree{N: size, Hash: tlog.Hash(epochs[size-1].LogRoot())}
		for _, i := range []int64{0, size / 2, size - 1} {
			entry, proof, err := client.Entry(t.Context(), tree, i)
			if err != nil || !bytes.Equal(entry, epochs[i].Root[:]) || tlog.CheckRecord(proof, size, tree.Hash, i, tlog.RecordHash(entry)) != nil {
				t.Errorf("entry %d of %d: %x, %v", i, size, entry, err)
			}
		}
	}
}

func TestTheLogStopsAtAnEpochOfAnotherHistory(t *testing.T) {
	l := newLog(t, history(5, 0))
	if err := l.Extend(history(7, 1)); err == nil || l.Size() != 5 {
		t.Errorf("the log has %d epochs, and the error is %v", l.Size(), err)
	}
	if err := l.Extend(history(7, 0)); err != nil || l.Size() != 7 {
		t.Errorf("back on its own history, the log has %d epochs, and the error is %v", l.Size(), err)
	}
}

func FuzzTilePath(f *testing.F) {
	l := newLog(f, history(300, 0))
	sizes := map[string]int{
		"tile/0/000": 256 * 32, "tile/0/001.p/44": 44 * 32, "tile/1/000.p/1": 32, "tile/entries/001.p/44": 44 * 34,
		"tile/0/001": 0, "tile/0/001.p/45": 0, "tile/1/000.p/2": 0, "tile/entries/001": 0, "tile/data/000": 0,
		"tile/1152921504606846976/000": 0, "tile/entries/x072/x057/x594/x037/x927/936": 0,
	}
	for path := range sizes {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		data, err := l.Tile(path)
		if want, known := sizes[path]; known && len(data) != want || (len(data) == 0) != errors.Is(err, ErrNotFound) {
			t.Errorf("%q gives %d bytes, %v", path, len(data), err)
		}
	})
}

func newCosigner(seed byte) *torchwood.CosignatureSigner {
	return must(torchwood.NewCosignatureSigner("witness.example", ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))))
}

func cosign(l *Log, size uint64, by note.Signer) string {
	text, _ := splitNote(must(l.Checkpoint(size)))
	_, line := splitNote(must(note.Sign(&note.Note{Text: text}, by)))
	return line
}

func TestOnlyAWitnessesOwnValidCosignatureIsKept(t *testing.T) {
	l, signer := newLog(t, history(5, 0)), newCosigner(1)
	good := cosign(l, 5, signer)
	for name, c := range map[string]struct {
		status         int
		answer         string
		kept, conflict bool
	}{
		"a cosignature":           {200, good, true, false},
		"and somebody else's":     {200, cosign(l, 5, newCosigner(2)) + good, true, false},
		"another key":             {200, cosign(l, 5, newCosigner(2)), false, false},
		"another checkpoint":      {200, cosign(l, 4, signer), false, false},
		"nothing":                 {200, "", false, false},
		"an unknown log":          {404, "", false, false},
		"a longer log":            {409, "6\n", false, true},
		"another root":            {409, "5\n", false, true},
		"a size that never suits": {409, "3\n", false, false},
		"a proof that fails":      {422, "", false, true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.answer)
		}))
		l.self.Dir = t.TempDir() // with no earlier case's conflict
		w := must(NewWitness(l, signer.Verifier().String()+"@"+server.URL))
		err := w.Submit(t.Context())
		server.Close()
		want := ""
		if c.kept {
			want = good
		}
		if (err == nil) != c.kept || w.Cosignature(5) != want || w.Status().Conflict != c.conflict {
			t.Errorf("%s: %v, %q, %+v", name, err, w.Cosignature(5), w.Status())
		}
		if w.Submit(t.Context()) == nil || w.Status().Conflict != c.conflict {
			t.Errorf("%s, and then no answer: %+v", name, w.Status())
		}
	}
}

func TestAWitnessesConflictOutlivesARestart(t *testing.T) {
	l, signer := newLog(t, history(5, 0)), newCosigner(1)
	l.self.Dir = t.TempDir()
	for _, step := range []struct {
		status   int
		conflict bool
	}{{503, false}, {422, true}, {503, true}, {200, false}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(step.status)
			fmt.Fprint(w, cosign(l, 5, signer))
		}))
		start := func() *Witness { return must(NewWitness(l, signer.Verifier().String()+"@"+server.URL)) }
		start().Submit(t.Context())
		server.Close()
		if got := start().Status(); got.Conflict != step.conflict {
			t.Errorf("after status %d and a restart: %+v", step.status, got)
		}
	}
}

func FuzzWitnessAnswer(f *testing.F) {
	l, signer := newLog(f, history(5, 0)), newCosigner(1)
	checkpoint := must(l.Checkpoint(5))
	f.Add(200, cosign(l, 5, signer))
	f.Add(409, "3\n")
	f.Fuzz(func(t *testing.T, status int, answer string) {
		w := must(NewWitness(l, signer.Verifier().String()+"@http://witness.example"))
		c, err := w.readAnswer(5, checkpoint, status, []byte(answer))
		if w.old > 5 {
			t.Fatalf("the next proof would start at %d", w.old)
		}
		if err != nil {
			return
		}
		_, err = note.Open([]byte(string(checkpoint)+c.signature), note.VerifierList(signer.Verifier()))
		if err != nil || strings.Count(c.signature, "\n") != 1 {
			t.Errorf("kept %q: %v", c.signature, err)
		}
	})
}

// The witness was given the log's key once, as a real one is.
func TestAWitnessGoesOnSigningAfterTheOfficesKeyIsReplaced(t *testing.T) {
	c, signer := nodetest.New(t, nodetest.Counts{}), newCosigner(1)
	l := New(c.Self("office-0"))
	must(0, l.Extend(history(5, 0)))
	first := must(l.Key())
	known := note.VerifierList(must(note.NewVerifier(first)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, checkpoint, _ := bytes.Cut(must(io.ReadAll(r.Body)), []byte("\n\n"))
		n, err := note.Open(checkpoint, known)
		if err != nil {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		_, line := splitNote(must(note.Sign(&note.Note{Text: n.Text}, signer)))
		fmt.Fprint(w, line)
	}))
	defer server.Close()
	witness := signer.Verifier().String() + "@" + server.URL
	must(0, must(NewWitness(l, witness)).Submit(t.Context()))

	secrets := c.Secrets["office-0"]
	secrets.Signing[0]++
	secrets.Retired = append(secrets.Retired, secrets.Draw)
	secrets.Draw[0]++
	c.Amend(func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Office })].Key = secrets.Public()
	})
	c.Secrets["office-0"] = secrets
	l = New(c.Self("office-0"))
	must(0, l.Extend(history(5, 0)))
	if err := must(NewWitness(l, witness)).Submit(t.Context()); err != nil {
		t.Error(err)
	}

	// A keeper can stop trusting a stolen key, and one who was given the office's own key by an earlier version need do nothing.
	own := must(note.NewEd25519VerifierKey(c.Accord.Origin(), secrets.SigningKey().Public().(ed25519.PublicKey)))
	if must(l.Key()) == first {
		t.Error("the log's key has not changed")
	}
	for _, key := range []string{must(l.Key()), own} {
		if _, err := note.Open(must(l.Checkpoint(5)), note.VerifierList(must(note.NewVerifier(key)))); err != nil {
			t.Error(err)
		}
	}
}

func TestARestartedLogIsWholeAndAsksOnlyForWhatIsDamaged(t *testing.T) {
	epochs := history(700, 0)
	before := newLog(t, epochs[:699])
	want := must(before.Tile("tile/0/001"))
	file := before.leaves.file(300)
	must(0, file.Disk.Write(file.Name, must(file.Disk.Size(file.Name))/2, []byte("rot")))

	l := New(before.self)
	if _, err := l.Tile("tile/0/001"); err == nil || l.Size() != 699 || l.Damaged() == 0 {
		t.Fatalf("of %d epochs, %d is damaged: %v", l.Size(), l.Damaged(), err)
	}
	must(0, l.Extend(epochs[l.Damaged()-1:]))
	if !bytes.Equal(must(l.Tile("tile/0/001")), want) || l.Damaged() != 0 || l.Size() != 700 {
		t.Error("it was not mended")
	}
}
