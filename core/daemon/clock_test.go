package daemon

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeStartsAgainOnlyWhenAClockThatWasCenturiesAheadIsPutRight(t *testing.T) {
	for years, want := range map[[3]int]bool{{2300, 2300, 2027}: true, {2027, 2300, 2027}: true, {2110, 2027, 1970}: false, {2027, 2300, 2300}: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			now := func() time.Time {
				return time.Date(years[min(2, time.Since(began)/(5*time.Second))], 1, 1, 0, 0, 0, 0, time.UTC)
			}
			if got := awaitCorrectedClock(ctx, now); got != want {
				t.Errorf("with the years %v: %t", years, got)
			}
		})
	}
}

// The test runs itself as the node. That holds a folder's lock, which the new process must be able to take.
func TestANodeThatStartsAgainKeepsItsProcessAndGetsItsFolderBack(t *testing.T) {
	const folderVariable, againVariable = "TAPSEAL_TEST_FOLDER", "TAPSEAL_TEST_AGAIN"
	if os.Getenv(folderVariable) == "" {
		node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		node.Env = append(os.Environ(), folderVariable+"="+t.TempDir())
		out, err := node.CombinedOutput()
		if err != nil || strings.Count(string(out), fmt.Sprintf("running as %d\n", node.Process.Pid)) != 2 {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	folder, err := os.Open(os.Getenv(folderVariable))
	if err == nil {
		err = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	fmt.Println("running as", os.Getpid())
	if os.Getenv(againVariable) == "" {
		t.Setenv(againVariable, "yes")
		startAgain()
	}
}
