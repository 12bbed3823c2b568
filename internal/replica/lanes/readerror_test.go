package lanes

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// A start must not write over what it could not read: the same cause may be striking the others.
func TestReadErrorsAtAStartCostOnlyTime(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE} {
		for _, files := range []string{"snapshot", "journal", tile.Suffix} {
			t.Run(fmt.Sprint(files, "/", errno), func(t *testing.T) {
				s := newScript(t, 3)
				s.append(tile.Records+10, A, B)
				must(t, s.replica(A).inc.logStore.Snapshot())
				s.append(10, A, B)
				s.simLane.kill()
				s.replica(A).disk.FailReads(files, errno)
				s.start(s.replica(A))
				s.wipe(B)
				s.wait()
				s.replica(A).disk.FailReads("", nil)
				s.wait()
				must(t, s.sealAt(C, true))
				s.readAll(B)
			})
		}
	}
}
