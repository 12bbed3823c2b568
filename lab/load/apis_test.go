package load

import "testing"

func TestOtherAPIsCountOnlyWholeAnswersWithTheirReceipts(t *testing.T) {
	loads := map[string]Config{
		"honest":       serve(t, honest),
		"no receipt":   serve(t, func(r *release) { r.receipt = noReceipt }),
		"too long":     serve(t, func(r *release) { r.Usage.Completion *= 2 }),
		"changed text": rewriting(t, serve(t, honest), "é", "è"),
	}
	for name, c := range loads {
		for _, c.API = range []string{"messages", "responses"} {
			r := run(t, c)
			if n := r.Counts(); name == "honest" && n.Answered != n.Sent || name != "honest" && n.Wrong != n.Sent {
				t.Errorf("%s, through %s: %+v, %v", name, c.API, n, r.Group(Ordinary).Reasons)
			}
		}
	}
}
