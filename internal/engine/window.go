package engine

import (
	"context"
	"fmt"

	"github.com/tapseal/tapseal/inference"
)

// This file keeps out a llama-server that lets a sliding window's cells be used again. Its sums then depend on the batch
// and on the cache, but only beyond the window, which no known answer reaches.

var errWindow = fmt.Errorf("%w: it cannot go back by one token, so it seems to drop those outside a sliding window, "+
	"and its long answers would not replay; build it again with lab/engine/install.sh", inference.ErrWrongAnswer)

// windowTries is how often checkFirst may send its prompt. Clients can push it out of the cache, and a balancer can
// give it to another server.
const windowTries = 16

// checkFirst asks for the first known answer, which is all that other weights need be asked, and repeats that. A server
// that keeps every token then computes only the last one again. Any other must go back to a checkpoint, however wide
// its window is.
//
// Our present build is asked once: it always keeps them, but reuses nothing if its model has recurrent layers.
func (r replayer) checkFirst(ctx context.Context) error {
	for range windowTries {
		r.computed = new(uint32)
		first := &coverage{Replayer: r}
		if err := inference.CheckKnownAnswer(ctx, first, r.model, 0); err != nil {
			return err
		} else if *r.computed <= 1 {
			return first.check(r.model)
		}
	}
	return errWindow
}
