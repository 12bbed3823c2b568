package accord

import (
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// Shapes of idle work. Each makes a unit that takes its kind of hardware well under a tenth of a second.
var (
	// CoreShape suits a processor core: the activations stay in its cache, and making the weights is 2% of the work.
	CoreShape = wire.IdleShape{Rows: 256, Width: 1024, Steps: 32}
	// gpuShape lets one core check a sample. How well it suits a GPU has been worked out on paper only.
	gpuShape = wire.IdleShape{Rows: 32768, Width: 8192, Steps: 32, Bands: 1024}
)

// fastestCore is a rate that lies between those of processor cores and those of GPUs.
const fastestCore = 10e12

// RealCompute returns the accord's term for real accelerators, each of which can do rate int8 multiply-adds in a second.
//
// The budget has no default. Whatever an honest operator leaves unexplained, a cheat can train with, so the parties must
// measure that on their own hardware, as docs/compute.md shows. Answers explain nothing unless they also set a ServedCap.
func RealCompute(accelerators uint32, rate uint64, budget float64) wire.Compute {
	shape := CoreShape
	if rate > fastestCore {
		shape = gpuShape
	}
	return wire.Compute{Accelerators: accelerators, Rate: rate, Idle: shape, Expiry: wire.Duration{Duration: 10 * time.Second}, Budget: budget}
}

// CheckCompute refuses new terms on compute under which clients could make an honest operator look as if it trained, or
// training could never show. Terms that stay as they were pass, so that no other amendment waits for a measurement.
func CheckCompute(before, c wire.Compute) error {
	switch {
	case c == before || !c.Declared() || c.Budget == 1: // The last is a rehearsal.
		return nil
	case c.EnginePercent == 0:
		return errors.New("a capacity needs compute.engine_percent, the share of the accelerators on which engines " +
			"may run; it takes the place of serving_percent (see docs/compute.md)")
	case c.QuietPercent == 0 && c.Budget > wire.AssumedQuiet:
		return fmt.Errorf("a budget above %g needs compute.quiet_percent, the budget of an epoch with no traffic "+
			"(see docs/compute.md)", wire.AssumedQuiet)
	}
	return nil
}
