package console

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestAFloodFromManyAddressesLeavesRoomForAModestCaller(t *testing.T) {
	l, now := newPublicLimits(), time.Now()
	l.now = func() time.Time { return now }
	user := &http.Request{RemoteAddr: "192.0.2.1:9"}
	for name, allow := range map[string]func(*http.Request) bool{
		"complaint": l.allowComplaint,
		"proof":     func(r *http.Request) bool { return l.allow(r, proofCost+2) },
	} {
		for tick := range 600 {
			now = now.Add(100 * time.Millisecond)
			for i := range 200 {
				if r := (&http.Request{RemoteAddr: fmt.Sprintf("10.0.0.%d:9", i)}); l.slot(r.RemoteAddr) != l.slot(user.RemoteAddr) {
					allow(r)
				}
			}
			if tick%100 == 99 && !allow(user) {
				t.Errorf("after %d s of the flood, a %s is refused", tick/10, name)
			}
		}
	}
}
