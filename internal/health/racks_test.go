package health

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

func TestStatusNamesTheRacksThatCannotBeSpared(t *testing.T) {
	type answers = map[string]*vaultpb.StatusReply
	for want, harm := range map[string]func(answers, []Line){
		"ok: the vaults and gateways can bear the loss of any one of their 3 racks": func(a answers, _ []Line) {
			delete(a, "0")
		},
		"degraded: the loss of rack c could make stored data unreadable": func(a answers, _ []Line) {
			a["0"].CaughtUp, a["1"].CaughtUp = false, false
		},
		"degraded: the loss of rack a or b could make stored data unreadable": func(a answers, _ []Line) {
			a["4"].NeededRacks = []string{"a", "b"}
		},
		"degraded: the loss of rack a or b or c could make stored data unreadable": func(a answers, _ []Line) {
			for _, answer := range a {
				answer.CaughtUp = false
			}
		},
		"ok: the loss of rack b would leave no gateway for tap": func(_ answers, l []Line) { l[0].State = Down },
	} {
		var vaults []string
		racks, said, lines := shard.Racks{}, answers{}, make([]Line, 4)
		for i := range 9 {
			vaults = append(vaults, fmt.Sprint(i))
			racks[vaults[i]], said[vaults[i]] = string(rune('a'+i%3)), &vaultpb.StatusReply{CaughtUp: true}
		}
		nodes := []wire.Node{{Name: "g", Rack: "a"}, {Name: "h", Rack: "b"}, {Name: "tap", Gateways: []string{"g", "h"}}}
		nodes = append(nodes, wire.Node{Name: "2", Rack: "c"})
		harm(said, lines)
		line := judgeRacks(new(shard.Rings).Next(vaults, racks), said, nodes, lines)
		if fmt.Sprint(line.State, ": ", line.Detail) != want {
			t.Errorf("got %+v, want %s", line, want)
		}
	}
}
