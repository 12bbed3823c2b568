package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// SmolLM2 takes over ten seconds for its nine known answers, on one core.
func TestAnOutsideEngineGetsTimeForItsKnownAnswersBeforeItsModelApplies(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	m := &wire.Amendment{Number: 1, Terms: a.Terms}
	m.Terms.Models = accord.WithModel(a.Models, wire.Model{Name: "real", Profile: wire.Profile{Engine: engine.VLLM, KnownAnswers: make([]wire.KnownAnswer, 9)}})
	m.From = accord.EpochAfter(a, 0, 12*time.Second)
	if err := review(a, m, new(quorum.Status)); err == nil || !strings.Contains(err.Error(), "at the earliest") {
		t.Errorf("with 12 s of notice: %v", err)
	}
	m.From = accord.EpochAfter(a, 0, 30*time.Second)
	if err := review(a, m, new(quorum.Status)); err != nil {
		t.Errorf("with 30 s of notice: %v", err)
	}
}

// A mistyped epoch would hold up every later amendment.
func TestAnAmendmentCannotBePutOffForAges(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	days := uint64(24 * time.Hour / a.Policy.Epoch.Duration)
	for from, refused := range map[uint64]bool{30 * days: false, 100 * days: true, 1 << 63: true} {
		if err := review(a, &wire.Amendment{Number: 1, From: from, Terms: a.Terms}, new(quorum.Status)); (err != nil) != refused {
			t.Errorf("from epoch %d, got %v", from, err)
		}
	}
}
