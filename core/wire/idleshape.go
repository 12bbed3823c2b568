package wire

import (
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
)

// An IdleShape is the size of one unit of idle work, which is what an accelerator computes when it has nothing to
// serve. Package idle has the function itself. A unit multiplies a matrix of Rows × Width by one of Width × Width, and
// does so Steps times, each time starting from the last product.
type IdleShape struct {
	Rows  uint32 `toml:"rows" json:"rows"`
	Width uint32 `toml:"width" json:"width"`
	Steps uint32 `toml:"steps" json:"steps"`
	// Bands, unless it is 0, divides the rows into so many equal bands. The unit's result then has a bit for each, and
	// a checker computes only the band that a sample falls in.
	Bands int64 `toml:"bands,omitempty" json:"bands,omitempty"`
}

// BandsInAResult is how many bands' bits fill one of a seed's results.
const BandsInAResult = 128

// Results returns how many of a seed's results one unit gives. Each earns an equal part of the unit's credit.
func (s IdleShape) Results() int { return max(1, int(s.Bands/BandsInAResult)) }

// ResultOperations returns how many multiply-adds one result stands for.
func (s IdleShape) ResultOperations() uint64 { return s.Operations() / uint64(s.Results()) }

const (
	// idleWidthMultiple makes each row of a matrix a whole number of the cipher's blocks, and of a tensor core's tiles.
	idleWidthMultiple = 64

	// maxIdleSide bounds each of a shape's three numbers. A sum of that many products of two int8 values fits an
	// int32, and a unit's operations fit a uint64.
	maxIdleSide = 1 << 15
)

// StepOperations returns how many multiply-adds one of a unit's products takes.
func (s IdleShape) StepOperations() uint64 { return uint64(s.Rows) * uint64(s.Width) * uint64(s.Width) }

// Operations returns how many multiply-adds a unit takes. Nothing else that it does earns credit.
func (s IdleShape) Operations() uint64 { return uint64(s.Steps) * s.StepOperations() }

// Validate returns an error unless idle work is defined for the shape.
func (s IdleShape) Validate() error {
	if min(s.Rows, s.Width, s.Steps) == 0 || max(s.Rows, s.Width, s.Steps) > maxIdleSide || s.Width%idleWidthMultiple != 0 {
		return fmt.Errorf("idle work needs rows, width and steps from 1 to %d, and a width that is a multiple of %d; got %d, %d and %d",
			maxIdleSide, idleWidthMultiple, s.Rows, s.Width, s.Steps)
	}
	if s.Bands != 0 && (s.Bands < 0 || s.Bands%BandsInAResult != 0 || int64(s.Rows)%s.Bands != 0) {
		return fmt.Errorf("idle work's bands must be a multiple of %d that divides its rows", BandsInAResult)
	}
	return nil
}

// Code describes the shape's encoding. It leaves out the bands, which an accord and a seed each hold apart.
func (s *IdleShape) Code(c *canon.Coder) {
	c.U32(&s.Rows)
	c.U32(&s.Width)
	c.U32(&s.Steps)
}
