package verify

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"
)

type scheduleVector struct {
	AccordID          string `json:"accord_id"`
	AccordTOML        string `json:"accord_toml"`
	Claim, Head       string
	Exchange          int
	Releases          []int
	Receipt, Response string
	Index             uint64
	Bits              float64
	InvalidHead       string `json:"invalid_head"`
}

func TestTheDocumentIsEnoughToCheckASchedule(t *testing.T) {
	all, _ := load(t)
	v := all.Schedule
	a, err := ParseAccord([]byte(v.AccordTOML))
	if err != nil || fmt.Sprintf("%x", a.ID) != v.AccordID || !a.Scheduled() {
		t.Fatalf("the accord has another identity or no schedule, or: %v", err)
	}
	statement := func(hex string) *reader {
		r := &reader{data: unhex(hex)}
		r.name()
		return r
	}
	r := statement(v.Head)
	bits := a.Price(a.head(r).Choices)
	if r.end() != nil || math.Abs(bits-v.Bits) > 0.001 {
		t.Errorf("the head's choices cost %v bits, and not %v: %v", bits, v.Bits, r.err)
	}
	r = statement(v.InvalidHead)
	a.head(r)
	if fmt.Sprint(r.err) != "empty choices are not left out" {
		t.Errorf("a head with empty choices: %v", r.err)
	}

	_, text := all.Exchanges[v.Exchange].client(t, a)
	var releases []int
	for rest := text; len(rest) > 0; rest = rest[a.NextRelease(rest):] {
		releases = append(releases, a.NextRelease(rest))
	}
	if !slices.Equal(releases, v.Releases) {
		t.Errorf("the text is released in %v bytes, and not %v", releases, v.Releases)
	}
	if got := a.NextRelease(append([]byte("\xfe\x02\n"), text...)); got != 3+v.Releases[0] {
		t.Errorf("a note counts towards a release, which has %d bytes", got)
	}

	r = statement(v.Claim)
	lane, mask := a.claim(r)
	if seed := sha256.Sum256([]byte("tap-0")); r.end() != nil || mask != a.Mask(seed[:], lane) {
		t.Errorf("the claim has the mask %x: %v", mask, r.err)
	}
	x := all.Exchanges[v.Exchange]
	receipt, err := a.Receipt(v.Receipt, x.Path, []byte(x.Request), []byte(v.Response))
	if err != nil || !receipt.Masked() || receipt.Unmasked(mask) != v.Index {
		t.Errorf("the receipt is for record %d: %v", receipt.Unmasked(mask), err)
	}
}
