package raftkv

import (
	"slices"

	"github.com/tapseal/tapseal/proto/memberpb"
)

// A Txn makes all of its changes, if all of its conditions hold, or none. The conditions are
// checked first; then prefixes are deleted; then entries are created, and then put.
type Txn struct {
	Absent    []string // keys that must not exist
	Present   []string // keys that must exist
	Unchanged []Entry  // keys that must be at these revisions; revision 0 means absent

	Create       []Entry // keys that must not exist, and are written
	Put          []Entry // keys that are written whether or not they exist
	DeletePrefix []string
}

// A Result says what became of a Txn.
type Result struct {
	OK       bool
	Revision uint64 // of the ledger just after the transaction
	// Conflict is the first key whose condition failed, in the order of Txn's fields, with the
	// value and revision that it had if it existed.
	Conflict Entry
}

func (t Txn) proto() *memberpb.Txn {
	keys := func(keys []string) (out [][]byte) {
		for _, k := range keys {
			out = append(out, []byte(k))
		}
		return out
	}
	writes := func(entries []Entry) (out []*memberpb.Entry) {
		for _, e := range entries {
			out = append(out, &memberpb.Entry{Key: []byte(e.Key), Value: e.Value})
		}
		return out
	}
	p := &memberpb.Txn{
		Absent: keys(t.Absent), Present: keys(t.Present),
		Create: writes(t.Create), Put: writes(t.Put), DeletePrefix: keys(t.DeletePrefix),
	}
	for _, e := range t.Unchanged {
		p.Unchanged = append(p.Unchanged, &memberpb.Entry{Key: []byte(e.Key), Revision: e.Revision})
	}
	return p
}

// After returns what a member would make of v by committing the transactions. Starting from
// a nil view, which is an empty ledger, it lets rules be tried with no member at all.
func (v *View) After(txns ...Txn) (*View, []Result) {
	if v == nil {
		v = emptyView()
	}
	v, results := v.draft(), make([]Result, len(txns))
	for i, t := range txns {
		results[i] = v.apply(t.proto())
	}
	return v, results
}

// apply runs t on a draft. It is a pure function of the two, which keeps members identical.
func (v *View) apply(t *memberpb.Txn) Result {
	if key, failed := v.conflict(t); failed {
		e, _ := v.Get(string(key))
		e.Key = string(key)
		return Result{Revision: v.revision, Conflict: e}
	}
	for _, prefix := range t.DeletePrefix {
		for _, e := range slices.Collect(v.Range(string(prefix), "")) {
			v.revision++
			v.remove(e.Key)
		}
	}
	for _, e := range slices.Concat(t.Create, t.Put) {
		v.revision++
		v.insert(Entry{Key: string(e.Key), Value: e.Value, Revision: v.revision})
	}
	return Result{OK: true, Revision: v.revision}
}

func (v *View) conflict(t *memberpb.Txn) (key []byte, failed bool) {
	revision := func(key []byte) uint64 {
		e, _ := v.Get(string(key))
		return e.Revision
	}
	for _, key := range t.Absent {
		if revision(key) != 0 {
			return key, true
		}
	}
	for _, key := range t.Present {
		if revision(key) == 0 {
			return key, true
		}
	}
	for _, e := range t.Unchanged {
		if revision(e.Key) != e.Revision {
			return e.Key, true
		}
	}
	for _, e := range t.Create {
		if revision(e.Key) != 0 {
			return e.Key, true
		}
	}
	return nil, false
}
