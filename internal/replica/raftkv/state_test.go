package raftkv

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

func encode(state persistentState) []byte {
	var b bytes.Buffer
	w := recordWriter{w: &b}
	w.writeState(state)
	return b.Bytes()
}

// sampleFile returns a file whose log is overwritten once, and its state at each record's end.
func sampleFile(t testing.TB) (file []byte, states map[int]persistentState) {
	v := kv.Empty()
	v.Apply(Txn{Create: []Entry{{Key: "a", Value: []byte("1")}, {Key: "b", Value: []byte("2")}}})
	state := persistentState{cluster: []byte("c"), term: 1, commit: 1, applied: position{1, 1}, view: v}
	var b bytes.Buffer
	w := recordWriter{w: &b}
	w.writeState(state)
	states = map[int]persistentState{b.Len(): state}
	command, _ := proto.Marshal(&raftkvpb.Command{Term: 3, Txns: []*raftkvpb.Txn{txnToProto(create("c", "3"))}})
	for _, a := range []*raftkvpb.Append{
		{Term: 2, Vote: 1, Commit: 1, Log: []*raftkvpb.LogEntry{{Term: 2, Index: 2}, {Term: 2, Index: 3}}},
		{Term: 3, Vote: 2, Commit: 3, Log: []*raftkvpb.LogEntry{{Term: 3, Index: 3, Data: command}}},
	} {
		w.writeAppend(a, state.commit)
		var err error
		if state, err = state.extend(a); err != nil {
			t.Fatal(err)
		}
		states[b.Len()] = state
	}
	return b.Bytes(), states
}

func isEarlierState(state persistentState, states map[int]persistentState) bool {
	for _, s := range states {
		if state.view == nil || bytes.Equal(encode(state), encode(s)) {
			return true
		}
	}
	return false
}

// A certificate log died in 2021 of one flipped bit.
func TestEveryFlippedBitIsNoticed(t *testing.T) {
	file, states := sampleFile(t)
	for bit := range 8 * len(file) {
		bad := bytes.Clone(file)
		bad[bit/8] ^= 1 << (bit % 8)
		state, err := readState(bytes.NewReader(bad))
		if !errors.Is(err, errDamaged) && !errors.Is(err, errTorn) || !isEarlierState(state, states) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

func TestEveryTornTailLeavesAnEarlierState(t *testing.T) {
	file, states := sampleFile(t)
	var want persistentState
	for size := range len(file) + 1 {
		state, err := readState(bytes.NewReader(file[:size]))
		s, whole := states[size]
		if whole {
			want = s
		}
		if want.view != nil && (!bytes.Equal(encode(state), encode(want)) || (err == nil) != whole || errors.Is(err, errDamaged)) {
			t.Fatalf("%d bytes: %v", size, err)
		}
	}
	if e, _ := want.applyTo(want.commit, nil).view.Get("c"); string(e.Value) != "3" {
		t.Errorf("the log's last command was not applied: %+v", e)
	}
}

func TestLongLogIsSplitIntoRecords(t *testing.T) {
	state := persistentState{term: 2, commit: 9, applied: position{1, 1}, view: kv.Empty()}
	for i := range uint64(10) {
		state.log = append(state.log, &raftpb.Entry{Term: new(uint64(2)), Index: new(i + 2), Data: make([]byte, kv.MaxTxnBytes)})
	}
	got, err := readState(bytes.NewReader(encode(state)))
	if err != nil || got.last() != state.last() || got.commit != 9 {
		t.Fatalf("last %v, commit %d: %v", got.last(), got.commit, err)
	}
}

// FuzzState frames its input as records, so that the fuzzer gets past the checksums.
func FuzzState(f *testing.F) {
	const separator = "\xfe\xfe"
	file, _ := sampleFile(f)
	var seed []byte
	for r := newRecordReader(bytes.NewReader(file)); ; {
		b, err := r.next()
		if err != nil {
			break
		}
		seed = append(append(seed, b...), separator...)
	}
	f.Add(seed)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		readState(bytes.NewReader(data))
		var framed bytes.Buffer
		w := recordWriter{w: &framed}
		for record := range bytes.SplitSeq(data, []byte(separator)) {
			raw := new(raftkvpb.StepReply)
			raw.ProtoReflect().SetUnknown(record)
			w.write(raw)
		}
		state, _ := readState(&framed)
		if state.view == nil {
			return
		}
		again, err := readState(bytes.NewReader(encode(state)))
		if err != nil || !bytes.Equal(encode(again), encode(state)) {
			t.Fatalf("the state did not survive a round trip: %v", err)
		}
		state.applyTo(state.commit, nil)
	})
}

func FuzzMessage(f *testing.F) {
	file, _ := sampleFile(f)
	for _, msg := range []*raftpb.Message{
		{Type: raftpb.MessageType(-1).Enum()},
		{Type: raftpb.MsgSnap.Enum(), Snapshot: &raftpb.Snapshot{Data: file}},
		{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum()}}},
	} {
		b, _ := proto.Marshal(msg)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		msg, _ := decodeMessage(data)
		for _, e := range msg.GetEntries() {
			if e.GetType() != raftpb.EntryNormal {
				t.Fatal("a peer may change the membership")
			}
		}
	})
}

// FuzzView runs a script of transactions on views, and on a slice kept in the order of writing.
func FuzzView(f *testing.F) {
	f.Add([]byte("\x00\x01\x02\x00\x02\x01\x01\x05\x02\x02\x01\x07\x03\x03\x05\x04\x01\x02\x00\x06\x06\x00\x07\x01\x03\x02\x02"))
	keys := []string{"a", "a/1", "a/2", "a0", "b", "a\xff", "\xff", "\xff\xff"}
	f.Fuzz(func(t *testing.T, script []byte) {
		v, twin, revision := kv.Empty(), []Entry{}, uint64(0)
		at := func(key string) uint64 {
			if i := slices.IndexFunc(twin, func(e Entry) bool { return e.Key == key }); i >= 0 {
				return twin[i].Revision
			}
			return 0
		}
		for ; len(script) >= 3; script = script[3:] {
			key, other := keys[script[1]%8], keys[script[2]%8]
			write := []Entry{{Key: key, Value: script[:3]}}
			txn, ok := Txn{Put: write}, true
			switch script[0] % 5 {
			case 0:
				txn, ok = Txn{Create: write}, at(key) == 0
			case 1:
				txn.Absent, ok = []string{other}, at(other) == 0
			case 2:
				txn.Present, ok = []string{other}, at(other) != 0
			case 3:
				txn.Unchanged, ok = []Entry{{Key: other, Revision: revision}}, at(other) == revision
			case 4:
				txn.DeletePrefix = []string{other}
			}
			old, before := v, slices.Collect(v.Since(0))
			v = v.Draft()
			if r := v.Apply(txn); r.OK != ok {
				t.Fatalf("%+v gave %+v", txn, r)
			}
			if ok {
				twin = slices.DeleteFunc(twin, func(e Entry) bool {
					if txn.DeletePrefix != nil && strings.HasPrefix(e.Key, other) {
						revision++
						return true
					}
					return e.Key == key
				})
				revision++
				twin = append(twin, Entry{Key: key, Value: script[:3], Revision: revision})
			}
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
