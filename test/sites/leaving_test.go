package sites

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestASiteCannotTrainUnseenInTheEpochInWhichItLeaves(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--accelerators=1", "--samples=60", "--policy=compute.budget=0.3", "--epoch=8s"})
		c := p.sites[0]
		c.WaitSealed(1)
		c.RestartWith("gateway", "--cheat=covert-training=0.9")
		time.Sleep(4 * time.Second)
		p.leave(0, 1)
		if err := p.checkMayLeaveNow(); !errors.Is(err, register.ErrUnjudged) {
			t.Fatalf("before that epoch is sealed: %v", err)
		}
		if err := p.checkMayLeave(); err == nil || !strings.Contains(err.Error(), "over its budget") {
			t.Errorf("once it is judged: %v", err)
		}
	})
}
