package raftkv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// A persistentState is everything that one replica holds of the ledger: Raft's hard state, the keys and values
// as of some log entry, and the log after that entry. It has one encoding, which serves as the replica's file,
// as the copy that the start-up guard fetches from a peer, and as a Raft snapshot.
//
// It is a value that is never changed in place, so it can be shared between goroutines.
// The zero persistentState, whose view is nil, stands for an empty disk.
//
// Invariants:
//   - log continues from applied without a gap.
//   - The terms in log never fall, and none is above term.
//   - applied.index <= commit <= last().index.
type persistentState struct {
	cluster            []byte
	term, vote, commit uint64   // Raft's hard state
	applied            position // of the last log entry that view reflects
	view               *View
	log                []*raftpb.Entry
}

// A position names a log entry.
type position struct{ term, index uint64 }

// compare orders the last positions of two logs as Raft's elections do. The log that ends at the
// greater position is the more up to date.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index))
}

// last returns the position of the last log entry.
func (state persistentState) last() position { return state.at(len(state.log)) }

// at returns the position of the n-th entry of the log, counting from 1. With 0 it returns applied.
func (state persistentState) at(n int) position {
	if n == 0 {
		return state.applied
	}
	return position{state.log[n-1].GetTerm(), state.log[n-1].GetIndex()}
}

// appendOf returns a change to the state, as it is appended to the file. The change adds the given entries to the log,
// and has the state's own term, vote and commit index.
func (state persistentState) appendOf(entries []*raftpb.Entry) *raftkvpb.Append {
	a := &raftkvpb.Append{Term: state.term, Vote: state.vote, Commit: state.commit}
	for _, e := range entries {
		a.Log = append(a.Log, &raftkvpb.LogEntry{Term: e.GetTerm(), Index: e.GetIndex(), Data: e.Data})
	}
	return a
}

// extend returns the state after the change a, or an error if that would break an invariant.
// As in Raft, an entry replaces any uncommitted entries from its index on.
func (state persistentState) extend(a *raftkvpb.Append) (persistentState, error) {
	for _, e := range a.Log {
		if e.Index <= state.commit || e.Index > state.last().index+1 {
			return state, fmt.Errorf("log entry %d does not follow the log", e.Index)
		}
		if n := int(e.Index - state.applied.index - 1); n < len(state.log) {
			state.log = slices.Clip(state.log[:n]) // clipped, so that the append below cannot change an earlier state's log
		}
		if e.Term < state.last().term {
			return state, fmt.Errorf("log entry %d goes back a term", e.Index)
		}
		state.log = append(state.log, &raftpb.Entry{Term: new(e.Term), Index: new(e.Index), Data: e.Data})
	}
	if a.Term < max(state.term, state.last().term) || a.Commit < state.commit || a.Commit > state.last().index {
		return state, errors.New("the term or commit index does not fit the log")
	}
	state.term, state.vote, state.commit = a.Term, a.Vote, a.Commit
	return state, nil
}

// An encoded state is a series of records: one raftkvpb.Header, as many raftkvpb.Entries as
// the keys and values need, and then any number of raftkvpb.Append.
//
// A record is a 4-byte length, a protobuf message, and a CRC-32C. The checksum covers every length and message
// in the file so far, so a record that is out of place is noticed just as a flipped bit is.
const (
	formatVersion = 1
	recordTarget  = 256 << 10 // a record takes no more entries once it is this big
	recordLimit   = 4 << 20   // no record is larger, even with the biggest possible last entry
)

var (
	errDamaged = errors.New("damaged")
	errTorn    = errors.New("ends in the middle of a record") // as a crash may leave it
	// errUnwritten accompanies errDamaged when the bad record has only zeros in one of its sectors. A power loss can
	// leave that in a record that was never synced, and can strike all replicas at once. So the start-up guard counts
	// such a file as an old copy. If it counted as lost, the cluster could refuse to start (see [ErrDisksLost]).
	errUnwritten = errors.New("part of a record is blank")
)

// A recordBoundary is a position between two records: the bytes before it, and their running checksum.
type recordBoundary struct {
	size int64
	sum  uint32
}

// A recordWriter encodes records. Its recordBoundary is the end of what it has written.
type recordWriter struct {
	w io.Writer
	recordBoundary
}

func (w *recordWriter) write(m proto.Message) error {
	b, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 4, proto.Size(m)+8), m)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(b, uint32(len(b)-4))
	w.sum = disk.Checksum(w.sum, b)
	n, err := w.w.Write(binary.BigEndian.AppendUint32(b, w.sum))
	w.size += int64(n)
	return err
}

// writeAppend writes the change a as one record, or as several if it is large. committed is the commit index before
// the change. Every record but the last carries that in place of the new commit index, so that a crash after any of
// them leaves a state whose commit index is within its log.
func (w *recordWriter) writeAppend(a *raftkvpb.Append, committed uint64) error {
	log, size := a.Log, 0
	for n := 0; n < len(log)-1; {
		size += proto.Size(log[n]) + 4
		n++
		if size >= recordTarget {
			if err := w.write(&raftkvpb.Append{Term: a.Term, Vote: a.Vote, Commit: committed, Log: log[:n]}); err != nil {
				return err
			}
			log, size, n = log[n:], 0, 0
		}
	}
	return w.write(&raftkvpb.Append{Term: a.Term, Vote: a.Vote, Commit: a.Commit, Log: log})
}

// writeState writes a whole state: its header, its keys and values, and then its hard state and log.
func (w *recordWriter) writeState(state persistentState) error {
	left := state.view.Len()
	err := w.write(&raftkvpb.Header{
		Version: formatVersion, Cluster: state.cluster, Index: state.applied.index, Term: state.applied.term,
		Revision: state.view.Revision(), Count: uint64(left),
	})
	if err != nil {
		return err
	}
	batch, size := new(raftkvpb.Entries), 0
	for e := range state.view.Range("", "") {
		batch.Entries = append(batch.Entries, &raftkvpb.Entry{Key: []byte(e.Key), Value: e.Value, Revision: e.Revision})
		size += len(e.Key) + len(e.Value) + 16
		left--
		if left == 0 || size >= recordTarget {
			if err := w.write(batch); err != nil {
				return err
			}
			batch, size = new(raftkvpb.Entries), 0
		}
	}
	return w.writeAppend(state.appendOf(state.log), state.applied.index)
}

// A recordReader decodes records. Its recordBoundary is the end of the last sound one.
type recordReader struct {
	r *bufio.Reader
	recordBoundary
	buf []byte
}

func newRecordReader(r io.Reader) *recordReader {
	return &recordReader{r: bufio.NewReaderSize(r, 64<<10)}
}

// next returns the next record's message, which is valid until the following call.
// It returns io.EOF if the input ends between records, and errTorn if it ends within one.
func (r *recordReader) next() ([]byte, error) {
	head, err := r.r.Peek(4)
	if err == io.EOF && len(head) > 0 {
		return nil, errTorn
	} else if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(head)
	if length > recordLimit {
		return nil, r.damaged("impossible length")
	}
	end := 4 + int(length)
	r.buf = slices.Grow(r.buf[:0], end+4)[:end+4]
	if _, err := io.ReadFull(r.r, r.buf); err == io.ErrUnexpectedEOF {
		return nil, errTorn
	} else if err != nil {
		return nil, err
	}
	sum := disk.Checksum(r.sum, r.buf[:end])
	if sum != binary.BigEndian.Uint32(r.buf[end:]) {
		err := r.damaged("wrong checksum")
		if hasBlankSector(r.size, r.buf) {
			err = fmt.Errorf("%w: %w", err, errUnwritten)
		}
		return nil, err
	}
	r.recordBoundary = recordBoundary{r.size + int64(len(r.buf)), sum}
	return r.buf[4:end], nil
}

// hasBlankSector reports whether a record at the given offset has only zeros in one of the sectors that it touches.
func hasBlankSector(offset int64, record []byte) bool {
	const sector = 512
	for n := sector - int(offset%sector); len(record) > 0; n = sector {
		part := record[:min(n, len(record))]
		inLength := n < 4 // a record's length usually starts with zeros
		if !inLength && bytes.Count(part, []byte{0}) == len(part) {
			return true
		}
		record = record[len(part):]
	}
	return false
}

func (r *recordReader) damaged(why any) error {
	return fmt.Errorf("%w after byte %d: %v", errDamaged, r.size, why)
}

func (r *recordReader) read(m proto.Message) error {
	b, err := r.next()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(b, m); err != nil {
		return r.damaged(err)
	}
	return nil
}

// readState decodes a state and the changes appended to it. With an error, it returns what the sound records
// before the error amount to. That is an earlier state of the same replica, or the zero state.
func readState(from io.Reader) (persistentState, error) {
	r := newRecordReader(from)
	state, err := r.readHeader()
	if err == io.EOF || err == errTorn { // no crash does this, since a file gets its name only after its header is synced
		err = r.damaged("the keys and values are truncated")
	}
	if err != nil {
		return persistentState{}, err
	}
	for {
		var a raftkvpb.Append
		if err := r.read(&a); err == io.EOF {
			return state, nil
		} else if err != nil {
			return state, err
		}
		next, err := state.extend(&a)
		if err != nil {
			return state, r.damaged(err)
		}
		state = next
	}
}

// readHeader reads the header and the keys and values, and returns them as a state with an empty log.
func (r *recordReader) readHeader() (persistentState, error) {
	var c raftkvpb.Header
	if err := r.read(&c); err != nil {
		return persistentState{}, err
	}
	if c.Version != formatVersion {
		return persistentState{}, fmt.Errorf("format %d was %w", c.Version, disk.ErrVersion)
	}
	var entries []Entry
	for uint64(len(entries)) < c.Count {
		var batch raftkvpb.Entries
		if err := r.read(&batch); err != nil {
			return persistentState{}, err
		}
		for _, e := range batch.Entries {
			if e.Revision == 0 || e.Revision > c.Revision {
				return persistentState{}, r.damaged("impossible revision")
			}
			entries = append(entries, Entry{Key: string(e.Key), Value: e.Value, Revision: e.Revision})
		}
	}
	v, distinct := kv.Restore(c.Revision, entries)
	if c.Index == 0 || uint64(len(entries)) != c.Count || !distinct {
		return persistentState{}, r.damaged("the header does not match its entries")
	}
	return persistentState{cluster: c.Cluster, term: c.Term, commit: c.Index, applied: position{c.Term, c.Index}, view: v}, nil
}
