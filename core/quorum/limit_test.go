package quorum

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A tap that could not read an epoch's proofs would never offer its draw, and would stop serving.
func TestTheLargestQuotaOfFollowUpsCanBeRead(t *testing.T) {
	p := wire.Policy{Epoch: wire.Duration{Duration: time.Hour}, Samples: 2, Hold: 1000, FollowUps: 1000}
	if limit := streamLimit(p); limit < p.FollowUps*(wire.MaxSeal+128*3<<10) {
		t.Errorf("a reader takes only %d bytes", limit)
	}
}
