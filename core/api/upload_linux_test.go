package api_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// Once a connection has carried a few calls, Linux holds an acknowledgement for 40 ms, in case an answer can take it.
func TestALargeUploadIsAcknowledgedBeforeItIsAnswered(t *testing.T) {
	s := newStage(t, api.Options{})
	conn, in := s.dial("")
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	unacknowledged := func() (bytes int) {
		raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		return bytes
	}
	const calls = 40
	body, late := strings.Replace(unstreamed, "hi", strings.Repeat("a", 33<<10), 1), 0
	for range calls {
		io.WriteString(conn, head(len(body))+body)
		call := await(t, s.calls)
		time.Sleep(time.Millisecond)
		if unacknowledged() > 0 {
			late++
		}
		openaitest.To(call).Release(&link.Piece{Text: []byte("ok"), Finish: wire.Stop}, nil)
		s.body(s.read(in))
	}
	if late > calls/4 { // A busy kernel may be slow to deliver a few.
		t.Errorf("%d of %d uploads were not acknowledged when their calls began", late, calls)
	}
}
