// Package accord reads and writes the TOML files that a cluster starts from: the accord, and each node's
// secret keys. The accord is the agreement between the operator and the inspection office, and every party
// holds a copy. Its terms list the nodes' public keys, the declared models and the policy's numbers. This
// package only handles files: the rules for valid terms and amendments are in package audit.
//
// Read accord.go first, for the accord's file. secrets.go has the key files, and party.go has the steps
// by which separate parties make their keys and assemble an accord from the public halves.
package accord

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/audit"
)

// DefaultPolicy returns a policy with the given epoch length, samples for each epoch and reveal
// deadline, and with defaults for everything else.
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
		RefusalBudget:    uint64(max(epoch, time.Minute).Seconds()) * 1000,
		AbortBudget:      uint64(max(epoch, time.Minute).Seconds()) * 100,
		MaxSamples:       min(32*samples, 1<<20),
	}
}

// textPerToken is the bytes of text that a default schedule releases for each token of its pace. It is a little under the
// mean for English and for the stand-in, so that an honest stream builds up a reserve, and seldom stalls.
const textPerToken = 4

// DefaultSchedule returns a release schedule for a model that gives each stream pace tokens a second.
func DefaultSchedule(tick time.Duration, pace float64, epoch time.Duration) audit.Schedule {
	return audit.Schedule{
		Tick:     audit.Duration{Duration: tick},
		Bytes:    uint32(max(1, math.Round(textPerToken*pace*tick.Seconds()))),
		Lead:     audit.Duration{Duration: min(tick/2, 20*time.Millisecond)},
		WaitBits: 2, StallBits: 6, ErrorBits: 8,
		Pace:    uint32(max(1, 0.9*pace)),
		Streams: 2048,
		Budget:  uint64(100 * max(epoch, 10*time.Second).Seconds()),
	}
}

// StreamsWithinCapacity returns the schedule's streams for each link, or fewer if the declared accelerators could not keep
// its pace for that many on the costliest model. If the operator promised more, clients could put it over its budget.
func StreamsWithinCapacity(p *audit.Policy, models []audit.Model, links int) uint32 {
	var tokenWork uint64
	for _, m := range models {
		tokenWork = max(tokenWork, m.TokenWork)
	}
	if !p.Compute.Declared() || tokenWork == 0 {
		return p.Schedule.Streams
	}
	tokensPerSecond := float64(p.Compute.Accelerators) * float64(p.Compute.Rate) / float64(tokenWork)
	streams := tokensPerSecond / float64(p.Schedule.Pace) / float64(max(links, 1))
	return uint32(max(1, min(streams, float64(p.Schedule.Streams))))
}

// A file is the layout of accord.toml. It starts with the original terms, which fix the accord's identity.
// If the accord succeeds one whose replicas lost their data, the signed statement of that loss comes next
// (see loss.go). The amendments come last, oldest first.
type file struct {
	audit.Terms
	Loss       *audit.Loss       `toml:"loss,omitempty"`
	Amendments []signedAmendment `toml:"amendment,omitempty"`
}

type signedAmendment struct {
	Signed string `toml:"signed"` // its canonical encoding, in base64
}

// Load reads and validates an accord, with the amendments that its file holds.
func Load(path string) (*audit.Accord, error) {
	var f file
	if err := read(path, &f); err != nil {
		return nil, err
	}
	a, err := audit.NewAccord(f.Terms)
	if err == nil && f.Loss != nil {
		a, err = a.WithLoss(f.Loss)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i, text := range f.Amendments {
		m, err := DecodeAmendment(text.Signed)
		if err == nil {
			a, err = a.Amend(m)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: amendment %d: %w", path, i+1, err)
		}
	}
	return a, nil
}

// Update writes an accord with its amendments, atomically replacing any file at path.
func Update(path string, a *audit.Accord) error { return replace(path, fileOf(a), 0o644) }

// Encode returns what [Update] writes.
func Encode(a *audit.Accord) ([]byte, error) {
	text, err := toml.Marshal(fileOf(a))
	return append([]byte(versionLine+"\n"), text...), err
}

func fileOf(a *audit.Accord) file {
	f := file{Terms: a.At(0).Terms, Loss: a.Loss()}
	for _, m := range a.Amendments() {
		f.Amendments = append(f.Amendments, signedAmendment{EncodeAmendment(&m)})
	}
	return f
}

// EncodeAmendment returns an amendment as one line of text.
func EncodeAmendment(m *audit.Amendment) string {
	return base64.StdEncoding.EncodeToString(audit.Marshal(m))
}

// DecodeAmendment reverses EncodeAmendment. It does not verify the amendment.
func DecodeAmendment(text string) (*audit.Amendment, error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	m := new(audit.Amendment)
	return m, audit.Unmarshal(data, m)
}

// LoadTerms reads a file that holds only terms, such as a draft. It does not validate them.
func LoadTerms(path string) (t audit.Terms, err error) {
	err = read(path, &t)
	return t, err
}

// Save writes terms to a file that must not exist yet.
func Save(path string, t audit.Terms) error { return create(path, t, 0o644) }

// LoadModel reads a file that holds one model's name and profile. It does not validate them.
func LoadModel(path string) (m audit.Model, err error) {
	err = read(path, &m)
	return m, err
}

// SaveModel writes a model's name and profile to a file that must not exist yet.
func SaveModel(path string, m audit.Model) error { return create(path, m, 0o644) }

// versionLine starts every file that this package writes. One written by hand may leave it out.
const versionLine = "version = 3"

// versionPattern finds the version line anywhere in a file, since a tool that edits TOML may have moved
// it.
var versionPattern = regexp.MustCompile(`(?m)^[ \t]*version[ \t]*=[ \t]*([^\s#]*)`)

// read decodes a TOML file into v. It rejects unknown versions and unknown keys, so that a misspelt key
// is not silently ignored.
func read(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if stated := versionPattern.FindSubmatch(data); stated != nil && string(stated[1]) != "3" {
		return versionError(path, string(stated[1]))
	}
	data = versionPattern.ReplaceAll(data, nil)
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(v); err != nil {
		if at, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := at.Position()
			if strings.Join(at.Key(), ".") == "model.digest" { // only version 1 had that, and it need not say its version
				return versionError(path, "1")
			}
			return fmt.Errorf("%s:%d: %s: %w", path, line, strings.Join(at.Key(), "."), cmp.Or[error](unknownKey(err, v), at))
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func versionError(path, version string) error {
	return fmt.Errorf("%s is of format version %s, and this release reads only version 3: use the release that wrote it, or make a new accord with new keys", path, version)
}

// create writes v to a new TOML file and fsyncs it. It fails if the file exists.
func create(path string, v any, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, versionLine)
	return errors.Join(err, toml.NewEncoder(f).Encode(v), f.Sync(), f.Close())
}

// replace writes a file so that a crash leaves either the old one or the new.
func replace(path string, v any, mode os.FileMode) error {
	os.Remove(path + ".new")
	if err := create(path+".new", v, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// SetPolicy changes one field of a policy. The setting names the field by its TOML key, as in
// "grace=5s".
func SetPolicy(p *audit.Policy, setting string) error {
	key, value, _ := strings.Cut(setting, "=")
	if _, err := strconv.ParseFloat(value, 64); err != nil && value != "true" && value != "false" {
		value = strconv.Quote(value)
	}
	if err := toml.NewDecoder(strings.NewReader(key + "=" + value)).DisallowUnknownFields().Decode(p); err != nil {
		return fmt.Errorf("policy %s: %w", setting, cmp.Or(unknownKey(err, p), err))
	}
	return nil
}
