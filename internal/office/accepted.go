package office

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// acceptedFile holds the last seal that the office accepted. The office accepts a seal once it has
// checked that the seal continues the history that it already knows (see step in office.go), and it
// refuses any history that contradicts that seal.
const acceptedFile = "accepted"

// LastAccepted returns the last accepted seal, or nil if there is none or its file is damaged. The office then checks
// the chain of roots from the first epoch. An intact file of another accord is an error, and is left alone: it may be
// all that remembers that accord's last root.
func LastAccepted(self *node.Self) (*wire.Published, error) {
	body, err := readAccepted(self)
	switch {
	case disk.Classify(err) == disk.Absent || errors.Is(err, node.ErrDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	}
	seal := new(wire.Published)
	if err := wire.Unmarshal(body, seal); err != nil {
		return nil, fmt.Errorf("%s is intact, but of another version of Tapseal: %w", self.StatePath(acceptedFile), err)
	}
	return seal, nil
}

// saveAccepted durably replaces the last accepted seal.
func saveAccepted(self *node.Self, seal *wire.Published) error {
	return writeAccepted(self, wire.Marshal(seal))
}
