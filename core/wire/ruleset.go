package wire

import "github.com/tapseal/tapseal/core/canon"

// A RuleSet is the edition of the rules by which an epoch is judged. Readers derive many findings afresh each time, so
// a new rule would otherwise change the past. Each seal says which edition it was made under.
type RuleSet uint8

const (
	// CurrentRules are those of every seal that this release makes.
	CurrentRules RuleSet = iota
	// Format4Rules count a restart only when its lane closes, and let open requests excuse any share of the compute.
	Format4Rules
	// Format3Rules are like those, but count no prompts' work, and let only outages excuse compute. Their seals look
	// like those of format 4, so only an epoch's bundle shows them.
	Format3Rules
)

// CodeEpoch describes the encoding of an epoch's number together with its rules.
func CodeEpoch(c *canon.Coder, epoch *uint64, rules *RuleSet) {
	const current = 1 << 62
	both := *epoch
	if *rules == CurrentRules {
		both |= current
	}
	c.U64(&both)
	if c.Reading() {
		*epoch, *rules = both&^current, CurrentRules
		if both&current == 0 {
			*rules = Format4Rules
		}
	}
}

// Ended reports whether one of the seal's lanes counts as ended. The replicas may keep a lane in the cut for a day
// after its tap has gone on to the next, so that is no measure of when it ended.
func (s *Seal) Ended(e *Entry) bool { return e.Closed || s.Rules == CurrentRules && s.Superseded(e) }

// Superseded reports whether the tap of one of the seal's lanes has opened a later one.
func (s *Seal) Superseded(e *Entry) bool { return e.Head.Lane.Number < s.LatestLane(e.Head.Lane.Tap) }
