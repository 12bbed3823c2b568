package checker

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// Replicas that were all restored from old copies of their disks cannot tell so themselves, and the office may be down or have lost its
// own disk too. So each checker also keeps the last published seal, and reminds the replicas of it. It works without the file.

const (
	sealFile    = "seal" // a header that names the accord, the seal with its cosignatures, and a checksum
	remindEvery = 500 * time.Millisecond
)

// remind keeps reminding each replica of the last seal that this checker has seen, until ctx ends.
func (c *checker) remind(ctx context.Context) {
	var last atomic.Pointer[wire.Published]
	last.Store(c.loadSeal())
	replicas := c.self.Accord().Names(wire.Replica)
	var took sync.Map // from a replica's name to the last *wire.Published that it found to be in its history
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, name := range replicas {
		wg.Go(func() {
			for client := c.ledger.Pinned(name); ctx.Err() == nil; sleep.For(ctx, remindEvery) {
				if seal := last.Load(); client.Remind(ctx, seal) == nil {
					took.Store(name, seal)
				}
			}
		})
	}
	for sleep.For(ctx, remindEvery) {
		held, agreeing := last.Load(), 0
		for _, seal := range took.Range {
			if seal == held {
				agreeing++
			}
		}
		// Until a majority has the old seal, a new one may be from another history, and must not replace it.
		if epoch := c.self.Epoch() - 1; agreeing >= c.self.Accord().Majority() && epoch > 0 && (held == nil || epoch > held.Seal.Epoch) {
			if seal, err := c.ledger.Seal(ctx, epoch); err == nil {
				last.Store(seal)
				c.saveSeal(seal)
			}
		}
	}
}

func (c *checker) encodeSeal(body []byte) []byte {
	data := append(c.self.Accord().Domain("last-seal"), body...)
	return binary.BigEndian.AppendUint32(data, disk.Checksum(0, data))
}

// loadSeal returns nil unless the file is sound, and of this accord.
func (c *checker) loadSeal() *wire.Published {
	data, _ := disk.ReadFile(nodedisk.Of(c.self), sealFile)
	frame := len(c.encodeSeal(nil))
	if len(data) < frame {
		return nil
	}
	body, seal := data[frame-4:len(data)-4], new(wire.Published)
	if !bytes.Equal(data, c.encodeSeal(body)) || wire.Unmarshal(body, seal) != nil {
		return nil
	}
	return seal
}

func (c *checker) saveSeal(seal *wire.Published) {
	folder := nodedisk.Of(c.self)
	err := folder.Mkdir()
	if err == nil {
		err = disk.Replace(folder, sealFile, c.encodeSeal(wire.Marshal(seal)))
	}
	if err != nil {
		c.self.Log.Warn("cannot save the last seal", "err", err)
	}
}
