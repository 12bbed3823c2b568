package drawn

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// leastSize is what even the smallest file counts as, so that a limit in bytes also limits the number of files.
const leastSize = 16 << 10

// A Store holds cases in a folder, one to a file, encrypted. It is safe for concurrent use.
//
// A case is durable once Keep has returned. It goes when all its challenges have matched, when its term is
// over, or when the store is over its limit.
type Store struct {
	folder  disk.Disk
	secrets config.Secrets
	limit   int64

	loaded, upgraded atomic.Bool

	copying sleep.Mutex // held while a copy is taken in, before writing, so that those that wait are not yet decrypted
	writing sleep.Mutex // held while files change; it also keeps these syncs from crowding out those of the shards
	made    bool        // whether the folder is known to be durable; guarded by writing

	mu      sync.Mutex
	files   map[string]entry // by name; changed only under both locks
	keys    map[uint64]int   // how many of them are under each key
	bytes   int64
	evicted int
}

// An entry is what the store remembers of a file.
type entry struct {
	epoch      uint64
	challenges []Challenge // none if the file has never been read
	size       int64
	key        uint64 // the fingerprint of the retention key that it is under, or 0 if the file has never been read
	unreadable bool   // the last read of it failed

	posted, erased bool // see [Case]
	exchange       ExchangeID
}

func entryOf(k *Case, file []byte, key wire.Key) *entry {
	return &entry{
		epoch: k.Epoch, challenges: k.Challenges, size: int64(len(file)), key: shard.Fingerprint(key[:]),
		posted: len(k.Posted) > 0, erased: k.Erased, exchange: k.ID(),
	}
}

func (e entry) waits() bool { return slices.ContainsFunc(e.challenges, undecided) }

func (e entry) failed() bool { return slices.ContainsFunc(e.challenges, failed) }

func (e entry) has(index uint32) bool {
	return slices.ContainsFunc(e.challenges, func(ch Challenge) bool { return ch.Index == index })
}

func undecided(ch Challenge) bool { return ch.Verdict == evidence.Undecided }
func failed(ch Challenge) bool    { return !undecided(ch) && ch.Verdict.Outcome() != evidence.Match }

// NewStore returns a store that holds about limit bytes at most. It knows nothing of the folder's files until Load is called.
func NewStore(folder disk.Disk, secrets config.Secrets, limit int64) *Store {
	return &Store{folder: folder, secrets: secrets, limit: limit, files: map[string]entry{}, keys: map[uint64]int{}}
}

// Load reads the files that are in the folder, and writes again any that is under an older key or lacks its checksum. A file that
// it cannot read stays, until it is replaced (see [Store.Unreadable]), or is the oldest and its space is needed.
func (s *Store) Load() error {
	names, err := s.folder.List()
	if disk.Classify(err) == disk.Absent {
		err = nil
	}
	errs := []error{err}
	for _, name := range names {
		errs = append(errs, s.load(name))
	}
	s.loaded.Store(err == nil)
	s.upgraded.Store(!slices.ContainsFunc(errs, func(err error) bool { return err != nil && !errors.Is(err, ErrUndecryptable) }))
	return errors.Join(errs...)
}

// Loaded reports whether the store knows of every file in its folder.
func (s *Store) Loaded() bool { return s.loaded.Load() }

// Upgraded reports whether Load has given its checksum to every case that can be decrypted.
func (s *Store) Upgraded() bool { return s.upgraded.Load() }

func (s *Store) load(name string) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if strings.HasSuffix(name, disk.Draft) {
		return s.folder.Remove(name)
	}
	k, key, file, err := s.read(name)
	was, known := s.files[name]
	switch {
	case disk.Classify(err) == disk.Absent && !known:
		return nil
	case err != nil:
		was.size, was.unreadable = max(was.size, int64(len(file))), true
		s.set(name, &was)
		return fmt.Errorf("%s: %w", name, err)
	}
	s.set(name, entryOf(k, file, key))
	if key != newestKey(s.secrets) || !hasChecksum(file) {
		return s.write(k)
	}
	return nil
}

func (s *Store) read(name string) (k *Case, key wire.Key, file []byte, err error) {
	file, err = disk.ReadFile(s.folder, name)
	if err == nil {
		k, key, err = Decrypt(s.secrets, file)
	}
	return k, key, file, err
}

// set records a file's entry, or with nil that it has gone. The caller holds s.writing.
func (s *Store) set(name string, e *entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= s.files[name].size
	s.keys[s.files[name].key]--
	delete(s.files, name)
	if e != nil {
		e.size = max(e.size, leastSize)
		s.keys[e.key]++
		s.files[name], s.bytes = *e, s.bytes+e.size
	}
}

// nameFormat makes a file's name from its case's [Name]. Names sort by epoch.
const nameFormat = "%010d-%07d"

// write stores a case. The caller holds s.writing.
func (s *Store) write(k *Case) error {
	if !s.made {
		if err := disk.Make(s.folder); err != nil {
			return err
		}
		s.made = true
	}
	name, file := fmt.Sprintf(nameFormat, k.Epoch, k.Challenges[0].Index), k.Encrypt(s.secrets)
	if err := disk.Replace(s.folder, name, file); err != nil {
		return err
	}
	key := newestKey(s.secrets)
	s.set(name, entryOf(k, file, key))
	return nil
}

// remove deletes a case. A crash may bring it back, and it is then judged again. The caller holds s.writing.
func (s *Store) remove(name string) error {
	if err := s.folder.Remove(name); err != nil {
		return err
	}
	s.set(name, nil)
	return nil
}

// Keep stores a case, and evicts others if that puts the store over its limit. If it has the case already, it keeps
// what was posted of that too. One that was erased stays so.
func (s *Store) Keep(k *Case) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	name := fmt.Sprintf(nameFormat, k.Epoch, k.Challenges[0].Index)
	if s.files[name].erased {
		return nil
	}
	if s.files[name].posted {
		if before, _, _, err := s.read(name); err == nil {
			k = new(*k)
			k.Posted = slices.Concat(before.Posted, k.Posted)
			slices.SortFunc(k.Posted, bytes.Compare)
			k.Posted = slices.CompactFunc(k.Posted, bytes.Equal)
		}
	}
	return s.writeWithinLimit(k)
}

// AddPosted adds an encrypted opening to the case of one of its challenges, if the store has that and it has no verdict.
func (s *Store) AddPosted(epoch uint64, index uint32, blob []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	name := s.find(epoch, index)
	if !s.files[name].waits() {
		return nil
	}
	k, _, _, err := s.read(name)
	if err != nil {
		return err
	}
	k.Posted = append(k.Posted, blob)
	return s.writeWithinLimit(k)
}

// Posted returns a challenge's encrypted opening with the given hash, or nil if the store lacks it or cannot read it.
func (s *Store) Posted(epoch uint64, index uint32, hash []byte) []byte {
	name := s.find(epoch, index)
	if name == "" {
		return nil
	}
	k, _, _, err := s.read(name)
	if err != nil {
		return nil
	}
	for _, blob := range k.Posted {
		if sum := sha256.Sum256(blob); bytes.Equal(sum[:], hash) {
			return blob
		}
	}
	return nil
}

// writeWithinLimit is write, followed by any evictions. The caller holds s.writing.
func (s *Store) writeWithinLimit(k *Case) error {
	err := s.write(k)
	for err == nil && s.bytes > s.limit {
		err = s.remove(s.victim())
		s.mu.Lock()
		s.evicted++
		s.mu.Unlock()
	}
	return err
}

// victim returns the case to evict: the oldest of those that have failed, or the oldest of the others, whichever take more
// space. So clients cannot push out a mismatch with large requests, and old mismatches leave room for new ones. The
// caller holds s.writing.
func (s *Store) victim() string {
	type group struct {
		oldest string
		bytes  int64
	}
	var failures, others group
	for name, e := range s.files {
		g := &others
		if e.failed() {
			g = &failures
		}
		if g.oldest == "" || name < g.oldest {
			g.oldest = name
		}
		g.bytes += e.size
	}
	if failures.bytes > others.bytes {
		return failures.oldest
	}
	return others.oldest
}

// Unjudged returns the epochs of the cases that wait for a verdict, in order.
func (s *Store) Unjudged() (epochs []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.files {
		if e.waits() {
			epochs = append(epochs, e.epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// Judge takes the verdicts of some epochs, by index. It deletes the cases that have wholly matched, and writes the verdicts
// into those that have failed, since taps do not remember them for long.
func (s *Store) Judge(verdicts map[uint64][]evidence.Reason) error {
	s.mu.Lock()
	names := slices.Collect(maps.Keys(s.files))
	s.mu.Unlock()
	var errs []error
	for _, name := range names {
		errs = append(errs, s.judge(name, verdicts))
	}
	return errors.Join(errs...)
}

func (s *Store) judge(name string, verdicts map[uint64][]evidence.Reason) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	e := s.files[name]
	judged := slices.Clone(e.challenges)
	for i, ch := range judged {
		if undecided(ch) && int(ch.Index) < len(verdicts[e.epoch]) {
			judged[i].Verdict = verdicts[e.epoch][ch.Index]
		}
	}
	switch {
	case slices.Equal(judged, e.challenges):
	case slices.ContainsFunc(judged, failed):
		k, _, _, err := s.read(name)
		if err != nil {
			return err
		}
		k.Challenges = judged
		if !slices.ContainsFunc(judged, undecided) {
			k.Posted = nil
			if s.wasErased(e.exchange) {
				k = erasedCase(e.epoch, judged, e.exchange)
			}
		}
		return s.write(k)
	case !slices.ContainsFunc(judged, undecided):
		return s.remove(name)
	}
	return nil
}

// find returns the name of the last file that has a challenge, or "".
func (s *Store) find(epoch uint64, index uint32) (found string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, e := range s.files {
		if e.epoch == epoch && e.has(index) {
			found = max(found, name)
		}
	}
	return found
}

// NameOf returns the name of a challenge's case, or the zero Name if the store has none.
func (s *Store) NameOf(epoch uint64, index uint32) Name { return nameOf(s.find(epoch, index)) }

// File returns the encrypted case of a challenge, for [Decrypt], or nil if the store has none.
func (s *Store) File(epoch uint64, index uint32) ([]byte, error) {
	found := s.find(epoch, index)
	if found == "" {
		return nil, nil
	}
	return disk.ReadFile(s.folder, found)
}

// Keys returns the fingerprints of the retention keys that the cases are under.
func (s *Store) Keys() (keys []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, cases := range s.keys {
		if key != 0 && cases > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// Stats returns how many cases the store holds, and how many it has evicted.
func (s *Store) Stats() (cases, evicted int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.files), s.evicted
}
