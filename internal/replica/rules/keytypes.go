package rules

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file gives the store's keys Go types, so that a rule cannot read or write a key with the wrong encoding. A key
// names one entry, and a prefix names a range of entries. An epochTable and a laneTable are prefixes whose keys
// continue with an epoch or a lane. keys.go declares the actual keys.

// A codec is the one encoding of a type of value in the store.
type codec[V any] struct {
	encode func(V) []byte
	decode func([]byte) (V, error)
}

var (
	raw       = codec[[]byte]{func(v []byte) []byte { return v }, func(data []byte) ([]byte, error) { return data, nil }}
	text      = codec[string]{func(v string) []byte { return []byte(v) }, func(data []byte) (string, error) { return string(data), nil }}
	timestamp = record(func(at *time.Duration, c *canon.Coder) { canon.I64(c, at) })
)

// record returns the codec of an unsigned value. code visits the value's fields in order, and package canon uses that
// one function both to encode and to decode. (This has nothing to do with a lane's records.)
func record[V any](code func(*V, *canon.Coder)) codec[V] {
	return codec[V]{
		encode: func(v V) []byte { return canon.Encode(func(c *canon.Coder) { code(&v, c) }) },
		decode: func(data []byte) (V, error) {
			var v V
			err := canon.Decode(data, func(c *canon.Coder) { code(&v, c) })
			return v, err
		},
	}
}

// statement returns the codec of a signed statement. S is always *T, and is inferred.
func statement[T any, S interface {
	*T
	wire.Statement
}]() codec[S] {
	return codec[S]{
		encode: func(v S) []byte { return wire.Marshal(v) },
		decode: func(data []byte) (S, error) {
			v := S(new(T))
			return v, wire.Unmarshal(data, v)
		},
	}
}

// parse decodes an entry's value.
func (c codec[V]) parse(e kv.Entry) V {
	v, err := c.decode(e.Value)
	mustParse(e.Key, err)
	return v
}

// mustParse stops the replica if its store holds something that it cannot have put there. Facts are verified and the
// file is checksummed, so the cause is a bug, and going on could spread it.
func mustParse(key string, err error) {
	if err != nil {
		panic(fmt.Sprintf("the saved entry %s: %v", key, err))
	}
}

// A key names one entry, whose value is a V.
type key[V any] struct {
	name string
	codec[V]
}

// keyOf returns the key of a fact. Only the fields that the key is made of need be set.
func keyOf[T any, F interface {
	*T
	wire.Fact
}](fact F) key[F] {
	return key[F]{fact.Key(), statement[T, F]()}
}

func (k key[V]) exists(s State) bool {
	_, ok := s.View.Get(k.name)
	return ok
}

func (k key[V]) lookup(s State) (v V, ok bool) {
	e, ok := s.View.Get(k.name)
	if !ok {
		return v, false
	}
	return k.parse(e), true
}

// get returns the key's value, or the zero V if the key is absent.
func (k key[V]) get(s State) V {
	v, _ := k.lookup(s)
	return v
}

// entry returns the entry that writes v under the key.
func (k key[V]) entry(v V) kv.Entry { return kv.Entry{Key: k.name, Value: k.encode(v)} }

// A prefix names a range of entries, whose values are all Vs. Its name ends in a slash.
type prefix[V any] struct {
	name string
	codec[V]
}

// under narrows the prefix by one element. For example, "lane/" under "tap1" is "lane/tap1/".
func (p prefix[V]) under(element string) prefix[V] { return prefix[V]{p.name + element + "/", p.codec} }

// named returns the key that has one more element.
func (p prefix[V]) named(element string) key[V] { return key[V]{p.name + element, p.codec} }

// any reports whether the prefix has a key.
func (p prefix[V]) any(s State) bool {
	_, some := s.View.Last(p.name)
	return some
}

func (p prefix[V]) contains(key string) bool { return strings.HasPrefix(key, p.name) }

func (p prefix[V]) count(s State) int { return s.View.Count(p.name) }

// values yields the values in the order of their keys.
func (p prefix[V]) values(s State) iter.Seq[V] {
	return func(yield func(V) bool) {
		for e := range s.View.Range(p.name, "") {
			if !yield(p.parse(e)) {
				return
			}
		}
	}
}

// lastNumber returns the number that follows the prefix in its highest key, or 0 if it has no keys. For the prefix
// "epoch/" and the key "epoch/0000000007/draw", that is 7.
func (p prefix[V]) lastNumber(s State) uint64 {
	e, ok := s.View.Last(p.name)
	if !ok {
		return 0
	}
	return p.numberIn(e.Key)
}

// numberIn returns the number that follows the prefix in one of its keys.
func (p prefix[V]) numberIn(key string) uint64 {
	digits, _, _ := strings.Cut(key[len(p.name):], "/")
	n, err := strconv.ParseUint(digits, 10, 64)
	mustParse(key, err)
	return n
}

// padded formats a number as %010d does, in a fraction of the time.
func padded(n uint64) string {
	digits := strconv.FormatUint(n, 10)
	return "0000000000"[min(len(digits), 10):] + digits
}

// An epochTable is the keys of the form NAME/EPOCH.
type epochTable[V any] struct{ prefix[V] }

func byEpoch[V any](name string, c codec[V]) epochTable[V] { return epochTable[V]{prefix[V]{name, c}} }

func (t epochTable[V]) at(epoch uint64) key[V] { return key[V]{t.name + padded(epoch), t.codec} }

// below returns the keys of the form NAME/EPOCH/..., for a table that has several for each epoch.
func (t epochTable[V]) below(epoch uint64) prefix[V] { return t.under(padded(epoch)) }

// epochs yields, in order, the epochs that have keys in the table.
func (t epochTable[V]) epochs(s State) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for from, more := uint64(0), true; more; {
			more = false
			for e := range s.View.Range(t.name, t.at(from).name) {
				epoch := t.numberIn(e.Key)
				from, more = epoch+1, yield(epoch)
				break
			}
		}
	}
}

// A laneTable is the keys of the form NAME/TAP/LANE, or those that begin that way.
type laneTable[V any] struct{ prefix[V] }

func byLane[V any](name string, c codec[V]) laneTable[V] { return laneTable[V]{prefix[V]{name, c}} }

func (t laneTable[V]) at(id wire.LaneID) key[V] {
	return key[V]{t.name + id.Tap + "/" + padded(id.Number), t.codec}
}

// below returns the keys of the form NAME/TAP/LANE/..., for a table that has several for each lane.
func (t laneTable[V]) below(id wire.LaneID) prefix[V] {
	return prefix[V]{t.at(id).name + "/", t.codec}
}

// lanes returns the lanes that have keys in the table, in the order of those keys.
func (t laneTable[V]) lanes(s State) (ids []wire.LaneID) {
	for e := range s.View.Range(t.name, "") {
		tap, _, _ := strings.Cut(e.Key[len(t.name):], "/")
		id := wire.LaneID{Tap: tap, Number: t.under(tap).numberIn(e.Key)}
		if len(ids) == 0 || ids[len(ids)-1] != id {
			ids = append(ids, id)
		}
	}
	return ids
}
