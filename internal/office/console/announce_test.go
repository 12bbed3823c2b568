package console

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestTheWebhookPostsAChangeFromUnconfirmedToOverBudget(t *testing.T) {
	w := newWorld(20)
	w.withAccelerators()
	w.alarm = errors.New("which leaves every claim unconfirmed")
	hook, err := newWebhook(w.console(t, Options{Webhook: "http://receiver"}))
	if err != nil {
		t.Fatal(err)
	}
	err = hook.noticeChange()
	w.train(10)
	if err := errors.Join(err, hook.noticeChange()); err != nil || len(hook.changes.waiting) != 2 {
		t.Errorf("%d standings are to be posted: %v", len(hook.changes.waiting), err)
	}
}

func TestTheKeptBundleIsFetchedAgainForAVerdictThatCameAfterTheLastVote(t *testing.T) {
	voted := evidence.Summary{ByRequest: evidence.Verdicts{Challenges: 1}}
	certified := evidence.Summary{ByRequest: evidence.Verdicts{Challenges: 1, Match: 1}}
	if countFacts(&voted) >= countFacts(&certified) {
		t.Error("the verdict is no news")
	}
}
