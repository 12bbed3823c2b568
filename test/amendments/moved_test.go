package amendments

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/bubble"
)

// A frame is held up on its way from the gateway, as on a link that is cut, while vaults that confirmed it are moved.
func TestAFrameIsCommittedOnlyIfEnoughOfTheVaultsThatConfirmedItRemain(t *testing.T) {
	t.Run("one is moved", func(t *testing.T) { holdAFrameWhileVaultsMove(t, 1, true) })
	t.Run("two are moved", func(t *testing.T) { holdAFrameWhileVaultsMove(t, 2, false) })
}

func holdAFrameWhileVaultsMove(t *testing.T, moved int, wantWhole bool) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=3", "--policy=probe=1000h")
		held, release := make(chan struct{}, 1), make(chan struct{})
		c.SetHooks("gateway-0", rpc.Hooks{Post: func(_ string, m proto.Message, post func(...proto.Message)) {
			if frame, ok := m.(*linkpb.Message); ok && len(frame.Data) > 0 {
				select {
				case held <- struct{}{}:
				default:
				}
				for waiting := true; waiting; {
					select {
					case <-release:
						waiting = false
					case <-time.After(100 * time.Millisecond):
						post(new(linkpb.Message)) // so that the tap keeps the connection
					}
				}
			}
			post(m)
		}})
		c.Restart("gateway-0")
		c.WaitReady("gateway-0", "tap-0")
		answer := make(chan bubble.Answer, 1)
		go func() { answer <- c.Post("tap-0", bubble.Request("Hello", 5, false)) }()
		<-held
		for _, name := range c.Names("vault")[:moved] {
			if _, err := c.ForceAmend(c.Move(name)); err != nil {
				t.Error(err)
			}
		}
		bubble.Within(bubble.Timeout, func() bool { return c.Self("tap-0").Accord().AmendmentCount() == uint64(moved) })
		close(release)
		if a := <-answer; a.Whole() != wantWhole {
			t.Errorf("with %d of three vaults moved, the client got %d", moved, a.Status)
		}
		c.WaitAnswer("tap-0", bubble.Request("Hello again", 5, false))
	})
}
