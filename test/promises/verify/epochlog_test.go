package verify

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

func TestTheVectorsCompactRangesStandForTheWholeEpochLog(t *testing.T) {
	var v struct {
		Log []struct {
			Epoch   uint64
			Root    string
			Earlier []string
			LogRoot string `json:"log_root"`
		} `json:"epoch_log"`
	}
	data, err := os.ReadFile("../../../docs/spec/vectors.json")
	if err != nil || json.Unmarshal(data, &v) != nil || len(v.Log) < 8 {
		t.Fatalf("the vectors have %d epochs: %v", len(v.Log), err)
	}
	hash := func(text string) Hash {
		b, _ := hex.DecodeString(text)
		return Hash(b)
	}
	var previous Seal
	var roots [][]byte
	for _, e := range v.Log {
		s := Seal{Epoch: e.Epoch, Previous: previous.Root, Root: hash(e.Root), LogRoot: hash(e.LogRoot)}
		for _, subtree := range e.Earlier {
			s.Earlier = append(s.Earlier, hash(subtree))
		}
		roots = append(roots, s.Root[:])
		if LogRoot(roots) != s.LogRoot || fold(sum([]byte{0}, s.Root[:]), s.Earlier) != s.LogRoot || s.Follows(previous) != nil {
			t.Errorf("epoch %d is not the next of the log", s.Epoch)
		}
		rewritten := s
		rewritten.Earlier = make([]Hash, len(s.Earlier))
		if s.Epoch > 1 && rewritten.Follows(previous) == nil {
			t.Errorf("epoch %d may have another compact range", s.Epoch)
		}
		previous = s
	}
}
