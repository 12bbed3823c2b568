package gateway

import (
	"cmp"
	"os"
	"time"
)

var round, _ = time.ParseDuration(os.Getenv("TAPSEAL_ROUND"))

// rounds all have one length, however the vaults are doing.
type rounds struct{}

func (rounds) observe(time.Duration, int64) {}

func (rounds) length() time.Duration { return cmp.Or(round, 4*time.Millisecond) }

func (r rounds) after(t time.Time) time.Time {
	return t.Add(r.length() - time.Duration(t.UnixNano())%r.length())
}
