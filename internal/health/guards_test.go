package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestASilentGatewayDoesNotVouchForAnEngine(t *testing.T) {
	both := []string{"a", "b"}
	if mayServe(both, nil, both[:1], true) || mayServe(both, nil, both[:1], false) || mayServe(both, nil, nil, true) {
		t.Error("no gateway has said that it has the engine")
	}
	if !mayServe(both, both[1:], both[:1], true) {
		t.Error("one gateway is enough")
	}
}

func TestAnAmendmentMayNotStopTheSeals(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	for names, refused := range map[string]bool{
		"replica-0 office-0 checker-0 checker-1": true, "office-0 checker-0 checker-1": false, "replica-0 office-0 checker-0": false,
	} {
		terms := *a.Latest()
		terms.Nodes = slices.Clone(terms.Nodes)
		for i, n := range terms.Nodes {
			if strings.Contains(names, n.Name) {
				terms.Nodes[i].Key[0]++
			}
		}
		if err := CheckSealsGoOn(a, terms); (err != nil) != refused {
			t.Errorf("new keys for %s: %v", names, err)
		}
	}
}
