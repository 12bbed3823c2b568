// Package etcdserver is the ledger that lost: the whole etcd server, embedded, behind the same
// start-up guard. Its test runs both designs through the same faults; see journal/ledger-guard.md.
//
// It has what the comparison needs and no more. Members share a process, so the guard asks its
// peers by function call, and Raft's traffic has no TLS. Values carry a checksum that covers their key.
package etcdserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A Member is one embedded etcd server.
type Member struct {
	cfg    *embed.Config
	etcd   *embed.Etcd
	client *clientv3.Client
}

// New returns the i-th of the members that listen on addrs.
func New(dir string, i int, addrs []string) *Member {
	wal.SegmentSizeBytes = 1 << 20
	cfg := embed.NewConfig()
	var all []string
	for i, addr := range addrs {
		all = append(all, fmt.Sprintf("%d=http://%s", i, addr))
	}
	cfg.Name, cfg.Dir, cfg.InitialCluster = fmt.Sprint(i), dir, strings.Join(all, ",")
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: addrs[i]}}
	cfg.AdvertisePeerUrls = cfg.ListenPeerUrls
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = nil, nil
	cfg.TickMs, cfg.ElectionMs, cfg.LogLevel = 50, 500, "panic"
	cfg.SocketOpts.ReuseAddress, cfg.MaxTxnOps = true, 8192
	return &Member{cfg: cfg}
}

// Found starts a member of a new cluster.
func (m *Member) Found() (err error) {
	if m.etcd, err = embed.StartEtcd(m.cfg); err == nil {
		m.client = v3client.New(m.etcd.Server)
	}
	return err
}

// Stop stops the member.
func (m *Member) Stop() { m.etcd.Server.HardStop(); m.etcd.Close() }

// Leads reports whether the member is the leader.
func (m *Member) Leads() bool { return m.etcd.Server.Leader() == m.etcd.Server.MemberID() }

// A log is the part of a member's write-ahead log after its last snapshot.
type log struct {
	snapshot *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

func (l log) reach() []uint64 {
	if n := len(l.entries); n > 0 {
		return []uint64{l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()}
	}
	return []uint64{l.snapshot.GetTerm(), l.snapshot.GetIndex()}
}

func (m *Member) walDir() string { return filepath.Join(m.cfg.Dir, "member", "wal") }

func (m *Member) readLog(ctx context.Context) (l log, err error) {
	if m.Leads() { // it may have sent entries that it has not stored
		if _, err := m.client.Get(ctx, "barrier"); err != nil {
			return l, err
		}
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), m.walDir())
	if err != nil {
		return l, err
	}
	l.snapshot = snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), m.walDir(), l.snapshot)
	if err != nil {
		return l, err
	}
	defer w.Close()
	_, l.state, l.entries, err = w.ReadAll()
	return l, err
}

// Rejoin is the guard at its simplest: the member drops its own disk, and takes the state of the
// most advanced of the others, which must all be running.
func (m *Member) Rejoin(ctx context.Context, others ...*Member) error {
	var donor *Member
	var best log
	var term uint64
	for _, other := range others {
		l, err := other.readLog(ctx)
		if err != nil {
			return err
		}
		term = max(term, l.state.GetTerm())
		if donor == nil || slices.Compare(l.reach(), best.reach()) > 0 {
			donor, best = other, l
		}
	}
	snapDir := filepath.Join(m.cfg.Dir, "member", "snap")
	if err := errors.Join(os.RemoveAll(filepath.Dir(snapDir)), os.MkdirAll(snapDir, 0o700)); err != nil {
		return err
	}
	db, err := os.Create(filepath.Join(snapDir, "db"))
	if err != nil {
		return err
	}
	snapshot := donor.etcd.Server.Backend().Snapshot()
	_, err = snapshot.WriteTo(db)
	if err := errors.Join(err, snapshot.Close(), db.Sync(), db.Close()); err != nil {
		return err
	}
	if best, err = donor.readLog(ctx); err != nil { // no older than the database
		return err
	}
	urls, err := types.NewURLsMap(m.cfg.InitialCluster)
	if err != nil {
		return err
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), m.cfg.InitialClusterToken, urls)
	if err != nil {
		return err
	}
	id := uint64(cluster.MemberByName(m.cfg.Name).ID)
	identity, _ := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: new(uint64(cluster.ID()))})
	w, err := wal.Create(zap.NewNop(), m.walDir(), identity)
	if err != nil {
		return err
	}
	best.state.Term, best.state.Vote = new(max(term, best.state.GetTerm())), &id
	if err := errors.Join(w.SaveSnapshot(best.snapshot), w.Save(best.state, best.entries), w.Close()); err != nil {
		return err
	}
	return m.Found()
}

func checksum(key, value string) string {
	return string(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(key+"\x00"+value))))
}

// Create gives the value to each key that is absent, and returns how many were.
func (m *Member) Create(ctx context.Context, keys []string, value string) (created int, err error) {
	for keys := range slices.Chunk(keys, 2000) {
		var ops []clientv3.Op
		for _, key := range keys {
			absent := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
			ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{absent}, []clientv3.Op{clientv3.OpPut(key, checksum(key, value)+value)}, nil))
		}
		reply, err := m.client.Txn(ctx).Then(ops...).Commit()
		if err != nil {
			return 0, err
		}
		for _, r := range reply.Responses {
			if r.GetResponseTxn().Succeeded {
				created++
			}
		}
	}
	return created, nil
}

// Read returns the keys with a prefix, linearizably, each with its value and revision.
func (m *Member) Read(ctx context.Context, prefix string) (map[string]string, error) {
	reply, err := m.client.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	all := map[string]string{}
	for _, kv := range reply.Kvs {
		key, stored := string(kv.Key), string(kv.Value)
		if len(stored) < 4 || stored[:4] != checksum(key, stored[4:]) {
			return nil, errors.New("wrong checksum")
		}
		all[key] = fmt.Sprintf("%s@%d", stored[4:], kv.ModRevision)
	}
	return all, nil
}
