package vault

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// localStore is what a vault has, and what it may drop. It is the part of a vault that repair looks at,
// here and at the peers. It uses neither the network nor a clock, so that a simulation can run it.
type localStore struct {
	store      *store.Store
	marker     string // the path of an empty file, which is there unless the vault is refilling
	refilling  atomic.Bool
	runID      uint64 // tells this start's cursors from those of earlier ones
	losses     uint64 // the store's count, as noteRound last saw it
	watermarks watermarks
	// uninformed is set from a start until the settled seals have been read. Until then,
	// the vault may have pruned more before the start than its horizon now accounts for.
	uninformed atomic.Bool
}

// open opens the store in a folder, which may be missing, old or damaged.
func (h *localStore) open(dir string, runID uint64) (err error) {
	h.runID, h.marker = runID, filepath.Join(dir, "filled")
	_, absent := os.Stat(h.marker)
	h.refilling.Store(absent != nil)
	h.store, err = store.Open(dir)
	return err
}

// noteRound updates whether the vault is refilling, before and after each round of repair. The marker
// only carries that over a restart. It decides whether a loss is reported, and never what is stored, so it is not synced.
func (h *localStore) noteRound(c repair.Conditions, report repair.Report) {
	if c.Losses != h.losses {
		h.losses = c.Losses
		h.refilling.Store(true)
		_ = os.Remove(h.marker)
	} else if report.Behind == nil && h.refilling.Swap(false) {
		_ = os.WriteFile(h.marker, nil, 0o600)
	}
}

// Refilling implements [repair.Store].
func (h *localStore) Refilling() bool { return h.refilling.Load() }

// Held implements [repair.Store].
func (h *localStore) Held(segment shard.Segment, index int) (blocks []uint32, ended bool) {
	return h.store.Held(segment, index)
}

// Prunable implements [repair.Store].
func (h *localStore) Prunable(segment shard.Segment, limit uint64) bool {
	return limit <= h.watermarks.oldest(segment.Stream.Conn.Lane) || h.store.Dropped(segment)
}

// inventory answers a peer's request, given the vault's present conditions and report.
func (h *localStore) inventory(request *vaultpb.InventoryRequest, c repair.Conditions, report repair.Report) (*vaultpb.InventoryPage, error) {
	var from store.Position
	runID := h.runID + h.store.Stats().Returns // peers start again when there may be shards behind their cursors
	if cursor := request.From; cursor.GetRunId() == runID {
		from = store.Position{File: cursor.GetFile(), Offset: cursor.GetOffset()}
	}
	found, next, more, err := h.store.Inventory(from)
	if err != nil {
		return nil, err
	}
	page := &vaultpb.InventoryPage{
		Entries: found, Next: &vaultpb.Cursor{RunId: runID, File: next.File, Offset: next.Offset}, More: more,
		Ring: c.Rings.Current(), CaughtUp: report.Behind == nil, Informed: !h.uninformed.Load(), Refilling: h.Refilling(),
	}
	for _, l := range request.Lanes {
		oldest := h.watermarks.oldest(audit.LaneID{Tap: l.Tap, Number: l.Lane})
		page.Watermarks = append(page.Watermarks, &vaultpb.Watermark{Tap: l.Tap, Lane: l.Lane, Oldest: oldest})
	}
	return page, nil
}
