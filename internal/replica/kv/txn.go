package kv

import "slices"

// MaxTxnBytes bounds one transaction's keys and values. Larger things belong in blobs.
const MaxTxnBytes = 1 << 20

// A Txn is a conditional transaction. It makes all of its changes if all of its conditions hold, and otherwise none.
// The conditions are checked first. Then every key that begins with a DeletePrefix is deleted, then the Create entries
// are written, and last the Put entries.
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

// After returns the view that committing the transactions would lead to, and leaves v as it is.
// A nil view stands for an empty ledger. Tests use After to run the rules without a replica.
func (v *View) After(txns ...Txn) (*View, []Result) {
	if v == nil {
		v = Empty()
	}
	v, results := v.Draft(), make([]Result, len(txns))
	for i, t := range txns {
		results[i] = v.Apply(t)
	}
	return v, results
}

// Apply runs t on v, which must be a draft (see [View.Draft]). The outcome depends only on v and t, so replicas that
// apply the same transactions stay identical.
func (v *View) Apply(t Txn) Result {
	if key, failed := v.conflict(t); failed {
		e, _ := v.Get(key)
		e.Key = key
		return Result{Revision: v.revision, Conflict: e}
	}
	for _, prefix := range t.DeletePrefix {
		for _, e := range slices.Collect(v.Range(prefix, "")) {
			v.revision++
			v.remove(e.Key)
		}
	}
	for _, e := range slices.Concat(t.Create, t.Put) {
		v.revision++
		v.insert(Entry{Key: e.Key, Value: e.Value, Revision: v.revision})
	}
	return Result{OK: true, Revision: v.revision}
}

// conflict returns the first key whose condition in t does not hold.
func (v *View) conflict(t Txn) (key string, failed bool) {
	revision := func(key string) uint64 {
		e, _ := v.Get(key)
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
	return "", false
}
