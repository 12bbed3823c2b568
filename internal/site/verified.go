package site

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// Every command loads the accord, and each amendment has two signatures. So a command leaves a mark in the folder's
// cache: how many amendments it has verified, and a MAC of their bytes under one of the folder's keys. Only whoever
// holds that key can make a mark, and one that is missing, torn or of other bytes costs only verifying them all again.

// markEvery is how many amendments must have been verified anew for a mark to be worth writing.
const markEvery = 8

// LoadAccord is like [config.LoadAccord] for the folder's accord, but verifies only the amendments that are not marked.
func (d Dir) LoadAccord() (*wire.Accord, error) {
	path := filepath.Join(string(d), "cache", "accord.verified.v1")
	var fresh []byte
	a, err := config.LoadAccordAgain(d.Accord(), func(first *wire.Accord, amendments [][]byte) (marked int) {
		if len(amendments) < markEvery {
			return 0
		}
		key := d.anySecret()
		if key == nil {
			return 0
		}
		if old, _ := os.ReadFile(path); len(old) >= 4 {
			n := min(uint64(binary.BigEndian.Uint32(old)), uint64(len(amendments)))
			if hmac.Equal(old, mark(key, first, amendments[:n])) {
				marked = int(n)
			}
		}
		if len(amendments)-marked >= markEvery {
			fresh = mark(key, first, amendments)
		}
		return marked
	})
	if err == nil && fresh != nil { // The folder may be read-only.
		_ = os.MkdirAll(filepath.Dir(path), 0o700)
		_ = os.WriteFile(path, fresh, 0o600)
	}
	return a, err
}

func mark(key []byte, first *wire.Accord, amendments [][]byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(first.Domain("verified-amendments-1"))
	for _, data := range amendments {
		mac.Write(binary.BigEndian.AppendUint32(nil, uint32(len(data))))
		mac.Write(data)
	}
	return mac.Sum(binary.BigEndian.AppendUint32(nil, uint32(len(amendments))))
}

// anySecret returns the signing key in the folder's first key file that can be read, or nil.
func (d Dir) anySecret() []byte {
	for _, name := range d.KeyNames() {
		if secrets, err := config.LoadSecrets(d.Key(name)); err == nil && secrets.Signing != (wire.Key{}) {
			return secrets.Signing[:]
		}
	}
	return nil
}
