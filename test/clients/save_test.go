package clients

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

func TestSavingProofsOnlyAppendsAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3")
	user := asUser(t, c)
	saved := saveAnswers(t, checkInGo, user, c.Links[0])
	waitForAll(t, "sealed", user, writeLines(t, saved...))
	save := func(code int, want, out, file string) {
		t.Helper()
		wantVerify(t, code, want, "--console", user.Console, "--accord", user.AccordID, "--save", out, file)
	}
	read := func(path string) string { return string(must(os.ReadFile(path))) }
	wantProved := func(file string, lines int) {
		t.Helper()
		wantVerify(t, 0, "sealed", "--accord", user.AccordID, file)
		beside, _ := os.ReadFile(file + ".proofs")
		if got := strings.Count(read(file), "\n") + strings.Count(string(beside), `"tapseal_added"`); got != lines {
			t.Errorf("the file has %d lines, want %d", got, lines)
		}
	}

	// A program keeps the file open and locked, and is in the middle of a line.
	file, second := writeLines(t, saved[0]), read(writeLines(t, saved[1]))
	writer := must(os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0))
	defer writer.Close()
	check(t, syscall.Flock(int(writer.Fd()), syscall.LOCK_EX))
	must(writer.WriteString(second[:50]))
	before, text := must(os.Stat(file)), read(file)
	save(1, "sealed unproven", file, file)
	firstProof := decode[receipt.Exchange](read(file + ".proofs")).Proof
	save(0, "sealed", file, writeLines(t, saved[2]))
	if after := must(os.Stat(file)); !os.SameFile(before, after) || after.Mode() != before.Mode() || read(file) != text {
		t.Error("the program's file was changed")
	}
	must(writer.WriteString(second[50:]))

	// A run was killed as it wrote, and somebody has added a proof of another receipt. The next run reads a copy of the
	// file.
	forged := *saved[1]
	forged.Proof = firstProof
	check(t, os.WriteFile(file+".proofs", []byte(read(file+".proofs")+read(writeLines(t, &forged))+`{"request":"e3`),
		0o600))
	save(0, "sealed", file, writeLines(t, saved[:2]...))
	wantProved(file, 3)
	proofs := read(file + ".proofs")
	save(0, "sealed", file, file)
	if read(file+".proofs") != proofs || must(os.Stat(file+".proofs")).Mode().Perm() != 0o600 {
		t.Error("the proofs were saved twice, or others can read them")
	}

	// Another file keeps the lines and the proofs that it had, whatever later runs bring.
	other := filepath.Join(t.TempDir(), "other")
	save(0, "sealed", other, file)
	save(1, "invalid sealed", other, writeLines(t, &forged, saved[2]))
	half := writeLines(t, saved[2])
	check(t, os.WriteFile(half, []byte(read(half)+second[:50]), 0o600))
	save(1, "sealed unproven", other, half)
	wantProved(other, 3)

	together := filepath.Join(t.TempDir(), "together")
	var runs sync.WaitGroup
	for _, e := range saved[:3] {
		from := writeLines(t, e)
		runs.Go(func() { save(0, "sealed", together, from) })
	}
	runs.Wait()
	wantProved(together, 3)
}
