package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// verifyPacked verifies a bundle from the office's archive, which leaves its amendments out. If a lacks them, they come
// from the archive's own copies of the accord. Those need not be trusted, since the bundle is still verified under a.
func (c verifyCmd) verifyPacked(a *wire.Accord, data []byte) error {
	source := a
	bundle, err := evidence.Unpack(a, data)
	files, _ := os.ReadDir(filepath.Dir(c.File))
	for _, file := range slices.Backward(files) { // The latest has the highest number.
		if !errors.Is(err, evidence.ErrLacksAmendments) {
			break
		}
		if !strings.HasPrefix(file.Name(), "accord-") {
			continue
		}
		if beside, loadErr := config.LoadAccord(filepath.Join(filepath.Dir(c.File), file.Name())); loadErr == nil {
			source = beside
			bundle, err = evidence.Unpack(beside, data)
		}
	}
	if known, conflict := a.Merge(source.Amendments()); conflict == nil && evidence.CheckReadable(known) != nil {
		return fmt.Errorf("%s: %w", c.File, evidence.CheckReadable(known))
	}
	if errors.Is(err, evidence.ErrLacksAmendments) {
		return fmt.Errorf("%s is from an archive, and needs amendments that %s lacks: "+
			"put the archive's last accord-*.toml beside it, or give that to --accord", c.File, c.Accord)
	} else if err != nil {
		return c.unsound(err)
	}
	// The amendments are the source's own, so they do not show which accord the bundle is of.
	if source.ID() == a.ID() && ofOtherAccord(source, &evidence.Bundle{Published: bundle.Published}) {
		return c.otherAccord(a)
	}
	return c.verifyBundle(a, bundle)
}
