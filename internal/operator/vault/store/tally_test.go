package store

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestATallyGoesOnceTheLossOfItsFileIsNoticed(t *testing.T) {
	for name, lose := range map[string]func(s *Store, dir string) error{
		"the folder goes before the tally is written": func(s *Store, dir string) error {
			err := os.RemoveAll(dir)
			_, _, remade := s.Free()
			return errors.Join(err, remade, s.SaveIndexes())
		},
		"the file alone goes afterwards": func(s *Store, _ string) error {
			return errors.Join(s.SaveIndexes(), os.Remove(s.path(s.files[0], shardsSuffix)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := open(t, dir)
			h := shard.Shard{Limit: 1, Shape: shard.ShapeFor(9), Data: []byte("text")}
			if err := errors.Join(s.Put(h.Append(nil)), lose(s, dir)); err != nil {
				t.Fatal(err)
			}
			if _, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, ScrubStep)); err != nil || s.Stats().Losses != 1 {
				t.Fatalf("the scrub found %d losses: %v", s.Stats().Losses, err)
			}
			s.Close()
			if report, err := Check(dir); err != nil || len(report.Damage) > 0 {
				t.Errorf("the check gives %v, %v", report.Damage, err)
			}
		})
	}
}

func TestCheckFindsLossesInTheFileThatAKilledVaultWasWriting(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for block := range uint64(10) {
		h := shard.Shard{Block: block, Limit: 1, Shape: shard.ShapeFor(9), Data: []byte("text")}
		if err := errors.Join(s.Put(h.Append(nil)), s.SaveIndexes()); err != nil {
			t.Fatal(err)
		}
	}
	want := func(damage int, setUp error) {
		t.Helper()
		if report, err := Check(dir); errors.Join(setUp, err) != nil || len(report.Damage) != damage {
			t.Errorf("got %v, %v, %v", report.Damage, setUp, err)
		}
	}
	path := s.path(s.files[0], shardsSuffix)
	want(0, nil)
	want(1, os.Truncate(path, s.files[0].size/2))
	want(1, os.Remove(path))
}
