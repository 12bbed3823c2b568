package wire_test

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// No reminder that verifies may prove more than a majority has signed.
func FuzzReminder(f *testing.F) {
	c := nodetest.New(f, nil)
	oneLies := c.Reminder(5, 4)
	oneLies.Milestones[0] = c.Reminder(99, 99).Milestones[0]
	for _, r := range []*wire.Reminder{
		{}, c.Reminder(5, 4), oneLies, {Seal: &wire.Published{Seal: wire.Seal{Epoch: 99}}},
		c.Reminder(99, 99, "replica-0"), c.Reminder(99, 99, "replica-0", "replica-0"),
		c.Reminder(99, 99, "replica-0", "tap-0"),
	} {
		f.Add(canon.Encode(r.Code))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := new(wire.Reminder)
		if canon.Decode(data, r.Code) != nil {
			return
		}
		if !bytes.Equal(canon.Encode(r.Code), data) {
			t.Fatal("it has two encodings")
		}
		if _, err := r.Verify(c.Accord); err == nil && !(wire.Reach{Sealed: 5, Settled: 4}).Covers(r.Reach()) {
			t.Fatalf("it proves %+v", r.Reach())
		}
	})
}

func TestOneSignerNeitherMakesNorHidesAnotherFounding(t *testing.T) {
	naming := func(origins map[string][]uint64) *wire.Reminder {
		r := new(wire.Reminder)
		for signer, list := range origins {
			r.Milestones = append(r.Milestones, wire.Milestone{Origins: list, Signed: wire.Signed{Signer: signer}})
		}
		return r
	}
	type origins = map[string][]uint64
	ours := naming(origins{"a": {1}, "b": {3}, "c": {5}})
	for r, foreign := range map[*wire.Reminder]bool{
		naming(nil): false,
		naming(origins{"a": {1}, "b": {3}, "c": {7}}):          false,
		naming(origins{"b": {3}, "c": {7}, "d": {9}}):          false,
		naming(origins{"a": nil, "b": nil, "c": {7}}):          false,
		naming(origins{"a": {1, 3}, "b": {1, 3}, "d": {1, 3}}): false, // as data format 5 has them
		naming(origins{"a": {7, 9}, "b": {7, 9}, "d": {7, 9}}): true,
		naming(origins{"a": {1}, "b": {7}, "c": {9}}):          true,
		naming(origins{"a": nil, "b": {7}, "c": {9}}):          true,
		naming(origins{"c": {7}, "d": {9}, "e": {11}}):         true, // of five
	} {
		if r.IsForeignTo(ours) != foreign || ours.IsForeignTo(r) != foreign {
			t.Errorf("%+v: want foreign to be %v", r.Milestones, foreign)
		}
	}
}
