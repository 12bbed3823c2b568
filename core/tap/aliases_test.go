package tap

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestANameGoesToTheGatewayThatHasItsOwnServers(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	x := &exchange{call: &api.Call{Request: link.Request{Model: "pro"}}, profiles: []wire.Hash{{1}}}
	other, own := &conn{route: route{gateway: "other"}}, &conn{route: route{gateway: "own"}}
	other.setLacks(a, inference.AppendLacks(nil, []wire.Hash{link.OwnServers("pro")}, nil))
	s := &session{started: time.Now().Add(time.Hour), conns: []*conn{other}} // so that none is quiet
	s.owners = map[string]string{}
	if s.pickFor(x) != other {
		t.Error("a mere alias is not served")
	}
	s.conns = append(s.conns, own)
	for _, down := range [][]wire.Hash{nil, x.profiles} {
		own.setLacks(a, inference.AppendLacks(nil, down, nil))
		if s.pickFor(x) != own {
			t.Errorf("with %d profiles down, it goes to another name's servers", len(down))
		}
	}
	s.conns = []*conn{other}
	if s.pickFor(x) != nil {
		t.Error("while its gateway is away, it goes to another name's servers")
	}
	own.setLacks(a, *other.lacks.Load())
	s.conns = append(s.conns, own)
	if s.pickFor(x) != other {
		t.Error("it is not served once it has become a mere alias")
	}
}
