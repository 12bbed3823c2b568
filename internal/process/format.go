package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
)

// This file stops a node from running on a data folder that may hold something of a later level than its build's. A store
// cannot notice a file that it has never heard of, and would take the data in it for lost.
//
// A node marks its folder as soon as it hears of an amendment that raises the level, and before it acts on that. Each store
// converts its own files once the level is in force. So a folder with no such mark has nothing of that level, whenever the node died.

// A folder holds an empty file for each level that it has been marked with. A name, unlike content, cannot be torn. The name is
// formatMark and a number, which goes on from the five data formats before the levels, so that their releases refuse it too.
const (
	formatMark          = "format-"
	formatsBeforeLevels = 5
)

// CheckFormat fails if a data folder is of a later level than this build's. The folder may be missing.
func CheckFormat(dir string) error { return checkFormat(dir, formatsBeforeLevels+int(build.Newest)) }

func checkFormat(dir string, known int) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell the data folder's format: %w", err)
	}
	for _, entry := range entries {
		digits, marked := strings.CutPrefix(entry.Name(), formatMark)
		if format, err := strconv.Atoi(digits); marked && err == nil && format > known {
			return fmt.Errorf("%s is a data folder of level %d, and this release speaks only %s: run the later release that wrote it",
				dir, format-formatsBeforeLevels, build.This.Levels)
		}
	}
	return nil
}

// IsMarked reports whether a folder is marked as some node's data folder.
func IsMarked(dir string) bool {
	marks, _ := fs.Glob(os.DirFS(dir), formatMark+"*")
	return len(marks) > 0
}

// MarkFolder marks a node's folder with the level of some terms, so that builds which do not speak it refuse the folder. Call it
// before the role starts, but after every check that may refuse the folder. Only a role with a store needs a disk to write to.
func MarkFolder(self *node.Self, terms *wire.Version) error {
	role, level := self.Node().Role, terms.Level
	if role == wire.Tap {
		level = terms.TapLevel
	}
	err := MarkLevel(self.Dir, level)
	if _, hasStore := Stores[role]; !hasStore {
		return nil
	}
	return err
}

// MarkLevel durably marks a data folder with a level.
func MarkLevel(dir string, level build.Level) error {
	mark := filepath.Join(dir, fmt.Sprint(formatMark, formatsBeforeLevels+level))
	if _, err := os.Stat(mark); err == nil {
		return nil // so that a start needs no write to a disk that is full
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return errors.Join(os.WriteFile(mark, nil, 0o600), folder.Sync())
}

// CheckState checks the state files in a data folder, and returns how many there are.
func CheckState(dir string, a *wire.Accord) (files int, problems []error) {
	names, _ := fs.Glob(os.DirFS(dir), "*"+node.StateSuffix)
	for _, name := range names {
		var accord wire.Hash
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			accord, _, err = node.DecodeState(strings.TrimSuffix(name, node.StateSuffix), data)
		}
		if err == nil && accord != a.ID() {
			err = node.ErrForeign
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", name, err))
		}
	}
	return len(names), problems
}
