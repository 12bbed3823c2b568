package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/internal/node"
)

// A webhook posts each finding at least once, oldest first. It lists those that were taken in
// a file, one to a line. Losing any of that file only repeats posts, so it is never synced.
type webhook struct {
	*console
	path      string
	delivered map[string]bool
	waiting   atomic.Int64
}

func newWebhook(c *console) (*webhook, error) {
	if u, err := url.Parse(c.Webhook); err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the webhook must be an http or https URL")
	}
	h := &webhook{console: c, path: filepath.Join(c.self.Dir, "delivered.v1"), delivered: map[string]bool{}}
	data, err := os.ReadFile(h.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.Lines(string(data)) {
		h.delivered[line] = true // with its newline, so that a torn line matches nothing
	}
	c.self.Gauge("console_webhook_waiting", "Findings that the webhook has not taken yet.", func() float64 { return float64(h.waiting.Load()) })
	return h, os.MkdirAll(c.self.Dir, 0o700)
}

func (h *webhook) run(ctx context.Context) {
	for pause := refresh; ctx.Err() == nil; node.Sleep(ctx, pause) {
		if err := h.deliver(ctx); err == nil {
			pause = refresh
		} else if ctx.Err() == nil {
			h.self.Log.Warn("the webhook failed; it will be called again", "error", err)
			pause = min(2*pause, time.Minute)
		}
	}
}

// deliver goes on past a finding that the receiver refuses, so that one cannot hold back the rest.
func (h *webhook) deliver(ctx context.Context) (failure error) {
	waiting := slices.DeleteFunc(slices.Clone(h.snapshot.Load().findings), func(f *Finding) bool { return h.delivered[f.ID+"\n"] })
	h.waiting.Store(int64(len(waiting)))
	for _, f := range slices.Backward(waiting) {
		status, err := h.post(ctx, f)
		if err != nil {
			return err
		}
		if status/100 != 2 {
			failure = fmt.Errorf("status %d for %s", status, f.ID)
			continue
		}
		h.waiting.Add(-1)
		if err := h.remember(f.ID + "\n"); err != nil {
			failure = err
		}
	}
	return failure
}

func (h *webhook) post(ctx context.Context, f *Finding) (status int, err error) {
	page := strings.TrimSuffix(h.self.Node().Public, "/") + "/findings/" + f.ID
	body, err := json.Marshal(struct {
		*Finding
		URL  string `json:"url"`
		Text string `json:"text"`
	}{f, page, fmt.Sprintf("%s: %s. %s %s", labels[string(f.Severity)].Text, f.Title, f.Detail, page)})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	response, err := postJSON(ctx, h.Webhook, body)
	if err != nil {
		return 0, errors.Unwrap(err) // without the URL, which is often a secret
	}
	response.Body.Close()
	return response.StatusCode, nil
}

func (h *webhook) remember(line string) error {
	h.delivered[line] = true
	f, err := os.OpenFile(h.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(line)
	return errors.Join(err, f.Close())
}
