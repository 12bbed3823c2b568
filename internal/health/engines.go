package health

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/proto/fleetpb"
)

const slowAdvice = "look at that server's machine and log, or take it out of the gateways' list of engines"

// surveyEngines returns a line for each inference server that some gateway finds slow.
func surveyEngines(ctx context.Context, inside *node.Self) (lines []Line) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	gateways := inside.Accord().Directory().StayingNames(wire.Gateway)
	slow := make([][]*fleetpb.SlowServer, len(gateways))
	parallel.Each(gateways, func(i int, name string) {
		reply, _ := fleetpb.NewFleetClient(inside.RPC.Dial(name)).Slow(ctx, new(fleetpb.Question))
		slow[i] = reply.GetServers() // A gateway that does not answer has a line of its own.
	})
	printable := func(text string) string { return strings.Trim(strconv.Quote(text), `"`) }
	rounded := func(nanoseconds int64) time.Duration { return time.Duration(nanoseconds).Round(time.Millisecond) }
	for _, s := range slices.Concat(slow...) {
		what := "each token"
		if s.FirstToken {
			what = "the first token"
		}
		detail := fmt.Sprintf("%s of %s takes %v, against %v on other servers",
			what, printable(s.Model), rounded(s.Nanoseconds), rounded(s.UsualNanoseconds))
		lines = append(lines, Line{"engine " + printable(s.Url), Slow, detail, slowAdvice})
	}
	slices.SortStableFunc(lines, func(a, b Line) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(lines, func(a, b Line) bool { return a.Name == b.Name })
}
