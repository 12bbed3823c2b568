package accord

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// A withdrawal is lost with the replicas' history. So whoever signs one, or passes it on, notes it beside its own keys.

func withdrawnFile(keys, tap string, key wire.Key) string {
	return filepath.Join(keys, fmt.Sprintf("%s.%x.withdrawn", tap, key[:8]))
}

// NoteWithdrawn notes in a folder of keys that a tap's key is withdrawn.
func NoteWithdrawn(keys, tap string, key wire.Key) error {
	return config.Replace(withdrawnFile(keys, tap, key), Public{Key: key}, 0o644)
}

// WithdrawnTaps returns the taps to which the accord gives a key that [NoteWithdrawn] has noted.
func WithdrawnTaps(keys string, a *wire.Accord) (taps []string, _ error) {
	for _, name := range a.Own().Names(wire.Tap) {
		tap, _ := a.Own().Node(name)
		var noted Public
		if err := config.Read(withdrawnFile(keys, name, tap.Key), &noted); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if tap.Key == noted.Key {
			taps = append(taps, name)
		}
	}
	return taps, nil
}
