package api_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func withPrompt(letter string, size int) string {
	return strings.Replace(streamed, "hi", strings.Repeat(letter, size), 1)
}

// open begins a call, and returns it once the server has let go of its body.
func (s *stage) open(body string, headers ...string) *api.Call {
	response := s.post(body, headers...)
	select {
	case call := <-s.calls:
		openaitest.To(call).KeepAlive()
		await(s.T, response)
		return call
	case r := <-response:
		s.Fatalf("a request of %d bytes got %s", len(body), r.Status)
		return nil
	}
}

func TestOpenCallsLeaveTheirRoomToUploadsAndKeepTheirOwnText(t *testing.T) {
	overEachProtocol(t, api.Options{MaxBytes: 300_000}, func(s *stage) {
		calls := map[string]*api.Call{}
		for _, letter := range []string{"X", "Y", "Z"} {
			calls[letter] = s.open(withPrompt(letter, 270_000))
		}
		for letter, call := range calls {
			if n := strings.Count(string(call.Request.Prompt), letter); n != 270_000 {
				s.Errorf("a prompt has %d of its letters", n)
			}
		}
		s.wantError(await(s.T, s.post(withPrompt("x", 400_000))), 429, "overloaded")
	})
}

func TestHugeCallsLeaveRoomForAgentsAndThoseForChats(t *testing.T) {
	overEachProtocol(t, api.Options{MaxOpenBytes: 4 << 20}, func(s *stage) {
		for _, size := range []int{2 << 20, 1_000_000} {
			for i := range (2 << 20) / size {
				s.open(withPrompt("x", size), "Authorization", fmt.Sprint(size, i))
			}
			s.wantError(await(s.T, s.post(withPrompt("x", size), "Authorization", "another")), 429, "overloaded")
		}
		s.open(streamed)
	})
}

func TestAnAgentsCallIsParsedWhileHugeOnesHaveEveryPlace(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	entered, proceed := make(chan struct{}), make(chan struct{})
	s := &stage{T: t, address: openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		if len(c.Request.Prompt) > link.HugePrompt {
			close(entered)
			<-proceed
		}
		return nil, openai.ErrUnavailable
	}, api.Options{})}
	defer close(proceed)
	huge, agents := withPrompt("x", 2<<20), withPrompt("x", 400_000)
	s.dial(head(len(huge)) + huge)
	await(t, entered)
	_, in := s.dial(head(len(agents)) + agents)
	s.wantError(s.read(in), 503, "unavailable")
}

// A tool's input becomes a string, in which each backslash is doubled.
func TestAPromptThatOutgrowsItsBodyNeedsRoomForItself(t *testing.T) {
	body := `{"model":"nano","max_tokens":9,"messages":[{"role":"user","content":"hi"},{"role":"assistant","content":` +
		`[{"type":"tool_use","id":"a","name":"f","input":{"x":"` + strings.Repeat(`\\`, 15<<10) + `"}}]},` +
		`{"role":"user","content":[{"type":"tool_result","tool_use_id":"a","content":"ok"}]}]}`
	overEachProtocol(t, api.Options{MaxOpenBytes: 40 << 10}, func(s *stage) {
		statuses := make(chan int, 2)
		admitted := func() *api.Call {
			go func() {
				r, err := s.client.Post(s.url+openai.MessagesPath, "application/json", strings.NewReader(body))
				if err == nil {
					r.Body.Close()
					statuses <- r.StatusCode
				}
			}()
			select {
			case call := <-s.calls:
				return call
			case status := <-statuses:
				if status != 429 {
					s.Fatalf("it was refused with %d", status)
				}
				return nil
			}
		}
		for range 2 { // The second time shows that the room was given back.
			first := admitted()
			for try := 0; first == nil && try < 100; try++ {
				time.Sleep(100 * time.Millisecond)
				first = admitted()
			}
			if first == nil || admitted() != nil {
				s.Fatal("there should be room for just one")
			}
			openaitest.To(first).Fail(nil)
			await(s.T, statuses)
		}
	})
}
