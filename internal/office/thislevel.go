//go:build !nextlevel

package office

import "github.com/tapseal/tapseal/core/node"

// These two read and write the body of acceptedFile. nextlevel.go has another way.

func readAccepted(self *node.Self) ([]byte, error) { return self.Load(acceptedFile) }

func writeAccepted(self *node.Self, body []byte) error { return self.Save(acceptedFile, body) }
