package retention

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/intake"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file is a gateway's side of the stream to one vault. The vault answers with Acks. Each says how many of the
// stream's shards it has fsynced so far, and whether it is nearly full. The first Ack comes before any shard is sent,
// and shows that the vault accepts writes.

const (
	// maxBacklog limits the bytes that are queued for a vault that lags or is down. Beyond it the oldest shards are
	// dropped, but only those whose writes have already been confirmed or have failed. The vault gets the confirmed
	// ones by repair.
	maxBacklog = 4 << 20
	// maxMessage is the size in bytes at which a message to a vault is full.
	maxMessage = 1 << 20
	// maxUnacknowledged is how many bytes a vault may have been sent, and not have acknowledged, before sending
	// stops.
	maxUnacknowledged = 8 << 20
)

var errOtherKey = errors.New("it lacks this gateway's retention key, and could open nothing: make all gateways' and vaults' keys from the same operator.key, and restart each vault after a key is added")

var errWithholding = errors.New("it has just started, or lacks shards that it cannot rebuild")

// health is a gateway's view of a vault. A higher value is better.
type health int32

const (
	unavailable health = iota // disconnected, full or stalled
	nearlyFull
	hasSpace
)

// count returns how many vaults have at least the given health.
func count(vaults []*vaultQueue, least health) int { return countFunc(vaults, least.reachedBy) }

func (h health) reachedBy(v *vaultQueue) bool { return v.overall() >= h }

// overall returns the health of the worse of the vault's two queues.
func (v *vaultQueue) overall() health {
	if v.retired() {
		return unavailable
	}
	return min(v.state(), v.queueFor(true).state())
}

// saysOutOfSpace reports whether the vault runs, and has no space. A full vault ends each new stream at once, so one that
// has not done so lately is down, whatever it last said.
func (v *vaultQueue) saysOutOfSpace() bool {
	return v.outOfSpace.Load() && (v.overall() >= nearlyFull || v.client.now.Load()-v.endedAt.Load() <= 2*stallTicks)
}

func countFunc(vaults []*vaultQueue, good func(*vaultQueue) bool) (n int) {
	for _, v := range vaults {
		if good(v) {
			n++
		}
	}
	return n
}

// A queuedShard is one encoded shard on its way to one vault.
type queuedShard struct {
	shard  []byte
	stripe *stripe
	index  int       // in the stripe
	sentAt time.Time // zero until it is sent
}

// A vaultID is what the accord says of one vault.
type vaultID struct {
	name, addr string
	key        wire.Key
}

// A vaultQueue sends shards to one vault, and sends them again if the stream breaks before they are acknowledged.
// None of its methods blocks on the network except run, on its own goroutine, so a slow vault delays no other.
type vaultQueue struct {
	vaultID
	client  *Client
	ctx     context.Context
	retire  context.CancelFunc // stops the queue
	health  atomic.Int32       // as the vault says
	brokeAt atomic.Uint64      // Client.breaks, just after its stream last broke
	// outOfSpace says that the vault has used up half of its reserve, or has ended the stream because it has used it all.
	outOfSpace  atomic.Bool
	takesSeeds  atomic.Bool   // even so, as of its last Ack
	endedAt     atomic.Int64  // the tick at which its stream last ended
	standsIn    atomic.Bool   // as in its last Ack
	refilled    atomic.Bool   // likewise
	lagging     atomic.Bool   // see findLaggards
	oldestEpoch atomic.Uint64 // as in its last Ack
	delayMicros atomic.Uint32 // likewise
	free, used  atomic.Int64  // likewise
	// Each vault has a second queue, with a stream of its own, so that no frame waits behind a large request.
	large *vaultQueue // nil in that second queue
	other *vaultQueue // the second in the first, and the first in the second

	// See busy.go.
	idle       atomic.Int32 // in ticks
	behindThen atomic.Bool

	acked []queuedShard // scratch space for whoever reads the stream

	sending sync.Mutex // keeps the messages in the order of sent; taken before mu

	mu          sync.Mutex
	stream      *rpc.Stream   // nil until the vault has sent its first Ack
	queued      []queuedShard // not sent yet, oldest first
	queuedBytes int           // the size of queued
	sent        []queuedShard // sent on the current stream and not acknowledged, oldest first
	sentBytes   int           // the size of sent
	behind      bool          // the last flush could not send everything
	ackedAt     time.Time     // when it last acknowledged shards
	longQuiet   time.Duration // about the longest that it has lately been quiet: see silence.go
	stalledAt   time.Time     // when it last came out of a quiet that made it unsteady
	lastWait    time.Duration // how long its last Ack of shards took
	waited      time.Duration // the same, but 0 once the vault has been told
	heardAt     time.Time     // when it last sent any Ack
	pinged      bool          // it has since been asked for one
}

// connect starts the queue to a vault.
func (c *Client) connect(id vaultID) *vaultQueue {
	v := &vaultQueue{vaultID: id, client: c}
	v.ctx, v.retire = context.WithCancel(c.ctx)
	v.large = &vaultQueue{vaultID: id, client: c, ctx: v.ctx, other: v}
	v.other = v.large
	go v.run()
	go v.large.run()
	return v
}

// queueFor returns the vault's queue for the shards of large requests, or for all others.
func (v *vaultQueue) queueFor(large bool) *vaultQueue {
	if large && v.large != nil {
		return v.large
	}
	return v
}

// retired reports whether the vault has left the accord, or the whole client has stopped.
func (v *vaultQueue) retired() bool { return v.ctx.Err() != nil }

// enqueue queues a shard for the next flush. It never drops a shard whose write is still waiting for a quorum.
func (v *vaultQueue) enqueue(p queuedShard) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.retired() {
		v.abandon(p)
		return
	}
	v.queued = append(v.queued, p)
	v.queuedBytes += len(p.shard)
	for v.queuedBytes > maxBacklog && v.queued[0].stripe.resolved.Load() {
		v.queuedBytes -= len(v.queued[0].shard)
		v.queued[0] = queuedShard{}
		v.queued = v.queued[1:]
	}
}

// flush sends what is queued, without waiting. If sending fails, runStream gets the error from its next receive.
func (v *vaultQueue) flush() {
	v.sending.Lock()
	defer v.sending.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	for v.stream != nil && len(v.queued) > 0 && v.sentBytes < maxUnacknowledged {
		stream, message := v.stream, v.take()
		v.mu.Unlock() // Other links' shards, and the vault's Acks, need not wait for the system call.
		stream.Post(message)
		v.mu.Lock()
	}
	v.behind = len(v.queued) > 0
}

// awaited reports whether anybody waits for one of the queued shards.
func (v *vaultQueue) awaited() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.queued, func(p queuedShard) bool { return p.stripe.conf != nil })
}

// abandon gives up on a shard after the queue has stopped. If the whole client has stopped, the write fails. If
// only this vault has been retired, the write fails only when too few vaults are left for a quorum.
func (v *vaultQueue) abandon(p queuedShard) {
	if err := v.client.ctx.Err(); err != nil {
		p.stripe.resolve(err)
	} else {
		p.stripe.tally(p.index, unansweredShard)
	}
}

// expire fails the writes that have waited longer than failTicks.
func (v *vaultQueue) expire(now int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, shards := range [][]queuedShard{v.sent, v.queued} {
		for _, p := range shards {
			if now-p.stripe.queuedAt <= failTicks {
				break
			}
			p.stripe.resolve(ErrTooFewVaults)
		}
	}
	// enqueue drops nothing from behind a waiting write, and one whose twin was confirmed may wait for long.
	v.queued = slices.DeleteFunc(v.queued, func(p queuedShard) bool {
		drop := v.queuedBytes > maxBacklog && p.stripe.resolved.Load()
		if drop {
			v.queuedBytes -= len(p.shard)
		}
		return drop
	})
}

// run keeps a stream to the vault open until the queue is stopped.
func (v *vaultQueue) run() {
	for err := error(nil); v.ctx.Err() == nil; {
		before := err
		err = v.runStream()
		v.endedAt.Store(v.client.now.Load())
		v.outOfSpace.Store(status.Code(err) == codes.ResourceExhausted)
		logs := v.large != nil // The second queue would only repeat it.
		if health(v.health.Swap(int32(unavailable))) != unavailable && v.ctx.Err() == nil && logs {
			v.client.self.Log.Warn("a vault stopped storing", "vault", v.name, "reason", err)
		} else if err == errOtherKey && before != errOtherKey && logs {
			v.client.self.Log.Error("a vault cannot be used", "vault", v.name, "reason", err)
		}
		v.client.updateRefusal()

		v.mu.Lock()
		if v.stream != nil && v.large != nil {
			v.brokeAt.Store(v.client.breaks.Add(1))
		}
		// Shards that were not acknowledged are sent again. A vault can safely store a shard twice.
		v.queued, v.queuedBytes = append(v.sent, v.queued...), v.queuedBytes+v.sentBytes
		v.stream, v.sent, v.sentBytes = nil, nil, 0
		v.mu.Unlock()
		sleep.For(v.ctx, quorum.RetryDelay)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, p := range v.queued {
		v.abandon(p)
	}
	v.queued = nil
}

// runStream opens one stream to the vault, and handles its acknowledgements until it breaks.
func (v *vaultQueue) runStream() error {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	stream, err := v.client.self.RPC.Stream(ctx, v.name, vaultpb.Vault_Write_FullMethodName)
	if err != nil {
		return err
	}
	if count(v.client.ring.Load().vaults, nearlyFull) > 0 { // The key is in use, so a vault that lacks it should say so.
		stream.Post(&vaultpb.Shards{Key: v.client.key})
	}
	ack, storing := new(vaultpb.Ack), false
	receive := func() error {
		before := ack.Synced
		if err := stream.RecvMsg(ack); err != nil {
			return err
		}
		v.client.noteLost(ack.Lost)
		v.refilled.Store(ack.Refilled)
		v.standsIn.Store(ack.StandsIn)
		v.oldestEpoch.Store(ack.OldestEpoch)
		v.delayMicros.Store(ack.DelayMicros)
		if space := ack.Space; space != nil {
			v.free.Store(space.Free)
			v.used.Store(space.Used)
		}
		if first := ack.Key != 0; first && !slices.Contains(append(ack.OtherKeys, ack.Key), v.client.key) {
			return errOtherKey
		} else if first {
			stream.Post(&vaultpb.Shards{Extents: append([]byte{}, v.client.remembered()...)}) // never nil, so that the vault sees it
		}
		if ack.Withholding && storing {
			return errWithholding
		} else if ack.Withholding {
			return nil
		}
		wasOut, tookSeeds := v.outOfSpace.Swap(ack.OutOfSpace), v.takesSeeds.Swap(ack.TakesSeeds)
		if wasOut != ack.OutOfSpace || tookSeeds != ack.TakesSeeds {
			v.client.updateRefusal()
		}
		storing = true
		return v.acknowledged(stream, before, ack)
	}
	if v.large != nil { // An Ack on the second queue may let megabytes leave, for which no frame should wait.
		return v.client.acks.Serve(stream, func() (struct{}, int, error) { return struct{}{}, intake.Share / 256, receive() })
	}
	for err == nil {
		err = receive()
	}
	return err
}

// acknowledged handles an Ack, which covers the oldest shards in sent. before is the count in the last one.
func (v *vaultQueue) acknowledged(stream *rpc.Stream, before uint64, ack *vaultpb.Ack) error {
	n := ack.Synced - before
	v.client.currentRing() // The Ack may have come with amendments that retire other vaults.
	v.mu.Lock()
	if n > uint64(len(v.sent)) {
		v.mu.Unlock()
		return errors.New("it acknowledged more than was sent")
	}
	heardAt := time.Now()
	v.acked = append(v.acked[:0], v.sent[:n]...)
	for _, p := range v.acked {
		v.sentBytes -= len(p.shard)
	}
	if n > 0 {
		v.endQuiet(heardAt)
		v.lastWait = heardAt.Sub(v.sent[0].sentAt)
	}
	if n > 0 && v.large != nil {
		v.waited = v.lastWait
	}
	v.sent = slices.Delete(v.sent, 0, int(n))
	v.heardAt, v.pinged = heardAt, false
	now := hasSpace
	if ack.NearlyFull {
		now = nearlyFull
	}
	was := v.overall()
	if n > 0 || ack.Working { // A vault whose disk hangs still sends other news.
		v.noteProgress(ack.Working || v.lastWait > behindAfter)
	} else if len(v.sent) == 0 {
		v.idle.Store(0)
	}
	changed := health(v.health.Swap(int32(now))) != now || v.overall() != was
	behind := v.behind || v.stream == nil
	v.stream = stream // A full vault sends no first Ack, so nothing is ever sent to it.
	v.mu.Unlock()
	for i, p := range v.acked { // Whoever waits for a write goes on at once, on this thread, so no lock is held.
		outcome := syncedShard
		if slices.Contains(ack.Refused, before+uint64(i)) {
			outcome = refusedShard
		}
		p.stripe.tally(p.index, outcome)
	}
	clear(v.acked)
	if behind {
		v.flush()
	}
	if changed {
		v.client.updateRefusal()
	}
	return nil
}

// take moves a message's worth of shards from queued to sent. The caller holds mu.
func (v *vaultQueue) take() *vaultpb.Shards {
	shards := make([][]byte, 0, min(len(v.queued), 256))
	var sources map[uint32][]byte
	size, now := 0, time.Now()
	for i, p := range v.queued {
		if size >= maxMessage {
			break
		}
		shards, size = append(shards, p.shard), size+len(p.shard)
		v.queued[i].sentAt = now
		if len(p.stripe.sources) > 0 {
			if sources == nil {
				sources = map[uint32][]byte{}
			}
			sources[uint32(i)] = p.stripe.sources
		}
	}
	v.sent = append(v.sent, v.queued[:len(shards)]...)
	v.queued = slices.Delete(v.queued, 0, len(shards))
	v.queuedBytes, v.sentBytes = v.queuedBytes-size, v.sentBytes+size
	waited := min(v.waited, time.Minute)
	v.waited = 0
	return &vaultpb.Shards{Shards: shards, Sources: sources, WaitedMicros: uint32(waited.Microseconds())}
}
