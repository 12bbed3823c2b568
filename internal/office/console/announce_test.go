package console

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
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

func TestTheOfficeSignsEachPost(t *testing.T) {
	var body, signature []byte
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ = io.ReadAll(r.Body)
		signature, _ = hex.DecodeString(r.Header.Get(SignatureHeader))
	}))
	c := newWorld(1).console(t, Options{Webhook: receiver.URL})
	hook, err := newWebhook(c)
	if err == nil {
		_, err = hook.post(t.Context(), "news")
	}
	receiver.Close()
	key := c.self.Node().Key
	if err != nil || !ed25519.Verify(key[:], append(c.self.Accord().Domain("webhook"), body...), signature) {
		t.Errorf("%q has the signature %x: %v", body, signature, err)
	}
}
