package vault

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file has the reasons, other than shards that it lacks, for which a vault cannot be counted on, or confirms no writes.

var (
	errUnverified = errors.New("catching up: it is reading back its files, which may have been damaged while it was down")
	errNoTapsWord = errors.New("catching up: it has yet to learn from a tap, or from a vault that has, what it should hold")
	errLacksCases = errors.New("catching up: it is copying the failed samples that it should keep")
	errUnchecked  = errors.New("catching up: it is checking that the shared text of its prompts is still stored")
	errFrameGone  = errors.New("catching up: it cannot find the last frame that a tap recorded before it restarted")
)

// keyOfferLasts is how long a keyOffer stays valid. A running gateway repeats its offer more often than this.
const keyOfferLasts = 3 * time.Second

// A keyOffer records that a gateway uses a retention key which this vault lacks.
type keyOffer struct {
	gateway string
	at      time.Time
}

// unfit returns an error if the vault cannot be counted on although its index lists every shard that it should hold.
func (v *Vault) unfit(unverifiedFiles int) error {
	const remedy = "restart it with a key file that has that key, and restart no other vault until then"
	if v.folderAway.Load() {
		return errFolderGone
	}
	if v.lacksKey.Load() {
		return errors.New("it lacks a retention key that stored data is under: " + remedy)
	}
	if offer := v.keyOffer.Load(); offer != nil && time.Since(offer.at) < keyOfferLasts {
		return fmt.Errorf("it lacks the retention key that %s encrypts with: %s", offer.gateway, remedy)
	}
	if gone, _ := v.earlier.count(); gone > 0 {
		return errFrameGone
	}
	if !v.vetted.Load() {
		return errNoTapsWord
	}
	if unverifiedFiles > 0 {
		return errUnverified
	}
	return nil
}

// checkKeys notes whether the vault has the key of every extent.
func (v *Vault) checkKeys(extents []shard.Extent) {
	v.lacksKey.Store(slices.ContainsFunc(extents, func(e shard.Extent) bool { return !slices.Contains(v.keys, e.Key) }))
}

// withholding reports whether the vault must confirm no writes.
//
// An empty or old folder may only mean that the disk is not mounted. If the vault can rebuild its shards, that does no harm. If it
// cannot, the remedy is to put the old disks back, and whatever had been confirmed on their stand-ins would be lost
// instead. So it waits until it can, or the lost data has been pruned, or somebody removes [provisionalMarker]. If
// that data is only held, and some vault has kept its disk, it asks instead for a code that can do without the stand-ins.
//
// A vault cannot tell by itself that its folder is old, so every vault starts as provisional, and first waits to be vetted.
// Having caught up once proves little, since whoever knows of the earlier data may start later. So a vault stays provisional until
// all that came before its start has been audited.
func (v *Vault) withholding() bool {
	if !v.provisional.Load() {
		return false
	}
	state := v.repairState.Load()
	gone, _ := v.earlier.count()
	if (state.HeldShort || state.PeerHeldShort) && v.earlier.goneWereAudited(&v.audited) {
		gone = 0
	}
	return !v.vetted.Load() || gone > 0 || state.Missing || v.Refilling() && (!state.Tried || state.Stuck)
}

// noteVetted ends the wait of a vault that has just started, once a round of repair has compared its folder with what is known
// elsewhere, and has tried to rebuild some of what it lacks. That is so if a tap had said what the replicas hold before the round
// began, or if a peer has caught up. The rest of the round may take long, so it does not wait for that.
func (r *repairer) noteVetted() {
	heard, checked := r.earlier.checkedSince()
	if r.planner.State().Tried && (r.planner.SomePeerCaughtUp() || checked && !r.began.Before(heard)) {
		r.vetted.Store(true)
	}
}
