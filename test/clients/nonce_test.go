package clients

import (
	"io"
	"net/http"
	"sync"
	"testing"
)

func TestAnOldAnswerDoesNotPassForANewOne(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	withEachChecker(t, func(t *testing.T, run checker) {
		var first sync.Once
		var cached recording
		cache := serve(t, func(w http.ResponseWriter, r *http.Request) {
			body := string(must(io.ReadAll(r.Body)))
			first.Do(func() { cached = record(job{URL: s.url + r.URL.Path, Body: body}) })
			cached.ServeHTTP(w, r)
		})
		j := job{URL: cache + paths["chat"], Body: `{"model":"nano","seed":0,"messages":[{"role":"user","content":"Hi"}]}`}
		if got := run(t, s.config, j, j); got[0].Failure != "" || got[1].Failure != "invalid" {
			t.Errorf("the answer and its copy gave %+v", got)
		}
	})
}
