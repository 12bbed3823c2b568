package retention

import (
	"crypto/sha256"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
)

// RecordKey returns the record key that goes with a retention key.
func RecordKey(retention wire.Key) link.RecordKey {
	return sha256.Sum256(append([]byte(wire.TagPrefix+"record-key\n"), retention[:]...))
}

// Unmask returns a record with its numbers readable, if it is masked under one of a node's retention keys or none.
func Unmask(s config.Secrets, record wire.Record) (_ wire.Record, ok bool) {
	const maxFrames = 1 << 40 // more than a connection can carry in a century
	if record.Frame&link.MaskedBit == 0 {
		return record, true
	}
	for _, key := range accord.RetentionKeys(s) {
		plain := record
		new(RecordKey(key)).Mask(&plain)
		if plain.Frame < maxFrames && plain.First <= plain.Frame {
			return plain, true
		}
	}
	return record, false
}
