package bench

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/load"
)

// seconds returns a trial in each of whose seconds ten requests were sent, and so many were answered, and as many ended.
func seconds(answered ...int64) *Trial {
	chats := new(load.GroupResult)
	for _, n := range answered {
		chats.Timeline = append(chats.Timeline, &load.Second{Counts: load.Counts{Sent: 10, Answered: n}, Completed: n})
	}
	return &Trial{Result: new(load.Result), Ordinary: chats}
}

func TestASurgesFiguresCountOnlyItsOwnSeconds(t *testing.T) {
	s := &surge{
		Overload: &Overload{Bottleneck: Bottleneck{Name: "gateway"}, Duration: 4 * time.Second}, capacity: 40,
		heavy:  seconds(0, 0, 8, 8, 10),
		after:  seconds(0, 10, 9, 10, 10),
		modest: seconds(0, 0, 0, 0, 0, 10, 10, 5, 5, 0),
		other:  seconds(0, 0, 0, 0, 0, 10, 10, 7, 7, 0),
	}
	s.heavy.Ordinary.Cut, s.other.Ordinary.Cut = 2, 1
	wantFigures(t, s.figures(), "useful=0.50 modest=0.750 other=0.850 cut=3 normal_after_s=3")
	s.Name, s.after = "tap", seconds(10, 10, 9)
	wantFigures(t, s.figures(), "useful=0.33 normal_after_s=never")
	s.capacity = 5
	wantFigures(t, s.figures(), "carried=13 useful=0.65")
}

func TestOutsideEnginesAreNoPartOfTheServersCores(t *testing.T) {
	trial := &Trial{Plan: Plan{Duration: time.Second}, CPU: map[string]time.Duration{"gateway": time.Second, engineRole: time.Minute}}
	if got := trial.Cores(); got != 1 {
		t.Errorf("%v cores", got)
	}
}
