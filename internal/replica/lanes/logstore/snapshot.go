package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file writes snapshots and recovers from them. A start reads the latest snapshot, and replays the journal that
// follows it. Both are lists of entries (entry.go). The full tiles are in files of their own, which Sweep deletes
// when they expire.

const (
	snapshotFile = "snapshot"
	format       = "tapseal lanes 1" // of the snapshot, the journal and the tiles
)

// A snapshot holds all of a store except its full tiles, and names the generation of the journal that follows it.
// A generation is the part of the journal between two snapshots. It consists of groups, each of which is the entries
// that one fsync committed. See journal.go.
type snapshot struct {
	format     string
	accord     wire.Hash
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

// unusedGeneration is that of a genesis, whose journal has no groups and no space yet. Open will choose a new one. This one is an
// arbitrary bit pattern, which the zeros in a preallocated journal file cannot be taken for.
const unusedGeneration = math.MaxUint64 / 3

// Create writes the genesis, a new cluster's empty state, on an empty disk. It is the only way for a store to
// get Metadata.Genesis without catching up. An empty disk that is merely opened counts as one that has lost its data.
func Create(d disk.Disk, accord wire.Hash) error {
	if names, err := d.List(); err != nil || len(names) > 0 {
		return errors.Join(err, errors.New("the folder for lanes must be empty: a cluster is created only once"))
	}
	s := &Store{disk: d, accord: accord, metadata: Metadata{Genesis: true}, journal: newJournal(d, 1, 0)}
	if err := s.journal.reserve(); err != nil {
		return err
	}
	return s.writeSnapshot(unusedGeneration, s.Sync)
}

// Open recovers what it can from a disk, and returns a store that is ready for use. Each of the problems that it
// returns is a certain loss of data, such as a missing file or a wrong checksum.
// A read that merely fails, as with an I/O error, proves no loss. Open then discards nothing and returns err,
// and the caller should try again later.
//
// A disk whose snapshot is absent or corrupt gives an empty store. A store with any problem may lack what it
// once acknowledged, so Open durably clears Metadata.Genesis, the flag that says that the disk has lost nothing.
// Open checks each lane's head against its records, but does not read every tile. Scan does that.
//
// It preallocates journalSize bytes for each of the journal's two files. The journal's first
// generation is derived from random, which must be a fresh random number.
func Open(
	d disk.Disk, accord wire.Hash, verify Verifier, journalSize int64, random uint64,
) (s *Store, problems []error, err error) {
	if s, problems, err = load(&holding{Disk: d, open: map[string]disk.File{}}, verify, journalSize); err != nil {
		return nil, nil, err
	}
	if s.accord != accord && s.accord != (wire.Hash{}) {
		return nil, nil, fmt.Errorf("these lanes belong to accord %s: move them away", s.accord)
	}
	if len(problems) > 0 {
		s.metadata.Genesis = false
		if err := SetAside(d, journalSize); err != nil {
			return nil, nil, err
		}
	}
	// With a random generation, no group from an earlier start can pass for one of this start,
	// even on a disk that was pieced together from several backups.
	generation := random >> 1 // halved, so that counting up from it cannot overflow
	s.accord, s.journal = accord, newJournal(d, journalSize, generation)
	if err = s.journal.reserve(); err == nil {
		err = s.writeSnapshot(generation, s.Sync)
	}
	if err == nil && s.metadata.Genesis { // Otherwise a tile that no lane accounts for may be the last copy.
		err = s.Sweep()
	}
	return s, problems, err
}

// SetAside renames the snapshot and the journal, so that the next Open finds them lost, and overwrites neither. They may only have
// read as damaged, or the other replicas' may be damaged too. A disk with little room sets only the snapshot aside, since it must still be repaired.
func SetAside(d disk.Disk, journalSize int64) error {
	rename := func(file string) error {
		if err := d.Rename(file, file+disk.Damaged); disk.Classify(err) != disk.Absent {
			return err
		}
		return nil
	}
	// The snapshot goes first, or a crash could leave it beside a journal that no longer shows its damage.
	if err := rename(snapshotFile); err != nil {
		return err
	}
	if err := d.SyncNames(); err != nil {
		return err
	}
	if free, _, err := d.Space(); err != nil || free < 16*uint64(journalSize) {
		return nil
	}
	return errors.Join(rename(syncPointFile), rename(previousSyncPointFile), rename(journalFile(0)), rename(journalFile(1)))
}

// load reads the snapshot and replays the journal, which also rewrites the tiles that were not synced.
// The problems are proven losses. A read that fails in any other way is an error, and the start must be retried.
func load(d disk.Disk, verify Verifier, journalSize int64) (s *Store, problems []error, err error) {
	s = &Store{disk: d, verify: verify, lanes: map[wire.LaneID]*lane{}, retired: map[string]uint64{}}
	snap, err := readSnapshot(d)
	if loss, proven := disk.ProvenLoss(err); proven {
		return s, []error{fmt.Errorf("the lanes' snapshot cannot be read: %w", loss)}, nil
	}
	if err != nil {
		return nil, nil, err
	}
	s.accord = snap.accord
	journalled, problems, err := readJournal(d, snap.generation, journalSize)
	if err != nil {
		return nil, nil, err
	}
	for _, group := range append([][]byte{snap.entries}, journalled...) {
		entries, err := parseEntries(group)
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
	s.unused = s.unused || snap.generation == unusedGeneration
	for _, id := range s.Lanes() {
		l := s.lanes[id]
		back, err := l.verifyHead(verify)
		if err == nil && back != nil {
			err = s.apply(l, back)
		}
		contradicted := disk.Classify(err) == disk.Absent || disk.Classify(err) == disk.Corrupt
		if err == nil {
			contradicted, err = l.contradictsHead()
		}
		if err != nil && !contradicted {
			return nil, nil, err
		}
		if contradicted {
			problems = append(problems, fmt.Errorf("the records of lane %s do not lead to its head", id))
			l.Head, l.tree = wire.Head{Lane: id}, tile.New(d, id)
		}
	}
	if len(journalled) == 0 && len(problems) == 0 {
		s.openedAs = snap.digest() // the disk may be as a clean stop left it: see OpenedAs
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

// readJournal returns the groups that follow a snapshot. They are those of the snapshot's generation,
// and then those of the next, which exists if a crash interrupted the writing of a later snapshot.
//
// Both files were given their size before the snapshot was written, so one that is shorter has been cut.
func readJournal(d disk.Disk, first uint64, size int64) (groups [][]byte, losses []error, err error) {
	syncPoint, err := disk.ReadSyncPoint(d, syncPointFile)
	if err != nil {
		return nil, nil, withRemedy(err)
	}
	previous, err := disk.ReadSyncPoint(d, previousSyncPointFile)
	if err != nil {
		return nil, nil, withRemedy(err)
	}
	if ahead := syncPoint.Tag - first; syncPoint.Size > 0 && 1 < ahead && ahead < 1<<32 { // The generations of other starts are far away.
		losses = append(losses, errors.New("the lanes' snapshot is older than their journal"))
	}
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
		groups = append(groups, sound...)
		var end int64
		for _, group := range sound {
			end += int64(groupHeader + len(group))
		}
		cut := first != unusedGeneration && int64(len(content.Bytes)) < size
		endsBefore := func(p disk.SyncPoint) bool { return p.Tag == generation && end < p.Size }
		if damaged || cut || endsBefore(syncPoint) || endsBefore(previous) {
			losses = append(losses, content.Corrupt(fmt.Sprintf("it is damaged after %d groups", len(sound))))
		}
	}
	return groups, losses, nil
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
	case l.Gone() || l.Head.Size < l.tree.Base: // the records under the head have been pruned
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

// replay applies an entry that was read from the snapshot or the journal.
func (s *Store) replay(e *entry) error {
	switch e.kind {
	case metadataEntry:
		s.metadata = e.metadata
	case unusedEntry:
		s.unused = e.unused
	case retireEntry:
		s.Retire(e.lane)
	default:
		l := s.lockUnsettled(e.lane)
		defer l.mu.Unlock()
		if e.kind == recordsEntry {
			defer l.noteEarlier(l.Head)
		} else if e.kind != releasedEntry { // The lane was settled before any other entry was made.
			l.earlier = nil
		}
		return s.apply(l, e)
	}
	return nil
}

// Journalled returns the bytes journalled since the last snapshot, and the number of lanes. The caller decides from
// these when to take a snapshot, whose cost grows with the number of lanes.
func (s *Store) Journalled() (bytes int64, lanes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.journal.length(), len(s.lanes)
}

// Snapshot syncs the tiles and replaces the snapshot, which frees a file of the journal for reuse. Appends go on
// meanwhile, into the journal's other file. A crash before the new snapshot is in place leaves the old one,
// and the next start replays both files.
func (s *Store) Snapshot() error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	err := s.writeSnapshot(s.journal.rotate(), s.Sync)
	return s.journal.fail(err) // does nothing to the journal if err is nil
}

// writeSnapshot stores every change that was made before the given generation began. It locks one lane at a time,
// so it may also include some later changes, which replay then skips. It calls beforeCommit once the tiles
// are synced, and leaves the old snapshot in place if that fails. The commit point is the snapshot's rename.
func (s *Store) writeSnapshot(generation uint64, beforeCommit func() error) error {
	snap := snapshot{format: format, accord: s.accord, generation: generation}
	add := func(e entry) { snap.entries = canon.Append(snap.entries, e.code) }
	dirty, savedTiles := map[string]bool{}, map[*lane]int{}
	for _, id := range s.Lanes() {
		l := s.lock(id)
		state, tree, unsynced := l.State, l.tree, l.unsynced
		l.mu.Unlock()
		savedTiles[l] = len(unsynced)
		for _, t := range unsynced {
			dirty[t.File] = true
		}
		add(entry{kind: flagsEntry, lane: id, flags: state.Flags})
		add(entry{kind: tailEntry, lane: id, at: tree.Size() / tile.Records, data: tree.Tail(), head: &state.Head})
		add(entry{kind: releasedEntry, lane: id, at: state.Released})
	}
	for _, last := range s.Retired() {
		add(entry{kind: retireEntry, lane: last})
	}
	add(entry{kind: metadataEntry, metadata: s.Metadata()})
	add(entry{kind: unusedEntry, unused: s.IsUnused()})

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
	s.written = snap.digest() // for Close to return
	for l, n := range savedTiles {
		l.mu.Lock()
		l.unsynced = append([]tile.Saved(nil), l.unsynced[n:]...) // a copy, so that the synced tiles' memory is freed
		l.mu.Unlock()
	}
	return nil
}

// Sweep deletes the files of tiles that hold only expired records. It also retires, that is forgets, each lane that is
// closed and wholly expired (see [Flags.Gone]), once the earlier lanes of its tap are retired.
//
// It deletes a lane's file only if the last record that the file could ever hold is below Flags.Pruned, which only
// rises, or if the lane is gone. So it never deletes a file that a concurrent append may still write to.
func (s *Store) Sweep() error {
	files, err := s.disk.List() // before the lanes are listed, so that a new lane's file is not taken for a retired lane's
	if err != nil {
		return s.journal.fail(err)
	}
	lastRetired := map[string]uint64{}
	for _, last := range s.Retired() {
		lastRetired[last.Tap] = last.Number
	}
	pruned := map[wire.LaneID]uint64{} // of the lanes that are not gone
	for _, id := range s.Lanes() {
		if state, _ := s.Lane(id); !state.Gone() {
			pruned[id] = state.Pruned
		} else if id.Number == lastRetired[id.Tap]+1 {
			lastRetired[id.Tap]++
			s.Retire(id)
		}
	}
	if err := s.Sync(); err != nil { // the flags must be durable before the files go
		return err
	}
	for _, file := range files {
		id, end, isTiles := tile.Span(file)
		prunedBelow, live := pruned[id]
		if isTiles && (!live || end <= prunedBelow) {
			if err := s.disk.Remove(file); err != nil {
				return s.journal.fail(err)
			}
		}
	}
	return nil
}
