package wire_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAnAccordThatStatesNoLevelIsAtLevelOneAndKeepsItsIdentity(t *testing.T) {
	terms := *nodetest.New(t, nil).Accord.Latest()
	ids := map[wire.Hash]build.Level{}
	for _, levels := range [][2]build.Level{{0, 0}, {1, 0}, {1, 1}, {2, 1}, {2, 2}} {
		terms.Level, terms.TapLevel = levels[0], levels[1]
		a, err := wire.NewAccord(terms)
		if err != nil {
			t.Fatal(err)
		}
		var decoded wire.Terms
		err = canon.Decode(canon.Encode(terms.Code), decoded.Code)
		if err != nil || decoded.Level != a.Own().Level || max(decoded.TapLevel, 1) != a.Own().TapLevel {
			t.Errorf("%v became %d and %d: %v", levels, decoded.Level, decoded.TapLevel, err)
		}
		ids[a.ID()] = a.Own().Level
	}
	if len(ids) != 3 {
		t.Errorf("the identities have the levels %v", ids)
	}
}

func TestAnAmendmentKeepsALevelOrRaisesItByOne(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	terms := *a.Latest()
	terms.Level = 2
	a, _ = wire.NewAccord(terms)
	for levels, allowed := range map[[2]build.Level]bool{
		{2, 1}: true, {3, 0}: true, {2, 2}: true, {3, 2}: true,
		{0, 0}: false, {1, 1}: false, {4, 1}: false, {3, 3}: false, {-1, 0}: false, {2, -1}: false,
	} {
		terms.Level, terms.TapLevel = levels[0], levels[1]
		if _, err := a.WithTerms(terms); (err == nil) != allowed {
			t.Errorf("from level 2 to %v: %v", levels, err)
		}
	}
}

func TestOnlyTermsOfALaterLevelMayHaveUnknownKeysAndATapRunsUnderThem(t *testing.T) {
	terms := *nodetest.New(t, nil).Accord.Latest()
	terms.Policy.Headroom = 2
	for _, terms.Level = range []build.Level{build.Newest, build.Newest + 1} {
		data := bytes.Replace(canon.Encode(terms.Code), []byte("headroom"), []byte("headrest"), 1)
		var decoded wire.Terms
		err := canon.Decode(data, decoded.Code)
		if (err == nil) != (terms.Level > build.Newest) {
			t.Fatalf("at level %d: %v", terms.Level, err)
		} else if err != nil {
			continue
		}
		if !bytes.Equal(canon.Encode(decoded.Code), data) {
			t.Error("the terms could not be passed on as they were signed")
		}
		a, err := wire.NewAccord(decoded)
		if err != nil || a.Own().CheckSpokenBy(build.This, wire.Tap) != nil || !errors.Is(a.Own().CheckSpokenBy(build.This, wire.Vault), wire.ErrLevel) {
			t.Errorf("a tap should run under them, and no other node: %v", err)
		}
	}
}

// Release 0.1's Go package reads the whole policy, and refuses a max_body of 0, or of over 8 MiB.
func TestTheDefaultBodyLimitHasOneEncodingWhichTheLastReleasesClientsTake(t *testing.T) {
	terms := *nodetest.New(t, nil).Accord.Latest()
	terms.Policy.Samples = 0x01020304 // which comes just before it
	field := func(n uint32) []byte {
		return canon.Encode(func(c *canon.Coder) { c.U32(&terms.Policy.Samples); c.U32(&n) })
	}
	for limit, written := range map[uint32]uint32{2: 2, 8 << 20: 8 << 20, 32 << 20: 1, 32<<20 + 1: 32<<20 + 1} {
		terms.Policy.MaxBody = limit
		data, decoded := canon.Encode(terms.Code), wire.Terms{}
		if err := canon.Decode(data, decoded.Code); err != nil || decoded.Policy.MaxBody != limit || !bytes.Contains(data, field(written)) {
			t.Errorf("%d became %d: %v", limit, decoded.Policy.MaxBody, err)
		}
		if canon.Decode(bytes.Replace(data, field(written), field(32<<20), 1), decoded.Code) == nil {
			t.Error("32 MiB has a second encoding")
		}
	}
	terms.Policy.Samples, terms.Policy.MaxBody = 1, 1
	if _, err := wire.NewAccord(terms); err == nil {
		t.Error("a limit of one byte would have the identity of the default")
	}
}
