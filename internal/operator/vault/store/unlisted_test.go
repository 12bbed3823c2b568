package store

import (
	"errors"
	"os"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestAFileThatIsRemovedIsMissedBeforeTheScrubComes(t *testing.T) {
	s, h := open(t, t.TempDir()), shard.Shard{Limit: 1, Shape: shard.ShapeFor(9), Data: []byte("text")}
	if err := s.Put(h.Append(nil)); err != nil {
		t.Fatal(err)
	}
	err := errors.Join(os.Remove(s.path(s.files[0], shardsSuffix)), s.Reread())
	if losses := s.Stats().Losses; err != nil || losses != 1 {
		t.Errorf("%d losses: %v", losses, err)
	}
}
