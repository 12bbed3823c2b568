package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// This file stops a replica or a vault from running while its disk is not mounted. It would take the mount point for an
// empty or old disk, catch up, and confirm data there, which the disk would hide when it came.
//
// So the node keeps a note, off its disk, of the mount points under its folder, and runs only if some disk is mounted
// where the last was. Nothing in the folder can take the note's place: a copy under the mount point has the same files.
//
// A container sees its disk through a bind mount, which is made even if the host's mount point is bare. So each line also has
// the mount's [origin]. With the disk its root is, say, "/" or "/data", and without it "/srv/disk/data".

const mountsSuffix = ".mounts"

// noteFolder returns where a node keeps that note. Under systemd the key's folder is read-only, and the unit provides another.
func noteFolder(keyFile string) string {
	provided, _, _ := strings.Cut(os.Getenv("CACHE_DIRECTORY"), ":")
	return cmp.Or(provided, filepath.Dir(keyFile))
}

// A placeNote has the origin of each mount point. It is stored in the form of a state file, with a line for each.
type placeNote map[string]origin

// readNote returns an empty note if there is none, or with an error. A successor accord's nodes have the same disks, so
// any accord's note counts.
func readNote(path string) (placeNote, error) {
	n := placeNote{}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err != nil {
		return n, err
	}
	_, body, err := node.DecodeState(mountsSuffix, data)
	if err != nil && bytes.HasPrefix(data, []byte("/")) && utf8.Valid(data) { // Data format 3 had only the lines.
		body, err = data, nil
	}
	for line := range strings.Lines(string(body)) {
		fields := append(strings.Split(strings.TrimSuffix(line, "\n"), "\t"), "", "")
		n[fields[0]] = origin{fields[1], fields[2]}
	}
	return n, err
}

func (n placeNote) write(path string, accord wire.Hash) error {
	var body []byte
	for _, point := range slices.Sorted(maps.Keys(n)) {
		body = fmt.Appendf(body, "%s\t%s\t%s\n", point, n[point].root, n[point].disk)
	}
	return config.ReplaceFile(path, node.EncodeState(accord, mountsSuffix, body), 0o600)
}

// checkPlace fails if the node would run on a data folder, or on the folder store in it, where the note says that a
// disk belongs and none is mounted. Otherwise it brings the note up to date, and fails if it cannot, since nothing
// would then guard the next start.
func checkPlace(self *node.Self, store string, table mountTable, note string) error {
	was, err := readNote(note)
	if errors.Is(err, node.ErrDamaged) {
		// Only a node that has had a disk of its own keeps a note, so without one it does not run.
		if inside(resolve(note), table.diskOf(resolve(filepath.Join(self.Dir, store))).point) {
			return fmt.Errorf("%s is damaged, and no disk is mounted for the data: mount it, or delete that file", note)
		}
		self.Log.Error("the note of where its disk is mounted is damaged, and is written again", "file", note)
		was, err = placeNote{}, nil
	}
	origins, notesDevice := maps.Clone(was), table.diskOf(resolve(note)).device
	for _, folder := range []string{self.Dir, filepath.Join(self.Dir, store)} {
		folder = resolve(folder)
		mounted := table.diskOf(folder)
		for point := range origins {
			if inside(folder, point) && !inside(mounted.point, point) {
				return fmt.Errorf("no disk is mounted at %s, where this node's data was: mount it, or a new one; if the data no longer has a disk of its own there, delete %s", point, note)
			}
		}
		now := origin{mounted.root, anotherDisk}
		if mounted.device == notesDevice {
			now.disk = notesDisk
		}
		if was := origins[mounted.point]; !now.mayFollow(was) {
			return fmt.Errorf("no disk is mounted behind %s, it seems: that shows %s of %s, and this node's data was in %s of %s; mount the host's disk, or a new one; if the folder is right, delete %s",
				mounted.point, now.root, now.disk, was.root, cmp.Or(was.disk, "a disk"), note)
		}
		if !inside(resolve(note), mounted.point) {
			origins[mounted.point] = now
		}
	}
	if err == nil && len(origins) > 0 {
		err = origins.write(note, self.Accord().ID())
		if maps.Equal(origins, was) { // The old note will do, so a full disk stops no start.
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("cannot note where its disk is mounted: %w; set CACHE_DIRECTORY to a writable folder on the host's own disk", err)
	}
	return nil
}

// noteCovered leaves a [nodedisk.CoveredFile] if a disk has come since the last start. The file diskless, beside the
// note, says that there was none. A failure stops no start, since a node with no disk need not be able to write there.
func noteCovered(self *node.Self, store string, table mountTable, diskless string) {
	hasDisk := table.diskOf(resolve(filepath.Join(self.Dir, store))).device != table.diskOf(resolve(diskless)).device
	if _, err := os.Stat(diskless); !hasDisk && err != nil {
		_ = config.ReplaceFile(diskless, nil, 0o600)
	} else if hasDisk && err == nil && config.ReplaceFile(filepath.Join(self.Dir, nodedisk.CoveredFile), nil, 0o600) == nil {
		_ = os.Remove(diskless)
	}
}

// checkFstab fails if the host's table of file systems has a disk for a folder, and none is mounted there. Only that can
// guard a node's first start.
func checkFstab(folder, fstab string, table mountTable) error {
	for line := range strings.Lines(fstab) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) || fields[0] == fields[1] {
			continue
		}
		point := resolve(unescape(fields[1]))
		if inside(folder, point) && !inside(table.diskOf(folder).point, point) {
			return fmt.Errorf("no disk is mounted at %s, where /etc/fstab has one for this node's data: mount it", point)
		}
	}
	return nil
}

// An origin is the folder that a mount shows. Devices' numbers change, so of its disk it says only whether that also holds the note,
// as the host's own disk usually does. A field is empty if the note lacks it.
type origin struct{ root, disk string }

const (
	notesDisk   = "the note's disk"
	anotherDisk = "another disk"
)

// mayFollow reports whether a mount may be of the disk that was there, of a replacement, or of the first disk. Otherwise it looks
// like a bare mount point of the host's.
func (o origin) mayFollow(was origin) bool {
	if was.disk != "" && was.disk != o.disk {
		return o.disk == anotherDisk
	}
	return was.root == "" || o.root == was.root || o.root == "/"
}

// resolve follows the symbolic links in as much of an absolute path as exists.
func resolve(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return cmp.Or(resolved, path)
}

// inside reports whether a path is a folder, or lies in it.
func inside(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

// A mount shows the folder root of a device's file system at a mount point.
type mount struct{ device, root, point string }

// A mountTable has the mounts that a process sees, those nearest to "/" first.
type mountTable []mount

// unescape returns a path from a table of mounts, in which spaces and the like are in octal.
func unescape(s string) string {
	plain, _ := strconv.Unquote(`"` + strings.ReplaceAll(s, `"`, `\"`) + `"`)
	return cmp.Or(plain, s)
}

// parseMounts reads the format of /proc/self/mountinfo.
func parseMounts(text string) (table mountTable) {
	for line := range strings.Lines(text) {
		if fields := strings.Split(line, " "); len(fields) > 4 {
			table = append(table, mount{fields[2], unescape(fields[3]), unescape(fields[4])})
		}
	}
	slices.SortStableFunc(table, func(a, b mount) int { return cmp.Compare(len(a.point), len(b.point)) })
	return table
}

// diskOf returns the mount of the disk that holds a path. A sandbox may mount a folder onto itself, to make it writable.
// That is no disk.
func (t mountTable) diskOf(path string) mount {
	found := mount{point: "/"}
	for _, m := range t {
		onItself := m.device == found.device && m.root == filepath.Join(found.root, strings.TrimPrefix(m.point, found.point))
		if inside(path, m.point) && !onItself {
			found = m
		}
	}
	return found
}
