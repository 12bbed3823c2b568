package verify

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// terms are what a verifier needs of the accord's terms, from some epoch on.
type terms struct {
	from      uint64
	version   Hash   // zero for the first terms, whose version is the accord's id
	amendment []byte // that brought them, signed

	operator           []byte
	drawKeys           [2][]byte // the office's, and the checkers'
	epoch              uint64
	samples, maxTokens uint32
	volume             Totals
	volumeSamples      uint64
	hold, followUps    uint64
	levelRaised        uint64
	maxSamples         uint32
	mostByWork         uint32
	restartBudget      uint32

	gapBudget, unansweredBudget, crashBudget, refusalBudget, abortBudget uint64

	schedule *schedule // nil if there is none
	models   map[string][]Hash
	keys     map[node][]byte
	taps     []string // in order

	modelList []declaration
	nodeList  []nodeEntry
}

type declaration struct {
	name    string
	profile Hash
}

type nodeEntry struct {
	node
	key []byte
}

type node struct{ name, role string }

func (r *reader) terms() terms {
	t := terms{models: map[string][]Hash{}, keys: map[node][]byte{}}
	_, _, t.operator, _ = r.name(), r.hash(), r.take(32), r.take(32)
	t.drawKeys = [2][]byte{r.take(32), r.take(32)}
	t.epoch, _, t.gapBudget = r.u64(), r.take(7*8), r.u64()
	t.samples, _, t.maxTokens, t.restartBudget = r.u32(), r.u32(), r.u32(), r.u32()
	t.unansweredBudget, t.refusalBudget, t.abortBudget = r.u64(), r.u64(), r.u64()
	t.volume, t.maxSamples = Totals{Exchanges: r.u64(), Bytes: r.u64()}, r.u32()
	accelerators := r.u32()
	r.take(8 + 3*4 + 8 + 8) // the rest of compute
	if accelerators > 0 {
		r.take(8 + 1)
	}
	var keys map[string]uint64
	t.schedule, keys = r.schedule()
	t.hold, t.followUps = keys["hold"], cmp.Or(keys["follow_ups"], 24)
	t.levelRaised = keys["level_raised"]
	t.volumeSamples = keys["volume_samples"]
	t.crashBudget = keys["crash_budget"]
	t.mostByWork = t.maxSamples
	t.maxSamples = uint32(min(uint64(t.maxSamples)*max(keys["headroom"], 1), 1<<20))
	r.require((t.volume.Exchanges == 0) == (t.volume.Bytes == 0), "only half of a volume is declared")
	r.require(t.epoch > 0, "the epoch has no length")
	r.each(func() { t.modelList = append(t.modelList, declaration{r.name(), r.profile()}) })
	r.each(func() { t.nodeList = append(t.nodeList, r.nodeEntry()) })
	t.index()
	return t
}

func (r *reader) nodeEntry() nodeEntry {
	n := nodeEntry{node{r.name(), r.name()}, r.take(32)}
	_, _ = r.name(), r.name()
	r.each(func() { r.name() })
	r.name() // party
	return n
}

func (t *terms) index() {
	for _, m := range t.modelList {
		t.models[m.name] = append(t.models[m.name], m.profile)
	}
	for _, n := range t.nodeList {
		t.keys[n.node] = n.key
		if n.role == "tap" {
			t.taps = append(t.taps, n.name)
		}
	}
}

// edits reads the edits of an amendment whose terms t list nothing, and fills in their lists.
func (r *reader) edits(t *terms, before terms, version Hash) {
	r.require(r.hash() == version, "an amendment edits other terms")
	r.each(func() { r.profile() })
	t.modelList = runs(r, before.modelList, func() declaration { return declaration{r.name(), r.hash()} })
	t.nodeList = runs(r, before.nodeList, r.nodeEntry)
	t.index()
}

func runs[T any](r *reader, old []T, item func() T) (list []T) {
	kept := 0
	r.each(func() {
		start, count := int(r.u32()), int(r.u32())
		kept += count
		r.require(max(kept, start+count) <= len(old), "an amendment keeps more than there was")
		if r.err == nil {
			list = append(list, old[start:start+count]...)
		}
		r.each(func() { list = append(list, item()) })
	})
	return list
}

// since returns the terms of an epoch, and then all later ones.
func (a *Accord) since(epoch uint64) []terms {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.terms
	for len(known) > 1 && known[1].from <= epoch {
		known = known[1:]
	}
	return known
}

func (a *Accord) at(epoch uint64) terms { return a.since(epoch)[0] }

// fits reports whether a seal of the epoch may name the version.
func (a *Accord) fits(epoch uint64, version Hash) bool {
	return slices.ContainsFunc(a.since(epoch+1), func(t terms) bool { return cmp.Or(t.version, a.ID) == version })
}

// Amendments returns how many are known.
func (a *Accord) Amendments() int { return len(a.since(0)) - 1 }

// Amend applies the amendments in an accord.toml. Those that are known already must be the same.
func (a *Accord) Amend(text []byte) error {
	var file struct{ Amendment []struct{ Signed string } }
	if err := toml.Unmarshal(text, &file); err != nil {
		return err
	}
	for i, amendment := range file.Amendment {
		data, err := base64.StdEncoding.DecodeString(amendment.Signed)
		r := &reader{data: data}
		r.require(r.name() == "amendment", "not an amendment")
		a.amendment(r)
		if err := errors.Join(err, r.end()); err != nil {
			return fmt.Errorf("amendment %d: %w", i+1, err)
		}
	}
	return nil
}

// amendment reads a signed amendment, and applies it if it is the next.
func (a *Accord) amendment(r *reader) {
	body := r.at
	number, from, t := r.u64(), r.u64(), r.terms()
	if known := a.since(0); len(t.modelList)+len(t.nodeList) == 0 && number-1 < uint64(len(known)) {
		r.edits(&t, known[number-1], cmp.Or(known[number-1].version, a.ID))
	}
	proposal := r.since(body)
	agreed, agreement, signer := slices.Concat(a.domain("agreement"), r.since(body)), r.take(64), r.name()
	message, signature := slices.Concat(a.domain("amendment"), r.since(body)), r.take(64)
	t.from, t.amendment = from, r.since(body)

	a.mu.Lock()
	defer a.mu.Unlock()
	r.require(1 <= number && number <= uint64(len(a.terms)), "an amendment is out of turn")
	if r.err != nil {
		return
	}
	if number < uint64(len(a.terms)) {
		r.require(bytes.Equal(t.amendment, a.terms[number].amendment), "two amendments have one number")
		return
	}
	before := a.terms[number-1]
	office := before.keys[node{signer, "office"}]
	r.require(from > before.from, "an amendment applies no later than the last")
	r.require(ed25519.Verify(before.operator, agreed, agreement), "the operator did not agree to an amendment")
	r.require(office != nil && ed25519.Verify(office, message, signature), "the office did not sign an amendment")
	previous := cmp.Or(before.version, a.ID)
	t.version = sum(tag("version"), previous[:], proposal)
	if r.err == nil {
		a.terms = append(a.terms, t)
	}
}
