// Package saved is a replica's store of facts: a small key-value map in one file, which no other replica can write to.
// Package rules says what goes into it.
//
// The file is a header that names the format's version and the accord, and then a log of records. Each record is a
// list of entries, with its length in front and its checksum behind. Each sync writes one record, so whatever a crash or damage
// leaves of the file is what the store held at some moment, and never half of a change.
//
// The first record is written with the header, by a rename, so no crash can tear it. A [disk.SyncPoint] says how much
// more was synced.
//
// Deletions are not logged. They reach the disk when the file is rewritten, so after a restart a deleted entry may be back,
// and the owner must delete it again.
package saved

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// FileName is the name of the store's file.
const FileName = "facts"

// syncPointFile holds the sync point, whose tag is the file's checksum up to there.
const syncPointFile = FileName + ".synced"

// slack is how far the file may exceed twice the size of its live entries before it is rewritten.
const slack = 64 << 10

// A Store is safe for concurrent use. A change shows in [Store.View] at once, and is durable only after [Store.Sync].
type Store struct {
	disk   disk.Disk
	header []byte

	updating sync.Mutex // held while view is replaced
	view     atomic.Pointer[kv.View]
	durable  atomic.Pointer[kv.View] // see Synced

	syncing sleep.Mutex // guards the rest
	synced  uint64      // the file has every entry up to this revision
	size    int64       // of the file; 0 if it must be rewritten, because it is missing or its end is in doubt
	sum     uint32      // of the file
	digest  wire.Hash   // see Digest
	closed  bool
	suspect bool // Open found the file damaged or missing, and whatever has its name is yet to be set aside
}

// New returns a store that is empty until it is opened.
func New(d disk.Disk, header []byte) *Store {
	s := &Store{disk: d, header: header}
	s.view.Store(kv.Empty())
	return s
}

// ErrDamaged means that a file has lost something that may have been synced.
var ErrDamaged = errors.New("the file of facts is damaged")

// ErrForeign means that a file is sound, and has another header.
var ErrForeign = errors.New("the file of facts belongs to another accord")

var errClosed = errors.New("the file of facts is closed")

// Open reads the file, and is the first call that may change the store. Of a damaged file it keeps the records before the
// damage, and returns ErrDamaged. The first write then sets that file aside. What a crash leaves of an unsynced record is no damage.
// If the file is missing or the disk gives no answer, the store stays empty.
func (s *Store) Open() error {
	content, err := disk.Load(s.disk, FileName)
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.suspect = disk.Classify(err) == disk.Absent
	if err != nil {
		return err
	}
	syncPoint, err := disk.ReadSyncPoint(s.disk, syncPointFile)
	if err != nil {
		return err
	}
	// The last process may have died before it synced the file, so size stays 0, and the first Sync rewrites it.
	data := content.Bytes
	s.digest = sha256.Sum256(data)
	end := 0 // of the last sound record
	if log, ok := bytes.CutPrefix(data, s.header); ok {
		s.Update(func(draft *kv.View) {
			for entries, rest, ok := cutRecord(log); ok; entries, rest, ok = cutRecord(rest) {
				draft.Apply(kv.Txn{Put: entries})
				end = len(data) - len(rest)
			}
		})
	} else if s.isForeign(data) {
		return ErrForeign
	}
	reachesSyncPoint := int64(end) >= syncPoint.Size && uint64(disk.Checksum(0, data[:syncPoint.Size])) == syncPoint.Tag
	if end == 0 || !reachesSyncPoint || !isTorn(end, data[end:]) {
		s.suspect = true
		return ErrDamaged
	}
	return nil
}

// isForeign reports whether a file has a sound first record, after a header that differs from the store's by more than a flipped
// bit, but begins in the same way. A blank or overwritten header is damage.
func (s *Store) isForeign(data []byte) bool {
	_, _, sound := cutRecord(data[min(len(data), len(s.header)):])
	differing := 0
	for i := 0; sound && i < len(s.header); i++ {
		if data[i] != s.header[i] {
			differing++
		}
	}
	return differing > 8 && data[0] == s.header[0] && !bytes.Contains(data[:len(s.header)], make([]byte, 8))
}

// isTorn reports whether the end of a file, which begins with a bad record at the given offset, is as a crash may leave it: the
// record is cut short or has only zeros in one of its sectors, and no sound record follows it.
func isTorn(offset int, tail []byte) bool {
	const sector = 512
	for at := 1; at+8 <= len(tail); at++ {
		if int64(binary.BigEndian.Uint32(tail[at:])) == int64(len(tail)-at-8) {
			if _, _, ok := cutRecord(tail[at:]); ok {
				return false
			}
		}
	}
	if len(tail) < 8 || uint64(binary.BigEndian.Uint32(tail)) > uint64(len(tail)-8) {
		return true
	}
	record := tail[:8+binary.BigEndian.Uint32(tail)]
	for n := sector - offset%sector; len(record) > 0; n = sector {
		part := record[:min(n, len(record))]
		if n >= 4 && bytes.Count(part, []byte{0}) == len(part) { // A record's length usually starts with zeros.
			return true
		}
		record = record[len(part):]
	}
	return false
}

// View returns the store's content. Revisions start again whenever the store is opened.
func (s *Store) View() *kv.View { return s.view.Load() }

// Synced returns the content as this process last synced it, or nil if it has not.
func (s *Store) Synced() *kv.View { return s.durable.Load() }

// Update calls change with a draft of the content, and makes the result the content. That wakes whoever waits on the old view.
func (s *Store) Update(change func(draft *kv.View)) {
	s.updating.Lock()
	defer s.updating.Unlock()
	draft := s.View().Draft()
	change(draft)
	if draft.Revision() != s.View().Revision() {
		s.view.Swap(draft).Supersede()
	}
}

// Sync makes every entry durable. It costs nothing if none is new. After a failure the file's end is in doubt, so the
// next call writes the whole file again from memory.
//
// Callers that wait share the next sync. On a slow disk they would otherwise each find something newer, and queue without end.
func (s *Store) Sync() error {
	wanted := s.View().Revision()
	s.syncing.Lock()
	defer s.syncing.Unlock()
	view := s.View()
	if wanted <= s.synced {
		return nil
	}
	if s.closed {
		return errClosed
	}
	if s.size == 0 || s.size > 2*view.Bytes()+slack {
		_, err := s.rewrite()
		return err
	}
	var data []byte
	if entries := slices.Collect(view.Since(s.synced)); len(entries) > 0 {
		data = appendRecord(nil, entries)
	}
	if err := s.extend(data); err != nil {
		s.size = 0
		return err
	}
	s.durable.Store(view)
	s.synced, s.size, s.sum = view.Revision(), s.size+int64(len(data)), disk.Checksum(s.sum, data)
	disk.WriteSyncPoint(s.disk, syncPointFile, disk.SyncPoint{Size: s.size, Tag: uint64(s.sum)})
	return nil
}

// rewrite replaces the file with what is in memory, and returns what it wrote.
func (s *Store) rewrite() ([]byte, error) {
	view := s.View()
	data := appendRecord(slices.Clone(s.header), slices.Collect(view.Since(0)))
	s.size = 0
	if err := s.clearOld(); err != nil {
		return nil, err
	}
	if err := cmp.Or(disk.Replace(s.disk, FileName, data), s.disk.SyncParent()); err != nil {
		return nil, err
	}
	s.durable.Store(view)
	s.synced, s.size, s.sum = view.Revision(), int64(len(data)), disk.Checksum(0, data)
	return data, nil
}

// SetAside durably renames the file, if there is one, so that nothing overwrites it. It may only have read as damaged or missing.
func (s *Store) SetAside() error {
	if err := s.disk.Rename(FileName, FileName+disk.Damaged); err != nil && disk.Classify(err) != disk.Absent {
		return err
	}
	return s.disk.SyncNames()
}

// clearOld durably removes the sync point, which a new file would fall short of. A damaged file goes first, since
// it might pass for a sound one without its sync point.
func (s *Store) clearOld() error {
	if err := s.disk.Mkdir(); err != nil {
		return err
	}
	if s.suspect {
		if err := s.SetAside(); err != nil {
			return err
		}
		s.suspect = false
	}
	if err := s.disk.Remove(syncPointFile); err != nil {
		return err
	}
	return s.disk.SyncNames()
}

// Scrub reads the file back, and writes it again from memory unless it is as it should be.
func (s *Store) Scrub() (damaged bool, _ error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if s.closed {
		return false, errClosed
	}
	if data, err := disk.ReadFile(s.disk, FileName); err == nil && int64(len(data)) == s.size && disk.Checksum(0, data) == s.sum {
		return false, nil
	}
	damaged = s.size > 0
	_, err := s.rewrite()
	return damaged, err
}

// Close writes the file afresh, so that [Store.Digest] comes from memory and vouches for no damage on the disk.
// Nothing is written afterwards, since calls that were under way would spoil that digest.
func (s *Store) Close() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	data, err := s.rewrite()
	s.digest, s.closed = sha256.Sum256(data), true
	return err
}

// Digest returns the hash of the file as Open found it, or as Close left it.
func (s *Store) Digest() wire.Hash {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.digest
}

// extend adds to the end of the file. It fails if the file has gone.
func (s *Store) extend(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	f, err := s.disk.Open(FileName, disk.WriteExisting)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteAt(data, s.size)
	if err != nil {
		return err
	}
	return f.SyncData()
}

func codeEntries(entries *[]kv.Entry) func(*canon.Coder) {
	return func(c *canon.Coder) {
		canon.List(c, entries, func(e *kv.Entry, c *canon.Coder) {
			key := []byte(e.Key)
			c.Bytes(&key)
			c.Bytes(&e.Value)
			if c.Reading() {
				e.Key, e.Value = string(key), bytes.Clone(e.Value) // so that one entry does not keep the whole file in memory
			}
		})
	}
}

func appendRecord(log []byte, entries []kv.Entry) []byte {
	body := canon.Encode(codeEntries(&entries))
	log = append(binary.BigEndian.AppendUint32(log, uint32(len(body))), body...)
	return binary.BigEndian.AppendUint32(log, disk.Checksum(0, body))
}

// cutRecord decodes the first record of a log, and returns the rest.
func cutRecord(log []byte) (entries []kv.Entry, rest []byte, ok bool) {
	if len(log) < 8 || uint64(binary.BigEndian.Uint32(log)) > uint64(len(log)-8) {
		return nil, nil, false
	}
	end := 4 + int(binary.BigEndian.Uint32(log))
	body := log[4:end]
	if binary.BigEndian.Uint32(log[end:]) != disk.Checksum(0, body) || canon.Decode(body, codeEntries(&entries)) != nil {
		return nil, nil, false
	}
	return entries, log[end+4:], true
}
