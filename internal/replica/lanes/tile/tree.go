package tile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/core/merkle"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// This file has the Tree, and the reading, writing and checking of its tiles. A tile is a header of Merkle hashes followed
// by up to 256 records (see tile.go). Tile n begins with record n*256. Only full tiles are written to tile files. The last,
// partial one is called the tail, and the caller must store it (see Tree.Tail).

const (
	fullBytes = headerBytes + Records*wire.RecordSize // of a full tile, without its checksum

	// Bytes is the size of a stored tile, which ends with a checksum.
	Bytes = fullBytes + 4
	// PerFile is how many tiles share a file, the unit in which disk space is given back.
	PerFile = 64
	// Suffix ends the name of every file of tiles.
	Suffix = ".tiles"
)

// ErrPruned reports a record that is no longer kept.
var ErrPruned = errors.New("the record is past the receipt window")

// A Damage names a tile of which another replica's copy is needed, because the tile is absent, corrupt or
// on an unreadable part of the disk. Find it in an error with errors.As. It does not prove that the tile
// is lost: for that, pass the same error to disk.ProvenLoss.
type Damage struct {
	Lane wire.LaneID
	Tile uint64
}

func (d Damage) Error() string { return fmt.Sprintf("tile %d of lane %s is damaged", d.Tile, d.Lane) }

// A damageError is a Damage together with the outcome of the read that found it.
type damageError struct {
	damage Damage
	cause  error
}

func (e damageError) Error() string      { return fmt.Sprintf("%v: %v", e.damage, e.cause) }
func (e damageError) Unwrap() error      { return e.cause }
func (e damageError) As(target any) bool { return errors.As(e.damage, target) }

// A Tree is a lane's records from Base up to Size. It is a value: a copy stays readable without a lock
// while the original grows. Copies share their last tile's memory, so only one of them may be extended.
type Tree struct {
	Base uint64 // the first record kept, at the start of a tile

	disk    disk.Disk
	lane    wire.LaneID
	compact merkle.CompactRange
	unsaved [][]byte // the full tiles just before the tail that are not on disk yet
	tail    []byte   // the last tile, which is never full; nil in an empty tree
	cache   *Cache   // or nil
}

// A Cache keeps the tiles and hashes that one goroutine's proofs of nearby records share. The zero value is ready.
type Cache struct {
	tiles  map[uint64][]byte
	hashes map[int64]wire.Hash // by tlog's index
}

// cachedTiles is the number of tiles at which a cache begins again.
const cachedTiles = 64

// Cached returns a copy of the tree that reads through c, which must serve no other lane. c may be nil.
func (t Tree) Cached(c *Cache) Tree {
	if c != nil && (c.tiles == nil || len(c.tiles) >= cachedTiles) {
		*c = Cache{map[uint64][]byte{}, map[int64]wire.Hash{}}
	}
	t.cache = c
	return t
}

// New returns an empty tree.
func New(d disk.Disk, lane wire.LaneID) Tree { return Tree{disk: d, lane: lane} }

// Size returns the number of records ever added.
func (t *Tree) Size() uint64 { return t.compact.Size }

// Root returns the root at Size.
func (t *Tree) Root() wire.Hash { return t.compact.Root() }

// Full returns the numbers of the full tiles, as the half-open range [first, end).
func (t *Tree) Full() (first, end uint64) { return t.Base / Records, t.Size() / Records }

// Tail returns the last, partial tile. Resume makes the same tree again from it.
func (t *Tree) Tail() []byte {
	if t.tail == nil {
		return newTile(new(merkle.CompactRange))
	}
	return t.tail
}

// Resume returns a tree of the same lane that ends with tail, which must be a partial tile, as its tile number n.
// It reads nothing from the disk, and does not change t.
func (t *Tree) Resume(n uint64, tail []byte) (Tree, error) {
	records := len(tail) - headerBytes
	if n > MaxSize/Records || records < 0 || len(tail) >= fullBytes || records%wire.RecordSize != 0 {
		return Tree{}, errors.New("not a partial tile")
	}
	return Tree{Base: min(t.Base, n*Records), disk: t.disk, lane: t.lane, compact: rangeAfter(n, tail), tail: slices.Clone(tail)}, nil
}

// Prefix returns the tree as it was at an earlier size. The result may be extended.
func (t *Tree) Prefix(size uint64) (Tree, error) {
	tile, err := t.read(size / Records)
	if err != nil {
		return Tree{}, err
	}
	return t.Resume(size/Records, tile[:headerBytes+int(size%Records)*wire.RecordSize])
}

// Extend adds encoded records, in memory.
func (t *Tree) Extend(records []byte) {
	for t.tail = t.Tail(); len(records) > 0; {
		n := min(len(records), fullBytes-len(t.tail))
		t.compact.Add(records[:n])
		t.tail, records = append(t.tail, records[:n]...), records[n:]
		if len(t.tail) == fullBytes {
			t.unsaved, t.tail = append(t.unsaved, t.tail), newTile(&t.compact)
		}
	}
}

// A Saved is a tile as it was written to its file.
type Saved struct {
	Number uint64
	File   string
	Offset int64
	Data   []byte
}

// Save writes the tiles that Extend has filled, and returns them. The caller must sync their files.
func (t *Tree) Save() (saved []Saved, err error) {
	first, end := t.Full()
	for n := max(first, end-uint64(len(t.unsaved))); n < end; n++ {
		s, err := t.write(n, t.unsaved[len(t.unsaved)-int(end-n)])
		if err != nil {
			return nil, err
		}
		saved = append(saved, s)
	}
	t.unsaved = nil
	return saved, nil
}

// Span returns the lane to which a file of tiles belongs, and the index after the last record that it can hold.
func Span(file string) (lane wire.LaneID, end uint64, ok bool) {
	m := fileName.FindStringSubmatch(file)
	if m == nil {
		return lane, 0, false
	}
	number, _ := strconv.ParseUint(m[2], 10, 64)
	fileNumber, _ := strconv.ParseUint(m[3], 10, 64)
	return wire.LaneID{Tap: m[1], Number: number}, (fileNumber + 1) * PerFile * Records, true
}

// A file of tiles is named after its tap, its lane's number and its own number, as in tap-0.1.00000000.tiles.
var fileName = regexp.MustCompile(`^(.+)\.(\d+)\.(\d+)\` + Suffix + `$`)

// locate returns where tile n is stored.
func (t *Tree) locate(n uint64) (file string, offset int64) {
	return fmt.Sprintf("%s.%d.%08d%s", t.lane.Tap, t.lane.Number, n/PerFile, Suffix), int64(n%PerFile) * int64(Bytes)
}

// checksum covers the tile's file and number too, so that a tile which was written to the wrong place is noticed.
func checksum(file string, n uint64, tile []byte) uint32 {
	return disk.Checksum(disk.Checksum(uint32(n), []byte(file)), tile)
}

func (t *Tree) write(n uint64, tile []byte) (Saved, error) {
	file, offset := t.locate(n)
	data := binary.BigEndian.AppendUint32(tile, checksum(file, n, tile))
	return Saved{n, file, offset, data}, t.disk.Write(file, offset, data)
}

// read returns tile n without its checksum, from memory or from the disk. The caller must not change it.
func (t *Tree) read(n uint64) ([]byte, error) {
	first, end := t.Full()
	switch {
	case n < first:
		return nil, ErrPruned
	case n > end:
		return nil, fmt.Errorf("lane %s has no tile %d yet", t.lane, n)
	case n == end:
		return t.Tail(), nil
	case end-n <= uint64(len(t.unsaved)):
		return t.unsaved[len(t.unsaved)-int(end-n)], nil
	}
	if t.cache != nil && t.cache.tiles[n] != nil {
		return t.cache.tiles[n], nil
	}
	content, err := t.load(n)
	if err != nil {
		return nil, err
	}
	if t.cache != nil {
		t.cache.tiles[n] = content.Bytes[:fullBytes]
	}
	return content.Bytes[:fullBytes], nil
}

// load reads tile n from the disk and verifies its checksum.
func (t *Tree) load(n uint64) (*disk.Content, error) {
	file, offset := t.locate(n)
	content, err := disk.LoadRange(t.disk, file, offset, Bytes)
	if err == nil && binary.BigEndian.Uint32(content.Bytes[fullBytes:]) != checksum(file, n, content.Bytes[:fullBytes]) {
		err = content.Corrupt("wrong checksum")
	}
	if disk.Classify(err).NeedsRepair() {
		return nil, damageError{Damage{t.lane, n}, err}
	}
	return content, err
}

// Tile returns a full tile whose checksum is right, or nil if the tree has none by that number.
func (t *Tree) Tile(n uint64) ([]byte, error) {
	if !t.hasFull(n) {
		return nil, nil
	}
	return t.read(n)
}

// Start returns the compact range at Base, in the form of a tile with no records, which Resume accepts.
func (t *Tree) Start() ([]byte, error) {
	tile, err := t.read(t.Base / Records)
	if err != nil {
		return nil, err
	}
	return tile[:headerBytes], nil
}

// Range returns the encoded records in [from, to). The caller must not pass a to above Size.
func (t *Tree) Range(from, to uint64) ([]byte, error) {
	records := make([]byte, 0, (to-from)*wire.RecordSize)
	for from < to {
		tile, err := t.read(from / Records)
		if err != nil {
			return nil, err
		}
		n := min(to-from, Records-from%Records)
		records = append(records, tile[headerBytes:][from%Records*wire.RecordSize:][:n*wire.RecordSize]...)
		from += n
	}
	return records, nil
}

// Verify rehashes the saved tile n, and checks that the result is the next tile's header. That finds what no
// checksum can: a bit that flipped in memory before the checksum was computed. If the next tile cannot be
// read, only the checksum is verified. Verify returns nil if the tree has no full tile by that number.
func (t *Tree) Verify(n uint64) error {
	_, err := t.VerifyAgain(n, 0)
	return err
}

// VerifyAgain is like Verify, but does not rehash a tile that still has the checksum with which it passed before. That is
// three times as quick. It returns what to pass the next time, which is 0 unless two saved tiles have been found to agree.
func (t *Tree) VerifyAgain(n uint64, passed uint32) (uint32, error) {
	if !t.hasFull(n) {
		return 0, nil
	}
	content, err := t.load(n)
	if err != nil {
		return 0, err
	}
	sum := binary.BigEndian.Uint32(content.Bytes[fullBytes:])
	if passed != 0 && sum == passed {
		return sum, nil
	}
	next, err := t.read(n + 1)
	if err == nil && !leadsTo(n, content.Bytes[:fullBytes], next) {
		return 0, damageError{Damage{t.lane, n}, content.Corrupt("its records do not lead to the next tile")}
	}
	if err != nil || !t.hasFull(n+1) {
		return 0, nil
	}
	return sum, nil
}

// hasFull reports whether tile n is full and has not been pruned.
func (t *Tree) hasFull(n uint64) bool {
	first, end := t.Full()
	return first <= n && n < end
}

// leadsTo reports whether the compact range at the end of tile n is the header of next.
func leadsTo(n uint64, tile, next []byte) bool {
	after := rangeAfter(n, tile)
	return bytes.HasPrefix(next, newTile(&after))
}

// RepairTile durably replaces tile n by another replica's copy, and reports whether it took the copy.
// The copy's records must hash to the next tile's header. If the next tile is proven to be lost too, the copy is
// taken unchecked. But if the next tile merely cannot be read, the copy is refused. It might come from another history
// of the lane, and tile n, which may only be unreadable for now, would be overwritten with it.
func (t *Tree) RepairTile(n uint64, tile []byte) (bool, error) {
	if !t.hasFull(n) || len(tile) != fullBytes {
		return false, nil
	}
	next, err := t.read(n + 1)
	_, nextIsLost := disk.ProvenLoss(err)
	fits := err == nil && leadsTo(n, tile, next)
	if !fits && !nextIsLost {
		return false, nil
	}
	saved, err := t.write(n, slices.Clip(tile))
	if err == nil {
		err = errors.Join(t.disk.Sync(saved.File), t.disk.SyncNames())
	}
	return err == nil, err
}
