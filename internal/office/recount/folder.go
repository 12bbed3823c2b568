package recount

import (
	"bytes"
	"encoding/base64"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads a stopped office's files, for the commands.

// ViolationsKnown counts the violations in a reading that a [Keeper] has recalled, and those in a reader's cache, up to
// an epoch. An office of data format 4 had no keeper, so only its cache remembers what it had verified.
func ViolationsKnown(self *node.Self, kept *Reading, cacheFile string, through uint64) uint64 {
	current, format4 := newCache(self, cacheFile), newCache(self, cacheFile)
	format4.macs.domain = self.Accord().Domain("verified-epoch")
	n := kept.Violations()
	for epoch := uint64(1); epoch <= through; epoch++ {
		var counted uint64
		if s := kept.Epoch(epoch); s != nil {
			counted = uint64(s.Failures())
		}
		for _, c := range []*cache{current, format4} {
			if s := c.load(epoch); s != nil && uint64(s.Failures()) > counted {
				n, counted = n+uint64(s.Failures())-counted, uint64(s.Failures())
			}
		}
	}
	return n
}

// DamagedLines returns the numbers of the lines that a [Keeper] would skip in its file.
func DamagedLines(a *wire.Accord, file []byte) (numbers []int) {
	records := NewKeeper(a, "").file
	for i, line := range bytes.Split(file, []byte("\n")) {
		b, err := base64.StdEncoding.AppendDecode(nil, line)
		if _, sound := records.open(b); len(line) > 0 && (err != nil || !sound) {
			numbers = append(numbers, i+1)
		}
	}
	return numbers
}
