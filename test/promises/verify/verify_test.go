package verify

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

type vectors struct {
	AccordID                 string `json:"accord_id"`
	AccordTOML               string `json:"accord_toml"`
	EpochRoot                string `json:"epoch_root"`
	ProbeReport              string `json:"probe_report"`
	ProbeReportWaiting       string `json:"probe_report_waiting"`
	Watch                    string
	Bundle, Checkpoint, Seed string
	Exchanges                []exchangeVector
	Openings                 []struct {
		Exchange int
		Samples  []int
		Opening  string
	}
	Findings  map[string]string
	Invalid   []struct{ Bundle, Why string }
	LargeSeal struct {
		Before, After string
		Lanes         uint64
	} `json:"invalid_large_seal"`
	answerVectors
	Samples  []sample
	Schedule scheduleVector
	Current  *vectors // with exchanges that are not legacy

	Order struct {
		AccordTOML string `json:"accord_toml"`
		Order      string
		Samples    []struct {
			I, Position uint64
			By, Proof   string
		}
	}
}

type sample struct {
	By, Lane         string
	Position, Record uint64
}

func load(t testing.TB) (v vectors, a *Accord) {
	data, err := os.ReadFile("../../../docs/spec/vectors.json")
	if err == nil {
		err = json.Unmarshal(data, &v)
	}
	if err == nil {
		a, err = ParseAccord([]byte(v.AccordTOML))
	}
	if err != nil || fmt.Sprintf("%x", a.ID) != v.AccordID {
		t.Fatalf("the accord of the vectors has another identity, or: %v", err)
	}
	return v, a
}

// inBothFormats runs a test on the vectors of legacy exchanges, and on the current ones.
func inBothFormats(t *testing.T, test func(*testing.T, vectors, *Accord)) {
	v, a := load(t)
	t.Run("legacy", func(t *testing.T) { test(t, v, a) })
	t.Run("current", func(t *testing.T) { test(t, *v.Current, a) })
}

func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}

func TestTheDocumentIsEnoughToCheckAnEpoch(t *testing.T) {
	v, a := load(t)
	b, err := a.Bundle(unhex(v.Bundle))
	if err != nil {
		t.Fatal(err)
	}
	var samples []sample
	for _, c := range b.Challenges {
		samples = append(samples, sample{c.By(), c.Lane.String(), c.Position, c.Index})
	}
	if fmt.Sprintf("%x %x", b.Root, b.Seed) != v.EpochRoot+" "+v.Seed || !slices.Equal(samples, v.Samples) {
		t.Errorf("root %x, seed %x, samples %v", b.Root, b.Seed, samples)
	}
	if epoch, root, err := a.Checkpoint(v.Checkpoint); err != nil || epoch != b.Epoch || root != b.LogRoot {
		t.Errorf("the checkpoint has epoch %d, root %x, %v", epoch, root, err)
	}
	for _, bad := range v.Invalid {
		_, err := a.Bundle(unhex(bad.Bundle))
		t.Logf("%s: %v", bad.Why, err)
		if err == nil {
			t.Errorf("accepted a bundle with %s", bad.Why)
		}
	}
	large := unhex(v.LargeSeal.Before)
	for i := range v.LargeSeal.Lanes {
		large = append(large, slices.Concat(name(strings.Repeat("z", 255)), u64(i+1), u64(0), []byte{0})...)
	}
	if _, err := a.Bundle(append(large, unhex(v.LargeSeal.After)...)); err == nil || !strings.Contains(err.Error(), "a seal is too large") {
		t.Errorf("a bundle with a padded seal: %v", err)
	}
}

func TestTheDocumentIsEnoughToCheckTheEvidenceOfCoverage(t *testing.T) {
	v, a := load(t)
	watch, report := unhex(v.Watch), unhex(v.ProbeReport)
	if silent, err := a.Watch(watch); err != nil || !slices.Equal(silent, []string{"tap-0"}) {
		t.Errorf("the watch says that %v were silent, %v", silent, err)
	}
	if _, _, err := a.ProbeReport(unhex(v.ProbeReportWaiting)); err != nil {
		t.Errorf("the report of the third form: %v", err)
	}
	if sent, receipted, err := a.ProbeReport(report); err != nil || sent != 60 || receipted != 50 {
		t.Errorf("the report has %d receipts for %d probes, %v", receipted, sent, err)
	}
	for _, data := range [][]byte{watch, report} {
		for at := range data {
			changed := slices.Clone(data)
			changed[at] ^= 1
			_, asWatch := a.Watch(changed)
			_, _, asReport := a.ProbeReport(changed)
			if asWatch == nil || asReport == nil {
				t.Errorf("%x is good with byte %d changed", data, at)
			}
		}
	}
}

func FuzzOnlyTheSignedBundleIsAccepted(f *testing.F) {
	v, a := load(f)
	f.Add(unhex(v.Bundle))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := a.Bundle(data); (err == nil) != slices.Equal(data, unhex(v.Bundle)) {
			t.Fatal(err)
		}
	})
}

func TestTheDocumentIsEnoughToDrawAnOrdersSamples(t *testing.T) {
	v, a := load(t)
	b, err := a.Bundle(unhex(v.Bundle))
	if err != nil {
		t.Fatal(err)
	}
	if a, err = ParseAccord([]byte(v.Order.AccordTOML)); err != nil {
		t.Fatal(err)
	}
	r := &reader{data: unhex(v.Order.Order)}
	r.require(r.name() == "order", "not an order")
	o := a.order(r)
	lanes, counts := a.reserve(b.Seal, o.Link)
	if r.end() != nil || !slices.Equal(lanes, o.lanes) || !slices.Equal(counts, o.counts) || len(v.Order.Samples) != 2 {
		t.Fatalf("the order is %+v, and the reserve has %v samples: %v", o, counts, r.err)
	}
	picks := Seal{Orders: []Order{o}}.followUps()
	for _, want := range v.Order.Samples {
		r := &reader{data: unhex(want.Proof)}
		if c := picks[want.I].prove(r); r.end() != nil || c.Position != want.Position || c.ByByte != (want.By == "byte") {
			t.Errorf("sample %d is %+v: %v", want.I, c, r.err)
		}
	}
}
