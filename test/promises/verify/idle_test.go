package verify

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestTheDocumentIsEnoughToFindTheDrawnUnits(t *testing.T) {
	var file struct {
		Compute struct {
			vectors
			SeedOpening string `json:"seed_opening"`
			DrawnUnits  []struct {
				Index, Unit, Bit int
				Seed             string
			} `json:"drawn_units"`
		}
	}
	data, err := os.ReadFile("../../../docs/spec/vectors.json")
	if err != nil || json.Unmarshal(data, &file) != nil || len(file.Compute.DrawnUnits) == 0 {
		t.Fatal("cannot read the vectors of compute: ", err)
	}
	v := file.Compute
	a, err := ParseAccord([]byte(v.AccordTOML))
	if err != nil || fmt.Sprintf("%x", a.ID) != v.AccordID {
		t.Fatalf("the accord has another identity, or: %v", err)
	}
	b, err := a.Bundle(unhex(v.Bundle))
	if err != nil {
		t.Fatal(err)
	}
	var samples []sample
	for _, c := range b.Challenges {
		samples = append(samples, sample{c.By(), c.Lane.String(), c.Position, c.Index})
	}
	if !slices.Equal(samples, v.Samples) {
		t.Errorf("the samples are %v", samples)
	}
	for _, want := range v.DrawnUnits {
		o, err := a.opens(b, want.Index, unhex(v.SeedOpening))
		if err != nil {
			t.Fatal(err)
		}
		unit, seed := o.DrawnUnit(b.Challenges[want.Index])
		if unit != want.Unit || fmt.Sprintf("%x", seed) != want.Seed || o.DrawnBit(b, b.Challenges[want.Index]) != want.Bit {
			t.Errorf("challenge %d falls in unit %d, with the seed %x", want.Index, unit, seed)
		}
	}
}
