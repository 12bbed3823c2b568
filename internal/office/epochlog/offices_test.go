package epochlog_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAnOfficeThatIsDueToRetireIsStillAskedAboutItsWitnesses(t *testing.T) {
	console := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(epochlog.ConflictHeader, "1") }))
	defer console.Close()
	isSecond := func(n wire.Node) bool { return n.Name == "office-1" }
	c := nodetest.New(t, nodetest.Counts{wire.Office: 2}, func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, isSecond)].Public = console.URL
	})
	from := c.Amend(func(terms *wire.Terms) { terms.Nodes = slices.DeleteFunc(terms.Nodes, isSecond) }).LastAmendment().From
	self := c.Self("checker-0")
	for epoch, want := range map[uint64]bool{from - 1: true, from: false} {
		if conflict := len(epochlog.AskOffices(t.Context(), self, epoch, "").Conflicts) > 0; conflict != want {
			t.Errorf("it retires from epoch %d, and in epoch %d the conflict is reported: %t", from, epoch, conflict)
		}
	}
}
