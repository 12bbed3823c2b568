package tap

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestARequestThatNobodyCanServeGoesWhereTheEngineIsRestarting(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	_, profile := a.Model("nano")
	never, restarting, able, profiles := new(conn), new(conn), new(conn), []wire.Hash{profile}
	never.setLacks(a, inference.AppendLacks(nil, profiles, nil))
	restarting.setLacks(a, inference.AppendLacks(nil, profiles, profiles))
	s := &session{started: time.Now().Add(time.Hour), conns: []*conn{never, restarting}} // so that none is quiet
	if s.pick(profiles) != restarting {
		t.Error("it goes to a gateway that would blame the operator")
	}
	s.conns = append(s.conns, able)
	if s.pick(profiles) != able {
		t.Error("a gateway draws requests away by saying that it is restarting")
	}
}
