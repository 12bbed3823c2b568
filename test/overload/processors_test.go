package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests need real processes, since work takes no time on the fake clock.

func within(limit, took time.Duration) error {
	if took > limit {
		return fmt.Errorf("answers took %v", took)
	}
	return nil
}

func TestATapThatIsShortOfProcessorTimeRefusesAtOnce(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--https", "--node-flag=tap=--threads=1")
	r := c.Load("--rate=20000", "--duration=2s").Group(load.Ordinary)
	if r.Answered == 0 {
		t.Fatal("nothing was answered")
	}
	knownbug.MayShow(t, within(time.Second/4, r.Total.At(99)), "answers took")
}

func TestAVeryLargeUnstreamedChatDelaysNoOther(t *testing.T) {
	longtest.Only(t)
	const large = `{"model":"small","messages":[{"role":"user","content":"hi"}],"max_tokens":4000,"min_tokens":4000,` +
		`"logprobs":true,"top_logprobs":20}`
	link := harness.Start(t, "--epoch=1h").Links[0]
	harness.WaitAnswer(t, link, large)
	slowest := make([]time.Duration, 7)
	for i := range slowest {
		done := make(chan harness.Answer, 1)
		go func() { done <- harness.Post(link, large) }()
		for len(done) == 0 {
			began := time.Now()
			harness.WaitAnswer(t, link, harness.Request("hello", 2, true))
			slowest[i] = max(slowest[i], time.Since(began))
		}
		if a := <-done; !a.Whole() {
			t.Fatalf("the large chat got the status %d", a.Status)
		}
	}
	slices.Sort(slowest)
	t.Log("the slowest beside each took", slowest)
	if err := within(25*time.Millisecond, slowest[len(slowest)/2]); err != nil {
		t.Error(err)
	}
}
