package process

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// Migrate turns the small files of data formats 1 to 3, each of which had a frame of its own or none, into state files.
// Call it before the role starts. It may be interrupted and repeated. A tap converts its two files itself.
func Migrate(self *node.Self) error {
	names, err := nodedisk.Of(self).List()
	if err != nil && disk.Classify(err) != disk.Absent { // The role would take its old files for absent.
		return fmt.Errorf("cannot look for files of earlier releases in %s: %w", self.Dir, err)
	}
	for _, name := range names {
		if unwrap := oldFrame(self, name); unwrap != nil {
			if err := self.Migrate(name, unwrap); err != nil {
				return err
			}
		}
	}
	if err := migrateReminder(self, names); err != nil { // first, since it needs the files "settled-EPOCH"
		return err
	}
	return migrateSettled(self, names)
}

// OldAccepted returns the last seal that an office accepted, if its folder has yet to be migrated, and otherwise nil.
// It is for commands, which must not migrate: they may run as another user, or beside a node of the earlier release.
func OldAccepted(self *node.Self) (*wire.Published, error) {
	body, err := self.Machine.ReadFile(filepath.Join(self.Dir, "accepted"))
	if unwrap := oldFrame(self, "accepted"); err == nil && unwrap != nil {
		body, err = unwrap(body)
	}
	if disk.Classify(err) == disk.Absent || errors.Is(err, node.ErrDamaged) {
		return nil, nil
	}
	seal := new(wire.Published)
	if err := cmp.Or(err, wire.Unmarshal(body, seal)); err != nil {
		return nil, fmt.Errorf("the last accepted seal in %s: %w", self.Dir, err)
	}
	return seal, nil
}

// migrateReminder makes a [wire.Reminder] of the seal that a vault or a checker kept, and of a vault's permit. The
// office keeps its seal apart.
func migrateReminder(self *node.Self, names []string) error {
	name := "seal"
	if self.Node().Role == wire.Office {
		name = "unsealed"
	}
	body, err := self.Load(name)
	if err != nil && !errors.Is(err, node.ErrDamaged) {
		return nil // If there is a file, the next start tries again.
	}
	if self.Node().Role == wire.Checker {
		body = body[min(len(body), 8):] // past the settled epoch, which nothing proves
	}
	r := wire.Reminder{Seal: new(wire.Published)}
	if _, err := self.Load(quorum.ReminderFile); err != nil && wire.Unmarshal(body, r.Seal) == nil {
		if r.Permit, err = oldPermit(self, names, r.Seal.Seal.Epoch); err != nil {
			return err
		}
		if err := self.Save(quorum.ReminderFile, canon.Encode(r.Code)); err != nil {
			return err
		}
	}
	return self.Delete(name)
}

// oldPermit returns the latest sound permit, up to a sealed epoch, in a vault's files "settled-EPOCH", or nil.
func oldPermit(self *node.Self, names []string, sealed uint64) (latest *wire.PrunePermit, _ error) {
	for _, name := range names {
		if !strings.HasPrefix(name, "settled-") {
			continue
		}
		data, err := disk.ReadFile(nodedisk.Of(self), name)
		if err != nil {
			return nil, err
		}
		p := new(wire.PrunePermit)
		sound := wire.Unmarshal(data, p) == nil && p.Verify(self.Accord()) == nil && p.Epoch <= sealed
		if sound && (latest == nil || p.Epoch > latest.Epoch) {
			latest = p
		}
	}
	return latest, nil
}

// oldFrame returns the function that takes the body out of one of the node's old files, or nil for any other file.
func oldFrame(self *node.Self, name string) func(old []byte) ([]byte, error) {
	a, file := self.Accord(), fmt.Sprint(self.Node().Role, "/", name)
	if strings.HasPrefix(file, "office/conflict-") && !strings.Contains(name, ".") {
		file = "office/conflict"
	}
	afterHeader := func(data []byte, purpose string) ([]byte, error) {
		if body, ok := bytes.CutPrefix(data, a.Domain(purpose)); ok {
			return body, nil
		}
		return nil, node.ErrDamaged
	}
	switch file {
	case "vault/committed", "office/changes.v1", "office/signed-out.v1", "office/conflict":
		return func(old []byte) ([]byte, error) { return old, nil }
	case "vault/seal": // It had no checksum, so only its signatures can show that it is sound.
		return func(old []byte) ([]byte, error) {
			if p := new(wire.Published); wire.Unmarshal(old, p) != nil || p.Verify(a) != nil {
				return nil, node.ErrDamaged
			}
			return old, nil
		}
	case "gateway/extents":
		return func(old []byte) ([]byte, error) { return beforeHash(old, a.Domain("gateway-memory")) }
	case "checker/seal":
		return func(old []byte) ([]byte, error) {
			end := len(old) - 4
			if end < 0 || disk.Checksum(0, old[:end]) != binary.BigEndian.Uint32(old[end:]) {
				return nil, node.ErrDamaged
			}
			return afterHeader(old[:end], "reminder")
		}
	case "office/unsealed":
		return func(old []byte) ([]byte, error) { return afterHeader(old, "accepted") }
	case "office/accepted":
		return func(old []byte) ([]byte, error) {
			data, err := beforeHash(old, nil)
			body, own := bytes.CutPrefix(data, a.Domain("accepted"))
			if err == nil && !own { // It may be all that remembers that accord's last root.
				err = node.ErrForeign
			}
			return body, err
		}
	case "gateway/progress.toml", "vault/progress.toml":
		return func(old []byte) ([]byte, error) {
			var saved struct {
				Accord   wire.Hash
				Progress wire.Progress
			}
			if toml.Unmarshal(old, &saved) != nil || saved.Accord != a.ID() {
				return nil, node.ErrDamaged
			}
			return toml.Marshal(saved.Progress)
		}
	}
	return nil
}

// beforeHash returns the rest of a file that ends in the SHA-256 of a prefix and that rest.
func beforeHash(old, prefix []byte) ([]byte, error) {
	end := len(old) - sha256.Size
	if end < 0 || sha256.Sum256(append(prefix, old[:end]...)) != wire.Hash(old[end:]) {
		return nil, node.ErrDamaged
	}
	return old[:end], nil
}

// migrateSettled converts a vault's files "settled-EPOCH". The latest counts, and only by its name.
func migrateSettled(self *node.Self, names []string) error {
	folder, latest, last := nodedisk.Of(self), "", uint64(0)
	var earlier []string
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, "settled-")
		if epoch, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
			if epoch >= last {
				name, latest, last = latest, name, epoch
			}
			if name != "" {
				earlier = append(earlier, name)
			}
		}
	}
	if latest == "" {
		return nil
	}
	var err error
	for _, name := range earlier {
		err = errors.Join(err, folder.Remove(name))
	}
	if err == nil {
		err = self.Save("settled", binary.BigEndian.AppendUint64(nil, last))
	}
	if err != nil {
		return fmt.Errorf("cannot convert %s in %s to this release's format: %w", latest, self.Dir, err)
	}
	return errors.Join(folder.Remove(latest), folder.SyncNames())
}
