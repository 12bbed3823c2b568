package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
)

func TestOnlyAnAnswerFromTheDiskProvesALoss(t *testing.T) {
	f := Folder(t.TempDir())
	if err := errors.Join(f.Write("file", 0, []byte("data")), os.Symlink("loop", f.path("loop"))); err != nil {
		t.Fatal(err)
	}
	content, _ := Load(f, "file")
	corrupt := content.Corrupt("wrong checksum")
	_, absent := Load(f, "missing")
	_, short := LoadRange(f, "file", 2, 3)
	_, loop := Load(f, "loop")
	ioError := &os.PathError{Op: "read", Path: "file", Err: syscall.EIO}

	for name, c := range map[string]struct {
		err    error
		want   Outcome
		proven bool
	}{
		"no error":                     {nil, OK, false},
		"a missing file":               {absent, Absent, true},
		"a short file":                 {short, Corrupt, true},
		"rejected bytes":               {fmt.Errorf("wrapped: %w", corrupt), Corrupt, true},
		"another version":              {fmt.Errorf("file: %w", ErrVersion), Unknown, false},
		"an I/O error":                 {ioError, Unreadable, false},
		"a loss beside an I/O error":   {errors.Join(corrupt, ioError), Unreadable, false},
		"no descriptors":               {syscall.EMFILE, Unknown, false},
		"an error nobody has foreseen": {loop, Unknown, false},
		"the zero Loss":                {Loss{}, Unknown, false},
		"content that was never read":  {new(Content).Corrupt("forged"), Unknown, false},
	} {
		if _, proven := ProvenLoss(c.err); Classify(c.err) != c.want || proven != c.proven {
			t.Errorf("%s: outcome %d, proven %v; want %d, %v", name, Classify(c.err), proven, c.want, c.proven)
		}
	}
}

func TestNothingIsDiscardedWithoutProof(t *testing.T) {
	unproven, _ := ProvenLoss(syscall.EIO)
	for name, giveUp := range map[string]func(Disk, Loss) error{"Discard": Discard, "SetAside": SetAside} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%s took an I/O error for proof", name)
				}
			}()
			giveUp(Folder(t.TempDir()), unproven)
		}()
	}
}

func TestAFileThatComesBackIsNotDiscardedForHavingBeenAbsent(t *testing.T) {
	f := Folder(t.TempDir())
	_, err := Load(f, "file")
	loss, _ := ProvenLoss(err)
	if err := errors.Join(f.Write("file", 0, []byte("back")), Discard(f, loss), SetAside(f, loss)); err != nil {
		t.Fatal(err)
	}
	if data, err := ReadFile(f, "file"); string(data) != "back" {
		t.Errorf("the file holds %q: %v", data, err)
	}
}
