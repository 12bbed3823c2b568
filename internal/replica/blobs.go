package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// The lane stores copy from each other the blobs that one of them lacks. They cannot miss a blob that is gone from all, since only the
// ledger says which there should be. This file looks for those, so that the loss is reported before somebody needs the evidence.

const (
	bundlesPerRound = 256             // of those that were looked at before
	laterPerRound   = 4               // of the epochs behind the one that holds up the archiving
	openingsAfter   = 5 * time.Second // how long an epoch must have held up the archiving before its openings are looked for
)

// A blobCheck looks for the blobs that the ledger names.
type blobCheck struct {
	*base
	copier  *copier
	history *history
	losses  *losses

	// Only its task uses these.
	next    uint64 // the archived epoch that is to be looked at again next
	later   uint64 // the epoch that checkLaterOpenings looked at last
	waiting wait
}

func (c *blobCheck) start(t *tasks) {
	t.repeat("looking for lost blobs", time.Second, c.checkBlobs)
	t.repeat("deleting rival bundles", time.Second, c.freeRivals())
}

// checkBlobs is the task that keeps c.losses up to date.
func (c *blobCheck) checkBlobs(ctx context.Context, state rules.State) error {
	if c.lanes.Err() != nil {
		return nil
	}
	c.checkBundles(ctx, state)
	slot := state.NextSlot(evidence.Archive, 0)
	soon := min(openingsAfter, evidence.GiveUpAfter(state.OpenPolicy())/5) // A lost one must be back before it is given up.
	if slot.Epoch <= state.LastDrawn() && c.waiting.isOver(slot, soon) {
		c.waiting = wait{}
		return errors.Join(c.checkOpenings(ctx, state, slot.Epoch), c.checkLaterOpenings(ctx, state, slot.Epoch))
	}
	return nil
}

// checkBundles notes how far this replica has its own copies, and looks at some more bundles, in rotation.
func (c *blobCheck) checkBundles(ctx context.Context, state rules.State) {
	lacking := func(epoch uint64) []wire.Hash {
		archive := state.Archive(epoch)
		if archive == nil {
			return nil
		}
		return slices.DeleteFunc(archive.Chunks, c.hasBlob)
	}
	bundled, filed := max(state.LastBundled(), state.LastFilled()), state.LastFiled()
	for state.ArchiveCertificate(bundled+1) != nil && len(lacking(bundled+1)) == 0 {
		bundled++
	}
	if bundled > state.LastBundled() {
		c.change(func(rules.State) kv.Txn { return rules.NoteBundled(bundled) })
	}
	for range min(bundlesPerRound, state.LastArchived()-filed) { // The task scrubHistory looks at the rest.
		c.next = max(c.next%state.LastArchived(), filed) + 1
		if len(lacking(c.next)) == 0 {
			c.losses.found(c.next)
			continue
		}
		_, absence := c.history.findBundle(ctx, state.Archive(c.next), c.others())
		if !isAbsence(absence) {
			return // It has been fetched, or a replica is silent. Either is too costly to repeat in this round.
		}
		c.losses.note(c.next, "its bundle", absence)
	}
}

// checkLaterOpenings looks at some of the settled epochs after the one that holds up the archiving, in rotation. That may last for ever.
func (c *blobCheck) checkLaterOpenings(ctx context.Context, state rules.State, stuck uint64) (err error) {
	settled := state.LastSettled()
	for range min(laterPerRound, settled-min(stuck, settled)) {
		c.later++
		if c.later <= stuck || c.later > settled {
			c.later = stuck + 1
		}
		err = errors.Join(err, c.checkOpenings(ctx, state, c.later))
	}
	return err
}

// awaitsReplay reports whether a challenge has an opening and no verdict.
func awaitsReplay(ch evidence.Challenge) bool {
	return ch.Reveal != nil && !ch.Reveal.Missed() && ch.Verdict() == evidence.Undecided
}

// checkOpenings looks for the openings that an epoch's verdicts wait for.
func (c *blobCheck) checkOpenings(ctx context.Context, state rules.State, epoch uint64) error {
	for i, ch := range state.Challenges(epoch) {
		if !awaitsReplay(ch) || c.lanes.BlobSize(epoch, ch.Reveal.Blob) > 0 {
			continue
		}
		_, absence := c.lanes.Blob(ctx, epoch, ch.Reveal.Blob)
		if !isAbsence(absence) {
			return nil // It is about to be copied, or a replica is silent.
		}
		state, err := c.copier.fresh(ctx) // The others may have deleted it because of votes that this replica lacked.
		if err == nil && epoch > state.LastArchived() && awaitsReplay(state.Challenges(epoch)[i]) {
			c.losses.note(epoch, "an opening", absence)
		}
		return err
	}
	c.losses.found(epoch)
	return nil
}

// mostLost is how many openings one answer to Lost names. The rest follow as those are restored or given up.
const mostLost = 1 << 14

// Lost needs no quorum, because the tap asks a majority.
func (s *service) Lost(context.Context, *pb.Empty) (*pb.LostOpenings, error) {
	state, reply, named := s.local(), new(pb.LostOpenings), map[wire.Hash]bool{}
	for epoch := s.losses.first(state.LastArchived()); epoch > 0; epoch = s.losses.first(epoch) {
		for _, ch := range state.Challenges(epoch) {
			if r := ch.Reveal; awaitsReplay(ch) && !named[r.Blob] && s.lanes.BlobSize(epoch, r.Blob) == 0 {
				named[r.Blob] = true
				request := &pb.OpeningRequest{Epoch: epoch, Index: r.Index, Hash: r.Blob[:]}
				reply.Openings = append(reply.Openings, request)
			}
			if len(named) == mostLost {
				return reply, nil
			}
		}
	}
	return reply, nil
}

// checkOwnHistory returns an error if the folder of a replica that is not running lacks a bundle that it once had, or
// any of a chapter's facts.
func checkOwnHistory(dir string, h *chapterFiles, state rules.State) error {
	held, err := lanes.PermanentBlobs(dir)
	var lacking []uint64
	for epoch := uint64(1); epoch <= max(state.LastBundled(), state.LastFiled()) && err == nil; epoch++ {
		if ch, filed := state.Chapter(epoch); filed {
			if facts := h.facts(ch.ChapterID); epoch == facts.Last {
				err = errors.Join(facts.CheckParity(), h.bundles(ch.ChapterID).CheckParity())
			}
			if _, err := h.facts(ch.ChapterID).Get(epoch); err != nil {
				return err
			}
			if _, err := h.bundles(ch.ChapterID).Get(epoch); err == nil || epoch > state.LastBundled() {
				continue
			}
		}
		a := state.Archive(epoch)
		if a == nil || slices.ContainsFunc(a.Chunks, func(hash wire.Hash) bool { return !held[hash] }) {
			lacking = append(lacking, epoch)
		}
	}
	if len(lacking) > 0 {
		return fmt.Errorf("the bundles of %d epochs are missing, the first of which is epoch %d", len(lacking), lacking[0])
	}
	return err
}
