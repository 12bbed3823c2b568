package recount

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// DossierParts are what a dishonest exporter can change.
type DossierParts struct {
	Span        *Span
	Amendments  *[]wire.Amendment
	Testimonies *[]evidence.Testimony
	Facts       *[][]byte
	Bundles     []*evidence.Bundle
	Undrawn     uint64 // an epoch of which to give only the seals
}

// Doctor returns a dossier that was changed, and signed again by its exporter.
func Doctor(t *testing.T, self *node.Self, file []byte, change func(*DossierParts)) []byte {
	t.Helper()
	in, _ := newDossierReader(bytes.NewReader(file))
	var records [][]byte
	for data, err := in.read(); err == nil; data, err = in.read() {
		records = append(records, data)
	}
	var head dossierHead
	var end dossierEnd
	if canon.Decode(records[0], head.code) != nil || wire.Unmarshal(records[len(records)-1], &end) != nil {
		t.Fatal("the dossier does not decode")
	}
	parts := DossierParts{
		Span: &head.Span, Amendments: &head.amendments, Testimonies: &head.testimonies, Facts: &head.facts,
	}
	var epochs []epochEvidence
	for _, data := range records[1 : len(records)-1] {
		var e epochEvidence
		if err := canon.Decode(data, e.code(self.Accord())); err != nil {
			t.Fatal(err)
		} else if e.bundle == nil {
			epochs = append(epochs, e)
		} else {
			parts.Bundles = append(parts.Bundles, e.bundle)
		}
	}
	change(&parts)
	for _, b := range parts.Bundles {
		if b.Published.Seal.Epoch == parts.Undrawn {
			epochs = append(epochs, epochEvidence{published: &b.Published, previous: b.Previous})
		} else {
			epochs = append(epochs, epochEvidence{bundle: b})
		}
	}
	var doctored bytes.Buffer
	out := newDossierWriter(&doctored)
	out.write(canon.Encode(head.code))
	for _, e := range epochs {
		out.write(canon.Encode(e.code(self.Accord())))
	}
	end.Sum = out.sum()
	self.Sign(&end)
	out.write(wire.Marshal(&end))
	return doctored.Bytes()
}

// WithListed returns a reading as it would be had one more replica listed some incidents.
func WithListed(last *Reading, incidents []wire.Fact) *Reading {
	next := *last
	next.deriveFindings(last, []*listing{{replica: "replica-0", incidents: incidents}}, 3)
	return &next
}
