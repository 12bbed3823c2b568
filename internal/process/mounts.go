package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
)

// This file stops a replica or a vault from running while its disk is not mounted. It would take the mount point for an empty or
// old disk, catch up, and confirm data there, which the disk would hide when it came. Nothing in the folder can show the
// difference. So the node keeps a note, off that disk, of the mount points at which it has found its data, one to a line.
// Any disk that is mounted there will do, so a replacement needs no person.
//
// A container sees its disk through a bind mount, which is made even if the host's mount point is bare. So each line also has
// the mount's [origin]. With the disk its root is, say, "/" or "/data", and without it "/srv/disk/data".

const mountsSuffix = ".mounts"

// noteFolder returns where a node keeps that note. Under systemd the key's folder is read-only, and the unit provides another.
func noteFolder(keyFile string) string {
	provided, _, _ := strings.Cut(os.Getenv("CACHE_DIRECTORY"), ":")
	return cmp.Or(provided, filepath.Dir(keyFile))
}

// checkMounts fails if one of the folders lies where the note says that a disk belongs, and none is mounted there. Otherwise it adds
// the folders' mount points to the note. A node that cannot use the note still runs, since its host may see to the mounts.
func checkMounts(table mountTable, note string, log *slog.Logger, folders ...string) error {
	noteDir, name := disk.Folder(filepath.Dir(note)), filepath.Base(note)
	text, err := disk.ReadFile(noteDir, name)
	if disk.Classify(err) == disk.Absent {
		err = nil
	}
	origins := map[string]origin{} // by mount point
	for _, line := range strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }) {
		fields := append(strings.Split(line, "\t"), "", "")
		origins[fields[0]] = origin{fields[1], fields[2]}
	}
	known, notesDevice := maps.Clone(origins), table.diskOf(resolve(note)).device
	for _, folder := range folders {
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
	if err == nil && !maps.Equal(origins, known) {
		text = nil
		for _, point := range slices.Sorted(maps.Keys(origins)) {
			text = fmt.Appendf(text, "%s\t%s\t%s\n", point, origins[point].root, origins[point].disk)
		}
		err = disk.Replace(noteDir, name, text)
	}
	if err != nil {
		log.Warn("cannot note where its disk is mounted, so see to it that this node never starts before that disk", "err", err)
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

// parseMounts reads the format of /proc/self/mountinfo.
func parseMounts(text string) (table mountTable) {
	unescape := func(s string) string { // Spaces and the like are in octal.
		plain, _ := strconv.Unquote(`"` + strings.ReplaceAll(s, `"`, `\"`) + `"`)
		return cmp.Or(plain, s)
	}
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
