package bench

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/cluster/clustertest"
)

func TestASearchEndsJustBelowTheHighestRate(t *testing.T) {
	for _, highest := range []float64{90, 9_999, 10_000, 43_210} {
		got, err := search(10_000, func(rate float64) (bool, error) { return rate <= highest, nil })
		if err != nil || got > highest || got*resolution < highest {
			t.Errorf("found %g for %g: %v", got, highest, err)
		}
	}
	if _, err := search(10_000, func(float64) (bool, error) { return false, nil }); !errors.Is(err, ErrUnsound) {
		t.Errorf("with nothing sustained: %v", err)
	}
}

func TestOnlyAnHonestClusterGetsAFigure(t *testing.T) {
	t.Parallel()
	for _, cheats := range [][]string{nil, {"--cheat=other-model"}} {
		var report strings.Builder
		flags := append([]string{"--taps=1", "--epoch=2s", "--samples=10", "--deadline=1m"}, cheats...)
		b, err := New(t.Context(), Setup{Binary: clustertest.Binary(t), Flags: flags}, 0, time.Second, &report)
		if err != nil {
			t.Fatal(err)
		}
		err = b.Report(t.Context(), 20)
		b.Close()
		honest := cheats == nil
		if errors.Is(err, ErrUnsound) == honest || strings.HasSuffix(report.String(), "of CPU per audited request\n") != honest {
			t.Errorf("with %v: %v\n%s", cheats, err, &report)
		}
	}
}

func TestAnInterruptedTrialMeasuresStreamsThatAreStillOpen(t *testing.T) {
	t.Parallel()
	c, err := Setup{Binary: clustertest.Binary(t)}.Start(t.Context(), "--taps=1", "--bare", "--pace=2")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	trial, err := c.Run(t.Context(), Plan{Rate: 20, Duration: 4 * time.Second, Pace: 2, Interrupt: true})
	if err != nil {
		t.Fatal(err)
	}
	if trial.Answered() != 1 || trial.P99().Gap < 400*time.Millisecond {
		t.Error(trial)
	}
}
