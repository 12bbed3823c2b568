package wire

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestOneSealGivesTheRootOfTheWholeEpochLog(t *testing.T) {
	var stored []tlog.Hash
	read := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for seal := (&Seal{Epoch: 1}); seal.Epoch <= 600; seal = seal.Next() {
		root := seal.Root()
		added, err := tlog.StoredHashes(int64(seal.Epoch-1), root[:], read)
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, added...)
		want, err := tlog.TreeHash(int64(seal.Epoch), read)
		if err != nil || seal.LogRoot() != Hash(want) || seal.Earlier.CheckPrecedes(seal.Epoch) != nil {
			t.Fatalf("epoch %d has the log root %s and %d earlier hashes; sumdb/tlog gives %x, %v", seal.Epoch, seal.LogRoot(), len(seal.Earlier), want[:], err)
		}
	}
}
