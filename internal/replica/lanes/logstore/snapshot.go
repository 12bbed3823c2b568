package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

const (
	snapshotFile = "snapshot"
	format       = "tapseal lanes 1" // of the snapshot, the journal and the tiles
)

// A snapshot is the shelf less its full tiles, and names the journal generation that follows it.
type snapshot struct {
	format     string
	accord     audit.Hash
	generation uint64
	entries    []byte
}

func (s *snapshot) code(c *canon.Coder) {
	c.Name(&s.format)
	c.Require(s.format == format, "written by another version")
	c.Fixed(s.accord[:])
	c.U64(&s.generation)
	c.Bytes(&s.entries)
}

// Create writes the genesis on a disk that holds nothing.
func Create(d disk.Disk, accord audit.Hash) error {
	if names, err := d.List(); err != nil || len(names) > 0 {
		return errors.Join(err, errors.New("the folder for lanes must be empty: a cluster is created only once"))
	}
	s := &Store{disk: d, accord: accord, notes: Metadata{Genesis: true}, journal: newJournal(d, 1, 0)}
	if err := s.journal.reserve(); err != nil {
		return err
	}
	return s.writeSnapshot(math.MaxUint64/3, s.Sync) // a generation that no frame has
}

// Open recovers what it can from a disk, and says what it found wrong. A disk that is empty or beyond
// repair gives an empty shelf. A shelf that is empty or has any problem has no genesis, which is recorded on
// the disk, since it may lack what it acknowledged. Open does not read the tiles: see Scan.
// It reserves journalSize bytes for each of the journal's two files.
func Open(d disk.Disk, accord audit.Hash, journalSize int64, random uint64) (s *Store, problems []error, err error) {
	if s, problems, err = load(d); err != nil {
		return nil, nil, err
	}
	if s.accord != accord && s.accord != (audit.Hash{}) {
		return nil, nil, fmt.Errorf("these lanes belong to accord %s: move them away", s.accord)
	}
	if len(problems) > 0 {
		s.notes.Genesis = false
	}
	// A random generation keeps apart the frames of every start, even on a disk pieced together from backups.
	generation := random >> 1
	s.accord, s.journal = accord, newJournal(d, journalSize, generation)
	if err = s.journal.reserve(); err == nil {
		err = s.writeSnapshot(generation, s.Sync)
	}
	if err == nil {
		err = s.Sweep()
	}
	return s, problems, err
}

// load reads the snapshot and replays the journal, which also rewrites the tiles that were not synced.
// The problems are proven losses. A read that fails in any other way is an error, and the start must be retried.
func load(d disk.Disk) (s *Store, problems []error, err error) {
	s = &Store{disk: d, lanes: map[audit.LaneID]*lane{}, retired: map[string]uint64{}}
	snap, err := readSnapshot(d)
	if loss, proven := disk.ProvenLoss(err); proven {
		return s, []error{fmt.Errorf("the lanes' snapshot cannot be read: %w", loss)}, nil
	}
	if err != nil {
		return nil, nil, err
	}
	s.accord = snap.accord
	journalled, problems, err := readJournal(d, snap.generation)
	if err != nil {
		return nil, nil, err
	}
	for _, batch := range append([][]byte{snap.entries}, journalled...) {
		entries, err := parseEntries(batch)
		if err != nil {
			problems = append(problems, fmt.Errorf("the lanes' journal: %w", err))
			break
		}
		for i := range entries {
			if err := s.replay(&entries[i]); err != nil {
				return nil, nil, err
			}
		}
	}
	for _, id := range s.Lanes() {
		l := s.lanes[id]
		contradicted, err := l.contradictsHead()
		if err != nil {
			return nil, nil, err
		}
		if contradicted {
			problems = append(problems, fmt.Errorf("the records of lane %s do not lead to its head", id))
			l.Head, l.tree = audit.Head{Lane: id}, tile.New(d, id)
		}
	}
	if len(journalled) == 0 && len(problems) == 0 {
		s.openedAs = snap.digest()
	}
	return s, problems, nil
}

func readSnapshot(d disk.Disk) (*snapshot, error) {
	content, err := disk.Load(d, snapshotFile)
	if err != nil {
		return nil, withRemedy(err)
	}
	data, end := content.Bytes, len(content.Bytes)-4
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != disk.Checksum(0, data[:end]) {
		return nil, content.Corrupt("its checksum is wrong")
	}
	snap := new(snapshot)
	if err := canon.Decode(data[:end], snap.code); err != nil {
		return nil, fmt.Errorf("the lanes' snapshot: %w", err)
	}
	return snap, nil
}

// readJournal returns the batches that follow a snapshot. They are those of the snapshot's generation,
// and then those of the next, which exists if a crash interrupted the writing of a later snapshot.
func readJournal(d disk.Disk, first uint64) (batches [][]byte, losses []error, err error) {
	for _, generation := range []uint64{first, first + 1} {
		content, err := disk.Load(d, journalFile(generation))
		if loss, proven := disk.ProvenLoss(err); proven {
			losses = append(losses, loss)
			continue
		}
		if err != nil {
			return nil, nil, withRemedy(err)
		}
		sound, damaged := parseJournal(content.Bytes, generation)
		batches = append(batches, sound...)
		if damaged {
			losses = append(losses, content.Corrupt(fmt.Sprintf("it is damaged after %d batches", len(sound))))
		}
	}
	return batches, losses, nil
}

// withRemedy tells the person on call what to do about a read that failed and proves nothing.
func withRemedy(err error) error {
	if _, proven := disk.ProvenLoss(err); proven {
		return err
	}
	return fmt.Errorf("%w (if that lasts, and the other replicas are sound, empty the data folder)", err)
}

// contradictsHead reports whether the lane's records, as recovered, provably do not hash to its head.
// A damaged tile proves no such thing: Scan will find it, and another replica's copy will replace it.
func (l *lane) contradictsHead() (bool, error) {
	switch {
	case l.Gone() || l.Head.Size < l.tree.Base:
		return false, nil
	case l.Head.Size > l.tree.Size():
		return true, nil
	}
	root, err := l.tree.RootAt(l.Head.Size)
	if errors.As(err, new(tile.Damage)) {
		return false, nil
	}
	return err == nil && root != l.Head.Root, err
}

func (s *Store) replay(e *entry) error {
	switch e.kind {
	case notesEntry:
		s.notes = e.notes
	case retireEntry:
		s.Retire(e.lane)
	default:
		l := s.lock(e.lane)
		defer l.mu.Unlock()
		return s.apply(l, e)
	}
	return nil
}

// Journalled returns the bytes written since the last snapshot, and how many lanes the next must visit.
func (s *Store) Journalled() (bytes int64, lanes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.journal.length(), len(s.lanes)
}

// Snapshot frees the journal for reuse. Appends go on meanwhile, into its other file.
// A crash before the new snapshot is in place leaves the old one, which replays both files.
func (s *Store) Snapshot() error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	return s.journal.fail(s.writeSnapshot(s.journal.rotate(), s.Sync))
}

// writeSnapshot stores everything that came before a generation, and perhaps some of what came in it.
// It calls beforeCommit once the tiles are synced, and stores nothing if that fails.
func (s *Store) writeSnapshot(generation uint64, beforeCommit func() error) error {
	snap := snapshot{format: format, accord: s.accord, generation: generation}
	add := func(e entry) { snap.entries = canon.Append(snap.entries, e.code) }
	dirty, covered := map[string]bool{}, map[*lane]int{}
	for _, id := range s.Lanes() {
		l := s.lock(id)
		state, tree, unsynced := l.State, l.tree, l.unsynced
		l.mu.Unlock()
		covered[l] = len(unsynced)
		for _, t := range unsynced {
			dirty[t.File] = true
		}
		add(entry{kind: marksEntry, lane: id, marks: state.Flags})
		add(entry{kind: tailEntry, lane: id, at: tree.Size() / tile.Records, data: tree.Tail(), head: &state.Head})
	}
	for _, last := range s.Retired() {
		add(entry{kind: retireEntry, lane: last})
	}
	add(entry{kind: notesEntry, notes: s.Metadata()})

	for _, file := range slices.Sorted(maps.Keys(dirty)) {
		if err := s.disk.Sync(file); err != nil && disk.Classify(err) != disk.Absent { // Sweep may have deleted it
			return err
		}
	}
	if err := errors.Join(s.disk.SyncNames(), beforeCommit()); err != nil {
		return err
	}
	data := canon.Encode(snap.code)
	if err := disk.Replace(s.disk, snapshotFile, binary.BigEndian.AppendUint32(data, disk.Checksum(0, data))); err != nil {
		return err
	}
	s.written = snap.digest()
	for l, n := range covered {
		l.mu.Lock()
		l.unsynced = append([]tile.Saved(nil), l.unsynced[n:]...) // a copy, so that the others are freed
		l.mu.Unlock()
	}
	return nil
}

// Sweep retires the lanes that it can, and deletes the files that hold only expired records.
// It goes by the mark, which only rises, and so spares every file that an append may yet write to.
func (s *Store) Sweep() error {
	files, err := s.disk.List() // first, so that a file made from now on is not taken for a stray
	if err != nil {
		return s.journal.fail(err)
	}
	next := map[string]uint64{}
	for _, last := range s.Retired() {
		next[last.Tap] = last.Number
	}
	pruned := map[audit.LaneID]uint64{} // of the lanes that are not gone
	for _, id := range s.Lanes() {
		if state, _ := s.Lane(id); !state.Gone() {
			pruned[id] = state.Pruned
		} else if id.Number == next[id.Tap]+1 {
			next[id.Tap]++
			s.Retire(id)
		}
	}
	if err := s.Sync(); err != nil {
		return err
	}
	for _, file := range files {
		id, end, isTiles := tile.Span(file)
		if below, kept := pruned[id]; isTiles && (!kept || end <= below) {
			if err := s.disk.Remove(file); err != nil {
				return s.journal.fail(err)
			}
		}
	}
	return nil
}
