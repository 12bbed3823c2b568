package wire

import "github.com/tapseal/tapseal/core/canon"

// A RuleSet is the edition of the rules by which an epoch is judged. Readers derive many findings afresh each time, so
// a new rule would otherwise change the past. Each seal says which edition it was made under.
type RuleSet uint8

// The editions, newest first. Compare them with [RuleSet.Since], so that the comparison stays true of later editions.
const (
	// Format6Rules are those of data format 6.
	Format6Rules RuleSet = iota
	// Format5Rules are those of data format 5.
	Format5Rules
	// Format4Rules count a restart only when its lane closes, and let open requests excuse any share of the compute.
	Format4Rules
	// Format3Rules are like those, but count no prompts' work, and let only outages excuse compute. Their seals look
	// like those of format 4, so only an epoch's bundle shows them.
	Format3Rules
)

// CurrentRules are those of every seal that this release makes.
const CurrentRules = Format6Rules

// Since reports whether r is the given edition or a later one.
func (r RuleSet) Since(edition RuleSet) bool { return r <= edition }

// CodeEpoch describes the encoding of an epoch's number together with its rules.
func CodeEpoch(c *canon.Coder, epoch *uint64, rules *RuleSet) {
	const format5, format6 = 1 << 62, 1<<62 | 1<<61
	both := *epoch
	switch *rules {
	case Format6Rules:
		both |= format6
	case Format5Rules:
		both |= format5
	}
	c.U64(&both)
	if !c.Reading() {
		return
	}
	*epoch = both &^ format6
	switch both & format6 {
	case format6:
		*rules = Format6Rules
	case format5:
		*rules = Format5Rules
	default:
		*rules = Format4Rules
		c.Require(*epoch == both, "an epoch's rules are unknown")
	}
}
