package evidence_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

var rosterOperator, rosterOffice, stranger = config.Secrets{Signing: wire.Key{1}}, config.Secrets{Signing: wire.Key{2}},
	config.Secrets{Signing: wire.Key{3}}

func signedEdition(e evidence.Edition, operator, office config.Secrets) evidence.Edition {
	e.OperatorSignature, e.OfficeSignature = e.Sign(operator.SigningKey()), e.Sign(office.SigningKey())
	return e
}

func twoSites() evidence.Roster {
	return must(evidence.Roster{}.With(signedEdition(evidence.Edition{
		Number: 1, Name: "Example", Register: "https://office.example",
		Operator: rosterOperator.Public(), Office: rosterOffice.Public(),
		Sites: []evidence.Site{
			{Name: "east", Accord: wire.Hash{1}, Console: "https://east.example"},
			{Name: "west", Accord: wire.Hash{2}, Console: "https://west.example", Left: time.Unix(2e9, 0), LastEpoch: 7},
		},
	}, rosterOperator, rosterOffice)))
}

func TestNoEditionDropsASiteOrBreaksTheChain(t *testing.T) {
	roster := twoSites()
	for name, edit := range map[string]func(*evidence.Edition){
		"a site dropped":    func(e *evidence.Edition) { e.Sites = e.Sites[:1] },
		"an accord swapped": func(e *evidence.Edition) { e.Sites[0].Accord = wire.Hash{3} },
		"a site renamed":    func(e *evidence.Edition) { e.Sites[0].Name = "north" },
		"a number skipped":  func(e *evidence.Edition) { e.Number++ },
		"another past":      func(e *evidence.Edition) { e.Previous[0]++ },
		"a site twice": func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.Site{Name: "again", Accord: wire.Hash{1}, Console: "https://a.example"})
		},
		"a path for a name": func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.Site{Name: "../x", Accord: wire.Hash{3}, Console: "https://a.example"})
		},
	} {
		e := roster.Draft()
		edit(&e)
		if _, err := roster.With(signedEdition(e, rosterOperator, rosterOffice)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestAnEditionNeedsBothKeysOfTheOneBefore(t *testing.T) {
	roster := twoSites()
	e := roster.Draft()
	e.Office = stranger.Public()
	for _, keys := range [][2]config.Secrets{{rosterOperator, stranger}, {stranger, rosterOffice}} {
		if _, err := roster.With(signedEdition(e, keys[0], keys[1])); err == nil {
			t.Error("one party changed the roster")
		}
	}
	rotated := must(roster.With(signedEdition(e, rosterOperator, rosterOffice)))
	if _, err := rotated.With(signedEdition(rotated.Draft(), rosterOperator, rosterOffice)); err == nil {
		t.Error("a replaced key still signs")
	}
	rival := must(roster.With(signedEdition(roster.Draft(), rosterOperator, rosterOffice)))
	if _, err := rotated.Merge(rival); err == nil || len(must(rotated.Merge(roster))) != 2 || rotated.ID() != roster.ID() {
		t.Error("a rival or an older copy replaced an edition")
	}
}

func FuzzRoster(f *testing.F) {
	f.Add(twoSites().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = twoSites().MergeEncoded(data)
		if r, err := (evidence.Roster{}).MergeEncoded(data); err == nil && !bytes.Equal(r.Marshal(), data) {
			t.Error("a roster has two encodings")
		}
	})
}
