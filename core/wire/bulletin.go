package wire

import (
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// A Bulletin is all that an office tells the operator of its standing. Replicas keep the latest in memory, and taps pass it inward.
// Nothing rests on it. It has no grade, since coverage follows the probes, which the operator must not learn to recognise.
type Bulletin struct {
	Time  int64  // when the office made it, in seconds since 1970
	Epoch uint64 // the last that the office has read

	Match, Mismatch, Missed uint64 // verdicts, since the accord began
	LastFailed              uint64 // the last epoch with a mismatch or a missed reveal, or 0
	Unjudged                uint64 // the first epoch with a sample that is revealed and has no verdict, or 0
	LackEngines             bool   // two checkers are running, and say that they cannot replay
	Findings                []FindingCount
	Signed
}

// A FindingCount says how many findings have one kind and one subject.
type FindingCount struct {
	Kind    string `json:"kind"`
	Subject string `json:"subject"`
	Count   uint64 `json:"count"`
}

// BulletinEvery is the time between an office's bulletins, and between a tap's reports.
const BulletinEvery = 5 * time.Second

func (*Bulletin) Kind() string             { return "bulletin" }
func (b *Bulletin) Verify(a *Accord) error { return a.CheckSigned(b) }

func (b *Bulletin) Body(c *canon.Coder) {
	canon.I64(c, &b.Time)
	for _, n := range [...]*uint64{&b.Epoch, &b.Match, &b.Mismatch, &b.Missed, &b.LastFailed, &b.Unjudged} {
		c.U64(n)
	}
	c.Bool(&b.LackEngines)
	canon.ListUpTo(c, 1<<14, &b.Findings, func(f *FindingCount, c *canon.Coder) {
		c.Name(&f.Kind)
		c.Name(&f.Subject)
		c.U64(&f.Count)
	})
}
