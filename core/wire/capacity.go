package wire

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines the accord's term on compute, and what work earns under it. A tap cannot see a job that sends
// nothing out, but it can see that the accelerators had no time for one. So the accord declares their capacity, and each
// exchange record carries the credit that its work earned. Credit is counted in accelerator-microseconds: the time for
// which one accelerator at its peak rate would have been busy. It has samples of its own, which are drawn [ByCredit].
//
// Only the credit of idle work is close to proved. The operator chooses which requests it sends itself, and so will find
// the cheapest. An answer's credit is therefore an agreed estimate, which the accord caps.

// Compute declares the operator's accelerators. The zero value declares none, and then nothing earns credit.
type Compute struct {
	Accelerators uint32 `toml:"accelerators"`
	// Rate is the most multiply-adds that one accelerator can do in a second.
	Rate uint64 `toml:"rate"`
	// Rates are the same for other formats than int8. Answers earn at the rate of their profile's format.
	Rates Rates `toml:"rates,omitempty"`
	// Idle is the size of one unit of idle work. A checker replays one unit for each sample that falls in idle work.
	Idle IdleShape `toml:"idle"`
	// Expiry is how long a seed of idle work can earn, from when its tap hands it out.
	Expiry Duration `toml:"expiry"`
	// Budget is the share of the capacity that may stay unexplained without a finding.
	Budget float64 `toml:"budget"`
	// QuietPercent is the budget of an epoch in which no request was open, or 0 if the parties have not measured it.
	QuietPercent int64 `toml:"quiet_percent,omitempty"`
	// ServedCap is the largest share of an epoch's capacity that answers can explain. So it is also the most training that
	// a shortcut in answering can hide.
	ServedCap float64 `toml:"served_cap"`
	// RequestWidth is how many accelerators one request can occupy, or 0 for all.
	RequestWidth int64 `toml:"request_width,omitempty"`
	// EnginePercent is the share of the accelerators on which engines may run. The operator keeps to it, so no client
	// can raise the time that serving takes beyond it, and a shortfall that it cannot explain is the operator's own.
	EnginePercent int64 `toml:"engine_percent,omitempty"`
	// ServingPercent takes its place in accords from before data format 6: it is how much of an epoch's capacity open
	// requests may excuse, on top of Budget. With neither, they withhold a finding, but the grade is over budget.
	ServingPercent int64 `toml:"serving_percent,omitempty"`
	// Imitated says that the accelerators are the stand-in's. They charge each job just what it earns, so their figures
	// test the bookkeeping, and say nothing of real hardware.
	Imitated bool `toml:"imitated,omitempty"`
}

// AssumedQuiet stands in for [Compute.QuietPercent]. Steady shared cores have needed up to 31%.
const AssumedQuiet = 0.35

// Width returns how many accelerators an open request is taken to occupy.
func (c Compute) Width() uint64 {
	return min(uint64(c.Accelerators), uint64(cmp.Or(c.RequestWidth, math.MaxInt64)))
}

// Rates has a measured rate for each number format, or 0.
type Rates struct {
	FP4  int64 `toml:"fp4,omitempty"`
	FP8  int64 `toml:"fp8,omitempty"`
	FP16 int64 `toml:"fp16,omitempty"`
	BF16 int64 `toml:"bf16,omitempty"`
	FP32 int64 `toml:"fp32,omitempty"`
}

// ByFormat returns the fields by their names in an accord.
func (r *Rates) ByFormat() map[string]*int64 {
	return map[string]*int64{"fp4": &r.FP4, "fp8": &r.FP8, "fp16": &r.FP16, "bf16": &r.BF16, "fp32": &r.FP32}
}

// RateOf returns the rate that is declared for a number format, or else Rate.
func (c Compute) RateOf(format string) uint64 {
	if format != "" { // The copy is allocated, so most requests do without.
		rates := c.Rates
		if rate := rates.ByFormat()[format]; rate != nil && *rate > 0 {
			return uint64(*rate)
		}
	}
	return c.Rate
}

// Declared reports whether the accord accounts for compute.
func (c Compute) Declared() bool { return c.Accelerators > 0 }

// Credit returns what count × multiplyAdds multiply-adds are worth, in accelerator-microseconds, rounded down.
// It returns 0 if no capacity is declared, or if the result is more than [MaxCredit].
func (c Compute) Credit(count uint32, multiplyAdds uint64) uint64 {
	hi, lo := bits.Mul64(uint64(count)*uint64(time.Second/time.Microsecond), multiplyAdds)
	if hi >= c.Rate {
		return 0
	}
	credit, _ := bits.Div64(hi, lo, c.Rate)
	if credit > MaxCredit {
		return 0
	}
	return credit
}

// MaxCredit is the most that one exchange can earn: about 19 accelerator-hours.
const MaxCredit = 1 << 36

// CreditedTokens is the precision, in generated tokens, of an answer's credit. A tap rounds it much further, but
// without a bias, before it records it.
const CreditedTokens = 4

// HighestRate returns the highest [Compute.RateOf] a format that applies to any epoch from first to last.
func (a *Accord) HighestRate(format string, first, last uint64) uint64 {
	a = a.At(last)
	rate := a.terms.Policy.Compute.RateOf(format)
	if a.amendment != nil && a.amendment.From > first {
		rate = max(rate, a.previous.HighestRate(format, first, last))
	}
	return rate
}

// ServedCredit returns what a complete answer earns, given its token counts and the size of its metadata. The caller must
// know that the tap's nonce went into the answer, so that none of it can have come from a cache.
//
// A token earns only if it has metadata, which commits to the state that produced it. An engine may count others too, such
// as those that it holds back for a stop string, but an answer can match without them. The prompt reaches the commitment
// only through a token.
func (c Compute) ServedCredit(p *Profile, u Usage, metadata int) uint64 {
	if p.TokenWork == 0 || p.MetadataPerToken == 0 || uint64(u.Prompt)+uint64(u.Completion) > uint64(p.Context) {
		return 0
	}
	committed := min(int(u.Completion), (metadata-len(Hash{}))/int(p.MetadataPerToken)) // see MaxMetadata
	if committed <= 0 {
		return 0
	}
	promptTokens := Scale(u.Prompt, p.PromptCredit(), p.TokenWork) // as many generated tokens as the prompt is worth
	tokens := uint32(committed) + uint32(promptTokens)
	return c.Credit(tokens-tokens%CreditedTokens, p.TokenWork)
}

func (c *Compute) code(coder *canon.Coder) {
	budget, servedCap := math.Float64bits(c.Budget), math.Float64bits(c.ServedCap)
	coder.U32(&c.Accelerators)
	coder.U64(&c.Rate)
	c.Idle.Code(coder)
	CodeDuration(coder, &c.Expiry.Duration)
	coder.U64(&budget)
	if c.Declared() {
		coder.U64(&servedCap)
		coder.Bool(&c.Imitated)
	}
	if coder.Reading() {
		c.Budget, c.ServedCap = math.Float64frombits(budget), math.Float64frombits(servedCap)
	}
}

func (c Compute) check(p *Policy) error {
	switch {
	case c == Compute{}:
		return nil
	case c.Accelerators == 0 || c.Accelerators > 1<<24 || c.Rate == 0:
		return errors.New("compute needs from 1 to 16777216 accelerators and their rate; leave the whole table out to declare none")
	case min(c.Rates.FP4, c.Rates.FP8, c.Rates.FP16, c.Rates.BF16, c.Rates.FP32) < 0:
		return errors.New("compute's rates must not be negative")
	case c.Idle.Validate() != nil:
		return c.Idle.Validate()
	case c.Expiry.Duration <= 0 || c.Expiry.Duration > min(p.MaxAge.Duration, time.Minute):
		return errors.New("compute's expiry must be positive, and at most max_age and a minute")
	case c.Credit(1, c.Idle.ResultOperations()) == 0,
		c.Credit(1, c.Idle.Operations()) >= uint64(c.Expiry.Microseconds()):
		return errors.New("at compute's rate, a unit of idle work must take at least a microsecond and less than the expiry: change its steps")
	case !(0 < c.Budget && c.Budget <= 1):
		return errors.New("compute needs a budget, a share above 0 and at most 1; real hardware has no default, and docs/compute.md shows how to measure one")
	case !(0 <= c.ServedCap && c.ServedCap <= 1):
		return errors.New("compute's served_cap must be a share from 0 to 1")
	case c.RequestWidth < 0:
		return errors.New("compute's request_width must not be negative")
	case min(c.ServingPercent, c.QuietPercent) < 0 || max(c.ServingPercent, c.QuietPercent) > 100:
		return errors.New("compute's serving_percent and quiet_percent must be from 0 to 100")
	case c.EnginePercent < 0 || c.EnginePercent > 100:
		return errors.New("compute's engine_percent must be from 1 to 100")
	case c.EnginePercent > 0 && c.ServingPercent > 0:
		return errors.New("compute's engine_percent takes the place of serving_percent: remove that line")
	}
	return nil
}
