package verify

import "slices"

// DrawnUnit returns the unit of idle work in which a challenge by credit falls, and that unit's seed. The opening must
// be that of the challenge, and have results.
func (o Opening) DrawnUnit(c Challenge) (unit int, seed Hash) {
	var done []int
	for i := range len(o.Results) / 16 {
		if slices.Max(o.Results[16*i:][:16]) > 0 {
			done = append(done, i)
		}
	}
	offset := c.Position - (c.Record.Totals.Credit - c.Record.Credit)
	unit = done[offset*uint64(len(done))/c.Record.Credit]
	return unit, sum(tag("unit"), o.Salt[:], u32(uint32(unit)))
}

// DrawnBit returns the bit of the results in which the challenge falls, if units have bands.
func (o Opening) DrawnBit(b *Bundle, c Challenge) int {
	place, _ := o.DrawnUnit(c)
	return 128*place + int(sum(tag("band"), o.Salt[:], b.Seed, u64(c.Position))[0])%128
}
