package verify

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// schedule is what a verifier needs of a release schedule.
type schedule struct {
	bytes              uint32
	wait, stall, error uint8
	budget             uint64
}

// encodeSchedule returns the encoding of the policy's optional schedule and keys, given the reader of its numbers, and the accord's level.
func encodeSchedule(number func(field string) uint64, level uint64) []byte {
	n := func(field string) uint64 { return number("schedule." + field) }
	b := slices.Concat(u64(n("tick")), u32(uint32(n("bytes"))), u64(n("lead")), []byte{byte(n("wait_bits")), byte(n("stall_bits")), byte(n("error_bits"))},
		u32(uint32(n("pace"))), u32(uint32(n("streams"))), u64(n("budget")), u64(n("limit")))
	b = append([]byte{1}, b...)
	if slices.Max(b[1:]) == 0 {
		b = []byte{0}
	}
	var keys [][]byte
	inFile := strings.NewReplacer("idle_", "compute.idle.", "rate_", "compute.rates.",
		"request_", "compute.request_", "serving_", "compute.serving_", "engine_", "compute.engine_", "quiet_", "compute.quiet_")
	for _, key := range []string{
		"budget_window", "crash_budget", "engine_percent", "follow_ups", "give_up", "headroom", "hold", "idle_bands",
		"keep_failed", "level_raised", "patience", "quiet_percent", "rate_bf16", "rate_fp16", "rate_fp32", "rate_fp4", "rate_fp8",
		"request_width", "serving_percent", "volume_samples",
	} {
		value := number(inFile.Replace(key))
		if key == "level_raised" {
			value = max(level, 1) - 1
		}
		if value != 0 {
			keys = append(keys, slices.Concat(name(key), u64(value)))
		}
	}
	if len(keys) > 0 {
		b[0] |= 2
		b = slices.Concat(b, u32(uint32(len(keys))), slices.Concat(keys...))
	}
	return b
}

// schedule reads the policy's optional parts, and returns its schedule or nil, and its optional keys.
func (r *reader) schedule() (s *schedule, keys map[string]uint64) {
	keys = map[string]uint64{}
	parts := r.u8()
	r.require(parts < 4, "the policy has unknown parts")
	if from := r.at; parts&1 != 0 {
		s = new(schedule)
		_, s.bytes, _, s.wait, s.stall, s.error, _ = r.u64(), r.u32(), r.u64(), r.u8(), r.u8(), r.u8(), r.take(2*4)
		s.budget, _ = r.u64(), r.u64()
		r.require(r.err != nil || slices.Max(r.since(from)) > 0, "an empty schedule is not left out")
	}
	if parts&2 != 0 {
		r.each(func() {
			key := r.name()
			keys[key] = r.u64()
		})
	}
	return s, keys
}

// Choices are a lane's counts under a release schedule.
type Choices struct{ Begins, Waits, OnTime, Stalls, Errors, SteeringBits, OwnBits uint64 }

func (r *reader) rare() (extra [7]uint64, c Choices) {
	follow := r.u8()
	r.require(follow < 32, "unknown counts follow")
	if follow&16 != 0 {
		present := r.u8()
		r.require(0 < present && present < 128, "the extra counts are empty or unknown")
		for i := range extra {
			if present&(1<<i) != 0 {
				extra[i] = r.u64()
				r.require(extra[i] > 0, "an empty count is not left out")
			}
		}
	}
	const shed, unearned = 4, 2
	for _, count := range []uint8{shed, unearned} {
		r.require(follow&count == 0 || r.u64() > 0, "an empty count is not left out")
	}
	if follow%2 == 1 {
		c = Choices{r.u64(), r.u64(), r.u64(), r.u64(), r.u64(), r.u64(), r.u64()}
		r.require(c != Choices{}, "empty choices are not left out")
	}
	return extra, c
}

// Scheduled reports whether the accord sets a release schedule.
func (a *Accord) Scheduled() bool { return a.at(0).schedule != nil }

// Price returns the bits that the choices cost under the accord's schedule.
func (a *Accord) Price(c Choices) float64 {
	s := a.at(0).schedule
	wait, stall, failure := float64(s.wait), float64(s.stall), float64(s.error)
	return float64(c.Begins)*-math.Log2(1-math.Exp2(-wait)-math.Exp2(-failure)) + float64(c.Waits)*wait +
		float64(c.OnTime)*-math.Log2(1-math.Exp2(-stall)-math.Exp2(-failure)) + float64(c.Stalls)*stall + float64(c.Errors)*(failure+4)
}

// NextRelease returns the length of the release that takes the start of a stream's remaining text.
func (a *Accord) NextRelease(text []byte) int {
	n, notes := 0, 0
	for n < len(text) && n-notes < int(a.at(0).schedule.bytes) {
		if text[n] >= floatsMarker {
			size := slices.Index(text[n:], '\n') + 1
			n, notes = n+size, notes+size
			continue
		}
		if text[n] == 0xfa {
			n += slices.Index(text[n:], 0xfb) + 1
			continue
		}
		if text[n] >= 0xf8 {
			n++
		}
		_, size := utf8.DecodeRune(text[n:])
		n += size
	}
	return n
}

// claim reads a signed lane claim.
func (a *Accord) claim(r *reader) (lane Lane, mask Hash) {
	body := r.at
	lane, _, mask = r.lane(), r.hash(), r.hash()
	if lane.Number>>63 == 1 { // It states its tap's build, and since when.
		lane.Number -= 1 << 63
		_, _ = r.name(), r.u64()
	}
	r.require(a.signed(r, body, anyEpoch, "lane", "tap") == lane.Tap, "a lane is opened by another tap")
	return lane, mask
}

// Mask returns the mask that a tap with the given key makes for one of its lanes.
func (a *Accord) Mask(seed []byte, lane Lane) Hash {
	mac := hmac.New(sha256.New, seed)
	mac.Write(append(a.domain("lane-mask"), lane.String()...))
	return Hash(mac.Sum(nil))
}

// Masked reports whether the release's index is masked.
func (r Release) Masked() bool { return r.Index >= 1<<63 }

// Unmasked returns the index of a masked release's record.
func (r Release) Unmasked(mask Hash) uint64 {
	pad := sum(tag("mask"), mask[:], r.Root[:])
	return (r.Index ^ binary.BigEndian.Uint64(pad[:])) % (1 << 63)
}
