//go:build nextlevel

package office

import (
	"encoding/base64"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/disk"
)

// This file is for tests alone, and shows how to change a stored format. From level 3, the last accepted seal is kept as
// text, in a file that an earlier build would overlook.
//
// The store reads either form, and writes the new one only once the level is in force. The commit point is the new file's
// first save. A crash before it leaves the old file alone. A crash after it may leave both, and then the new one counts.

const acceptedTextFile = "accepted-text"

func readAccepted(self *node.Self) ([]byte, error) {
	text, err := self.Load(acceptedTextFile)
	if disk.Classify(err) == disk.Absent {
		return self.Load(acceptedFile)
	} else if err != nil {
		return nil, err
	}
	return base64.StdEncoding.AppendDecode(nil, text)
}

func writeAccepted(self *node.Self, body []byte) error {
	// After a start, the node knows no epoch for a moment. A store that has been converted must stay so.
	_, err := self.Load(acceptedTextFile)
	if disk.Classify(err) == disk.Absent && self.Level() < 3 {
		return self.Save(acceptedFile, body)
	}
	if err := self.Save(acceptedTextFile, base64.StdEncoding.AppendEncode(nil, body)); err != nil {
		return err
	}
	failpoint.At("convert")
	return self.Delete(acceptedFile)
}
