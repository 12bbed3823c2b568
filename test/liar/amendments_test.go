package liar

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestItLiesInEditsAndInPackedBundles(t *testing.T) {
	c := nodetest.New(t, nil)
	first, bundle := c.Accord, c.MismatchedEpoch()
	l := New(first, func(s wire.Statement) { c.Sign(s, "replica-0") }, 1)
	a := c.Amend(func(t *wire.Terms) { t.Models = []wire.Model{nodetest.Model("other")} })
	facts := &replicapb.Facts{Facts: [][]byte{wire.Marshal(a.LastAmendment())}}
	l.Hear(facts)
	bundle.Amendments = a.Amendments()
	c.Sign(bundle, "replica-0")

	var edits, signed, miscounted int
	for i := range 300 {
		peer := strings.Repeat("x", i)
		data := l.Change(&replicapb.Data{Data: bundle.Pack()}, peer, Equivocate).(*replicapb.Data).Data
		if b, err := evidence.Unpack(a, data); err == evidence.ErrLacksAmendments {
			miscounted++
		} else if err == nil && data[0] == 0 && !bytes.Equal(data, bundle.Pack()) &&
			a.CheckSignedSince(b, 1) == nil {
			signed++
		}
		for _, lie := range l.Change(facts, peer, Equivocate).(*replicapb.Facts).Facts {
			m, truth := new(wire.Amendment), a.LastAmendment()
			if wire.Unmarshal(lie, m) != nil || bytes.Equal(lie, facts.Facts[0]) {
				continue
			}
			if _, err := first.Amend(m); err == nil {
				t.Fatal("a changed amendment applies")
			}
			m.Number, m.From, m.Terms, m.Agreement = truth.Number, truth.From, truth.Terms, truth.Agreement
			if !bytes.Equal(canon.Encode(m.Body), canon.Encode(truth.Body)) {
				edits++
			}
		}
	}
	if min(edits, signed, miscounted) == 0 {
		t.Errorf("%d lies in edits, %d in packed bundles, and %d in their numbers", edits, signed, miscounted)
	}
}
