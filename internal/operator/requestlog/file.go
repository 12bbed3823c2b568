package requestlog

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/proto/logpb"
)

const (
	// A file that has grown to maxFile takes the place of the one before it, whose name ends in olderSuffix.
	maxFile     = 256 << 20
	olderSuffix = ".1"

	latestBytes = 4 << 20 // about 10,000 lines
)

// A file takes whole lines. One goroutine writes it. It is never synced, since nothing rests on it.
type file struct {
	path   string
	open   *os.File    // or nil
	opened fs.FileInfo // of open
	torn   bool        // it may end inside a line
}

// write returns how many of the lines it could not write.
func (f *file) write(lines []byte) (lost int, err error) {
	n := 0
	if err = f.prepare(); err == nil && f.torn {
		_, err = f.open.WriteString("\n")
	}
	if err == nil {
		n, err = f.open.Write(lines)
		f.torn = n > 0 && lines[n-1] != '\n'
	}
	return bytes.Count(lines[n:], []byte("\n")), err
}

// prepare begins a new file if the last is full, or somebody has moved or deleted it. A link, a pipe or a device is never moved.
func (f *file) prepare() (err error) {
	if own, err := os.Lstat(f.path); err == nil && own.Mode().IsRegular() && own.Size() >= maxFile {
		if err := os.Rename(f.path, f.path+olderSuffix); err != nil {
			return err
		}
	}
	if now, err := os.Stat(f.path); err == nil && f.open != nil && os.SameFile(now, f.opened) {
		return nil
	}
	f.close()
	if f.open, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640); err != nil {
		return err
	}
	f.opened, err = f.open.Stat()
	f.torn = err == nil && f.opened.Size() > 0 && !endsLine(f.path, f.opened.Size())
	return err
}

func endsLine(path string, size int64) bool {
	var last [1]byte
	if f, err := os.Open(path); err == nil {
		_, _ = f.ReadAt(last[:], size-1)
		f.Close()
	}
	return last[0] == '\n'
}

func (f *file) close() {
	if f.open != nil {
		f.open.Close()
		f.open = nil
	}
}

// Search returns the lines of a file that have an id, or all of them if it is "".
func Search(ctx context.Context, r io.Reader, id string) (found []byte, _ error) {
	lines, wanted := bufio.NewScanner(r), []byte(id)
	lines.Buffer(make([]byte, 1<<20), 1<<20)
	for lines.Scan() && ctx.Err() == nil {
		if bytes.Contains(lines.Bytes(), wanted) {
			found = append(append(found, lines.Bytes()...), '\n')
		}
	}
	return found, errors.Join(lines.Err(), ctx.Err())
}

// Service returns what answers "tapseal trace".
func (l *Log) Service() logpb.RequestLogServer { return service{path: l.file.path} }

type service struct {
	logpb.UnimplementedRequestLogServer
	path string
}

func (s service) Find(ctx context.Context, q *logpb.Query) (*logpb.Lines, error) {
	if info, err := os.Stat(s.path); s.path == "" || err == nil && !info.Mode().IsRegular() {
		return nil, status.Error(codes.FailedPrecondition, "its --request-log is no file")
	}
	var found []byte
	for _, path := range []string{s.path, s.path + olderSuffix} {
		f, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		defer f.Close()
		if q.Id == "" {
			_, _ = f.Seek(-latestBytes, io.SeekEnd) // It fails for a shorter file, which is read whole.
		}
		if found, err = Search(ctx, f, q.Id); err != nil {
			return nil, err
		} else if len(found) > 0 {
			break
		}
	}
	return &logpb.Lines{Text: found}, nil
}
