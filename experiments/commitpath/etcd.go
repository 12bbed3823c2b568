package main

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	client "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/tapseal/tapseal/core/wire"
)

// serveEtcd runs a member with an election timeout of 300 ms, under a third of the default.
// It has no TLS, signatures or tree, all of which is in its favour.
func serveEtcd(ctx context.Context, s Settings, index int, dir string) error {
	c := embed.NewConfig()
	c.Name, c.Dir, c.LogLevel = fmt.Sprint("member-", index), dir, "fatal"
	c.TickMs, c.ElectionMs, c.QuotaBackendBytes = 30, 300, 8<<30
	var members []string
	for i, addr := range s.Replicas {
		at, err := netip.ParseAddrPort(addr)
		if err != nil {
			return err
		}
		peer := url.URL{Scheme: "http", Host: netip.AddrPortFrom(at.Addr(), at.Port()+1).String()}
		members = append(members, fmt.Sprintf("member-%d=%s", i, &peer))
		if i == index {
			c.ListenPeerUrls, c.ListenClientUrls = []url.URL{peer}, []url.URL{{Scheme: "http", Host: addr}}
		}
	}
	c.InitialCluster, c.AdvertisePeerUrls, c.AdvertiseClientUrls = strings.Join(members, ","), c.ListenPeerUrls, c.ListenClientUrls
	member, err := embed.StartEtcd(c)
	if err != nil {
		return err
	}
	defer member.Close()
	<-ctx.Done()
	return nil
}

// etcdWriters returns writers that put a batch under one key, and which member leads.
// They write to the leader, and to the next member whenever a put fails or takes too long.
func etcdWriters(ctx context.Context, s Settings, hasty bool) (writers []writer, leader int, err error) {
	timeout := 10 * time.Second
	if hasty {
		timeout = 150 * time.Millisecond
	}
	for i := range s.Writers {
		w := &etcdWriter{name: fmt.Sprint("lane/", i), timeout: timeout, wake: make(chan struct{}, 1)}
		for _, addr := range s.Replicas {
			c, err := client.New(client.Config{Context: ctx, Endpoints: []string{addr}, Logger: zap.NewNop()})
			if err != nil {
				return nil, 0, err
			}
			context.AfterFunc(ctx, func() { c.Close() })
			w.members = append(w.members, c)
		}
		if i == 0 {
			if leader, err = findLeader(ctx, w.members); err != nil {
				return nil, 0, err
			}
		}
		for range 2 { // batches in flight
			go w.run(ctx, leader)
		}
		writers = append(writers, func(records []wire.Record) func() error { return w.append(ctx, records) })
	}
	return writers, leader, nil
}

func findLeader(ctx context.Context, members []*client.Client) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for i := 0; ctx.Err() == nil; i = (i + 1) % len(members) {
		if status, err := members[i].Status(ctx, members[i].Endpoints()[0]); err == nil && status.Leader == status.Header.MemberId {
			return i, nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return 0, fmt.Errorf("etcd has no leader: %w", ctx.Err())
}

type etcdWriter struct {
	name    string
	members []*client.Client
	timeout time.Duration
	wake    chan struct{}

	mu      sync.Mutex
	batches int
	pending []byte
	done    chan struct{} // closed once pending is put
}

func (w *etcdWriter) append(ctx context.Context, records []wire.Record) func() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.done == nil {
		w.done = make(chan struct{})
		w.wake <- struct{}{}
	}
	for i := range records {
		w.pending = records[i].Append(w.pending)
	}
	done := w.done
	return func() error {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *etcdWriter) run(ctx context.Context, member int) {
	for {
		select {
		case <-w.wake:
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		key, value, done := fmt.Sprintf("%s/%012d", w.name, w.batches), string(w.pending), w.done
		w.batches, w.pending, w.done = w.batches+1, w.pending[:0], nil
		w.mu.Unlock()
		for ; ctx.Err() == nil; member = (member + 1) % len(w.members) {
			attempt, cancel := context.WithTimeout(ctx, w.timeout)
			_, err := w.members[member].Put(attempt, key, value)
			cancel()
			if err == nil {
				close(done)
				break
			}
		}
	}
}
