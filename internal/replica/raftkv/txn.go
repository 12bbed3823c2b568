package raftkv

import (
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// The data model is defined in package kv, so that code which does no I/O can use it.
type (
	Entry  = kv.Entry
	View   = kv.View
	Txn    = kv.Txn
	Result = kv.Result
)

// txnToProto returns the form in which a transaction is sent and logged.
func txnToProto(t Txn) *raftkvpb.Txn {
	keys := func(keys []string) (out [][]byte) {
		for _, k := range keys {
			out = append(out, []byte(k))
		}
		return out
	}
	writes := func(entries []Entry) (out []*raftkvpb.Entry) {
		for _, e := range entries {
			out = append(out, &raftkvpb.Entry{Key: []byte(e.Key), Value: e.Value})
		}
		return out
	}
	p := &raftkvpb.Txn{
		Absent: keys(t.Absent), Present: keys(t.Present),
		Create: writes(t.Create), Put: writes(t.Put), DeletePrefix: keys(t.DeletePrefix),
	}
	for _, e := range t.Unchanged {
		p.Unchanged = append(p.Unchanged, &raftkvpb.Entry{Key: []byte(e.Key), Revision: e.Revision})
	}
	return p
}

// txnFromProto is the inverse of txnToProto.
func txnFromProto(p *raftkvpb.Txn) Txn {
	keys := func(keys [][]byte) (out []string) {
		for _, k := range keys {
			out = append(out, string(k))
		}
		return out
	}
	entries := func(entries []*raftkvpb.Entry) (out []Entry) {
		for _, e := range entries {
			out = append(out, Entry{Key: string(e.Key), Value: e.Value, Revision: e.Revision})
		}
		return out
	}
	return Txn{
		Absent: keys(p.Absent), Present: keys(p.Present), Unchanged: entries(p.Unchanged),
		Create: entries(p.Create), Put: entries(p.Put), DeletePrefix: keys(p.DeletePrefix),
	}
}
