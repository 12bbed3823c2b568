// Package accord reads and writes the files that a cluster starts from:
// the accord, which all parties hold, and each node's secrets.
package accord

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
)

// DefaultPolicy returns a policy for the given epoch length, samples in an epoch and reveal deadline.
func DefaultPolicy(epoch time.Duration, samples uint32, deadline time.Duration) audit.Policy {
	d := func(d time.Duration) audit.Duration { return audit.Duration{Duration: d} }
	return audit.Policy{
		Epoch:            d(epoch),
		Samples:          samples,
		Deadline:         d(deadline),
		Overdue:          d(max(3*epoch, 10*time.Second)),
		Grace:            d(max(6*epoch, time.Minute)),
		ReceiptWindow:    d(time.Hour),
		Silence:          d(5 * time.Second),
		Probe:            d(max(epoch/60, 2*time.Second)),
		MaxBody:          8 << 20,
		MaxTokens:        32768,
		MaxAge:           d(time.Hour),
		GapBudget:        d(max(epoch/60, 30*time.Second)),
		RestartBudget:    3,
		UnansweredBudget: uint64(max(epoch, time.Minute).Seconds()) << 20,
	}
}

// Load reads and validates an accord's first terms.
func Load(path string) (*audit.Accord, error) {
	var t audit.Terms
	if err := read(path, &t); err != nil {
		return nil, err
	}
	a, err := audit.NewAccord(t)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return a, nil
}

// Save writes terms to a file that must not exist yet.
func Save(path string, t audit.Terms) error { return create(path, t, 0o644) }

func read(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(v); err != nil {
		if at, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := at.Position()
			return fmt.Errorf("%s:%d: %w", path, line, at)
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func create(path string, v any, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(toml.NewEncoder(f).Encode(v), f.Sync(), f.Close())
}
