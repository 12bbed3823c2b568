package main

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/floor"
)

// floorMessage is the size of the messages that package floor syncs and answers.
const floorMessage = 128

func serveFloor(ctx context.Context, addr, dir string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return floor.Serve(ctx, l, dir)
}

// floorWriters send one small message to every server for each append, and wait for a majority's syncs.
// They do no TLS, hashing or signing, so they show the least that a commit can take under the same load.
func floorWriters(ctx context.Context, s Settings) (writers []writer, err error) {
	for range s.Writers {
		w := &floorWriter{answered: make([]int, len(s.Replicas))}
		w.committed.L = &w.mu
		for i, addr := range s.Replicas {
			conn, err := net.Dial("tcp", addr)
			for ; err != nil; conn, err = net.Dial("tcp", addr) {
				if !sleep.For(ctx, 50*time.Millisecond) {
					return nil, err
				}
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			w.conns = append(w.conns, conn)
			go w.listen(i, conn)
		}
		writers = append(writers, w.write)
	}
	return writers, nil
}

type floorWriter struct {
	conns []net.Conn
	sent  int

	mu        sync.Mutex
	answered  []int // by each server
	committed sync.Cond
}

func (w *floorWriter) write([]wire.Record) func() error {
	for _, conn := range w.conns {
		conn.Write(make([]byte, floorMessage))
	}
	w.sent++
	n := w.sent
	return func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		for !w.majorityHas(n) {
			w.committed.Wait()
		}
		return nil
	}
}

func (w *floorWriter) majorityHas(n int) bool {
	have := 0
	for _, answered := range w.answered {
		if answered >= n {
			have++
		}
	}
	return have > len(w.answered)/2
}

func (w *floorWriter) listen(i int, conn net.Conn) {
	for replies := make([]byte, 256); ; {
		n, err := conn.Read(replies)
		if err != nil {
			return
		}
		w.mu.Lock()
		w.answered[i] += n
		if w.majorityHas(w.answered[i] - n + 1) {
			w.committed.Broadcast()
		}
		w.mu.Unlock()
	}
}
