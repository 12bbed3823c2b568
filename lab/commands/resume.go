package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/internal/site"
)

// checkShape refuses a flag for a new cluster if dir already holds one that was made otherwise, since the flag would be
// ignored. The command that made a cluster may be repeated, so for a new one checkShape saves those flags' values.
func checkShape(dir string, line *kong.Context) error {
	forNew := func(f *kong.Flag) bool { // --pace also holds the stand-in to its speed, in every run
		return f != nil && f.Group != nil && f.Group.Title == "For a new cluster" && f.Name != "pace"
	}
	path, made := filepath.Join(dir, "made-with.json"), map[string]string{}
	if _, err := os.Stat(site.Dir(dir).Accord()); err != nil && !site.Dir(dir).HasSites() {
		for _, f := range line.Flags() {
			if forNew(f) {
				made[f.Name] = fmt.Sprint(f.Target)
			}
		}
		data, err := json.Marshal(made)
		return errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(path, data, 0o644))
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &made)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a rehearsal's folder has no such file
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, step := range line.Path {
		if f := step.Flag; forNew(f) && made[f.Name] != fmt.Sprint(f.Target) {
			return fmt.Errorf("%s already holds a cluster, which --%s cannot change: leave the flag out to resume it, use another --dir, or amend its accord", dir, f.Name)
		}
	}
	return nil
}
