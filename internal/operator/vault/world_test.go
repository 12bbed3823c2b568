package vault

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
)

// A world is some vaults and a gateway, run from one seed on one goroutine. Each vault has the
// real store, watermarks, inventory and planner. The world plays the network, the clock and the ledger.
type world struct {
	rand    *rand.Rand
	now     time.Time
	dir     string
	racks   int  // how many the vaults stand in, or 0
	careful bool // see TestSimulation
	fatalf  func(format string, args ...any)
	logf    func(format string, args ...any)

	history     []*shard.Rings     // after each amendment
	vaults      []*simVault        // those of the current ring
	partitioned map[[2]string]bool // by caller and callee
	stripes     []*simStripe
	late        []func()                          // shards that the gateway has sent, and that are still on their way
	settled     uint64                            // no draw needs an exchange below this
	epoch       uint64                            // the last that is settled
	named       map[shard.Segment][]shard.Segment // the sources of each recipe
	packs       []*simStripe                      // those of stripes that are shared

	extents map[uint32]shard.Extent // the tap's latest of each connection, or nil if no vault reaches the tap

	// The gateway.
	gatewayKnows int // the latest version of history that the gateway has heard of
	conn         uint32
	block        uint64
	exchange     uint64       // the next number; each block holds one exchange
	open         *shard.Shard // the header of the segment being written, or nil
	openFrom     int          // the first of stripes that belongs to the open segment
	torn         uint64       // the limit of the last segment that was left torn
	flaky        float64      // the probability that a message is lost or late, or that a disk is full
	savedByTwins int          // segments whose confirmed blocks cannot all be read from the original
}

var simLane = wire.LaneID{Tap: "tap-0", Number: 1}

type stripeName struct {
	stream shard.Stream
	block  uint64
}

// A simStripe is the truth about a block that was confirmed.
type simStripe struct {
	header    shard.Shard
	shards    [][]byte
	confirmed time.Time
	needed    uint64       // a draw may need it while the watermark, world.settled, is below this
	broken    bool         // at some time, the disks had too few of its shards
	users     []*simStripe // the recipes that have it as a source
}

func (s *simStripe) name() stripeName { return stripeName{s.header.Segment.Stream, s.header.Block} }

type simVault struct {
	search    sourceSearch
	name, dir string
	rack      string
	knows     int  // the latest version of world.history that it has heard of
	paused    bool // it neither acts nor answers
	backup    string
	noted     uint64                        // in its settledFile
	disk      map[stripeName]map[int]string // the shards that its files hold, by index
	marks     map[shard.Segment]bool

	// These are nil while it is down.
	*localStore
	planner *repair.Planner
	state   repair.State
	steps   []func() // the rest of its round
	began   time.Time
}

func (w *world) check(err error) {
	if err != nil {
		w.fatalf("%v", err)
	}
}

func (w *world) rings() *shard.Rings { return w.history[len(w.history)-1] }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) vault(name string) *simVault {
	if i := slices.IndexFunc(w.vaults, func(v *simVault) bool { return v.name == name }); i >= 0 {
		return w.vaults[i]
	}
	return nil
}

// reach returns the named vault if it would answer a call now.
func (w *world) reach(from, to string) *simVault {
	if v := w.vault(to); v != nil && v.localStore != nil && !v.paused && !w.partitioned[[2]string{from, to}] {
		return v
	}
	return nil
}

func (w *world) start(v *simVault) {
	w.stop(v)
	v.localStore = new(localStore)
	w.check(v.open(disk.Folder(v.dir), w.rand.Uint64()))
	note, _ := disk.ReadFile(v.folder, settledFile)
	v.noted, _ = binary.Uvarint(note)
	v.sweptEarlier.Store(v.noted)
	v.uninformed.Store(true)
	v.search = sourceSearch{}
	v.planner, v.state, v.steps, v.paused = repair.New(v.name, v.localStore), repair.State{}, nil, false
	w.scan(v)
}

func (w *world) stop(v *simVault) {
	if v.localStore != nil {
		v.store.Close()
		v.localStore = nil
	}
}

// scan finds out what a vault's files hold, without the help of its store.
func (w *world) scan(v *simVault) {
	v.disk, v.marks = map[stripeName]map[int]string{}, map[shard.Segment]bool{}
	for _, path := range w.files(v) {
		b, err := os.ReadFile(path)
		w.check(err)
		for file := new(shard.HeaderCompressor); len(b) > 0; {
			s, size, err := file.Parse(b)
			w.check(err)
			v.note(s)
			b = b[size:]
		}
	}
}

func (w *world) files(v *simVault) []string {
	paths, err := filepath.Glob(filepath.Join(v.dir, "*.shards"))
	w.check(err)
	return paths
}

func (v *simVault) note(s shard.Shard) {
	name := stripeName{s.Segment.Stream, s.Block}
	if len(s.Data) == 0 {
		v.marks[s.Segment] = true
		return
	}
	if v.disk[name] == nil {
		v.disk[name] = map[int]string{}
	}
	v.disk[name][s.Index] = string(s.Append(nil))
}

func (w *world) put(v *simVault, encoded ...[]byte) {
	w.check(v.store.Put(encoded...))
	for _, b := range encoded {
		s, _, err := shard.Parse(b)
		w.check(err)
		v.note(s)
	}
}

func (w *world) conditions(v *simVault) repair.Conditions {
	stats := v.store.Stats()
	return repair.Conditions{Rings: w.history[v.knows], Losses: stats.Losses, Falls: stats.Falls}
}

func (w *world) report(v *simVault) repair.Report { return v.state.Report(w.now, w.conditions(v)) }

// step takes a vault one step through its round of repair. Anything may happen between two steps.
func (w *world) step(v *simVault, ended func()) {
	if len(v.steps) == 0 {
		w.beginRound(v, ended)
	}
	next := v.steps[0]
	v.steps = v.steps[1:]
	next()
}

func (w *world) beginRound(v *simVault, ended func()) {
	v.began = w.now
	v.noteRound(w.conditions(v), w.report(v))
	if w.extents != nil {
		committed := repair.Committed{Complete: map[wire.LaneID]bool{simLane: true}, Uninformed: v.uninformed.Load()}
		for _, conn := range slices.Sorted(maps.Keys(w.extents)) {
			committed.Extents = append(committed.Extents, w.extents[conn])
		}
		v.planner.SetCommitted(committed)
	}
	peers := slices.Clone(v.planner.Begin(w.now, w.conditions(v)))
	w.rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	survey := func(peers []string) func() {
		return func() {
			for _, name := range peers {
				w.askInventory(v, name)
			}
		}
	}
	plan := func() {
		for batches := range slices.Chunk(v.planner.Plan(w.now), 4) {
			v.steps = append(v.steps, func() {
				for _, b := range batches {
					w.rebuild(v, b)
				}
			})
		}
		v.state = v.planner.State()
		v.steps = append(v.steps, func() {
			v.planner.End()
			v.state = v.planner.State()
			v.noteRound(w.conditions(v), w.report(v))
			v.search.advance(v.store, v.planner, w.readSources)
			ended()
		})
	}
	v.steps = []func(){survey(peers[:len(peers)/2]), survey(peers[len(peers)/2:]), plan}
}

func (w *world) askInventory(v *simVault, name string) {
	peer := w.reach(v.name, name)
	for more := peer != nil; more && !w.chance(w.flaky); {
		page, err := peer.inventory(v.planner.Request(name), w.conditions(peer), w.report(peer))
		w.check(err)
		v.planner.AddPage(name, page)
		more = page.More
	}
}

func (w *world) rebuild(v *simVault, b *repair.Batch) {
	if w.chance(w.flaky) { // the disk is full
		v.planner.Finish(b, false)
		return
	}
	request := b.Request()
	stream, err := shard.ParseStream(request.Stream)
	w.check(err)
	for _, name := range b.Sources {
		peer := w.reach(v.name, name)
		switch {
		case b.Enough():
		case peer == nil || w.chance(w.flaky):
			b.Add(name, nil, false)
		default:
			var shards [][]byte
			complete := true
			for encoded, err := range peer.store.Read(stream, request.Blocks...) {
				shards, complete = append(shards, encoded), complete && err == nil
			}
			b.Add(name, shards, complete)
		}
	}
	shards, marks := b.Rebuild()
	w.put(v, append(shards, marks...)...)
	v.planner.Finish(b, true)
}

// learn tells a vault what the ledger knows, and lets it prune.
func (w *world) learn(v *simVault) {
	v.knows = len(w.history) - 1
	head := wire.Head{Lane: simLane, Counters: wire.Counters{Oldest: w.settled}}
	v.watermarks.advance(&wire.Seal{Epoch: w.epoch, Cut: []wire.Entry{{Head: head}}})
	v.uninformed.Store(false)
	before, files, bytes := v.disk, v.store.Stats().Files, v.store.Stats().Bytes
	_, err := v.prune(simEpoch, func(swept uint64) {
		if swept != v.noted {
			v.noted, _ = swept, disk.WriteUnsynced(v.folder, settledFile, binary.AppendUvarint(nil, swept))
		}
	})
	w.check(err)
	w.check(v.store.Sift(context.Background(), w.epoch, v.watermarks.oldest, 1<<30, rate.NewLimiter(rate.Inf, 0)))
	if v.store.Stats().Bytes == bytes && v.store.Stats().Files == files {
		return
	}
	w.scan(v)
	for _, s := range w.live() {
		if len(v.disk[s.name()]) < len(before[s.name()]) && w.mustKeep(v, s) {
			w.fatalf("%s pruned block %d, which a draw may still need", v.name, s.header.Block)
		}
	}
	w.noteBroken()
}

// noteBroken marks the live stripes that have too few shards.
func (w *world) noteBroken() {
	for _, stripe := range w.live() {
		if w.shardsOn(stripe, w.vaults) >= stripe.header.Shape.Data {
			continue
		}
		stripe.broken = true
		if w.careful {
			w.fatalf("block %d is lost, though the operator waited for readiness", stripe.header.Block)
		}
	}
}

func (w *world) live() (stripes []*simStripe) {
	for _, s := range w.stripes {
		if s.needed > w.settled {
			stripes = append(stripes, s)
		} else if users := w.usersOf(s); len(users) > 0 {
			stripes, s.confirmed = append(stripes, s), users[0].confirmed // It is promised only as that recipe is.
		}
	}
	return stripes
}

// send gives each home its shard, if the network allows, and returns how many have it on disk now.
func (w *world) send(header shard.Shard, encoded [][]byte) (synced int) {
	return w.sendIf(header, encoded, func(*simVault) bool { return true })
}

// sendIf is like send, but counts only the vaults that accept the shard once they have stored it.
func (w *world) sendIf(header shard.Shard, encoded [][]byte, accepts func(*simVault) bool) (synced int) {
	// The segment keeps the vaults that it began with, whatever the gateway has learnt since.
	ring := w.history[slices.IndexFunc(w.history, func(r *shard.Rings) bool { return r.Current() == header.Placement.Ring })]
	for i, b := range encoded {
		deliver := func() bool {
			v := w.reach("gateway", ring.Homes(header.Placement, header.Shape)[i])
			if v != nil {
				w.put(v, b)
			}
			return v != nil && accepts(v)
		}
		if w.chance(w.flaky) {
			w.late = append(w.late, func() { deliver() })
		} else if deliver() {
			synced++
		}
	}
	return synced
}

// write has the gateway retain one more block, as package retention does.
func (w *world) write() {
	stream := shard.Stream{Conn: link.ConnID{Lane: simLane, Conn: w.conn}}
	if w.open == nil {
		rings := w.history[w.gatewayKnows]
		n := len(rings.Vaults())
		w.open = &shard.Shard{
			Segment: shard.Segment{Stream: stream, Start: w.block}, Limit: w.exchange + 6, Shape: w.shapeOn(rings),
			Placement: shard.Placement{Ring: rings.Current(), First: w.rand.Uint32N(uint32(n))},
		}
		w.openFrom = len(w.stripes)
	}
	w.open.Block = w.block
	encoded := shard.NewCoder([]byte("key"), w.open.Segment).Split(*w.open, make([]byte, 1+w.rand.IntN(200)))
	w.block, w.exchange = w.block+1, w.exchange+1
	if w.send(*w.open, encoded) < w.open.Shape.Quorum() {
		w.dropConnection()
		return
	}
	w.stripes = append(w.stripes, &simStripe{header: *w.open, shards: encoded, confirmed: w.now})
	if w.extents != nil {
		w.extents[w.conn] = shard.Extent{Header: *w.open, Needed: w.exchange}
	}
	for _, s := range w.stripes[w.openFrom:] {
		s.needed = w.open.Limit // a later block cannot be read without it
	}
	if w.exchange == w.open.Limit || w.chance(0.3) {
		w.endSegment()
	}
}

func (w *world) endSegment() {
	if w.open == nil {
		return
	}
	mark := *w.open
	mark.Limit = w.exchange
	w.send(mark, shard.EndMarks(mark))
	w.closeSegment()
}

func (w *world) closeSegment() {
	for _, s := range w.stripes[w.openFrom:] {
		s.needed = w.exchange
	}
	w.open = nil
}

// dropConnection leaves a segment torn, and sends the mark that retention's Writer.ConnClosed would send.
func (w *world) dropConnection() {
	w.markClosed(w.open.Segment.Stream, w.open.Shape)
	w.torn = w.open.Limit
	w.closeSegment()
	w.conn, w.block = w.conn+1, 0
}

func (w *world) markClosed(stream shard.Stream, shape shard.Shape) {
	mark := shard.Shard{Segment: shard.Segment{Stream: stream, Start: shard.AfterAll}, Block: shard.AfterAll, Limit: w.exchange, Shape: shape}
	for _, v := range w.vaults {
		if w.reach("gateway", v.name) != nil {
			w.put(v, mark.Append(nil))
		}
	}
}

// amend retires the vault at a position, if that is not negative, and adds so many at random positions.
func (w *world) amend(retire, add int) (added []*simVault) {
	if retire >= 0 {
		w.stop(w.vaults[retire])
		w.vaults = slices.Delete(w.vaults, retire, retire+1)
	}
	for i := range add {
		name := fmt.Sprintf("vault-%d-%d", len(w.history), i)
		added = append(added, &simVault{name: name, dir: filepath.Join(w.dir, name), knows: len(w.history)})
		w.vaults = slices.Insert(w.vaults, w.rand.IntN(len(w.vaults)+1), added[i])
	}
	var names []string
	for _, v := range w.vaults {
		names = append(names, v.name)
	}
	previous := new(shard.Rings)
	if len(w.history) > 0 {
		previous = w.rings()
	}
	w.history = append(w.history, previous.Next(names, w.dealRacks()))
	w.logf("the ring is %v", names)
	for _, v := range added {
		w.start(v)
	}
	return added
}
