package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
)

// This file stops a node from running on a data folder that a later release has written. Each store has a version of
// its own, but a store cannot notice a file that it has never heard of, and would take the data in it for lost.

// dataFormat is the format of the data folders that this build writes. Raise it with any change to what is on disk that
// an earlier build would misread or overlook. [Migrate] converts the folders of earlier formats.
const dataFormat = 6

// A folder of format N holds an empty file named formatMark + N. A name, unlike content, cannot be torn. A folder with no
// such file is of format 1.
const formatMark = "format-"

// CheckFormat fails if a data folder is of a later format than this build knows. The folder may be missing.
func CheckFormat(dir string) error { return checkFormat(dir, dataFormat) }

func checkFormat(dir string, known int) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell the data folder's format: %w", err)
	}
	for _, entry := range entries {
		digits, marked := strings.CutPrefix(entry.Name(), formatMark)
		if format, err := strconv.Atoi(digits); marked && err == nil && format > known {
			return fmt.Errorf("%s is a data folder of format %d, and this release reads only up to format %d: run the later release that wrote it", dir, format, known)
		}
	}
	return nil
}

// IsMarked reports whether a folder is marked as some node's data folder.
func IsMarked(dir string) bool {
	marks, _ := fs.Glob(os.DirFS(dir), formatMark+"*")
	return len(marks) > 0
}

// MarkFormat marks a data folder as being of this build's format, so that earlier builds refuse it. Call it before the role
// starts, but after every check that may refuse the folder.
func MarkFormat(dir string) error { return markFormat(dir, dataFormat) }

// markFormat durably marks a data folder as being of a format. It must come before the first write in that format.
func markFormat(dir string, format int) error {
	mark := filepath.Join(dir, fmt.Sprint(formatMark, format))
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
