package accord

import (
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
