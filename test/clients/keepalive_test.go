package clients

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/openai"
)

func TestEveryPackageTakesKeepAlivesAndARefusalAfterThem(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	for api := range paths {
		j := ask(s.url, api, true, 0, "")
		genuine := record(j)
		waited := recording{contentType: genuine.contentType, leases: genuine.leases}.then(openai.KeepAlive, openai.KeepAlive)
		smuggled := `data: {"error":{"code":"x"},"choices":[{"delta":{"content":"second"}}]}` + "\n\n"
		var jobs []job
		for _, r := range []recording{
			waited.then(genuine.blocks...), waited.then(errorAfter(j, genuine)), waited,
			waited.then(smuggled).then(genuine.withoutReceipts().blocks...),
		} {
			jobs = append(jobs, ask(serve(t, r.ServeHTTP), api, true, 0, ""))
		}
		withEachChecker(t, func(t *testing.T, run checker) {
			got := run(t, s.config, jobs...)
			if o := got[0]; o.Failure != "" || o.Exchange == nil || !strings.Contains(o.Read, "second") {
				t.Errorf("an answer gave %+v", o)
			}
			if o := got[1]; o.Failure != "" || o.Exchange != nil || !strings.Contains(o.Read, openai.ErrUnavailable.Message) {
				t.Errorf("a refusal gave %+v", o)
			}
			if got[2].Failure != "missing" || strings.Contains(got[3].Read, "second") || got[3].Exchange != nil {
				t.Errorf("keep-alives alone, and text beside a refusal, gave %+v", got[2:])
			}
		})
		saved := checkInGo(t, s.config, j)[0].Exchange
		saved.Response = append([]byte(openai.KeepAlive+openai.KeepAliveEvent+openai.KeepAlive), saved.Response...)
		withEachProver(t, func(t *testing.T, run checker) {
			if o := run(t, s.config, job{Exchange: saved})[0]; o.Failure != "" {
				t.Errorf("a response that was saved with its keep-alive gave %+v", o)
			}
		})
	}
}
