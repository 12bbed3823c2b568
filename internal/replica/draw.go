package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A drawer saves the draw of each epoch's samples, of which the office sends one half and any checker the other.
// rules/draw.go decides when a draw is allowed, and proofs.go finds the samples.
type drawer struct {
	*base
	copier *copier

	checkersDraw atomic.Pointer[wire.Draw] // the checkers' half of the next draw, or of an earlier one, or nil
}

// errNoCheckersProof is of no known kind, so the office goes on to ask the other replicas.
var errNoCheckersProof = errors.New("no checker has sent its half of the draw: at least one must be running, and reach the replicas")

// holdCheckersProof keeps the checkers' half of the next draw until the office sends its own. It is only in memory, because
// the checkers send it again until the epoch is drawn.
func (r *drawer) holdCheckersProof(state rules.State, d *wire.Draw) error {
	if d.Epoch != state.LastDrawn()+1 || d.Epoch > state.LastSealed() {
		return fmt.Errorf("%w: epoch %d is not the next to be drawn", rules.ErrNotYet, d.Epoch)
	}
	if d.Root != state.Seal(d.Epoch).Root() {
		return rejected(fmt.Errorf("the draw is not for the root of epoch %d", d.Epoch))
	}
	if err := d.VerifyCheckers(state.Accord); err != nil {
		return rejected(err)
	}
	r.checkersDraw.Store(d)
	return nil
}

// addCheckersProof completes the office's half of a draw. It leaves an epoch that cannot be drawn for the rules to refuse.
func (r *drawer) addCheckersProof(state rules.State, d *wire.Draw) error {
	half := cmp.Or(state.Draw(d.Epoch), r.checkersDraw.Load())
	if half != nil && half.Epoch == d.Epoch {
		d.Checkers = half.Checkers
	} else if d.Epoch == state.LastDrawn()+1 && d.Epoch <= state.LastSealed() && d.Checkers == (wire.VRFProof{}) {
		return errNoCheckersProof
	}
	return nil
}

// draw saves the office's draw on a majority, unless the epoch has one already, and returns the epoch's draw.
func (r *drawer) draw(ctx context.Context, state rules.State, d *wire.Draw) (*wire.Draw, error) {
	if err := r.addCheckersProof(state, d); err != nil {
		return nil, err
	}
	if err := state.AdmitDraw(d); err != nil {
		return nil, err
	}
	failpoint.At("draw")
	if err := r.saveOwn(d); err != nil {
		return nil, err
	}
	state = r.local()
	return cmp.Or(state.Draw(d.Epoch), d), r.copier.spread(ctx, state)
}
