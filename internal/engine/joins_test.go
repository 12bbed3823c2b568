package engine

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

func TestUnderEveryDialectAJoinedEventIsNeitherServedNorReplayed(t *testing.T) {
	for name := range dialects {
		joining := respond(200, hello+event(`"content":" there"`, 2, 3)+ending("stop", 3))
		s, m := scripted(t, Options{}, joining), declared(name)
		if got := serve(t, m, exchange(true), nil, s); string(got.Text) != "Hello" || got.Finish.Complete() || !s.JoinsTokens() {
			t.Errorf("%s: got %q and %v", name, got.Text, got.Finish)
		}
		want := inference.ErrWrongAnswer
		if dialects[name].owner == "sglang" {
			want = errBehind
		}
		if err := replayError(t, scripted(t, Options{}, joining), m, exchange(true)); !errors.Is(err, want) {
			t.Errorf("%s: a replay gives %v", name, err)
		}
	}
}

// With a parser of calls, SGLang reports a step's tokens after its text.
func TestWhatSGLangServedBeforeAJoinReplays(t *testing.T) {
	step := func(text string, ids ...int) string { return event(`"content":"`+text+`"`) + event(``, ids...) }
	busy := scripted(t, Options{}, respond(200, step("a", 1)+step("bcd", 2, 3, 4)+ending("stop", 4)))
	idle := scripted(t, Options{}, respond(200, step("a", 1)+step("b", 2)+step("c", 3)+step("d", 4)+ending("stop", 4)))
	for _, name := range []string{SGLang, fourthSGLang} {
		busy.joinsTokens.Store(false)
		m, x := declared(name), exchange(true)
		served := serve(t, m, x, nil, busy)
		job := inference.Job{Exchange: *x, Profile: served.Profile, Metadata: served.Metadata, Finish: served.Finish, Extents: []link.Extent{served.Extent()}}
		hashes, _, err := job.Run(t.Context(), new(wire.Accord), idle.Replayer(m))
		if string(served.Text) != "a" || err != nil || hashes[0] != link.HashPrefixes(new(wire.Accord), x, served, job.Extents)[0] {
			t.Errorf("%s: %q would be a mismatch: %v", name, served.Text, err)
		}
	}
}

// The server's model is so slow that its HTTP process falls behind only while it parses a large body.
func TestAJoinIsProvokedInAServerThatLoadAloneWouldNotShow(t *testing.T) {
	for _, joins := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var heldUp atomic.Bool
			s := inMemory(t, func(w http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); r.Method == http.MethodGet {
					reporting(w, r)
					return
				} else if len(body) > slowBodyLists {
					heldUp.Store(true)
					w.WriteHeader(http.StatusBadRequest)
					return
				}
				for range 5 {
					if heldUp.Swap(false) && joins {
						io.WriteString(w, event(`"content":"ab"`, 1, 2))
					} else {
						io.WriteString(w, hello)
					}
					w.(http.Flusher).Flush()
					sleep.For(r.Context(), time.Second)
				}
				io.WriteString(w, ending("stop", 10))
			})
			if err := replayError(t, s, declared(SGLang), exchange(true)); err != nil {
				t.Fatal(err)
			}
			s.ProvokeJoin(t.Context(), declared(SGLang))
			if s.JoinsTokens() != joins {
				t.Errorf("want %v", joins)
			}
		})
	}
}
