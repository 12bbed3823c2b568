package bubble

import (
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// Succeed has the office and the operator sign a successor accord, which the cluster's methods then go by. Each host stays on the
// old one until Switch. The changes stand for amendments that were not yet in force, which a successor applies from its start.
func (c *Cluster) Succeed(changes ...Change) { c.t.Helper(); c.SucceedCarrying(0, changes...) }

// SucceedCarrying is Succeed for a successor that carries so many violations.
func (c *Cluster) SucceedCarrying(violations uint64, changes ...Change) {
	c.t.Helper()
	a := c.Accord()
	terms := changed(a, changes)
	terms.Nonce = accord.NewSuccessorNonce()
	successor, err := wire.NewAccord(terms)
	c.check(err)
	loss := &wire.Loss{Predecessor: a.ID(), Earlier: evidence.EndedBy(a.Loss()), Violations: violations}
	loss.Office = loss.Sign(successor, c.Secrets(c.office()).SigningKey())
	loss.Operator = loss.Sign(successor, c.Secrets(accord.OperatorName).SigningKey())
	successor, err = successor.WithLoss(loss)
	c.check(err)
	c.Note("sign a successor accord")
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accord = successor
}

// Switch starts nodes under the successor with new data folders, as after "tapseal loss resume".
func (c *Cluster) Switch(who ...string) {
	c.t.Helper()
	c.each("switch to the successor", who, func(h *host) {
		c.replaceDisk(h, disktest.New(), nil)
		h.accord = c.accord
		if n, _ := c.accord.Own().Node(h.Name); n.Role == wire.Replica {
			c.writeGenesis(h)
		}
		c.start(h)
	})
}
