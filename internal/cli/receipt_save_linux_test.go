package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// readToSave reads a file as "receipt verify --save FILE FILE" does, and returns the function that then saves it.
func readToSave(t *testing.T, path string) (save func() error) {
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
	h.inPlace = isAt(file, path)
	return func() error { return h.save(path, file, a) }
}

func appendText(t *testing.T, path, text string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteString(text)
		file.Close()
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
		appendText(t, path, want[len(want)-1]+"\n")
		os.ReadDir(filepath.Dir(path)) // a program does other things too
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
