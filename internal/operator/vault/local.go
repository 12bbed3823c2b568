package vault

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// localStore is the shards that a vault has, together with the [watermarks] that say which of them it may prune. It
// is the part of a vault that repair looks at, both locally and at the peers. It uses neither the network nor a
// clock, so that a simulation can run it.
type localStore struct {
	store       *store.Store
	folder      disk.Disk   // where the store keeps its files
	refilling   atomic.Bool // the vault began with an empty disk or has lost shards, and has not caught up since
	provisional atomic.Bool // the vault's folder may stand in for a disk that a draw still needs
	marked      bool        // the provisionalMarker was on the disk when the store had been opened
	runID       uint64      // tells inventory cursors of this run from those of earlier runs
	losses      uint64      // the store's count of losses, as noteRound last saw it
	watermarks  watermarks
	filesEpoch  uint64 // the oldest unsettled epoch, when the active files were last finished
	// uninformed is set from the start of the process until it has read the settled seals from the ledger. Watermarks
	// are kept only in memory, so until then they do not account for what an earlier run pruned. Peers are told of
	// this flag, so that they do not mistake pruned data for lost data.
	uninformed atomic.Bool
	// sweptEarlier is at least the highest floor that an earlier run had, or 0 until that is known.
	sweptEarlier atomic.Uint64
}

// filledMarker names an empty file beside the shards. It exists while the vault is not refilling.
const filledMarker = "filled"

// provisionalMarker names another. It exists while the vault is provisional: see [Vault.withholding].
const provisionalMarker = "provisional"

// open opens the store in a folder, which may be missing, old or damaged.
func (l *localStore) open(folder disk.Disk, runID uint64) (err error) {
	l.runID, l.folder = runID, folder
	_, statErr := l.folder.Size(filledMarker)
	l.refilling.Store(statErr != nil)
	if l.store, err = store.Open(folder); err != nil {
		return err
	}
	_ = disk.WriteUnsynced(folder, provisionalMarker, nil)
	_, err = folder.Size(provisionalMarker)
	l.marked = err == nil
	l.provisional.Store(true)
	return nil
}

// noticeRemovedMarker ends the vault's provisional state if somebody has removed the marker.
func (l *localStore) noticeRemovedMarker() {
	if !l.marked || !l.provisional.Load() {
		return
	}
	if _, err := l.folder.Size(provisionalMarker); disk.Classify(err) == disk.Absent {
		l.provisional.Store(false)
	}
}

// noteRound updates whether the vault is refilling: it starts to when the store has lost shards, and stops once
// repair has caught up. It is called before and after each round of repair.
//
// The marker file carries the flag over a restart. It is not fsynced, because the flag affects only whether a loss
// is reported, and never what is stored.
func (l *localStore) noteRound(c repair.Conditions, report repair.Report) {
	if c.Losses != l.losses {
		l.losses = c.Losses
		l.refilling.Store(true)
		_ = l.folder.Remove(filledMarker)
	} else if report.Behind == nil && l.refilling.Swap(false) {
		_ = disk.WriteUnsynced(l.folder, filledMarker, nil)
	}
}

// outliveEarlier notes that no draw can need anything from before the vault's start.
func (l *localStore) outliveEarlier() {
	if l.provisional.Swap(false) {
		_ = l.folder.Remove(provisionalMarker)
	}
}

// Refilling implements [repair.Store].
func (l *localStore) Refilling() bool { return l.refilling.Load() }

// Held implements [repair.Store].
func (l *localStore) Held(segment shard.Segment, index int) (blocks []uint32, ended bool) {
	return l.store.Held(segment, index)
}

// Covers implements [repair.Store].
func (l *localStore) Covers(e *shard.Entry) bool { return l.store.Covers(e) }

// Prunable implements [repair.Store].
func (l *localStore) Prunable(segment shard.Segment, limit uint64) bool {
	return limit <= l.watermarks.oldest(segment.Stream.Conn.Lane) || l.store.Dropped(segment)
}

// Floor implements [repair.Store].
func (l *localStore) Floor() (floor, swept uint64) {
	stats := l.store.Stats()
	return stats.Floor, max(stats.HighestFloor, cmp.Or(l.sweptEarlier.Load(), l.watermarks.oldestEpoch()))
}

// Pins implements [repair.Store].
func (l *localStore) Pins(born uint64) bool { return l.store.Keeps(born) }

// prune removes what no draw can need, given the length of an epoch. Its results are those of [store.Store.Prune].
// Before it removes anything, it calls note with what the next run should take for sweptEarlier.
func (l *localStore) prune(epoch time.Duration, note func(swept uint64)) (all bool, err error) {
	l.store.Outlive(l.watermarks.outlivedEpoch())
	if oldest := l.watermarks.oldestEpoch(); oldest != l.filesEpoch { // A file stays for as long as its newest text.
		if l.filesEpoch != 0 {
			l.store.FinishFiles()
		}
		l.filesEpoch = oldest
	}
	informed := !l.uninformed.Load()
	horizon := shard.Horizon(l.watermarks.oldestEpoch(), epoch)
	if informed {
		l.sweptEarlier.CompareAndSwap(0, max(horizon, 1))
	}
	l.store.RaiseFloor(horizon, l.watermarks.oldest)
	_, swept := l.Floor()
	if l.sweptEarlier.Load() == 0 {
		swept = 0
	}
	note(swept)
	return l.store.Prune(l.watermarks.oldest)
}

// refuses reports whether a recipe that has been stored must not count towards its quorum, given its encoded sources.
func (l *localStore) refuses(sources []byte) bool {
	segments, err := shard.ParseSources(sources)
	return err != nil || !l.store.Holds(segments)
}

// inventory answers a peer's Inventory call, which asks for a list of the shards that were stored after a cursor. The
// answer also says how up to date this vault is, and gives its watermarks for the lanes that the peer names.
func (l *localStore) inventory(request *vaultpb.InventoryRequest, c repair.Conditions, report repair.Report) (*vaultpb.InventoryPage, error) {
	from := [...]store.Position{{}, {File: store.FirstLarge}}
	// When a missing file becomes readable again, or the floor falls, a peer's cursor may be past shards that were not
	// listed. Changing the run id makes every peer start from the beginning.
	stats := l.store.Stats()
	runID := l.runID + stats.Returns + stats.Falls
	if cursor := request.From; cursor.GetRunId() == runID {
		from[0] = store.Position{File: cursor.GetFile(), Offset: cursor.GetOffset()}
		from[1] = store.Position{File: cursor.GetLargeFile(), Offset: cursor.GetLargeOffset()}
	}
	var listing shard.Listing
	list := func(e *shard.Entry) {
		if repair.Wants(request, c.Rings, &e.Header) {
			listing.Add(e)
		}
	}
	var more bool
	for i := range from {
		next, unfinished, err := l.store.Inventory(from[i], list)
		if err != nil {
			return nil, err
		}
		from[i], more = next, more || unfinished
	}
	next := &vaultpb.Cursor{
		RunId: runID, File: from[0].File, Offset: from[0].Offset, LargeFile: from[1].File, LargeOffset: from[1].Offset,
	}
	page := &vaultpb.InventoryPage{
		Listing: listing.Bytes, Next: next, More: more,
		Ring: c.Rings.Current(), CaughtUp: report.Behind == nil, Informed: !l.uninformed.Load(), Refilling: l.Refilling(),
	}
	_, page.Swept = l.Floor()
	page.Released, page.RecipesRead = l.watermarks.epoch.Load(), report.RecipesRead
	for _, lane := range request.Lanes {
		oldest := l.watermarks.oldest(wire.LaneID{Tap: lane.Tap, Number: lane.Lane})
		page.Watermarks = append(page.Watermarks, &vaultpb.Watermark{Tap: lane.Tap, Lane: lane.Lane, Oldest: oldest})
	}
	return page, nil
}
