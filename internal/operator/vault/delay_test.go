package vault

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheDelayIsAnUpperQuartileThatFadesWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d delay
		for range 1000 {
			for _, waited := range []uint32{0, 0, 0, 2000, 2000, 2000, 5000, 5000, 60_000_000} {
				d.observe(waited)
			}
		}
		told := d.after(0)
		if told < 4900 || told > 5100 {
			t.Fatalf("the estimate is %d", told)
		}
		d.observe(9000)
		if again := d.after(told); again != told {
			t.Errorf("a change from %d to %d would be sent to every gateway", told, again)
		}
		time.Sleep(3 * delayHalfLife)
		if faded := d.after(told); faded != leastDelay {
			t.Errorf("a vault that all gateways have left still says %d", faded)
		}
	})
}
