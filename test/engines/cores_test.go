package engines

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/lab/cores"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The test asks only what holds on a busy machine too. docs/compute.md has the figures of quiet ones.
func TestOnARealCoreTheBoundCoversRealTraining(t *testing.T) {
	longtest.Only(t)
	engine := fmt.Sprintf("%s %s $PORT 4", filepath.Join(filepath.Dir(enginetest.Weights()), "serve.sh"), enginetest.Dir(t))
	self, _ := procfs.Self()
	status, err := self.NewStatus()
	if err != nil || !idle.Fast() || len(status.CpusAllowedList) < 2 {
		t.Skip("this test needs Linux, AVX-512 VNNI and two cores")
	}
	out := harness.Must(t, "drill-cores", "--json", "--engine", engine, fmt.Sprint("--cores=", status.CpusAllowedList[0]),
		"--training=0.3", "--busy=0.2", "--epochs=2", "--epoch=10s", "--samples=30", "--latency=0")
	epochs := harness.Lines[cores.Result](t, out)[0].Epochs
	for _, e := range epochs {
		if !e.Covered() || e.Trained < 0.1 || e.Served == 0 || e.Unproved == 1 {
			t.Errorf("want some training, serving and idle work, and bounds that cover the first two; got %+v", e)
		}
	}
	if len(epochs) != 2 {
		t.Errorf("got %d epochs", len(epochs))
	}
}
