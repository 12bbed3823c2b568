package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// A pack is one immutable file of blobs, all of the same epoch. Its index lists each blob's hash and size.
// The file holds the length of the index (4 bytes), the index's checksum (4), the index, and then the blobs in
// the order of the index.
const (
	suffix      = ".pack"
	version     = 1
	headerBytes = 8
)

// A pack is the content of such a file, while it is being built or decoded.
type pack struct {
	version uint8
	epoch   uint64
	items   []item
	blobs   [][]byte
}

// An item says where one blob is. Only its hash and size are stored in the pack's index.
type item struct {
	hash   wire.Hash
	size   uint32
	pack   string
	offset int64
}

func (p *pack) codeIndex(c *canon.Coder) {
	c.U8(&p.version)
	c.U64(&p.epoch)
	canon.List(c, &p.items, func(it *item, c *canon.Coder) {
		c.Fixed(it.hash[:])
		c.U32(&it.size)
	})
}

func (p *pack) add(hash wire.Hash, blob []byte) {
	p.items, p.blobs = append(p.items, item{hash: hash, size: uint32(len(blob))}), append(p.blobs, blob)
}

// assignOffsets fills in where each item is, and returns the size of the file.
func (p *pack) assignOffsets(file string, index []byte) (size int64) {
	size = int64(headerBytes + len(index))
	for i := range p.items {
		p.items[i].pack, p.items[i].offset = file, size
		size += int64(p.items[i].size)
	}
	return size
}

// write stores the pack under a name made from the hash of its index, so a file is only ever rewritten identically.
func (p *pack) write(d disk.Disk, epoch uint64) (file string, err error) {
	p.version, p.epoch = version, epoch
	index := canon.Encode(p.codeIndex)
	name := sha256.Sum256(index)
	file = fmt.Sprintf("%010d.%x%s", epoch, name[:16], suffix)
	p.assignOffsets(file, index)
	front := binary.BigEndian.AppendUint32(nil, uint32(len(index)))
	front = binary.BigEndian.AppendUint32(front, disk.Checksum(0, index))
	return file, disk.Replace(d, file, slices.Concat(append([][]byte{front, index}, p.blobs...)...))
}

// readIndex returns the epoch and the items of a pack. It checks that the file is as long as they require.
func readIndex(d disk.Disk, file string) (epoch uint64, items []item, err error) {
	front, err := disk.LoadRange(d, file, 0, headerBytes)
	if err != nil {
		return 0, nil, err
	}
	size, err := d.Size(file)
	if err != nil {
		return 0, nil, err
	}
	length, sum := binary.BigEndian.Uint32(front.Bytes), binary.BigEndian.Uint32(front.Bytes[4:])
	if length == 0 || int64(length) > size {
		return 0, nil, front.Corrupt("the length of its index is impossible")
	}
	index, err := disk.LoadRange(d, file, headerBytes, int(length))
	if err != nil {
		return 0, nil, err
	}
	if disk.Checksum(0, index.Bytes) != sum {
		return 0, nil, index.Corrupt("its index is damaged")
	}
	if index.Bytes[0] != version {
		return 0, nil, fmt.Errorf("%s was %w", file, disk.ErrVersion)
	}
	var p pack
	if canon.Decode(index.Bytes, p.codeIndex) != nil || len(p.items) == 0 || p.assignOffsets(file, index.Bytes) != size {
		return 0, nil, index.Corrupt("its index does not describe it")
	}
	return p.epoch, p.items, nil
}

// read returns the blob, once it has checked it against its hash.
func (it item) read(d disk.Disk) ([]byte, error) {
	content, err := disk.LoadRange(d, it.pack, it.offset, int(it.size))
	if err != nil {
		return nil, fmt.Errorf("blob %s: %w", it.hash, err)
	}
	if sha256.Sum256(content.Bytes) != it.hash {
		return nil, content.Corrupt(fmt.Sprintf("blob %s is damaged", it.hash))
	}
	return content.Bytes, nil
}

// checkPack rehashes a pack, up to the first blob that fails. It returns the pack's
// items if its index is sound, and how many bytes it has verified.
func checkPack(d disk.Disk, file string) (items []item, read int64, err error) {
	_, items, err = readIndex(d, file)
	for _, it := range items {
		if _, err := it.read(d); err != nil {
			return items, read, err
		}
		read += int64(it.size)
	}
	return items, read, err
}

// Check rehashes every blob on a disk that is not in use. It changes nothing.
func Check(d disk.Disk) (bytes int64, problems []error, err error) {
	files, err := d.List()
	for _, file := range files {
		if strings.HasSuffix(file, suffix) {
			_, read, err := checkPack(d, file)
			bytes += read
			if disk.Classify(err).NeedsRepair() {
				problems = append(problems, err)
			} else if err != nil {
				return bytes, problems, err
			}
		}
	}
	return bytes, problems, err
}

// Listed returns the names of an epoch's blobs on a disk that is not in use. It leaves out packs that cannot be read, which Check reports.
func Listed(d disk.Disk, epoch uint64) (map[wire.Hash]bool, error) {
	files, err := d.List()
	listed := map[wire.Hash]bool{}
	for _, file := range files {
		if strings.HasPrefix(file, fmt.Sprintf("%010d.", epoch)) && strings.HasSuffix(file, suffix) {
			_, items, _ := readIndex(d, file)
			for _, it := range items {
				listed[it.hash] = true
			}
		}
	}
	return listed, err
}
