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
