package retention

import (
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

func TestAVaultDecryptsWithItsOldPresentAndNextKeysAndNoOther(t *testing.T) {
	secrets := config.Secrets{OldRetention: []wire.Key{{1}, {2}}, Retention: wire.Key{3}, NextRetention: wire.Key{4}}
	for key, want := range map[wire.Key]bool{{1}: true, {2}: true, {3}: true, {4}: true, {5}: false, {}: false} {
		header := shard.Shard{Shape: shard.ShapeFor(9)}
		var stripe []shard.Shard
		for _, encoded := range shard.NewCoder(key[:], header.Segment).Split(header, []byte("text"))[3:] {
			s, _, err := shard.Parse(encoded)
			if err != nil {
				t.Fatal(err)
			}
			stripe = append(stripe, s)
		}
		text, err := coderFor(secrets, stripe).Join(nil, stripe)
		if (string(text) == "text") != want || AnswerAsVault(secrets, keyQuestion(key)) != want {
			t.Errorf("key %d: got %q, %v", key[0], text, err)
		}
	}
}
