package lanes

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/merkle"
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/test/liar"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var smallLimits = limits{journal: 32 << 10, rangeRecords: 200, blobBytes: 100}

var smallWriterLimits = lanewriter.Limits{Batch: 200, Backlog: 100}

var unlimited = rate.NewLimiter(rate.Inf, 0)

// A cluster is replicas and lane writers in a simulated world. They run the real protocol, on disks that can lose
// unsynced writes. The ledger is modelled as a list of seals that never fails. After every event, check tests the promises.
type cluster struct {
	*world
	keys        *nodetest.Cluster
	replicas    []*replica
	lanes       []*simLane
	fatalf      func(string, ...any)
	antiEntropy bool                        // replicas copy from each other in the background
	onStart     func(*replica)              // called when a replica has opened its disk
	onReply     func(_ *replica, slow bool) // called when a replica has replied; slow says whether the question was of the slow kind
	slow        *pb.Question                // questions of this kind are often held up

	// If sceptical is set, cuts come with signed reports, and replicas believe only what the ledger proves. liar, if
	// not nil, is a replica whose messages are falsified. See liar_test.go.
	sceptical bool
	liar      *replica
	anyLies   *liar.Liar    // if set, it falsifies all of the liar's messages, in any way
	fencing   bool          // the liar's aim is to end lanes, and not to lose records; see fence_test.go
	silence   time.Duration // how long a tap may go unheard

	slanderer     *replica // it overstates the others' incarnation numbers, and is otherwise honest; see slander_test.go
	slanderMost   bool     // it always gives the highest number that there is
	slanderPauses float64  // the chance that it leaves a number as it is

	epoch   uint64
	blobs   []simBlob // those confirmed
	dropped uint64
	forks   []*wire.Fork
}

// A replica is one simulated host: its disk, and the process that runs on it now.
type replica struct {
	*process
	index int
	disk  *disktest.Disk
	inc   *incarnation // nil while it is down
	// bad is set from when the disk is tampered with until the replica has started again and caught up.
	// fresh is set if the replica has started since the disk was last tampered with.
	bad, fresh bool
	rotten     bool // a bit of its disk has been flipped at some time
}

type simBlob struct {
	epoch uint64
	hash  wire.Hash
}

// A simLane is a writer, with what the ledger says of its lane.
type simLane struct {
	*process
	*lanewriter.Sender
	history
	node    int // its address in the simulated network, where taps come after the replicas
	streams []*simStream

	sealed []wire.Head // by each epoch, from the empty head on
	ended  bool        // a seal has closed it
	pruned uint64
}

func (l *simLane) last() wire.Head { return l.sealed[len(l.sealed)-1] }

// A simStream is a tap's connection to a replica. It delivers in order, and once it has lost a message it delivers
// nothing more in that direction. In its arrays, index 0 is towards the replica and 1 is towards the tap.
type simStream struct {
	to       *process
	arrives  [2]time.Duration
	lost     [2]bool
	working  time.Duration // until when the replica is busy with earlier batches
	finished bool
}

func newCluster(keys *nodetest.Cluster, seed uint64, fatalf func(string, ...any)) *cluster {
	c := &cluster{world: &world{rand: rand.New(rand.NewPCG(seed, 0)), partitioned: map[[2]int]bool{}}, keys: keys, fatalf: fatalf, antiEntropy: true, silence: time.Second}
	c.after = c.check
	for i := range keys.Accord.Replicas() {
		r := &replica{process: &process{world: c.world}, index: i, disk: disktest.New()}
		if err := logstore.Create(r.disk, keys.Accord.ID()); err != nil {
			fatalf("%v", err)
		}
		c.replicas = append(c.replicas, r)
	}
	return c
}

func (c *cluster) stop() {
	for _, r := range c.replicas {
		r.kill()
	}
}

func (r *replica) ready() bool { return r.inc != nil && r.inc.ready() && r.inc.logStore.Err() == nil }

func (c *cluster) crash(r *replica) {
	r.kill()
	r.inc = nil
}

// start does for a replica what Store.Run does.
func (c *cluster) start(r *replica) {
	c.crash(r)
	p := &process{world: c.world}
	s := &environment{
		limits: smallLimits, me: r.index, replicas: len(c.replicas), disk: r.disk, net: cable{p, r.index, c.serve},
		accord: func() *wire.Accord { return c.keys.Accord }, log: slog.New(slog.DiscardHandler), behind: make(chan struct{}, 1),
		Hooks: Hooks{Fork: func(f *wire.Fork) { c.forks = append(c.forks, f) }},
	}
	if c.sceptical {
		c.addLedgerHooks(&s.Hooks, r)
	}
	again := func(err error) {
		c.log("replica %d starts over: %v", r.index, err)
		c.crash(r)
		c.in(c.upTo(300*time.Millisecond), func() {
			if r.process == p {
				r.disk.FailAfter(-1, false)
				c.start(r)
			}
		})
	}
	inc, err := s.open(c.rand.Uint64())
	r.process, r.inc, r.fresh = p, inc, true
	if err != nil {
		again(err)
		return
	}
	var onTick func()
	onTick = func() {
		inc.addUptime(tick)
		if err := errors.Join(inc.measureSpace(), c.maintain(r)); err != nil {
			again(err)
			return
		}
		if r.fresh && inc.ready() && len(inc.damagedTiles()) == 0 {
			r.bad = false
		}
		p.in(tick, onTick)
	}
	p.in(tick, onTick)
	p.spawn(func() {
		for err := inc.join(context.Background()); err != nil; err = inc.join(context.Background()) {
			p.sleep(tick)
		}
		c.log("replica %d has caught up as incarnation %d", r.index, inc.number.Load())
		for {
			p.sleep(c.upTo(2 * antiEntropyEvery))
			if c.antiEntropy {
				inc.antiEntropy(context.Background())
			}
		}
	})
	if c.onStart != nil {
		c.onStart(r)
	}
}

// serve does what service.Ask does, and lets time pass before the sync.
func (c *cluster) serve(from, to int, q *pb.Question, answer func(*pb.Answer)) {
	r := c.replicas[to]
	inc, p := r.inc, r.process
	if inc == nil {
		answer(nil)
		return
	}
	p.spawn(func() {
		slow := c.slow != nil && reflect.TypeOf(q.Kind) == reflect.TypeOf(c.slow.Kind)
		if slow && c.chance(0.5) {
			p.sleep(c.upTo(1500 * time.Millisecond))
		}
		q := anyLie(c, c.replicas[from], to, q)
		a, err := inc.answer(context.Background(), from, q)
		p.sleep(c.upTo(time.Millisecond))
		if err == nil {
			a.Incarnations, err = inc.syncBeforeReply()
		}
		if err != nil {
			a = nil
		} else {
			a.Incarnations, a.Prior = c.slander(r, a.Incarnations), c.slander(r, a.Prior)
		}
		if a != nil && r == c.liar && c.fencing {
			c.pretendFenced(a)
		} else if a != nil && c.anyLies != nil {
			a = anyLie(c, r, from, a)
			if len(a.Incarnations) != len(c.replicas) { // as in peers.ask
				a = nil
			}
		} else if a != nil && r == c.liar {
			c.falsify(q, a)
		}
		answer(a)
		if c.onReply != nil {
			c.onReply(r, slow)
		}
	})
}

// open starts a writer, as lanewriter.New does.
func (c *cluster) open(tap int, number uint64) *simLane {
	id := wire.LaneID{Tap: fmt.Sprint("tap-", tap), Number: number}
	l := &simLane{process: &process{world: c.world}, node: len(c.replicas) + tap, streams: make([]*simStream, len(c.replicas)), sealed: []wire.Head{{Lane: id}}}
	key := c.keys.Secrets[id.Tap].SigningKey()
	limits := smallWriterLimits
	limits.Silence = c.silence
	l.Sender = lanewriter.NewSender(id, len(c.replicas), func(s wire.Statement) { wire.Sign(c.keys.Accord, s, id.Tap, key) }, limits)
	c.lanes = append(c.lanes, l)
	var watch func()
	watch = func() {
		for i, s := range l.streams {
			if s != nil && (l.Stalled(i, c.now) || s.to.dead && c.chance(0.2)) {
				s.finished, l.streams[i] = true, nil
				l.Disconnected(i)
			}
		}
		c.send(l)
		l.in(tick, watch)
	}
	l.in(0, watch)
	return l
}

func (c *cluster) write(l *simLane, n int) {
	records, counters := l.more(n)
	l.Add(records, counters, c.now)
	c.send(l)
}

func (c *cluster) send(l *simLane) {
	for i, r := range c.replicas {
		if l.streams[i] == nil {
			if r.inc == nil || c.partitioned[[2]int{l.node, i}] || c.partitioned[[2]int{i, l.node}] {
				continue
			}
			l.streams[i] = &simStream{to: r.process}
		}
		for batch := l.Next(i, c.now); batch != nil; batch = l.Next(i, c.now) {
			c.deliver(l, r, l.streams[i], batch)
		}
	}
}

// deliver does what service.Append does.
func (c *cluster) deliver(l *simLane, r *replica, s *simStream, batch *pb.Batch) {
	carry := func(way, from, to int, receiver *process, do func()) {
		d, ok := c.transit(from, to)
		s.lost[way] = s.lost[way] || !ok
		if !s.lost[way] {
			s.arrives[way] = max(s.arrives[way], receiver.resumes, c.now+d) + 1
			receiver.in(s.arrives[way]-c.now, do)
		}
	}
	carry(0, l.node, r.index, s.to, func() {
		answer := func(ack *pb.Ack) {
			carry(1, r.index, l.node, l.process, func() {
				if !s.finished {
					l.Ack(r.index, ack, c.now)
					c.send(l)
				}
			})
		}
		inc := r.inc
		if inc == nil {
			answer(&pb.Ack{Status: pb.Ack_LATER})
			return
		}
		ack, err := inc.appendBatch(l.Lane().Tap, batch)
		if err != nil {
			c.fatalf("replica %d rejects a batch: %v", r.index, err)
		}
		if ack.Status == pb.Ack_HELD && !inc.ready() {
			c.fatalf("replica %d acknowledges before it has caught up", r.index)
		}
		s.working = max(s.working, c.now) + c.upTo(time.Millisecond)
		s.to.in(s.working-c.now, func() {
			if ack.Incarnations, err = inc.syncBeforeReply(); err != nil {
				ack = &pb.Ack{Status: pb.Ack_LATER}
			}
			ack.Incarnations = c.slander(r, ack.Incarnations)
			if head, _ := parseHead(batch.Head); r == c.liar && c.fencing {
				ack.Status, ack.Size = pick(c.world, pb.Ack_FENCED, pb.Ack_HELD, pb.Ack_LATER), head.Size+pick[uint64](c.world, 0, 1<<20)
			} else if c.anyLies != nil {
				ack = anyLie(c, r, -1, ack)
			} else if r == c.liar && ack.Incarnations != nil {
				ack.Status, ack.Size = pb.Ack_HELD, head.Size // even through a fence
			}
			answer(ack)
			if c.onReply != nil {
				c.onReply(r, false)
			}
		})
	})
}

// seal does what a replica does to seal an epoch, and checks the cut. It closes the lanes
// that ends picks. It must be called from one of the replica's tasks.
func (c *cluster) seal(r *replica, ends func(l *simLane, silent time.Duration) bool) error {
	inc, epoch := r.inc, c.epoch
	lanes := slices.DeleteFunc(slices.Clone(c.lanes), func(l *simLane) bool { return l.ended })
	ids, edges, committed := make([]wire.LaneID, len(lanes)), make([]Edge, len(lanes)), make([]uint64, len(lanes))
	for i, l := range lanes {
		ids[i], edges[i].Previous = l.Lane(), l.last()
	}
	silent, _, err := inc.silences(context.Background(), ids)
	if err != nil {
		return err
	}
	for i, l := range lanes {
		edges[i].Fence, committed[i] = ends(l, silent[i]), l.Committed()
	}
	var heads []wire.Head
	if c.sceptical {
		heads, _, err = inc.cutForSeal(context.Background(), epoch+1, edges, func(*wire.HeadReport) bool { return true })
	} else {
		heads, err = inc.cut(context.Background(), edges)
	}
	if err != nil {
		return err
	}
	if c.epoch != epoch {
		return errors.New("another replica sealed first")
	}
	c.epoch++
	for i, l := range lanes {
		head := heads[i]
		c.log("replica %d seals %s at %d in epoch %d, closed: %v", r.index, l.Lane(), head.Size, c.epoch, edges[i].Fence)
		if head.Size < max(committed[i], l.last().Size) {
			c.fatalf("%s is cut at %d, though %d records were committed and %d sealed", l.Lane(), head.Size, committed[i], l.last().Size)
		}
		if head.Verify(c.keys.Accord) != nil || head.Root != l.rootAt(head.Size) {
			c.fatalf("%s is cut at a head that its writer did not make", l.Lane())
		}
		l.sealed, l.ended = append(l.sealed, head), edges[i].Fence
		if l.ended {
			inc.raiseFlags([]wire.Head{head}, closedAt)
		}
	}
	return nil
}

func (h *history) rootAt(size uint64) wire.Hash {
	var s merkle.CompactRange
	for i := range h.records[:size] {
		s.Add(h.records[i].Append(nil))
	}
	return s.Root()
}

// putBlobs stores a few new blobs, from one of a replica's tasks.
func (c *cluster) putBlobs(r *replica, epoch uint64) error {
	var blobs [][]byte
	for range 1 + c.rand.IntN(3) {
		blobs = append(blobs, fmt.Appendf(nil, "%060d", c.rand.Uint64()))
	}
	err := r.inc.putBlobs(context.Background(), epoch, blobs)
	if err == nil && (r != c.liar || c.anyLies == nil) { // If it began to lie meanwhile, it sent other blobs.
		c.log("replica %d stores %d blobs of epoch %d", r.index, len(blobs), epoch)
		for _, data := range blobs {
			c.blobs = append(c.blobs, simBlob{epoch, sha256.Sum256(data)})
		}
	}
	return err
}

// check fails unless every majority that could answer now includes a replica that holds each confirmed
// record, fence and blob. That catches a loss at once, and not only if a later cut happens to need what was lost.
func (c *cluster) check() {
	held := func(has func(*incarnation) bool) bool {
		lacking := 0
		for _, r := range c.replicas {
			if r == c.liar || r.ready() && !r.bad && !has(r.inc) {
				lacking++
			}
		}
		return lacking <= len(c.replicas)/2
	}
	for _, l := range c.lanes {
		if l.ended && l.Committed() > l.last().Size {
			c.fatalf("%s committed %d records, but is closed at %d", l.Lane(), l.Committed(), l.last().Size)
		}
		size := max(l.Committed(), l.last().Size)
		if !held(func(inc *incarnation) bool {
			s, _ := inc.logStore.Lane(l.Lane())
			return s.Head.Size >= size || s.Gone()
		}) {
			c.fatalf("a majority lacks the %d confirmed records of %s%s", size, l.Lane(), c.describe(l))
		}
		if l.ended && !held(func(inc *incarnation) bool { s, _ := inc.logStore.Lane(l.Lane()); return s.Fenced }) {
			c.fatalf("a majority lacks the fence of %s%s", l.Lane(), c.describe(l))
		}
	}
	for _, blob := range c.blobs {
		if (blob.epoch == Permanent || blob.epoch > c.dropped) && !held(func(inc *incarnation) bool { return inc.blobs.Has(blob.epoch, blob.hash) }) {
			c.fatalf("a majority lacks a confirmed blob of epoch %d", blob.epoch)
		}
	}
}

func (c *cluster) describe(l *simLane) (text string) {
	for _, r := range c.replicas {
		if r.inc != nil {
			s, tree := r.inc.logStore.Lane(l.Lane())
			text += fmt.Sprintf("\nreplica %d: ready %v, bad %v, head %d, records %d to %d, pruned %d, fenced %v, closed %v",
				r.index, r.ready(), r.bad, s.Head.Size, tree.Base, tree.Size(), s.Pruned, s.Fenced, s.End != nil)
		}
	}
	return text
}
