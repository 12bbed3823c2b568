package clients

import (
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// Whoever has a tap's key could otherwise sign receipts that the replicas must take for those of a lost lane.
func TestANewAnswerPassesOnlyIfTwoReplicasVouchForItsLane(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	cases := []struct {
		name, want string
		change     func(position int, r *wire.Receipt)
	}{
		{"as a tap sends them", "", func(i int, r *wire.Receipt) { r.Vouchers = r.Vouchers[:2*((i+1)%2)] }},
		{"in none", "invalid", func(_ int, r *wire.Receipt) { r.Vouchers = nil }},
		{"not in the last", "invalid", func(i int, r *wire.Receipt) { r.Vouchers = r.Vouchers[:2*(1-i/2)] }},
		{"one replica twice", "invalid", func(_ int, r *wire.Receipt) { r.Vouchers[1] = r.Vouchers[0] }},
		{"another tag", "invalid", func(_ int, r *wire.Receipt) { r.Release.Tag[1]++ }},
		{"another lane", "invalid", func(_ int, r *wire.Receipt) { r.Release.Lane.Number++ }},
		{"no tag", "invalid", func(_ int, r *wire.Receipt) { r.Release.Tag = wire.LaneTag{} }},
	}
	// The seed chooses the case. With max_tokens=1 the stream stalls after its second release.
	url := "http://" + openaitest.Serve(t, func(call *api.Call) (func(wire.FinishReason), error) {
		tap := openaitest.Bind(s.Cluster, "tap-0", call)
		pieces := []link.Piece{piece("a", wire.Open), piece("b", wire.Open), piece("c", wire.Stop)}
		if call.Request.MaxTokens == 1 {
			pieces = pieces[:2]
		}
		for i, p := range pieces {
			if !call.Request.Stream && !p.Finish.Complete() {
				continue
			}
			part, r := tap.Encode(&p)
			cases[*call.Request.Seed].change(i, r)
			s.Sign(&r.Release, "tap-0")
			openaitest.To(call).Send(part, &p, r.Append(nil), nil)
		}
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	withEachChecker(t, func(t *testing.T, run checker) {
		var jobs []job
		var seeds []int
		for seed, c := range cases {
			jobs = append(jobs, ask(url, "chat", true, seed, ""), ask(url, "chat", false, seed, ""))
			seeds = append(seeds, seed, seed)
			if c.name != "not in the last" {
				stalled := ask(url, "chat", true, seed, `,"max_tokens":1`)
				stalled.Until = `"content":"b"`
				jobs, seeds = append(jobs, stalled), append(seeds, seed)
			}
		}
		for i, o := range run(t, s.config, jobs...) {
			if c := cases[seeds[i]]; o.Failure != c.want {
				t.Errorf("%s: %s gave %+v", c.name, jobs[i].Body, o)
			}
		}
	})
}
