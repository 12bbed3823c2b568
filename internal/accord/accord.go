// Package accord has what the parties do to make an accord and to keep its keys: default terms, key ceremonies, and the
// files that pass between them. Package config has the files that a node starts from.
//
// Read party.go first. It has the steps by which separate parties make their keys and assemble an accord.
package accord

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/typed"
)

// DefaultPolicy returns a policy with the given epoch length, samples for each epoch and reveal
// deadline, and with defaults for everything else.
func DefaultPolicy(epoch time.Duration, samples uint32, deadline time.Duration) wire.Policy {
	d := func(d time.Duration) wire.Duration { return wire.Duration{Duration: d} }
	return wire.Policy{
		Epoch:            d(epoch),
		Samples:          samples,
		Deadline:         d(deadline),
		Overdue:          d(max(3*epoch, 10*time.Second)),
		Grace:            d(max(6*epoch, time.Minute)),
		ReceiptWindow:    d(time.Hour),
		Silence:          d(5 * time.Second),
		Probe:            d(max(epoch/60, 2*time.Second)),
		MaxBody:          wire.DefaultMaxBody,
		MaxTokens:        131072,
		MaxAge:           d(time.Hour),
		GapBudget:        d(max(epoch/60, 30*time.Second)),
		RestartBudget:    3,
		UnansweredBudget: uint64(max(epoch, time.Minute).Seconds()) << 20,
		RefusalBudget:    uint64(max(epoch, time.Minute).Seconds()) * 1000,
		AbortBudget:      uint64(max(epoch, time.Minute).Seconds()) * 100,
		MaxSamples:       min(32*samples, 1<<20),
		Headroom:         8,
	}
}

// textPerToken is the bytes of text that a default schedule releases for each token of its pace. It is a little under the
// mean for English and for the stand-in, so that an honest stream builds up a reserve, and seldom stalls.
const textPerToken = 4

// DefaultSchedule returns a release schedule for a model that gives each stream pace tokens a second.
func DefaultSchedule(tick time.Duration, pace float64, epoch time.Duration) wire.Schedule {
	return wire.Schedule{
		Tick:     wire.Duration{Duration: tick},
		Bytes:    uint32(max(1, math.Round(textPerToken*pace*tick.Seconds()))),
		Lead:     wire.Duration{Duration: min(tick/2, 20*time.Millisecond)},
		WaitBits: 2, StallBits: 6, ErrorBits: 8,
		Pace:    uint32(max(1, 0.9*pace)),
		Streams: 2048,
		Budget:  uint64(100 * max(epoch, 10*time.Second).Seconds()),
	}
}

// StreamsWithinCapacity returns the schedule's streams for each link, or fewer if the declared accelerators could not keep
// its pace for that many on the costliest model. If the operator promised more, clients could put it over its budget.
func StreamsWithinCapacity(p *wire.Policy, models []wire.Model, links int) uint32 {
	var tokenWork uint64
	for _, m := range models {
		tokenWork = max(tokenWork, m.TokenWork)
	}
	if !p.Compute.Declared() || tokenWork == 0 {
		return p.Schedule.Streams
	}
	tokensPerSecond := float64(p.Compute.Accelerators) * float64(p.Compute.Rate) / float64(tokenWork)
	if share := p.Compute.EnginePercent; share > 0 {
		tokensPerSecond *= float64(share) / 100
	}
	streams := tokensPerSecond / float64(p.Schedule.Pace) / float64(max(links, 1))
	return uint32(max(1, min(streams, float64(p.Schedule.Streams))))
}

// Encode returns what [config.UpdateAccord] writes.
func Encode(a *wire.Accord) ([]byte, error) {
	text, err := toml.Marshal(config.FileOf(a))
	return append([]byte(config.VersionLine+"\n"), text...), err
}

// LoadTerms reads a file that holds only terms, such as a draft. It checks only that they leave out no budget.
func LoadTerms(path string) (t wire.Terms, err error) {
	if err := config.Read(path, &t); err != nil {
		return t, err
	}
	return t, CheckBudgetsStated(path, &t.Policy)
}

// Save writes terms to a file that must not exist yet.
func Save(path string, t wire.Terms) error { return CreateFile(path, t, 0o644) }

// LoadModel reads a file that holds one model's name and profile. It does not validate them.
func LoadModel(path string) (m wire.Model, err error) {
	err = config.Read(path, &m)
	return m, err
}

// SaveModel writes a model's name and profile to a file that must not exist yet.
func SaveModel(path string, m wire.Model) error { return CreateFile(path, m, 0o644) }

// SetPolicy changes one field of a policy. The setting names the field by its TOML key, as in
// "grace=5s".
func SetPolicy(p *wire.Policy, setting string) error {
	key, value, ok := strings.Cut(setting, "=")
	if !ok {
		return fmt.Errorf("policy %q should be like grace=5s: a comma separates settings, so write numbers without one",
			setting)
	}
	value = strings.Trim(value, ` "'“”‘’`)
	if digits, err := typed.Whole(value); err == nil {
		value = digits
	} else if share, err := typed.Share(value); err == nil {
		value = strconv.FormatFloat(share, 'e', -1, 64)
	} else if value != "true" && value != "false" {
		value = strconv.Quote(value)
	}
	if err := toml.NewDecoder(strings.NewReader(key + "=" + value)).DisallowUnknownFields().Decode(p); err != nil {
		return fmt.Errorf("policy %s: %w", setting, cmp.Or(config.UnknownKey(err, p), err))
	}
	return nil
}
