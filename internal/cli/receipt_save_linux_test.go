package cli

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// readToSave reads a file as "receipt verify --save FILE FILE" does, and returns the function that then saves it.
func readToSave(t *testing.T, path string) (save func() error) { return readToSaveAs(t, path, path) }

func readToSaveAs(t *testing.T, path, out string) (save func() error) {
	t.Helper()
	a := nodetest.New(t, nodetest.Counts{}).Accord
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{Accord: a})
	if err != nil {
		t.Fatal(err)
	}
	file, err := openHistory(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	h, err := readHistory(file, verifier, true)
	if err != nil {
		t.Fatal(err)
	}
	h.inPlace = isAt(file, out)
	return func() error { return h.save(out, file, a) }
}

// appendText opens a file, writes the parts with a pause after each, and closes it.
func appendText(t *testing.T, path string, parts ...string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		for _, part := range parts {
			file.WriteString(part)
			time.Sleep(time.Millisecond)
		}
		err = file.Close()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestSavingProofsKeepsTheLinesThatAreAddedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\nsec")
	save := readToSave(t, path)
	appendText(t, path, "ond\nthird\n")
	want := []string{"first", "second", "third"}
	saved := make(chan error, 1)
	go func() { saved <- save() }()
	for len(saved) == 0 {
		want = append(want, fmt.Sprint("line-", len(want)))
		appendText(t, path, want[len(want)-1], "\n")
		time.Sleep(time.Millisecond) // a program does other things too
	}
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	if got := strings.Fields(string(text)); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the file has %d lines of %d, and begins with %.40q", len(got), len(want), text)
	}
	if left, _ := filepath.Glob(path + ".*"); len(left) > 0 {
		t.Errorf("left behind: %s", left)
	}
}

func TestSavingProofsLeavesAnUnfinishedLineForItsWriterToFinish(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\nhalf a ")
	err := readToSave(t, path)()
	appendText(t, path, "line\n{}")
	wantText(t, path, "first\nhalf a line\n{}\n", errors.Join(err, readToSave(t, path)())) // The last lacked only its newline.
}

func TestAStragglerContinuesOnlyTheLineThatItIsTheRestOf(t *testing.T) {
	t.Parallel()
	for old, want := range map[string]string{
		"first\nhalf a line\n": "first\nhalf a line\n",
		"earlier line\nlate\n": "first\nhalf a \nlate\n",
	} {
		path := filepath.Join(t.TempDir(), "answers")
		appendText(t, path, "first\nhalf a ")
		appendText(t, path+".13"+oldSuffix, old)
		wantText(t, path, want, takeInStragglers(path, nil))
	}
}

func TestSavingProofsLeavesAloneAFileThatAnotherProgramIsUsing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	first, second := readToSave(t, path), readToSave(t, path)
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := first(); err == nil || !strings.Contains(err.Error(), "keeps it open") {
		t.Errorf("with a writer: %v", err)
	}
	writer.WriteString("second\n")
	writer.Close()
	if err := first(); err != nil {
		t.Error(err)
	}
	appendText(t, path, "third\n")
	if err := second(); err == nil {
		t.Error("a run that had read the file before it was replaced saved over it")
	}
	if text, _ := os.ReadFile(path); string(text) != "first\nsecond\nthird\n" {
		t.Errorf("the file has %q", text)
	}
}

func TestStragglersAreNotAppendedWithinAnotherLine(t *testing.T) {
	dir := t.TempDir()
	writer, _ := os.OpenFile(dir+"/new", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	writer.WriteString("half a ")
	time.AfterFunc(500*time.Millisecond, func() {
		writer.WriteString("line\n")
		writer.Close()
	})
	err := appendRest(dir+"/new", nil, []byte("straggler\n"))
	if text, _ := os.ReadFile(dir + "/new"); err != nil || string(text) != "half a line\nstraggler\n" {
		t.Errorf("the file has %q: %v", text, err)
	}
}

func wantText(t *testing.T, path, want string, err error) {
	t.Helper()
	if text, _ := os.ReadFile(path); err != nil || string(text) != want {
		t.Errorf("the file has %q, and not %q: %v", text, want, err)
	}
}

func TestSavingDoesNotWaitForTheLockWithWhichWritersTakeTurns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	save := readToSave(t, path)
	writer, _ := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	time.AfterFunc(300*time.Millisecond, func() {
		unix.Flock(int(writer.Fd()), unix.LOCK_EX)
		writer.WriteString("second\n")
		writer.Close()
	})
	wantText(t, path, "first\nsecond\n", save())
}

func TestStragglersAreAppendedAlthoughAReaderHasTheFileOpen(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	appendText(t, path+".6"+oldSuffix, "first\nstraggler\n")
	reader, _ := os.Open(path)
	defer reader.Close()
	wantText(t, path, "first\nstraggler\n", readToSave(t, path)())
	if left, _ := filepath.Glob(path + ".*"); len(left) > 0 {
		t.Errorf("left behind: %s", left)
	}
}

func TestTheNextRunTakesInWhatAKilledOneLeftBehind(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	appendText(t, path+".6"+oldSuffix, "first\nstraggler\n") // It was killed after its rename.
	wantText(t, path, "first\nstraggler\n", readToSave(t, path)())

	os.Link(path, path+".6"+oldSuffix) // It was killed just before.
	appendText(t, path+newSuffix, "first\n")
	wantText(t, path, "first\nstraggler\n", readToSave(t, path)())
	if left, _ := filepath.Glob(path + ".*"); len(left) > 0 {
		t.Errorf("left behind: %s", left)
	}
}

// As with "cat FILE | tapseal receipt verify --save FILE -".
func TestSavingOverAFileThatWasReadByAnotherWayKeepsEveryLine(t *testing.T) {
	dir := t.TempDir()
	appendText(t, dir+"/copy", "first\nsec")
	appendText(t, dir+"/answers", "first\nsecond\nfirst\n")
	wantText(t, dir+"/answers", "first\nsecond\nfirst\n", readToSaveAs(t, dir+"/copy", dir+"/answers")())
}

func TestSavingInPlaceKeepsTheFilesMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	os.Chmod(path, 0o660)
	err := readToSave(t, path)()
	if info, _ := os.Stat(path); err != nil || info.Mode().Perm() != 0o660 {
		t.Errorf("the mode is %v: %v", info.Mode(), err)
	}
}

func TestSavingToAnotherFileKeepsTheProofsThatItHad(t *testing.T) {
	line := func(receipt, more string) string {
		return `{"request":"QQ==","receipt":"` + receipt + `"` + more + "}\n"
	}
	const proof = `,"proof":"QQ=="`
	dir := t.TempDir()
	appendText(t, dir+"/in", line("expired", "")+line("new", ""))
	appendText(t, dir+"/out", line("rotated", proof)+line("expired", proof)+line("stale", ""))
	err := readToSaveAs(t, dir+"/in", dir+"/out")()
	if text, _ := os.ReadFile(dir + "/out"); err != nil || string(text) != line("expired", proof)+line("new", "")+line("rotated", proof)+line("stale", "") {
		t.Errorf("the file has %s: %v", text, err)
	}
}

func TestAnInvalidProofDoesNotDisplaceTheOneThatWasSaved(t *testing.T) {
	const line = `{"request":"QQ==","receipt":"r","proof":"%s"}` + "\n"
	dir := t.TempDir()
	appendText(t, dir+"/in", fmt.Sprintf(line, "QQ=="))
	appendText(t, dir+"/out", fmt.Sprintf(line, "Qg=="))
	wantText(t, dir+"/out", fmt.Sprintf(line, "Qg=="), readToSaveAs(t, dir+"/in", dir+"/out")())
}

// So it is with a line of an accord that has ended.
func TestAProofThatWasNotCheckedDoesNotDisplaceTheOneThatWasSaved(t *testing.T) {
	const line = `{"request":"QQ==","receipt":"r","proof":"%s"}`
	h, saved := &history{lines: [][]byte{fmt.Appendf(nil, line, "QQ==")}, rows: []receiptRow{{Status: unproven}}}, fmt.Sprintf(line, "Qg==")
	if err := h.keepLinesOf(strings.NewReader(saved + "\n")); err != nil || len(h.lines) != 1 || string(h.lines[0]) != saved {
		t.Errorf("it would save %s: %v", h.lines, err)
	}
}

// The other file may be a history too, which has the only copy of its lines.
func TestSavingToAnotherFileKeepsItsLinesThatHaveNoProof(t *testing.T) {
	dir := t.TempDir()
	appendText(t, dir+"/in", "first\n")
	appendText(t, dir+"/out", "its own\nhalf a ")
	for range 2 {
		if err := readToSaveAs(t, dir+"/in", dir+"/out")(); err != nil {
			t.Fatal(err)
		}
	}
	appendText(t, dir+"/out", "line\n")
	writer, _ := os.OpenFile(dir+"/out", os.O_WRONLY|os.O_APPEND, 0)
	time.AfterFunc(300*time.Millisecond, func() {
		writer.WriteString("late\n")
		writer.Close()
	})
	err := readToSaveAs(t, dir+"/in", dir+"/out")()
	if text, _ := os.ReadFile(dir + "/out"); err != nil || string(text) != "first\nits own\nhalf a line\nlate\n" {
		t.Errorf("the file has %q: %v", text, err)
	}
}

func TestSavingInPlaceKeepsTheFilesAccessControlList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	const nobody = "\xff\xff\xff\xff"
	acl := "\x02\x00\x00\x00" + // The owner and this user may read and write, and the group may not.
		"\x01\x00\x06\x00" + nobody + "\x02\x00\x06\x00" + string(binary.LittleEndian.AppendUint32(nil, uint32(os.Getuid()))) +
		"\x04\x00\x00\x00" + nobody + "\x10\x00\x06\x00" + nobody + "\x20\x00\x00\x00" + nobody
	if err := unix.Setxattr(path, aclAttribute, []byte(acl), 0); err != nil {
		t.Skip("this file system has no access control lists:", err)
	}
	if err := readToSave(t, path)(); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(acl))
	if _, err := unix.Getxattr(path, aclAttribute, got); err != nil || string(got) != acl {
		t.Errorf("the list is %x: %v", got, err)
	}
}

func TestRunsThatSaveToOneFileTogetherKeepEachOthersProofs(t *testing.T) {
	dir := t.TempDir()
	var saves []func() error
	for i := range 16 {
		in := fmt.Sprint(dir, "/in", i)
		appendText(t, in, fmt.Sprintf(`{"request":"QQ==","receipt":"%d","proof":"QQ=="}`+"\n", i))
		saves = append(saves, readToSaveAs(t, in, dir+"/out"))
	}
	var runs sync.WaitGroup
	for _, save := range saves {
		runs.Go(func() {
			if err := save(); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	if text, _ := os.ReadFile(dir + "/out"); strings.Count(string(text), "proof") != len(saves) {
		t.Errorf("of %d proofs, the file has\n%s", len(saves), text)
	}
}

func TestSavingToAnotherFileWaitsOnlyForALockOnThatFileAndNotForEver(t *testing.T) {
	dir := t.TempDir()
	appendText(t, dir+"/in", "first\n")
	for _, locked := range []string{dir, dir + "/out" + lockSuffix} {
		appendText(t, dir+"/out"+lockSuffix)
		file, err := os.Open(locked)
		if err != nil || unix.Flock(int(file.Fd()), unix.LOCK_EX) != nil {
			t.Fatal("cannot lock", locked, err)
		}
		defer file.Close()
		if err := readToSaveAs(t, dir+"/in", dir+"/out")(); (err == nil) != (locked == dir) {
			t.Errorf("with %s locked: %v", locked, err)
		}
	}
}

// The program that writes the input does so through a buffer.
func TestSavingToAnotherFileLeavesOutALineThatIsStillBeingWritten(t *testing.T) {
	dir := t.TempDir()
	appendText(t, dir+"/in", "first\nsec")
	wantText(t, dir+"/out", "first\n", readToSaveAs(t, dir+"/in", dir+"/out")())
	appendText(t, dir+"/in", "ond\n")
	wantText(t, dir+"/out", "first\nsecond\n", readToSaveAs(t, dir+"/in", dir+"/out")())
}

// The link fails here because its name would be too long, and on some file systems always.
func TestSavingToAnotherFileNeedsNoHardLink(t *testing.T) {
	dir := t.TempDir()
	out := dir + "/" + strings.Repeat("x", 255-len(lockSuffix))
	appendText(t, dir+"/in", "first\n")
	wantText(t, out, "first\n", readToSaveAs(t, dir+"/in", out)())
}

// What came through the pipe may be the file itself, to which a program is adding.
func TestAFileIsNotReplacedCarelesslyByWhatCameThroughAPipe(t *testing.T) {
	out := t.TempDir() + "/" + strings.Repeat("x", 255-len(lockSuffix))
	appendText(t, out, "first\n")
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	w.WriteString("first\n")
	w.Close()
	if err := readToSaveAs(t, fmt.Sprint("/proc/self/fd/", r.Fd()), out)(); !errors.Is(err, errNoLink) {
		t.Errorf("saving gave %v", err)
	}
}

// The name is too long for the old file to be given a second one, as on a file system with no hard links.
func TestSavingACopyOverItsFileWithNoHardLinkKeepsALineThatIsAddedMeanwhile(t *testing.T) {
	dir := t.TempDir()
	out := dir + "/" + strings.Repeat("n", 255-len(lockSuffix))
	appendText(t, dir+"/copy", "first\n")
	appendText(t, out, "first\n")
	save := readToSaveAs(t, dir+"/copy", out)
	writer, _ := os.OpenFile(out, os.O_WRONLY|os.O_APPEND, 0)
	written := make(chan error)
	time.AfterFunc(300*time.Millisecond, func() {
		writer.WriteString("late\n")
		written <- writer.Close()
	})
	_ = save() // It may refuse.
	err := <-written
	if text, _ := os.ReadFile(out); err != nil || string(text) != "first\nlate\n" {
		t.Errorf("a line is lost: the file has %q: %v", text, err)
	}
}

// Without a second name for the old file, a line from a program that has it open could never be found.
func TestAFileThatCannotKeepANameIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	out := dir + "/" + strings.Repeat("n", 255-len(lockSuffix))
	appendText(t, dir+"/copy", "first\n")
	appendText(t, out, "first\n")
	before, _ := os.Open(out)
	defer before.Close()
	if err := readToSaveAs(t, dir+"/copy", out)(); !errors.Is(err, errNoLink) || !isAt(before, out) {
		t.Errorf("saving gave %v, and the file is the same: %v", err, isAt(before, out))
	}
}

// A reader keeps a lease away. The writer has opened the file, and so may begin a line at any moment.
func TestStragglersWaitWhileAnotherProgramHasTheFileOpen(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	appendText(t, path+".6"+oldSuffix, "first\nstraggler\n")
	writer, _ := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	defer writer.Close()
	wantText(t, path, "first\n", withLock(path, func(string) error { return nil }))
	wantText(t, path+".6"+oldSuffix, "first\nstraggler\n", nil)
}

func TestSavingLeavesAloneAFileThatWasEmptiedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	save := readToSave(t, path)
	os.Truncate(path, 0)
	appendText(t, path, "later\n")
	if save() == nil {
		t.Error("it saved")
	}
	wantText(t, path, "later\n", nil)
}

// The writer keeps the run waiting until the file has been rotated.
func TestSavingLeavesAloneAFileThatTookItsPlaceMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "answers")
	appendText(t, path, "first\n")
	save := readToSave(t, path)
	writer, _ := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	saved := make(chan error)
	go func() { saved <- save() }()
	time.Sleep(300 * time.Millisecond) // If the run has not got so far, it only refuses sooner.
	os.Rename(path, path+".1")
	appendText(t, path, "later\n")
	writer.Close()
	if <-saved == nil {
		t.Error("it saved")
	}
	wantText(t, path, "later\n", nil)
}
