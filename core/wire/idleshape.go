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
}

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
	return nil
}

// Code describes the shape's encoding.
func (s *IdleShape) Code(c *canon.Coder) {
	c.U32(&s.Rows)
	c.U32(&s.Width)
	c.U32(&s.Steps)
}
