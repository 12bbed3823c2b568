package restarts

import (
	"errors"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// commitUnserved has a thief with tap-0's key commit answers that no vault holds.
func commitUnserved(t *testing.T, c *bubble.Cluster) {
	thief := c.As("tap-0")
	lane, err := quorum.New(thief).OpenVouchedLane(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var records []wire.Record
	var counters wire.Counters
	for n := uint64(1); n <= 200; n++ {
		for _, r := range []wire.Record{
			{Kind: wire.FrameRecord, Conn: 1, Frame: n, Number: wire.FewPieces, Size: 256},
			{Kind: wire.ExchangeRecord, Finish: wire.Stop, Conn: 1, First: n, Frame: n, Number: n, Size: 256},
		} {
			counters.Totals = counters.After(&r)
			r.Totals = counters.Totals
			records = append(records, r)
		}
		counters.Admitted, counters.Begun, counters.Oldest = n, n, n+1
	}
	writer := lanewriter.New(t.Context(), thief, lane.ID)
	writer.Append(records, counters)
	if err := writer.Wait(t.Context(), uint64(len(records))); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAKeyThatWasWithdrawnBeforeTheSealConvictsNobodyOfAMiss(t *testing.T) {
	longUnderRace(t)
	for name, run := range map[string]struct {
		level           string
		sealed, excused bool
	}{
		"before the seal": {"2", false, true},
		"after the seal":  {"2", true, false},
		"at level 1":      {"1", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=6", "--epoch=8s", "--deadline=2s", "--level="+run.level)
				c.WaitAnswer("tap-1", short)
				c.Stop("tap-0")
				commitUnserved(t, c)
				if run.sealed {
					c.WaitSealed(1)
				}
				if err := withdraw(t, c, c.Secrets(evidence.Operator).SigningKey()); err != nil {
					t.Fatal(err)
				}
				v := c.WaitClosed(1)[0].Verdicts()
				if (v.Unreplayed > 0) != run.excused || (v.Missed > 0) == run.excused {
					t.Errorf("the verdicts are %+v", v)
				}
				want := map[bool]string{true: "unconfirmed", false: "not-compliant"}[run.excused]
				if s := c.Standing(); string(s.Overall) != want {
					t.Errorf("the operator is %s: %s", s.Overall, s.Because)
				} else if run.excused && !strings.Contains(s.Because, "the operator withdrew") {
					t.Errorf("only the checkers are named: %s", s.Because)
				}
			})
		})
	}
}

// Such a lane is in no seal, so the vaults never prune what it has stored.
func TestAGatewayServesNoLaneThatWasNeverOpened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3")
		c.WaitAnswer("tap-0", short)
		stream, err := c.As("tap-0").RPC.Stream(t.Context(), "gateway-0", linkpb.Link_Connect_FullMethodName)
		if err != nil {
			t.Fatal(err)
		}
		id := link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1 << 30}, Conn: 1}
		stream.Post(&linkpb.Message{Data: canon.Encode(id.Code)})
		if stream.RecvMsg(new(linkpb.Message)) == nil {
			err = errors.New("the gateway takes the lane")
		}
		knownbug.Shows(t, err, "takes the lane")
	})
}
