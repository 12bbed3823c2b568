package recount

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// watched returns each replica's one watch, which began at start and has lasted that long.
func watched(start time.Time, length time.Duration) (o ledger.Observations) {
	for i := range 3 {
		o.Watches = append(o.Watches, &evidence.Watch{Epoch: 1, To: length, Length: length, Start: start, End: start.Add(length), Signed: wire.Signed{Signer: fmt.Sprint("replica-", i)}})
	}
	return o
}

func TestAReplicaCannotReplaceAnObservationWithAnOlderVersion(t *testing.T) {
	var o Observed
	start := time.Now()
	o.merge(watched(start, time.Second))
	earlier := o
	o.merge(watched(start, time.Minute))
	o.merge(watched(start, 2*time.Second))
	if len(o.Watches) != 3 || o.Watches[0].To != time.Minute || earlier.Watches[0].To != time.Second {
		t.Errorf("%+v, and before that %+v", o.Watches, earlier.Watches)
	}
}

func TestASkewedClockIsToldFromAnOutage(t *testing.T) {
	a, start := nodetest.New(t, nil).Accord, time.Unix(1e9, 0)
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		var o Observed
		read := func(elapsed, ledgerTime, watchedTo time.Duration) bool {
			o.At = start.Add(elapsed + skew)
			o.merge(watched(start, watchedTo))
			o.compareClocks(a, clockMark{ledgerTime, o.At})
			return o.upToDate(a)
		}
		for elapsed := time.Minute; elapsed <= time.Minute+3*time.Second; elapsed += time.Second {
			read(elapsed, elapsed, elapsed-time.Second)
		}
		if !o.upToDate(a) {
			t.Errorf("a skew of %v is taken for an outage", skew)
		}
		// The replicas stall. When they return, they first write the last second that they watched before.
		const stalled = time.Minute + 4*time.Second
		if read(5*time.Minute, stalled, stalled-time.Second) || read(5*time.Minute+time.Second, stalled+time.Second, stalled) {
			t.Errorf("with a skew of %v, an outage is taken for a skew of %v", skew, o.Skew)
		}
	}
}

func TestAClockThatIsAFewSecondsFastDoesNotShortenAPeriod(t *testing.T) {
	a, start := nodetest.New(t, nil).Accord, time.Unix(1e9, 0)
	for lag, want := range map[time.Duration]time.Duration{
		-3 * time.Second: 0, time.Second: 0, 4 * time.Second: 4 * time.Second,
		time.Minute: 0, // which has been measured, and is an outage
	} {
		o := Observed{At: start.Add(time.Hour + lag)}
		o.merge(watched(start, time.Hour))
		if got := o.UnmeasuredSkew(a); got != want {
			t.Errorf("with watches that seem %v old, a period begins %v earlier", lag, got)
		}
	}
}
