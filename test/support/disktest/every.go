package disktest

import (
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
)

// readErrors are ways in which a read can fail while the data is intact. The last ones stand for
// the errors that nobody has thought of: a network file system's, and one that is no errno at all.
var readErrors = []error{
	syscall.EIO, syscall.EMFILE, syscall.ENOMEM, syscall.EACCES,
	syscall.ESTALE, syscall.ETIMEDOUT, errors.New("disktest: an unheard-of error"),
}

// EveryReadFailure runs a scenario once for each read that it makes and each way in which that read can
// fail. In one run only that read fails, and in another all later reads fail too. Every run gets its own
// copy of intact, a disk that the caller has filled.
//
// The scenario uses a store on d, calls endFault to make reads work again, and then checks that nothing was lost.
// It is told which error is injected, because a store may ask for another copy of the data after an I/O error,
// but not after any other.
func EveryReadFailure(t *testing.T, intact *Disk, scenario func(d *Disk, fault error, endFault func()) error) {
	t.Helper()
	runs := 0
	for _, fault := range readErrors {
		for _, length := range []int{1, math.MaxInt} {
			for n := 0; ; n++ {
				d := intact.Copy()
				d.readFault = readFault{succeed: n, fail: length, err: fault}
				err := scenario(d, fault, func() {
					d.mu.Lock()
					defer d.mu.Unlock()
					d.readFault = readFault{}
				})
				if err != nil {
					t.Fatalf("read %d failed with %q (later ones too: %v): %v", n, fault, length > 1, err)
				}
				if d.injected == 0 {
					break
				}
				runs++
			}
		}
	}
	reportRuns(t, runs)
}

// EveryWriteFailure runs a scenario several times for each change (write, sync, rename and so on) that it makes
// to an empty disk. That change and all later ones fail. In half of the runs, the first failing change
// takes effect despite its error.
//
// The scenario uses a store on d, calls losePower, opens the store again, and checks that it
// has all that it acknowledged. The power loss keeps a different part of the unsynced writes in each run.
func EveryWriteFailure(t *testing.T, scenario func(d *Disk, losePower func()) error) {
	t.Helper()
	const powerLosses = 4
	runs := 0
	for n, reached := 0, true; reached; n++ {
		for variant := range 2 * powerLosses {
			d, stored := New(), variant%2 == 0
			d.FailAfter(n, stored)
			err := scenario(d, func() {
				d.FailAfter(-1, false)
				d.LosePower(rand.New(rand.NewPCG(uint64(n), uint64(variant))))
			})
			if err != nil {
				t.Fatalf("change %d failed (stored: %v, variant %d): %v", n, stored, variant, err)
			}
			reached = d.injected > 0
			if reached {
				runs++
			}
		}
	}
	reportRuns(t, runs)
}

func reportRuns(t *testing.T, runs int) {
	t.Helper()
	if runs == 0 {
		t.Fatal("the scenario made no call that could fail")
	}
	t.Logf("%d runs had a failure", runs)
}
