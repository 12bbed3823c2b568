// Package kv has immutable views of an ordered key-value map, and the changes that turn one view into the next. It does no I/O.
// Package saved keeps a view on disk, and package rules decides on the changes.
package kv

import (
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"weak"

	"github.com/google/btree"
)

// An Entry is a key and its value. Values are shared, and must not be modified.
type Entry struct {
	Key      string
	Value    []byte
	Revision uint64 // the view's revision when the entry was written; unique among entries

	decoded *atomic.Value // a weak pointer; nil if the value is smaller than largeValue
}

const largeValue = 1 << 10

// Decoded returns decode(e). For a large value, callers share the result until the collector takes it.
func Decoded[T any](e Entry, decode func(Entry) *T) *T {
	if e.decoded == nil {
		return decode(e)
	}
	held, _ := e.decoded.Load().(weak.Pointer[T])
	value := held.Value()
	if value == nil {
		value = decode(e)
		e.decoded.Store(weak.Make(value))
	}
	return value
}

// A View is the whole map at one revision. A view begins as a draft, which one goroutine builds
// with [View.Apply]. Once it is shared it never changes, so any goroutine can read it for as long as
// it likes. Successive views share most of their memory.
type View struct {
	byKey      *btree.BTreeG[*Entry]
	byRevision *btree.BTreeG[*Entry]
	revision   uint64
	bytes      int64 // of keys and values
	changed    chan struct{}
}

// Empty returns a draft with no entries, at revision 0.
func Empty() *View {
	const degree = 16
	return &View{
		byKey:      btree.NewG(degree, func(a, b *Entry) bool { return a.Key < b.Key }),
		byRevision: btree.NewG(degree, func(a, b *Entry) bool { return a.Revision < b.Revision }),
		changed:    make(chan struct{}),
	}
}

// Revision rises with every entry written or deleted.
func (v *View) Revision() uint64 { return v.revision }

// Len returns the number of entries.
func (v *View) Len() int { return v.byKey.Len() }

// Bytes returns the total size of the keys and values.
func (v *View) Bytes() int64 { return v.bytes }

// Changed returns a channel that is closed once the store that gave out v has a later view.
func (v *View) Changed() <-chan struct{} { return v.changed }

// Supersede closes the channel of [View.Changed]. The store calls it once, when it has a later view.
func (v *View) Supersede() { close(v.changed) }

// Get returns the entry with the key.
func (v *View) Get(key string) (Entry, bool) {
	if e, ok := v.byKey.Get(&Entry{Key: key}); ok {
		return *e, true
	}
	return Entry{}, false
}

// Range yields, in key order, the entries whose keys begin with prefix and are at least from.
func (v *View) Range(prefix, from string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		v.byKey.AscendGreaterOrEqual(&Entry{Key: max(prefix, from)}, func(e *Entry) bool {
			return strings.HasPrefix(e.Key, prefix) && yield(*e)
		})
	}
}

// Last returns the entry with the highest key that begins with prefix.
func (v *View) Last(prefix string) (last Entry, ok bool) {
	end := []byte(prefix) // becomes the first key past the prefix, if there is one
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	visit := func(e *Entry) bool {
		ok = strings.HasPrefix(e.Key, prefix)
		if ok {
			last = *e
		}
		// Returning true continues the descent. If end itself is a key, it is visited first, and must be stepped over
		// because it lacks the prefix. In every other case the first key visited decides.
		return !ok && e.Key > prefix
	}
	if len(end) == 0 {
		v.byKey.Descend(visit)
	} else {
		end[len(end)-1]++
		v.byKey.DescendLessOrEqual(&Entry{Key: string(end)}, visit)
	}
	return last, ok
}

// Count returns how many keys begin with prefix. It visits each of them.
func (v *View) Count(prefix string) int {
	n := 0
	for range v.Range(prefix, "") {
		n++
	}
	return n
}

// Since yields the entries written after a revision and still present, in the order written.
func (v *View) Since(revision uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		v.byRevision.AscendGreaterOrEqual(&Entry{Revision: revision}, func(e *Entry) bool {
			if e.Revision == revision {
				return true // written at the revision, not after it
			}
			return yield(*e)
		})
	}
}

// Draft returns a copy of v that may be changed until it is shared.
// Other goroutines may read v meanwhile, but only one at a time may call Draft on it.
func (v *View) Draft() *View {
	d := *v
	d.byKey, d.byRevision, d.changed = v.byKey.Clone(), v.byRevision.Clone(), make(chan struct{})
	return &d
}

// A Txn is one change. It deletes every key that begins with a DeletePrefix, and then writes the entries in Put.
type Txn struct {
	Put          []Entry
	DeletePrefix []string
}

// Apply makes a change to v, which must be a draft.
func (v *View) Apply(t Txn) {
	for _, prefix := range t.DeletePrefix {
		for _, e := range slices.Collect(v.Range(prefix, "")) {
			v.revision++
			v.remove(e.Key)
		}
	}
	for _, e := range t.Put {
		v.revision++
		v.insert(Entry{Key: e.Key, Value: e.Value, Revision: v.revision})
	}
}

func (v *View) insert(e Entry) {
	if len(e.Value) >= largeValue {
		e.decoded = new(atomic.Value)
	}
	v.remove(e.Key)
	v.byKey.ReplaceOrInsert(&e)
	v.byRevision.ReplaceOrInsert(&e)
	v.bytes += int64(len(e.Key) + len(e.Value))
}

func (v *View) remove(key string) {
	if e, ok := v.byKey.Delete(&Entry{Key: key}); ok {
		v.byRevision.Delete(e)
		v.bytes -= int64(len(e.Key) + len(e.Value))
	}
}
