package console

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// A webhook notifies the URL in [Options.Webhook]. It posts each finding at least once, oldest first, and again whenever its
// length has doubled. It also posts each change of the standing, which is the office's overall judgement. For each finding that the receiver
// accepts, it appends [Finding.version] to a file.
// Losing part of that file only causes posts to be repeated, so the file is never fsynced.
type webhook struct {
	*console
	client    *http.Client
	path      string
	delivered map[string]bool // the lines of the file
	waiting   atomic.Int64
	changes   changeQueue // see announce.go
	started   time.Time

	accepted, refused int            // posts, since it started
	refusals          map[string]int // the number of its last refusal, for a finding's version or a change's post

	unread      uint64    // how many epochs the snapshot lacked when deliver last looked
	unreadSince time.Time // when that number last changed
}

// stuckAfter is how long findings wait for an office that gets no further with the earlier epochs.
const stuckAfter = time.Minute

// orderlyRetries is how often, in one round, findings wait while an earlier one is posted again.
const orderlyRetries = 3

// errLimited ends a round, so that the receiver's next turn goes to what is most urgent.
var errLimited = errors.New("status 429")

func newWebhook(c *console) (*webhook, error) {
	if u, err := url.Parse(c.Webhook); err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the webhook must be an http or https URL")
	}
	h := &webhook{console: c, path: filepath.Join(c.self.Dir, "delivered.v1"), delivered: map[string]bool{}, refusals: map[string]int{}, started: time.Now()}
	h.client = newWebhookClient(c.self.Machine)
	data, err := os.ReadFile(h.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(data)) {
		h.delivered[line] = true // with its newline, so that a torn line matches nothing
	}
	c.self.Gauge("console_webhook_waiting", "Findings and changes of the standing that the webhook has not taken yet.", func() float64 {
		return float64(h.waiting.Load()) + float64(h.changes.len())
	})
	h.loadChanges()
	return h, os.MkdirAll(c.self.Dir, 0o700)
}

// run posts what is new every second, until ctx ends. It backs off exponentially while posts fail and none is accepted.
// The standing goes first, so that a backlog of findings cannot use up a receiver's rate limit.
func (h *webhook) run(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; sleep.For(ctx, sleep.Backoff(refresh, sleep.LongestBackoff, failures)) {
		before := h.accepted
		var err error
		for _, step := range []func(context.Context) error{h.announce, h.deliver, h.announceRefused} {
			if !errors.Is(err, errLimited) {
				err = errors.Join(err, step(ctx))
			}
		}
		if err != nil && ctx.Err() == nil {
			h.self.Log.Warn("the webhook failed; it will be called again", "error", err)
		}
		failures++
		if err == nil || h.accepted > before {
			failures = 0
		}
	}
}

// deliver posts the findings that have not been accepted yet. If the receiver refuses a finding, deliver
// goes on to the next, and from then on posts that one last, so that it cannot block the rest. To keep findings in
// order, it first retries a few times if the receiver is failing, and it stops if that is busy.
func (h *webhook) deliver(ctx context.Context) (failure error) {
	s := h.snapshot.Load()
	waiting := slices.DeleteFunc(slices.Clone(s.findings), func(f *Finding) bool { return h.delivered[f.version()] })
	h.waiting.Store(int64(len(waiting)))
	if h.awaitsEarlier(s) {
		return nil
	}
	before, retries := h.accepted, orderlyRetries
	waiting = inOrder(waiting)
	slices.SortStableFunc(waiting, func(a, b *Finding) int { return h.refusals[a.version()] - h.refusals[b.version()] })
	for _, f := range waiting {
		status, err := h.postFinding(ctx, f)
		for waits := orderlyRetries; err == nil; status, err = h.postFinding(ctx, f) {
			if status == http.StatusTooManyRequests && h.accepted == before && waits > 0 { // Posts that it refuses may have used up its limit.
				waits--
			} else if (status/100 == 5 || status == http.StatusRequestTimeout) && retries > 0 {
				retries--
			} else {
				break
			}
			sleep.For(ctx, refresh)
		}
		if err != nil {
			return err
		}
		if status/100 != 2 {
			failure = fmt.Errorf("status %d for %s", status, f.ID)
			if status == http.StatusTooManyRequests && h.refusals[f.version()] == 0 {
				return fmt.Errorf("%w for %s", errLimited, f.ID)
			} else if status == http.StatusTooManyRequests {
				return failure
			}
			h.noteRefusal(f.version(), status)
			continue
		}
		delete(h.refusals, f.version())
		h.waiting.Add(-1)
		if err := h.remember(f.version()); err != nil {
			failure = err
		}
	}
	return failure
}

// noteRefusal notes a post's failure, if its status says that the fault is in the post, and not in the receiver.
func (h *webhook) noteRefusal(post string, status int) {
	if status/100 == 4 && status != http.StatusRequestTimeout {
		h.refused++
		h.refusals[post] = h.refused
	}
}

// inOrder returns a list of findings oldest first, but with each gap before the finding that settles it. Both are dated by the
// gap's start, which replicas measure a little differently.
func inOrder(newestFirst []*Finding) (ordered []*Finding) {
	gaps := map[string]*Finding{} // by the finding that settles each
	for _, f := range newestFirst {
		if f.SettledBy != "" && f.Kind != "budget" {
			gaps[f.SettledBy] = f
		}
	}
	placed := map[*Finding]bool{nil: true}
	for _, f := range slices.Backward(newestFirst) {
		for _, next := range []*Finding{gaps[f.ID], f} {
			if !placed[next] {
				ordered, placed[next] = append(ordered, next), true
			}
		}
	}
	return ordered
}

// awaitsEarlier reports whether the office is still working back to the first epoch, and so may yet meet older findings.
// It gives up if that has stopped, since the lost evidence of one old epoch must not silence the webhook.
func (h *webhook) awaitsEarlier(s *snapshot) bool {
	if s.Range.Skip != h.unread {
		h.unread, h.unreadSince = s.Range.Skip, time.Now()
	}
	return h.unread > 0 && time.Since(h.unreadSince) < stuckAfter
}

// version returns a line that names the finding, and changes when its length passes a power of two of seconds. Replicas measure
// a little differently, so a post for every change would mostly be noise. It also changes when it gets its date.
func (f *Finding) version() string {
	if f.Undated() {
		return f.ID + " undated\n"
	}
	if f.recorded == nil || f.recorded.Length < time.Second {
		return f.ID + "\n"
	}
	return fmt.Sprintln(f.ID, bits.Len64(uint64(f.recorded.Length/time.Second)))
}

func (h *webhook) url(path string) string {
	return strings.TrimSuffix(h.self.Node().Public, "/") + path
}

func (h *webhook) postFinding(ctx context.Context, f *Finding) (status int, err error) {
	page := h.url("/findings/" + f.ID)
	id := f.ID
	if a := h.self.Accord(); a.Loss() != nil { // A successor counts its epochs and lanes from 1 again.
		id += "?accord=" + a.ID().String()[:16]
	}
	detail := f.Detail
	if f.SettledBy != "" { // The receiver may have had that one first, if it refused this one or the replicas agreed on it later.
		detail = fmt.Sprintf("This has since been settled by %s.", f.SettledBy)
	}
	return h.post(ctx, struct {
		*Finding
		ID   string `json:"id"`
		URL  string `json:"url"`
		Text string `json:"text"`
	}{f, id, page, fmt.Sprintf("%s: %s. %s %s", labels[string(f.Severity)].Text, f.Title, detail, page)})
}

func (h *webhook) post(ctx context.Context, value any) (status int, err error) {
	body, err := json.Marshal(value)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	response, err := h.postJSON(ctx, body)
	if err != nil {
		return 0, h.withoutURL(err)
	}
	response.Body.Close()
	if response.StatusCode/100 == 2 {
		h.accepted++
	}
	return response.StatusCode, nil
}

// withoutURL returns the error of a post without any part of the webhook's URL, which is often a secret.
func (h *webhook) withoutURL(err error) error {
	u, _ := url.Parse(h.Webhook) // newWebhook has checked it.
	return errors.New(strings.ReplaceAll(cmp.Or(errors.Unwrap(err), err).Error(), u.Hostname(), "HOST"))
}

// remember records that a post was accepted.
func (h *webhook) remember(line string) error {
	h.delivered[line] = true
	f, err := os.OpenFile(h.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(line)
	return errors.Join(err, f.Close())
}

func (h *webhook) postJSON(ctx context.Context, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, h.Webhook, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set("Content-Type", "application/json")
	signature := ed25519.Sign(h.self.Key, slices.Concat(h.self.Accord().Domain("webhook"), body))
	r.Header.Set(SignatureHeader, hex.EncodeToString(signature))
	return h.client.Do(r)
}

// newWebhookClient returns a client that follows no redirects. Following one could turn a POST into a GET, whose
// success would not mean that the body was delivered.
func newWebhookClient(network rpc.Network) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = rpc.DialFunc(network)
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
