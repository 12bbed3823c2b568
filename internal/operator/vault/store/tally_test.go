package store

import (
	"errors"
	"os"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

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
