package office

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// acceptedFile holds the last seal that the office accepted. The office accepts a seal once it has
// checked that the seal continues the history that it already knows (see step in office.go), and it
// refuses any history that contradicts that seal.
//
// The file has a header, the seal with its cosignatures, and the SHA-256 of both. The header names the format's version and the
// accord.
const acceptedFile = "accepted"

func acceptedHeader(self *node.Self) []byte { return self.Accord().Domain("accepted") }

// LastAccepted returns the last accepted seal, or nil if there is none. If the file is damaged,
// LastAccepted renames the file and returns nil. The office then checks the chain of roots from the first
// epoch, as it does with an empty disk. An intact file of another accord is an error, and is left alone: it may be all
// that remembers that accord's last root.
func LastAccepted(self *node.Self) (*wire.Published, error) {
	folder := nodedisk.Of(self)
	content, err := disk.Load(folder, acceptedFile)
	if disk.Classify(err) == disk.Absent {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data := content.Bytes
	if end := len(data) - sha256.Size; end > 0 && sha256.Sum256(data[:end]) == wire.Hash(data[end:]) {
		seal := new(wire.Published)
		if body, ok := bytes.CutPrefix(data[:end], acceptedHeader(self)); ok && wire.Unmarshal(body, seal) == nil {
			return seal, nil
		}
		return nil, fmt.Errorf(`%s is intact, but of another accord or another version of Tapseal: check --accord and --data, `+
			`or after a loss run "tapseal loss resume"`, filepath.Join(self.Dir, acceptedFile))
	}
	self.Log.Warn("the last accepted seal is damaged; checking every epoch again", "file", filepath.Join(self.Dir, acceptedFile))
	return nil, disk.SetAside(folder, content.Corrupt("it is damaged"))
}

// saveAccepted durably replaces the last accepted seal. The file's rename is the commit point: a crash
// before it leaves the previous seal.
func saveAccepted(self *node.Self, seal *wire.Published) error {
	data := append(acceptedHeader(self), wire.Marshal(seal)...)
	sum := sha256.Sum256(data)
	if err := nodedisk.Of(self).Mkdir(); err != nil {
		return err
	}
	return disk.Replace(nodedisk.Of(self), acceptedFile, append(data, sum[:]...))
}
