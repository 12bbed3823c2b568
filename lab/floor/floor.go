// Package floor measures the least that committing can add to an answer, on given disks and a given network.
// No answer may be released until a majority of the replicas has synced its record. So the floor is the time for
// one small message to every replica's host, a sync there, and a majority's replies, with no hashing, signing or
// waiting for a batch.
//
// Run [Serve] beside each replica, on the same disk, and [Measure] beside a tap, while a trial is running.
package floor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

const (
	recordSize = 128     // about that of a lane's record
	fileSize   = 1 << 20 // written in advance, so that a sync has no metadata to write
	timeout    = 10 * time.Second
)

// Serve answers each record with one byte, once the record is synced to a temporary file in dir. It closes the
// listener and returns when ctx ends, or when the disk fails.
func Serve(ctx context.Context, l net.Listener, dir string) error {
	defer l.Close()
	file, err := os.CreateTemp(dir, "floor-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := file.Write(make([]byte, fileSize)); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	senders := make(chan net.Conn, 1024) // one entry for each record that waits for a sync
	go accept(ctx, l, senders)

	for offset := 0; ; {
		var waiting []net.Conn
		select {
		case first := <-senders:
			waiting = append(waiting, first)
		case <-ctx.Done():
			return nil
		}
		for range len(senders) { // records that came during one sync share the next
			waiting = append(waiting, <-senders)
		}
		records := make([]byte, recordSize*len(waiting))
		if offset+len(records) > fileSize {
			offset = 0
		}
		if _, err := file.WriteAt(records, int64(offset)); err != nil {
			return err
		}
		offset += len(records)
		if err := syncData(file); err != nil {
			return err
		}
		for _, conn := range waiting {
			_, _ = conn.Write([]byte{0}) // a sender that has gone needs no reply
		}
	}
}

// accept puts a connection on the channel each time that a record arrives on it.
func accept(ctx context.Context, l net.Listener, senders chan<- net.Conn) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			record := make([]byte, recordSize)
			for {
				if _, err := io.ReadFull(conn, record); err != nil {
					return
				}
				select {
				case senders <- conn:
				case <-ctx.Done():
					return
				}
			}
		}()
	}
}

// Waits has the time that each record took to reach a majority's disks.
type Waits []time.Duration

// At returns a percentile, or 0 if there are no waits.
func (w Waits) At(percentile float64) time.Duration {
	if len(w) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w))[min(int(percentile/100*float64(len(w))), len(w)-1)]
}

// Measure sends a record to every server at each interval, for the given duration. It does not wait for one
// record's replies before it sends the next, so a stall counts against every record that was due in it.
func Measure(ctx context.Context, servers []string, interval, duration time.Duration) (Waits, error) {
	var conns []net.Conn
	for _, address := range servers {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, fmt.Errorf("measuring the floor: %w", err)
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		_ = conn.SetDeadline(time.Now().Add(duration + timeout)) // fails only if it is closed
		conns = append(conns, conn)
	}

	sent := make([]time.Time, duration/interval)
	replied, failures := make([][]time.Time, len(conns)), make([]error, len(conns))
	var readers sync.WaitGroup
	for i, conn := range conns {
		readers.Go(func() {
			for reply := make([]byte, 1); len(replied[i]) < len(sent) && failures[i] == nil; {
				_, failures[i] = conn.Read(reply)
				replied[i] = append(replied[i], time.Now())
			}
		})
	}
	began, record := time.Now(), make([]byte, recordSize)
	for n := range sent {
		sleep.For(ctx, time.Until(began.Add(time.Duration(n)*interval)))
		sent[n] = time.Now()
		for _, conn := range conns {
			_, _ = conn.Write(record) // the connection's reader reports a failure
		}
	}
	readers.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, fmt.Errorf("measuring the floor: %w", err)
	}

	waits := make(Waits, len(sent))
	for n := range sent {
		var each []time.Duration
		for _, times := range replied {
			each = append(each, times[n].Sub(sent[n]))
		}
		slices.Sort(each)
		waits[n] = each[len(each)/2] // the last reply of the quickest majority
	}
	return waits, nil
}
