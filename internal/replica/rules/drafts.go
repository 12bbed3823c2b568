package rules

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A finding needs the signatures of two replicas, so that one liar can neither make one up nor give one a false date.
//
//  1. Some replica, usually the coordinator, suggests a finding with [State.Report]. The suggestion goes into the ledger under
//     the finding's key. It vouches for nothing, because the rules that made it believe the ledger.
//  2. A replica whose own [Observer] has seen the same signs a draft. That is usually the one that suggested it.
//  3. Another replica seconds the draft, if its observer has seen the same too. Only then is the finding saved, and shown to readers.
//
// Each step replaces the last in the ledger, which so decides between replicas that act at once. A replica also saves its own
// suggestions and drafts, and the others fetch them from there in case the ledger loses them. Below, "draft" covers both, unless
// the difference matters.
//
// So a liar cannot keep a true finding from being made by writing something else under its key. A replica that has seen
// something, and finds no draft of it that it can second, soon signs a draft of its own.
//
// seconding.go in package replica does the I/O.
const (
	// turn is how long each replica leaves the one before it to take a step, so that few do so at once.
	turn = 2 * TickEvery
	// draftAfter is how long a replica waits for a draft that it can second, before it signs its own.
	draftAfter = 2 * time.Second
	// relentAfter is how long a replica holds out for a fair draft, before it seconds any true one (see fair.go).
	relentAfter = 4 * draftAfter
	// redraftAfter is the age at which a replica gives its own draft a new date, since an old one is not seconded.
	redraftAfter = dateSlack / 2
	// giveUpAfter is how long a replica keeps a draft that it has seen nothing of.
	giveUpAfter = time.Minute
	// maxDrafts is how many of another replica's drafts are kept, so that a liar cannot crowd out the others'.
	maxDrafts = 4096
)

// ownDrafts is where the saved evidence has this replica's drafts.
var ownDrafts = prefix[*audit.Finding]{"draft/", statement[audit.Finding]()}

func ownDraft(name string) key[*audit.Finding] {
	return key[*audit.Finding]{ownDrafts.name + name, ownDrafts.codec}
}

// AsDraft returns f as a finding, if it is only a draft or a suggestion.
func AsDraft(f audit.Fact) (*audit.Finding, bool) {
	finding, ok := f.(*audit.Finding)
	return finding, ok && finding.Drafted == nil
}

// OwnDraft returns this replica's saved draft of the finding with the given key, or nil.
func (s State) OwnDraft(key string) *audit.Finding { return ownDraft(key).get(s.saved()) }

// HasSavedOrDrafted reports whether the saved evidence has the finding with the given key, or this replica's draft of it.
func (s State) HasSavedOrDrafted(key string) bool {
	return s.HasSaved(key) || s.HasSaved(ownDraft(key).name)
}

// SaveDrafts returns the transaction that saves encoded findings which this replica has signed, if they are still drafts.
func (s State) SaveDrafts(encoded ...[]byte) (t kv.Txn) {
	for _, data := range encoded {
		if f := findings.parse(kv.Entry{Value: data}); f.Drafted == nil && !s.HasSaved(f.Key()) && (f.Seen || !s.HasSavedOrDrafted(f.Key())) {
			t.Put = append(t.Put, ownDraft(f.Key()).entry(f))
		}
	}
	return t
}

// Publish returns the transaction that writes a finding or a draft in place of whatever s has under its key. The caller must
// have saved the findings in s, or it could replace one.
func (s State) Publish(f *audit.Finding) kv.Txn {
	t := put(factEntry(f))
	t.Unchanged = []kv.Entry{keyOf(f).unchanged(s)}
	return t
}

// Drafts holds the findings that are waiting for a second signature, as one replica knows them. The zero value is ready,
// and it is safe for concurrent use.
type Drafts struct {
	mu       sync.Mutex
	pending  map[string]*pending // by the finding's key
	bySigner map[string]int      // how many of them each replica has drafted
}

// pending is what a replica knows of one finding that has not been made. Its times are by the [Observer]'s clock.
type pending struct {
	drafts map[string]*audit.Finding // by signer; only the other replicas'
	hunch  *audit.Finding            // unsigned, from [Observer.Follow]

	reviewed     bool          // the other fields are set
	reviewedAt   time.Duration // when that was first so
	seen         bool          // the observer has seen it too, as of the last review
	seenAt       time.Duration // since when
	fresh        bool          // and that was not long before the last review
	secondableAt time.Duration // when there last was no draft that this replica could second
	draftedAt    time.Duration // when this replica's own draft was last dated, or 0
}

func (d *Drafts) at(key string) *pending {
	if d.pending == nil {
		d.pending, d.bySigner = map[string]*pending{}, map[string]int{}
	}
	if d.pending[key] == nil {
		d.pending[key] = &pending{drafts: map[string]*audit.Finding{}}
	}
	return d.pending[key]
}

// Add takes another replica's draft, which must have been verified.
func (d *Drafts) Add(draft *audit.Finding) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bySigner[draft.Signer] >= maxDrafts {
		return
	}
	p := d.at(draft.Key())
	held := p.drafts[draft.Signer]
	if held == nil {
		d.bySigner[draft.Signer]++
	}
	if held == nil || draft.Seen || !held.Seen {
		p.drafts[draft.Signer] = draft
	}
}

// Unfinished returns the keys of the findings that are likely to be made soon: those that this replica has
// lately seen for itself, and those that it has not looked at yet.
func (d *Drafts) Unfinished(s State) (keys []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for own := range ownDrafts.values(s.saved()) {
		d.at(own.Key())
	}
	for key, p := range d.pending {
		if (!p.reviewed || p.fresh) && !s.HasSaved(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// A Review is what a replica should do about the pending findings. Before it signs anything, it must copy the saved evidence of
// a majority, and leave out the findings that have been made already. Otherwise one could be made again, with a later date.
type Review struct {
	Second []*audit.Finding // other replicas' drafts
	Draft  []*audit.Finding // unsigned
	Drop   kv.Txn           // deletes this replica's drafts that have come to nothing from the saved evidence
}

// Review decides what the named replica does about each pending finding. hunches are from [Observer.Follow].
func (d *Drafts) Review(s State, name string, o *Observer, hunches []*audit.Finding) (r Review) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range hunches {
		d.at(f.Key()).hunch = f
	}
	for f := range ownDrafts.values(s.saved()) {
		d.at(f.Key())
	}
	now := o.Now()
	for _, key := range slices.Sorted(maps.Keys(d.pending)) {
		p := d.pending[key]
		if s.HasSaved(key) {
			d.forget(key)
			continue
		}
		mine := s.OwnDraft(key)
		version := p.ownVersion(s, o, mine)
		drafted := mine != nil && mine.Seen
		p.note(now, version != nil, drafted)
		fair := func(f *audit.Finding) bool { return o.Confirms(s, f) && o.IsFair(s, f) }
		draft := p.earliest(func(f *audit.Finding) bool { return f.Seen && fair(f) })
		suggestion := p.earliest(func(f *audit.Finding) bool { return !f.Seen && fair(f) }, mine)
		if draft == nil && p.seen && now-p.seenAt >= relentAfter {
			draft = p.longestConfirmed(s, o)
		}
		if draft == nil {
			p.secondableAt = now
		}
		switch {
		case version == nil && now-p.reviewedAt > giveUpAfter:
			d.forget(key)
			r.Drop.DeletePrefix = append(r.Drop.DeletePrefix, ownDraft(key).name)
		case version == nil:
		case draft != nil:
			if now-p.secondableAt >= turn*time.Duration(s.placesAfter(draft.Signer, name)-1) {
				r.Second = append(r.Second, draft)
			}
		case !drafted && suggestion != nil && now-p.seenAt >= turn*time.Duration(s.placesAfter(suggestion.Signer, name)):
			seen := *suggestion
			seen.Seen, seen.Signed = true, audit.Signed{}
			r.Draft, p.draftedAt = append(r.Draft, &seen), now
		case !drafted && now-p.seenAt >= draftAfter, drafted && now-p.draftedAt >= redraftAfter:
			r.Draft, p.draftedAt = append(r.Draft, version), now
		}
	}
	return r
}

func (d *Drafts) forget(key string) {
	for signer := range d.pending[key].drafts {
		d.bySigner[signer]--
	}
	delete(d.pending, key)
}

// note records the result of a review.
func (p *pending) note(now time.Duration, seen, drafted bool) {
	if !p.reviewed {
		p.reviewed, p.reviewedAt, p.secondableAt = true, now, now
	}
	if seen && !p.seen {
		p.seenAt = now
	}
	p.seen, p.fresh = seen, seen && now-p.seenAt < 2*draftAfter
	if drafted {
		p.draftedAt = cmp.Or(p.draftedAt, now)
	}
}

// ownVersion returns the finding as the observer has seen it, or nil if it has not.
func (p *pending) ownVersion(s State, o *Observer, mine *audit.Finding) *audit.Finding {
	for _, f := range append([]*audit.Finding{mine, p.hunch}, slices.Collect(maps.Values(p.drafts))...) {
		if f == nil {
			continue
		}
		if version := o.Version(s, f); version != nil {
			return version
		}
	}
	return nil
}

// earliest returns the earliest acceptable draft or suggestion, or nil. It looks at the other replicas', and at any more
// that it is given.
func (p *pending) earliest(acceptable func(*audit.Finding) bool, more ...*audit.Finding) (earliest *audit.Finding) {
	for _, f := range slices.AppendSeq(more, maps.Values(p.drafts)) {
		if f != nil && acceptable(f) && (earliest == nil || f.Precedes(earliest)) {
			earliest = f
		}
	}
	return earliest
}

// longestConfirmed returns the other replicas' draft with the greatest length among those that the observer confirms, or nil.
func (p *pending) longestConfirmed(s State, o *Observer) (longest *audit.Finding) {
	for _, signer := range slices.Sorted(maps.Keys(p.drafts)) {
		if f := p.drafts[signer]; f.Seen && o.Confirms(s, f) && (longest == nil || f.Length > longest.Length) {
			longest = f
		}
	}
	return longest
}

// placesAfter returns how many places the named replica comes after first, going round the accord's list.
func (s State) placesAfter(first, name string) int {
	names := s.Accord.Names(audit.Replica)
	return (slices.Index(names, name) - slices.Index(names, first) + len(names)) % len(names)
}
