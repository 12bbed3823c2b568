package engine

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestVLLMShowsThatItReadsTheTapsLine(t *testing.T) {
	longtest.Only(t)
	s := mustServer(t, enginetest.Start(t, enginetest.Config{VLLM: true}).URL, Options{})
	m := describe(t, s)
	if err := s.DeclareWork(t.Context(), m, 1000, 0); err != nil || !slices.Contains(m.Accepts, wire.CheckedNonce) {
		t.Errorf("it accepts %s: %v", m.Accepts, err)
	}
}
