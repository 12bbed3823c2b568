package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An epoch leaves the store in two steps, each of which takes the epochs in order.
//
//  1. Archive. Once every challenge has a verdict, the replicas decide on one evidence bundle, which a majority holds. On the
//     certificate, each deletes the epoch's openings and the facts that the bundle has. A vote that was on its way stays for ever.
//  2. Forget. After the receipt window, replicas prune the epoch's records, and its seal remains only in the bundle.

// An Archive is the value of a slot of [evidence.Archive].
type Archive struct {
	Summary evidence.Summary
	Chunks  []wire.Hash // the blobs that, joined in order, hold the bundle

	closed []ClosedLane
	absent []wire.ChallengeSet // for each checker, the challenges on which the bundle lacks its vote
}

var archiveCodec = record(func(p **Archive, c *canon.Coder) {
	a := cmp.Or(*p, new(Archive))
	wire.CodeSigned(&a.Summary, c)
	canon.List(c, &a.Chunks, (*wire.Hash).Code)
	canon.List(c, &a.closed, (*ClosedLane).code)
	canon.List(c, &a.absent, func(set *wire.ChallengeSet, c *canon.Coder) { c.Bytes((*[]byte)(set)) })
	*p = a
})

// lacks reports whether the bundle has no vote by v's signer on v's challenge. It is false if a is nil.
func (a *Archive) lacks(accord *wire.Accord, v *evidence.Vote) bool {
	i := slices.Index(accord.Checkers(), v.Signer)
	return a != nil && i >= 0 && a.absent[i].Has(v.Index)
}

func archiveIn(f *evidence.Certificate) *Archive {
	return archiveCodec.parse(kv.Entry{Key: f.Key(), Value: f.Value})
}

// ArchiveCertificate returns the certificate of an archived epoch. It returns nil for any other, and if the epoch's
// chapter cannot be read.
func (s State) ArchiveCertificate(epoch uint64) *evidence.Certificate {
	if c, _ := s.filed(epoch); c.IsWhole() {
		return certificateIn(c.archive)
	}
	return keyOf(&evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Archive, Epoch: epoch}}).get(s)
}

// Archive returns what was certified of an archived epoch, or nil.
func (s State) Archive(epoch uint64) *Archive {
	if f := s.ArchiveCertificate(epoch); f != nil {
		return archiveIn(f)
	}
	return nil
}

// LastBundled returns the last epoch up to which this replica has had its own copy of every bundle. If it lacks one of those, it has lost it.
func (s State) LastBundled() uint64 { return bundledKey.get(s) }

// NoteBundled returns the change that raises LastBundled.
func NoteBundled(epoch uint64) kv.Txn { return put(bundledKey.entry(epoch)) }

// NoteVerdicts starts the grace of each epoch whose last verdict has come. In that time the third checker may finish voting.
func (s State) NoteVerdicts(counts *VoteCountCache) (change kv.Txn) {
	for epoch := range reviews.epochs(s) {
		if !verdictTimes.at(epoch).exists(s) && s.Unrevealed(epoch) == 0 && counts.Get(s, epoch).Pending() == 0 {
			change.Put = append(change.Put, s.stamp(verdictTimes.at(epoch)))
		}
	}
	return change
}

// graceIsOver reports whether an epoch has had its verdicts for the policy's Grace, and for some time more.
func (s State) graceIsOver(epoch uint64, more time.Duration) bool {
	return verdictTimes.at(epoch).exists(s) && s.Now()-s.timeOf(verdictTimes.at(epoch)) >= s.policy(epoch).Grace.Duration+more
}

// MayArchive reports whether an epoch under review has its timesheet, and either all its votes, or its verdicts and its grace.
// It waits a tick more than an endorser does, whose grace may have begun later.
func (s State) MayArchive(epoch uint64, c *VoteCount) bool {
	votesMissing := slices.ContainsFunc(c.Participation, func(p evidence.Participation) bool { return p.Votes < c.Challenges })
	return s.CheckUnderReview(epoch) == nil && epoch <= s.LastTimed() && c.Pending() == 0 &&
		(!votesMissing || s.graceIsOver(epoch, TickEvery))
}

// Bundle assembles and signs the evidence so far of an epoch under review. proofs has each challenge's proof of inclusion.
func (s State) Bundle(epoch uint64, proofs []wire.Proof) *evidence.Bundle {
	bundle := &evidence.Bundle{
		Amendments: s.Amendments(), Previous: s.Published(epoch - 1),
		Published: *s.Published(epoch), Draw: *s.Draw(epoch), Challenges: s.Challenges(epoch),
		Timing: timesheets.at(epoch).get(s),
	}
	for f := range endingLists.below(epoch).values(s) {
		bundle.Endings = append(bundle.Endings, *f)
	}
	for _, earlier := range evidence.ReopenedBy(&bundle.Published.Seal) {
		bundle.Reopened = append(bundle.Reopened, *s.Published(earlier))
	}
	for i := range bundle.Challenges {
		bundle.Challenges[i].Proof = proofs[i]
	}
	s.Sign(bundle)
	return bundle
}

// describe returns the unsigned archive of a bundle, which the chunks hold packed.
func (s State) describe(bundle *evidence.Bundle, chunks []wire.Hash) *Archive {
	a := &Archive{Summary: *bundle.Count(s.AccordFor(&bundle.Published.Seal)), Chunks: chunks, closed: closedBy(&bundle.Published.Seal)}
	a.Summary.Bundle = sha256.Sum256(wire.Marshal(bundle))
	for _, checker := range s.Accord.Checkers() {
		var absent wire.ChallengeSet
		for i, ch := range bundle.Challenges {
			if !slices.ContainsFunc(ch.Votes, func(v evidence.Vote) bool { return v.Signer == checker }) {
				absent.Add(uint32(i))
			}
		}
		a.absent = append(a.absent, absent)
	}
	return a
}

// ProposeArchive returns the value that would archive a bundle, which the chunks hold packed.
func (s State) ProposeArchive(bundle *evidence.Bundle, chunks []wire.Hash) []byte {
	a := s.describe(bundle, chunks)
	s.Sign(&a.Summary)
	return archiveCodec.encode(a)
}

// CheckBundle checks a proposed archive of the oldest epoch under review, given the content of its chunks.
func (s State) CheckBundle(a *Archive, data []byte) error {
	epoch := s.LastArchived() + 1
	bundle, err := evidence.Unpack(s.LedgerAccord(), data)
	if err != nil {
		return err
	}
	if bundle.Published.Seal.Epoch != epoch || bundle.Timing == nil {
		return errors.New("the bundle is of another epoch, or lacks its timesheet")
	}
	if !bytes.Equal(data, bundle.Pack()) { // Every replica keeps these bytes for good.
		return errors.New("the bundle is not packed")
	}
	// Unpack supplies only certified amendments. With fewer, the bundle might not verify from the first terms.
	if uint64(len(bundle.Amendments)) != s.AmendmentCount() {
		return errors.New("the bundle's amendments are not those that are certified")
	}
	if slices.ContainsFunc(a.absent, func(set wire.ChallengeSet) bool { return len(set) > 0 }) && !s.graceIsOver(epoch, 0) {
		return fmt.Errorf("%w: the bundle lacks votes, and the checkers have not had their grace", ErrNotYet)
	}
	if err := cmp.Or(bundle.VerifyRest(s.Accord, s.hasVerified), a.Summary.Verify(s.Accord)); err != nil {
		return err
	}
	if err := s.checkEnded(bundle); err != nil {
		return err
	}
	own := s.describe(bundle, a.Chunks)
	own.Summary.Signed = a.Summary.Signed
	if !bytes.Equal(archiveCodec.encode(own), archiveCodec.encode(a)) {
		return errors.New("the proposal misstates its bundle")
	}
	return nil
}

// hasVerified reports whether the store has exactly this reveal or vote. To verify those again would double a replica's
// work just when it is behind: only a short backlog fits in the memory that package wire has for signatures.
func (s State) hasVerified(f wire.Fact) bool {
	if r, ok := f.(*wire.Reveal); ok {
		held := s.Reveal(r.Epoch, r.Index)
		return held != nil && bytes.Equal(wire.Marshal(held), wire.Marshal(r))
	}
	held, _ := s.View.Get(s.keyFor(f))
	return bytes.Equal(held.Value, wire.Marshal(f))
}

// lateVotes returns the saved votes that an archive's bundle lacks.
func (s State) lateVotes(f *evidence.Certificate) (entries []kv.Entry) {
	a, all := archiveIn(f), votes(f.Slot.Epoch)
	for e := range s.View.Range(all.name, "") {
		if a.lacks(s.Accord, all.parse(e)) {
			entries = append(entries, e)
		}
	}
	return entries
}

// noteArchive returns the notes that an archive's certificate adds. A replica that was away may never see that epoch's seal or reveals.
func (s State) noteArchive(f *evidence.Certificate) kv.Txn {
	entries := s.noteClosed(archiveIn(f).closed)
	if s.Unrevealed(f.Slot.Epoch) > 0 {
		entries = append(entries, s.restartWindows(f.Slot.Epoch)...)
	}
	return put(entries...)
}

// bundledKeys returns the keys under an archived epoch's prefix, all but those of the votes that its bundle lacks.
func (s State) bundledKeys(epoch uint64) (keys []string) {
	a := s.Archive(epoch)
	for e := range s.View.Range(wire.EpochPrefix(epoch), "") {
		if !votes(epoch).contains(e.Key) || !a.lacks(s.Accord, votes(epoch).parse(e)) {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

// LastExpired returns the last epoch whose receipt window is over. That is the time in which users can still check receipts against
// the epoch's records. It is measured by the lengths in the later seals, so all replicas agree on it, even one that has just lost its disk.
//
// Only archived epochs expire. The latest archived epoch never does, because the next epoch's bundle needs its seal.
// Nor does one that the next epoch may have reopened.
func (s State) LastExpired() (expired uint64) {
	var since time.Duration
	forgotten, archived := s.LastForgotten(), s.LastArchived()
	for epoch := max(s.LastSealed(), 1) - 1; epoch > forgotten && lengths.at(epoch+1).exists(s); epoch-- {
		since += lengths.at(epoch + 1).get(s)
		if epoch >= archived || since < s.policy(epoch).ReceiptWindow.Duration {
			expired = 0
		} else if expired == 0 {
			expired = epoch
		}
	}
	_, staying := s.stays() // The stay of a retired vault is measured by the seals from that epoch on.
	expired = min(expired, staying-1, s.droppable(archived))
	if !lengths.at(expired + 1).exists(s) { // This replica is catching up, and the next seal says what may be pruned.
		return forgotten
	}
	return max(expired, forgotten)
}

// Forget returns the change that gives up the seals up to an expired epoch, once their lanes are closed and pruned.
func Forget(expired uint64) kv.Txn { return put(expiredKey.entry(expired)) }

// ClosedHeads returns the final head of each lane that was closed by a seal which was saved after a revision, and is not forgotten.
func (s State) ClosedHeads(after uint64) (heads []wire.Head) {
	for e := range s.View.Since(after) {
		if !publishedSeals.contains(e.Key) {
			continue
		}
		for _, lane := range publishedSeals.parse(e).Seal.Cut {
			if lane.Closed {
				heads = append(heads, lane.Head)
			}
		}
	}
	return heads
}

// ExpiredHeads returns how many of each lane's records may be pruned once the epochs up to expired have expired. Only Lane and
// Size are set in each head.
func (s State) ExpiredHeads(expired uint64) (heads []wire.Head) {
	for _, e := range s.Seal(expired + 1).Cut {
		heads = append(heads, wire.Head{Lane: e.Head.Lane, Size: e.FromSize})
	}
	forgotten := s.LastForgotten()
	for closed := range closedLanes.values(s) {
		if forgotten < closed.Epoch && closed.Epoch <= expired {
			heads = append(heads, wire.Head{Lane: closed.Lane, Size: closed.Size})
		}
	}
	return heads
}
