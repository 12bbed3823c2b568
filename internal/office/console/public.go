package console

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/tapseal/tapseal/audit"
)

// This file lets anyone complain, without the token. A complaint asks the replicas whether the answer
// for which a user holds a receipt was really recorded. The file also has the client for complaints,
// which the command line uses.

// ComplaintPath is where a user posts a complaint.
const ComplaintPath = apiPrefix + "/complaints"

// A complaint is the body that a user posts. It holds only the receipt's release, which is the part that
// the tap signed ([audit.Release]). The rest of a receipt includes a salt, with which the office could
// test guesses at the user's text, so a whole receipt is never accepted.
type complaint struct {
	Release []byte `json:"release"`
}

// A Ruling is the answer to a complaint. It says whether the release's record is in its lane. If the
// record is missing, a finding of concealment follows.
type Ruling struct {
	Status string `json:"status"` // "sealed", "committed", "expired" or "missing"
	Epoch  uint64 `json:"epoch,omitempty"`
}

// complain passes a user's complaint to the replicas. Anyone may call it, so it checks the signature
// and a rate limit first.
func (q *query) complain() (any, error) {
	var c complaint
	var release audit.Release
	decoder := json.NewDecoder(q.Body)
	decoder.DisallowUnknownFields()
	if decoder.Decode(&c) != nil || audit.Unmarshal(c.Release, &release) != nil {
		return nil, badRequest(`Send {"release": BASE64} and nothing else, as "tapseal receipt complain" does.`)
	}
	if release.Verify(q.accord) != nil {
		return nil, badRequest("No tap of this accord signed that release.")
	}
	if !q.console.public.Allow() {
		return nil, &refusal{http.StatusTooManyRequests, "Too many complaints at once. Try again shortly."}
	}
	status, err := q.console.ledger.Complain(q.Context(), release)
	return Ruling{status.State.String(), status.Epoch}, err
}

// Complain hands a release to the office whose console is at the given address.
func Complain(ctx context.Context, office string, release *audit.Release) (Ruling, error) {
	body, err := json.Marshal(complaint{audit.Marshal(release)})
	if err != nil {
		return Ruling{}, err
	}
	response, err := postJSON(ctx, strings.TrimSuffix(office, "/")+ComplaintPath, body)
	if err != nil {
		return Ruling{}, err
	}
	defer response.Body.Close()
	var answer struct {
		Ruling
		refusal
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	if response.StatusCode != http.StatusOK {
		return Ruling{}, fmt.Errorf("the office answered %s: %s", response.Status, answer.Message)
	}
	return answer.Ruling, err
}

func postJSON(ctx context.Context, url string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set("Content-Type", "application/json")
	return noRedirects.Do(r)
}

// noRedirects is a client that follows no redirects. Following one could turn a POST into a GET, whose
// success would not mean that the body was delivered.
var noRedirects = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
