package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestZerosAheadOfTheShardsAreNeitherDamageNorKept(t *testing.T) {
	const size = 32 << 10
	s := open(t, t.TempDir())
	var f *file
	var data []byte
	var last uint64
	for ; f == nil || int64(len(data)) < f.size+size; last++ { // until the file has zeros to spare
		put(t, s, last, last+1, size)
		if last == 2000 {
			t.Fatal("no zeros are written")
		}
		f = s.selectFiles(func(*file) bool { return true })[s.Stats().Files-1]
		data, _ = os.ReadFile(s.path(f, shardsSuffix))
	}
	s.Close()
	if kept, _ := os.ReadFile(s.path(f, shardsSuffix)); !bytes.Equal(kept, data[:f.size]) {
		t.Errorf("a finished file has %d bytes, and %d of shards", len(kept), f.size)
	}

	// Power fails, and only the end of the last write is on the disk. Then a bit flips too.
	copy(data[f.size+size/2:], sample(last, 2000))
	for damage := range 2 {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "000000000000"+shardsSuffix), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if r, err := Check(dir); err != nil || len(r.Damage) != damage || r.Shards != f.index.shards+1-damage {
			t.Errorf("with %d bits flipped in %d shards: %+v, %v", damage, f.index.shards, r, err)
		}
		data[size/2] ^= 1
	}
}
