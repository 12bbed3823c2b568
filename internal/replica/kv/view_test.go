package kv

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// FuzzView runs a script of transactions on views, and on a slice kept in the order of writing.
func FuzzView(f *testing.F) {
	f.Add([]byte("\x00\x01\x02\x00\x02\x01\x01\x05\x02\x02\x01\x07\x03\x03\x05\x04\x01\x02\x00\x06\x06\x00\x07\x01\x03\x02\x02"))
	keys := []string{"a", "a/1", "a/2", "a0", "b", "a\xff", "\xff", "\xff\xff"}
	f.Fuzz(func(t *testing.T, script []byte) {
		v, twin, revision := Empty(), []Entry{}, uint64(0)
		for ; len(script) >= 3; script = script[3:] {
			key, other := keys[script[1]%8], keys[script[2]%8]
			txn := Txn{Put: []Entry{{Key: key, Value: script[:3]}}}
			if script[0]%5 == 4 {
				txn.DeletePrefix = []string{other}
			}
			old, before := v, slices.Collect(v.Since(0))
			v = v.Draft()
			v.Apply(txn)
			twin = slices.DeleteFunc(twin, func(e Entry) bool {
				if txn.DeletePrefix != nil && strings.HasPrefix(e.Key, other) {
					revision++
					return true
				}
				return e.Key == key
			})
			revision++
			twin = append(twin, Entry{Key: key, Value: script[:3], Revision: revision})
			var ranged, since []Entry
			for _, e := range twin {
				if strings.HasPrefix(e.Key, other) {
					ranged = append(ranged, e)
				}
				if e.Revision > revision/2 {
					since = append(since, e)
				}
			}
			slices.SortFunc(ranged, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
			last, found := v.Last(other)
			if !reflect.DeepEqual(slices.Collect(v.Range(other, "")), ranged) || !reflect.DeepEqual(slices.Collect(v.Since(revision/2)), since) ||
				found != (ranged != nil) || found && last.Key != ranged[len(ranged)-1].Key {
				t.Fatalf("the view differs from its twin %+v", twin)
			}
			if !reflect.DeepEqual(slices.Collect(old.Since(0)), before) {
				t.Fatal("an old view changed")
			}
		}
	})
}
