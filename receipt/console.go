package receipt

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A State says whether the record that a receipt promises exists.
type State string

const (
	Committed State = "committed" // a majority of replicas has the record, but its epoch is not published yet
	Sealed    State = "sealed"    // the record is in a published epoch
	Expired   State = "expired"   // the receipt window has passed, and the record can no longer be looked up
	Missing   State = "missing"   // the tap signed the receipt, but it is not on record
	Awaited   State = "awaited"   // the replicas have restarted without the record, and its tap may yet send it again
)

// A Status is the office's answer about one release.
type Status struct {
	State State  `json:"status"`
	Epoch uint64 `json:"epoch,omitempty"` // set if it is Sealed
	Proof []byte `json:"proof,omitempty"` // an encoded evidence.Inclusion, if it is Sealed and one was asked for
}

func (s Status) unknown() bool {
	return !slices.Contains([]State{Committed, Sealed, Expired, Missing, Awaited}, s.State)
}

var errStatuses = errors.New("the office did not answer with a status for each receipt")

// A Console is a client of the public part of the office's console, which docs/inspect/api.md describes. It waits and retries
// when the office limits its rate. It is safe for concurrent use.
type Console struct {
	url    string
	client http.Client
	// moved, if it is set, returns the client for the console's latest address, or nil. It is asked after a call fails.
	moved func(context.Context) *Console
}

// NewConsole returns a client of the console at an address such as https://office.example. client may be nil.
func NewConsole(address string, client *http.Client) (*Console, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the console's address must start with https:// or http://, as in https://office.example, and %q does not", address)
	}
	c := &Console{url: strings.TrimSuffix(address, "/") + "/api/v1", client: *cmp.Or(client, &http.Client{Timeout: time.Minute})}
	// A redirect could lead to plain HTTP, or turn a POST into a GET whose success would mean nothing.
	c.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return c, nil
}

// accord returns the encoded accord, and what the office says of it. Nothing is verified.
func (c *Console) accord(ctx context.Context) (answer servedAccord, _ error) {
	err := c.call(ctx, http.MethodGet, "/accord", nil, &answer)
	return answer, err
}

// AccordID returns the identity of the accord or the roster that the console serves. That is only its word: see
// [Config.AccordID].
func (c *Console) AccordID(ctx context.Context) (wire.Hash, error) {
	served, err := c.accord(ctx)
	if err != nil {
		return wire.Hash{}, err
	}
	if len(served.Roster) > 0 {
		roster, err := evidence.Roster{}.MergeEncoded(served.Roster)
		if err != nil {
			return wire.Hash{}, fmt.Errorf("the roster: %w", err)
		}
		return roster.ID(), nil
	}
	a, err := evidence.ParseAccord(served.Accord)
	if err != nil {
		return wire.Hash{}, fmt.Errorf("the accord: %w", err)
	}
	return a.ID(), nil
}

type servedAccord struct {
	Accord      []byte
	Predecessor wire.Hash   // the accord that it succeeded, if there is one
	Earlier     []wire.Hash // those before that
	Stale       bool        // the office cannot tell whether there are more amendments
	Retired     []string    // the taps whose retirement has begun

	// A register gives these instead.
	Roster  []byte
	Accords [][]byte // of its sites
}

// LookUp returns the status of each release, in order. These are the office's word: [Verifier.ProveReleases] gets proofs.
func (c *Console) LookUp(ctx context.Context, releases []wire.Release) ([]Status, error) {
	statuses, err := c.lookUp(ctx, releases, false)
	for i := range statuses {
		statuses[i].Proof = nil // none was asked for, and none has been verified
	}
	return statuses, err
}

func (c *Console) lookUp(ctx context.Context, releases []wire.Release, prove bool) (statuses []Status, _ error) {
	path, most := "/receipts?partial", 256 // that the office takes at once
	if prove {
		most = 16
	}
	for batch := range slices.Chunk(releases, most) {
		var encoded [][]byte
		for i := range batch {
			encoded = append(encoded, wire.Marshal(&batch[i]))
		}
		var answer struct{ Receipts []Status }
		if err := c.call(ctx, http.MethodPost, path, map[string]any{"releases": encoded, "prove": prove}, &answer); err != nil {
			return nil, err
		}
		if len(answer.Receipts) != len(batch) || slices.ContainsFunc(answer.Receipts, Status.unknown) {
			return nil, errStatuses
		}
		statuses = append(statuses, answer.Receipts...)
	}
	return statuses, nil
}

// Complain looks up one release. If it is [Missing], the office also records a finding: of concealment,
// unless the record may have been lost.
func (c *Console) Complain(ctx context.Context, release *wire.Release) (s Status, err error) {
	err = c.call(ctx, http.MethodPost, "/complaints", map[string][]byte{"release": wire.Marshal(release)}, &s)
	if err == nil && s.unknown() {
		err = errStatuses
	}
	return s, err
}

const (
	maxAnswer  = 64 << 20 // bytes from the console; far more than an accord with thousands of amendments
	maxRetries = 30
)

// call sends the request as JSON, unless it is nil, and decodes the answer.
func (c *Console) call(ctx context.Context, method, path string, request, answer any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	for retries := 0; ; retries++ {
		status, err := c.callOnce(ctx, method, path, body, answer)
		if err != nil && status != http.StatusTooManyRequests && c.moved != nil {
			if now := c.moved(ctx); now != nil && now.url != c.url {
				return now.call(ctx, method, path, request, answer)
			}
		}
		if status != http.StatusTooManyRequests || retries == maxRetries || !sleep.For(ctx, sleep.AfterFailure) {
			return err
		}
	}
}

func (c *Console) callOnce(ctx context.Context, method, path string, body []byte, answer any) (status int, _ error) {
	r, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	r.Header.Set("Content-Type", "application/json")
	response, err := c.client.Do(r)
	if err != nil {
		return 0, fmt.Errorf("cannot reach the office's console: %w", err)
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxAnswer))
	if response.StatusCode == http.StatusOK && decoder.Decode(answer) == nil {
		return response.StatusCode, nil
	}
	var refusal struct{ Error string }
	if decoder.Decode(&refusal) != nil || refusal.Error == "" {
		refusal.Error = "Is that the address of the office's console?"
	}
	return response.StatusCode, fmt.Errorf("%s answered %s: %s", r.URL.Redacted(), response.Status, refusal.Error)
}
