package link

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// Messages to a gateway are spaced, but slices are not. A link must not make up for that afterwards.
func TestAChatDoesNotWaitForTheSlicesThatWentBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		first, _ := r.ask(true)
		defer first.hangUp()
		for range 8 {
			go func() {
				body := fmt.Sprintf(chatOf, false, strings.Repeat("a", 30*link.SliceSize))
				if resp, err := r.http.Post(r.url, "", strings.NewReader(body)); err == nil {
					resp.Body.Close()
				}
			}()
		}
		var large []exchange
		for range 8 {
			large = append(large, <-r.started)
		}
		began := time.Now()
		chat, _ := r.ask(true)
		defer chat.hangUp()
		if took := time.Since(began); took > 10*time.Millisecond {
			t.Errorf("a chat took %v to reach the gateway", took)
		}
		for _, x := range large {
			x.answer("ab", wire.Stop)
		}
	})
}
