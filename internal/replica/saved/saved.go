// Package saved is a replica's own store of evidence: a small key-value map in one file, which no other replica can
// write to. Package replica says what goes into it, and why the ledger is not enough.
//
// The file is a header that names the format's version and the accord, and then a log of records. Each record is a
// list of entries, with its length in front and its checksum behind. Deletions are not logged. They reach the disk
// when the file is rewritten, so after a restart a deleted entry may be back, and the owner must delete it again.
package saved

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// FileName is the name of the store's file.
const FileName = "evidence"

// slack is how far the file may exceed twice the size of its live entries before it is rewritten.
const slack = 64 << 10

// A Store is safe for concurrent use. A change shows in [Store.View] at once, and is durable only after [Store.Sync].
type Store struct {
	disk   disk.Disk
	header []byte

	updating sync.Mutex // held while view is replaced
	view     atomic.Pointer[kv.View]

	syncing sleep.Mutex // guards the rest
	synced  uint64      // the file has every entry up to this revision
	size    int64       // of the file; 0 if it must be rewritten, because it is missing or its end is in doubt
}

// Open reads the store from d. A missing file is an empty store. Of a damaged one it keeps the records before the damage,
// which is all that a crash during a write can cost, and reports that there was some. It fails if the disk gives no answer.
func Open(d disk.Disk, header []byte) (s *Store, damaged bool, _ error) {
	s = &Store{disk: d, header: header}
	view := kv.Empty()
	data, err := disk.ReadFile(d, FileName)
	if err != nil && disk.Classify(err) != disk.Absent {
		return nil, false, err
	}
	log, sound := bytes.CutPrefix(data, header)
	for sound && len(log) > 0 {
		var entries []kv.Entry
		entries, log, sound = cutRecord(log)
		view.Apply(kv.Txn{Put: entries})
	}
	// The last process may have died before it synced the file, so size stays 0, and the first Sync rewrites it.
	s.view.Store(view)
	return s, err == nil && !sound, nil
}

// View returns the store's content. Revisions start again whenever the store is opened.
func (s *Store) View() *kv.View { return s.view.Load() }

// Update calls change with a draft of the content, and makes the result the content.
func (s *Store) Update(change func(draft *kv.View)) {
	s.updating.Lock()
	defer s.updating.Unlock()
	draft := s.View().Draft()
	change(draft)
	s.view.Store(draft)
}

// Sync makes every entry durable. It costs nothing if none is new. After a failure the file's end is in doubt, so the
// next call writes the whole file again from memory.
func (s *Store) Sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	view := s.View()
	if view.Revision() == s.synced {
		return nil
	}
	var data []byte
	var err error
	if s.size == 0 || s.size > 2*view.Bytes()+slack {
		data, s.size = appendRecords(slices.Clone(s.header), slices.Collect(view.Since(0))), 0
		err = disk.Replace(s.disk, FileName, data)
	} else {
		data = appendRecords(nil, slices.Collect(view.Since(s.synced)))
		err = s.extend(data)
	}
	if err != nil {
		s.size = 0
		return err
	}
	s.synced, s.size = view.Revision(), s.size+int64(len(data))
	return nil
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

func appendRecords(log []byte, entries []kv.Entry) []byte {
	for some := range slices.Chunk(entries, 256) {
		body := canon.Encode(codeEntries(&some))
		log = append(binary.BigEndian.AppendUint32(log, uint32(len(body))), body...)
		log = binary.BigEndian.AppendUint32(log, disk.Checksum(0, body))
	}
	return log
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
