package wire

import "github.com/tapseal/tapseal/core/canon"

// This file defines the draw by work. Reading long prompts can be most of a site's work, and yet lie in few of its
// requests and little of its output. A cheat on only those would otherwise face few samples.

const (
	// WorkUnit is the unit of [Record.Work], in bytes of prompt. It is about the size of a chat.
	WorkUnit = 4 << 10
	// ShortPrompt is the most bytes of a prompt whose record says nothing of its size.
	ShortPrompt = 4 * WorkUnit

	maxWorkLog = 20
)

// WorkOf returns the [Record.Work] of an answer to a prompt of so many bytes.
func WorkOf(prompt uint32) uint64 {
	if prompt <= ShortPrompt {
		return 0
	}
	return PowerOfTwo(uint64(prompt)) / WorkUnit
}

// WorkSamples returns how many of n samples of answers are drawn by work: a third, times the long prompts' share of
// [Totals.AllWork]. It rounds down, or a lone long prompt among chats would always be opened.
func (t Totals) WorkSamples(n uint32) uint64 {
	if t.Work == 0 {
		return 0
	}
	return Scale(n, t.Work, t.AllWork()) / 3
}

// forWork takes the place of [Totals.WorkSamples] under [Policy.VolumeSamples]. Each 32 KiB of long prompts gets as
// many samples as a request, whatever else the site serves. The draw's seed decides on a fraction, and nil rounds up.
func (s *Seal) forWork(p Policy, seed []byte) uint64 {
	half, prompts := uint32(p.VolumeSamples/2), s.Totals().Work/WorkOf(ShortPrompt+1)
	n, most := Scale(half, prompts, p.VolumeRequests), p.ForLength(p.MaxSamples, s.Length)
	rest := uint64(half)*prompts - n*p.VolumeRequests
	if n < most && rest > 0 && (seed == nil || uniform(seed, 1<<32-1, p.VolumeRequests) < rest) {
		n++
	}
	return min(n, most)
}

// AllWork returns the work of the long prompts, plus a unit for each exchange.
func (t Totals) AllWork() uint64 { return t.Work + t.Exchanges }

// codeShared codes two numbers in 64 bits: 24 of a record's total of work, from the given bit on, and 40 of another.
// Records have no other room, and neither a record's credit nor a lane's number of exchanges can reach 2⁴⁰.
func codeShared(c *canon.Coder, work *uint64, from int, other *uint64) {
	both := *work>>from<<40 | *other
	c.U64(&both)
	if c.Reading() {
		*work, *other = *work&^((1<<24-1)<<from)|both>>40<<from, both&(1<<40-1)
	}
}
