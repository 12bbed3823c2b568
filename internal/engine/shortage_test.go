package engine

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestNoFailedAllocationOfLlamaServerConvictsOrChangesAnAnswer(t *testing.T) {
	longtest.Only(t)
	library := filepath.Join(t.TempDir(), "fail.so")
	out, err := exec.Command("gcc", "-shared", "-fPIC", "-o", library, "testdata/fail_malloc.c").CombinedOutput()
	countdown, otherErr := os.Create(filepath.Join(t.TempDir(), "countdown"))
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr, string(out))
	}
	defer countdown.Close()
	swap := func(n int64) (was int64) {
		var old [8]byte
		countdown.ReadAt(old[:], 0)
		countdown.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(n)), 0)
		return int64(binary.NativeEndian.Uint64(old[:]))
	}
	swap(0)
	t.Chdir(t.TempDir()) // for the server's core dumps
	t.Setenv("COUNTDOWN", countdown.Name())
	t.Setenv("LD_PRELOAD", library)
	config := enginetest.Config{Slots: 1}
	process := enginetest.Start(t, config)
	s := mustServer(t, process.URL, Options{Timeout: 10 * time.Second})
	m := describe(t, s)
	for _, feature := range []wire.Feature{wire.Tools, wire.ResponseFormat} {
		k := &wire.KnownAnswer{Prompt: featurePrompts[feature], MaxTokens: 2}
		want, err := inference.HashKnownAnswer(t.Context(), s.Replayer(m), m.Name, k)
		if err != nil {
			t.Fatal(err)
		}
		failed := 0
		for n, left := int64(1), int64(0); left <= 0; n++ {
			swap(n)
			got, err := inference.HashKnownAnswer(t.Context(), s.Replayer(m), m.Name, k)
			left = swap(0)
			if errors.Is(err, inference.ErrImpossible) || err == nil && got != want {
				t.Errorf("with %s, failure %d gives another answer, or %v", feature, n, Explain(err))
			} else if err != nil {
				failed++
			}
			if _, err := s.list(t.Context()); err != nil {
				process.Restart(config)
			}
		}
		if failed < 100 {
			t.Errorf("only %d requests failed", failed)
		}
	}
}
