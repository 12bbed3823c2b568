package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
)

func TestAnOutputKeepsItsOwnerAndMayHaveTheLongestName(t *testing.T) {
	for name, write := range map[string]func(string) error{
		"report":  func(path string) error { return writeOut(path, nil) },
		"dossier": func(path string) error { return writeWhole(path, func(io.Writer) error { return nil }) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := write(filepath.Join(t.TempDir(), strings.Repeat("n", 255))); err != nil {
				t.Error(err)
			}
			path := filepath.Join(t.TempDir(), name)
			if err := errors.Join(os.WriteFile(path, []byte("old"), 0o600), os.Chown(path, 1234, 1235)); err != nil {
				t.Skip("only root can give a file away: ", err)
			}
			if err := write(path); err != nil {
				t.Fatal(err)
			}
			info, _ := os.Stat(path)
			if user, group := disk.OwnerOf(info); user != 1234 || group != 1235 || info.Mode() != 0o600 || info.Size() > 0 {
				t.Errorf("it belongs to %d:%d, with the mode %v and %d bytes", user, group, info.Mode(), info.Size())
			}
		})
	}
}
