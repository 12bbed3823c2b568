package model

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/link"
)

// A vector is a golden test case: a replay of up to 300 tokens, and the SHA-256 of the piece that the
// replay must give. That piece holds the model's digest, the text and the final state.
type vector struct {
	model       string
	temperature float32
	batches     []int // the batch size at each step; the list is repeated for as long as needed
	want        string
}

var golden = []vector{
	{"nano", 0, []int{1}, "cd265632dc76a823663c0eb248dec813b699b855599d8a21010b1e3a2e27ef7c"},
	{"nano", 1, []int{1}, "9d525212ea0442e7e1c34fdaae4eaf7167ba40bd7432166e2b09116feb83ead9"},
	{"nano", 1, []int{4}, "3d597a588a7bdfead7a2d8b96ae8408568ea721f93005c1dc1384b98d52fc23b"},
	{"nano", 1, []int{32}, "096afda0a6d7629ab3f13d4788b1650962b61b63e0b2caf230654d8492e27d8f"},
	{"nano", 0.3, []int{1, 2, 8, 9, 256}, "fec121d3ad374ebfc4402d4bc1ef06b7d40a4c1ba5f6fae3913d0d26683778e4"},
	{"small", 0, []int{1, 2, 8, 9, 256}, "17faf39be4435bd06093572f39f5ab9b1e4ca2b843893b53b19e54f3aab82e3b"},
	{"small", 0.7, []int{1, 2, 8, 9, 256}, "b36e1a98a6849f54187a42c106f42ca823c3abd7a960b441d91f934e16573248"},
	{"small", 2, []int{1, 2, 8, 9, 256}, "37dd67b2b2a68fec343977db2129d6bc581bba3856da935c049aaef773d0a380"},
}

// SelfCheck returns an error unless this build, on this processor, reproduces the golden vectors. A process
// that fails the check must not replay, because it would accuse an honest operator.
func SelfCheck() error {
	for i, v := range golden {
		if got := v.compute(); got != v.want {
			return fmt.Errorf("golden vector %d gives %s, not %s: this build's arithmetic is not the model's; rebuild from a release", i, got, v.want)
		}
	}
	return nil
}

func (v vector) compute() string {
	x := &link.Exchange{TextSalt: audit.Salt{1, 2, 3}, Request: link.Request{
		Model: v.model, MaxTokens: 300, Temperature: v.temperature, IgnoreEOS: v.temperature != 0,
		Prompt: link.AppendMessage(nil, link.User, bytes.Repeat([]byte("Trust, but verify. "), 200)),
	}}
	var steps link.Steps
	for i := range int(x.MaxTokens) {
		steps = steps.Append(v.batches[i%len(v.batches)], 1)
	}
	p, err := Named(v.model).Replay(context.Background(), x, steps, audit.Length)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%x", sha256.Sum256(canon.Encode(p.Code)))
}
