package engine

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAGatewayTellsForWhichNameItHasOnlyAnothersServers(t *testing.T) {
	a, basic, pro := twoModels(t, func(m *wire.Model) { m.Name = "pro" })
	synctest.Test(t, func(t *testing.T) {
		want := link.OwnServers(pro.Name)
		if got := routing(t, a, map[string][]*imitation{basic.Name: imitate(1)}).Lacks(); !bytes.Equal(got, want[:]) {
			t.Errorf("it lacks %x", got)
		}
	})
}
