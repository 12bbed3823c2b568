package requestlog

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const batch = 32

// A driver takes batches of requests through a connection, as a gateway and its tap do.
type driver struct {
	*Conn
	started []*link.Exchange
	times   link.Times
	encoded []byte
	frame   uint64
}

func newDriver(l *Log) *driver {
	d := &driver{Conn: l.Conn("tap-0", 3), times: link.Times{Commits: make([]link.Commit, 1), Endings: make([]link.Ending, batch)}}
	for i := range batch {
		d.started = append(d.started, &link.Exchange{Request: link.Request{Model: "nano", Stream: true, MaxTokens: 9, Prompt: link.UserPrompt("hello")}})
		d.started[i].Headers[link.Authorization] = "Bearer sk-" + strings.Repeat("0123456789", 4)
	}
	return d
}

func (d *driver) run() {
	d.frame++
	for i, x := range d.started {
		x.Number = d.frame*batch + uint64(i)
		d.times.Endings[i] = link.Ending{Exchange: x.Number, Finish: wire.Stop, Waited: 3, Away: 121, After: 14}
	}
	d.Arrived(d.started, nil)
	for _, x := range d.started {
		d.Started(x.Number)
		d.Output(&link.Piece{Exchange: x.Number, Profile: wire.Hash{1}, Server: "http://10.0.9.7:8000"})
		d.Output(&link.Piece{Exchange: x.Number, Finish: wire.Stop, Usage: wire.Usage{Prompt: 1200, Completion: 211}})
	}
	d.Flushed(d.frame, batch, nil)
	d.Retained(d.frame)
	d.times.Commits[0] = link.Commit{Frame: d.frame, Took: 12}
	d.encoded = canon.Append(d.encoded[:0], d.times.Code)
	d.Arrived(nil, d.encoded)
}

func open(t testing.TB, path string) (*Log, func()) {
	self := nodetest.New(t, nodetest.Counts{wire.Tap: 1, wire.Gateway: 1}).Self("gateway-0")
	l, finish, err := Open(self, Options{File: path}, func(time.Duration) []string { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return l, finish
}

func TestALogThatIsStuckHoldsNothingUpAndKeepsLittle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	l, finish := open(t, path)
	d := newDriver(l)
	for l.dropped.Load() == 0 {
		d.run()
		runtime.Gosched()
	}
	finish()
	nodetest.Eventually(t, "every request to be counted", func() bool { return l.outcomes[wire.Stop].Load() == int64(d.frame*batch) })
	if kept := int64(d.frame*batch) - l.dropped.Load(); kept > 100_000 {
		t.Errorf("%d lines are kept", kept)
	}
}

// The alerts divide the delayed requests by those that were not refused.
func TestASlowRefusalIsNotCountedAsDelayed(t *testing.T) {
	l, finish := open(t, filepath.Join(t.TempDir(), "requests.log"))
	defer finish()
	for _, outcome := range []wire.FinishReason{wire.Stop, wire.Overloaded, wire.Unavailable} {
		l.count(&request{finish: outcome, stages: [Stages]time.Duration{Retain: time.Second}})
	}
	if n := l.delayed[Retain].Load(); n != 1 {
		t.Errorf("%d requests are counted as delayed", n)
	}
}

func TestAFileIsBegunAgainWhenItIsFullOrGoneAndNoLineJoinsATornOne(t *testing.T) {
	f := file{path: filepath.Join(t.TempDir(), "requests.log")}
	defer f.close()
	want := func(text string) {
		t.Helper()
		if lost, err := f.write([]byte("whole\n")); lost > 0 || err != nil {
			t.Fatal(lost, err)
		} else if got, _ := os.ReadFile(f.path); string(got) != text {
			t.Errorf("the file has %.100q, and not %q", got, text)
		}
	}
	if err := os.WriteFile(f.path, []byte("torn"), 0o600); err != nil {
		t.Fatal(err)
	}
	want("torn\nwhole\n")
	f.close()
	want("torn\nwhole\nwhole\n")
	if err := os.Truncate(f.path, maxFile); err != nil {
		t.Fatal(err)
	}
	want("whole\n")
	if older, err := os.Stat(f.path + olderSuffix); err != nil || older.Size() != maxFile {
		t.Errorf("the older file: %v, %v", older, err)
	}
	os.Remove(f.path)
	want("whole\n")
}

func TestALineIsJSONWhateverItsNames(t *testing.T) {
	e := encoder{gateway: "gateway-0", began: time.Date(2027, 3, 1, 12, 0, 59, 0, time.UTC), routes: map[route][]byte{}}
	r := &request{route: route{tap: "tap-0", model: `a"b\`, origin: origin{server: "http://a/\n\xff"}}, lateVaults: []string{"v", "w"}, finish: wire.Stop}
	for _, after := range []time.Duration{7 * time.Millisecond, 999 * time.Millisecond, 1020 * time.Millisecond, 0} {
		r.began, r.total = after, after+150*time.Microsecond
		text := e.append(nil, r)
		var l Line
		if err := json.Unmarshal(text, &l); err != nil || bytes.Count(text, []byte("\n")) != 1 || l.Model != r.model ||
			!l.Time.Equal(e.began.Add(after)) || l.Ms["total"] != float64(after.Milliseconds())+0.2 || !slices.Equal(l.LateVaults, r.lateVaults) {
			t.Errorf("%v: %s", err, text)
		}
	}
}

// The time is for one request, with its line but not the write.
func BenchmarkRequest(b *testing.B) {
	l, finish := open(b, os.DevNull)
	finish()
	d := newDriver(l)
	var taken events
	for range b.N / batch {
		d.run()
		d.take(&taken)
		d.join.replay(taken)
		l.lines = l.lines[:0]
	}
}
