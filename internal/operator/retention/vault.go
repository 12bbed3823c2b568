package retention

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// maxBacklog bounds the shards kept for a vault that the others did not need.
	// It gets the rest by repair.
	maxBacklog = 4 << 20
	maxMessage = 1 << 20
	// redial is the wait before a new stream to a vault that ended the last one.
	redial = 50 * time.Millisecond
)

type health int32

const (
	absent health = iota // disconnected, full or stalled
	nearlyFull
	roomy
)

// count returns how many vaults have at least the given health.
func count(vaults []*vault, least health) (n int) {
	for _, v := range vaults {
		if health(v.health.Load()) >= least {
			n++
		}
	}
	return n
}

// parcel is one shard on its way to one vault.
type parcel struct {
	shard  []byte
	stripe *stripe
}

// vault is the queue to one vault. Nothing waits on it but its own goroutines,
// so a slow vault delays nobody.
type vault struct {
	client *Client
	name   string
	ctx    context.Context
	stop   context.CancelFunc
	wake   chan struct{}
	health atomic.Int32

	mu       sync.Mutex
	queued   []parcel
	backlog  int      // bytes queued
	sent     []parcel // on the present stream, and not acknowledged
	progress int64    // the last tick at which the vault acknowledged shards, or owed none
}

func (c *Client) connect(name string) *vault {
	v := &vault{client: c, name: name, wake: make(chan struct{}, 1)}
	v.ctx, v.stop = context.WithCancel(c.ctx)
	go v.run()
	return v
}

func (v *vault) enqueue(p parcel) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ctx.Err() != nil {
		v.abandon(p)
		return
	}
	v.queued = append(v.queued, p)
	v.backlog += len(p.shard)
	for v.backlog > maxBacklog && v.queued[0].stripe.settled.Load() {
		v.backlog -= len(v.queued[0].shard)
		v.queued[0] = parcel{}
		v.queued = v.queued[1:]
	}
}

func (v *vault) flush() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.queued) > 0 {
		select {
		case v.wake <- struct{}{}:
		default:
		}
	}
}

// abandon gives up a parcel after the queue has stopped. If only this vault has
// left the accord, the stripe's fate lies with the others.
func (v *vault) abandon(p parcel) {
	if err := v.client.ctx.Err(); err != nil {
		p.stripe.settle(err)
	}
}

// expire fails the writes that have waited too long, and notices a stall.
func (v *vault) expire(now int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.sent)+len(v.queued) == 0 {
		v.progress = now
	} else if now-v.progress > stallTicks {
		v.health.Store(int32(absent))
	}
	for _, parcels := range [][]parcel{v.sent, v.queued} {
		for _, p := range parcels {
			if now-p.stripe.born <= failTicks {
				break
			}
			p.stripe.settle(ErrTooFewVaults)
		}
	}
}

func (v *vault) run() {
	conn := v.client.self.DialNew(v.name)
	defer conn.Close()
	for v.ctx.Err() == nil {
		err := v.stream(vaultpb.NewVaultClient(conn))
		if health(v.health.Swap(int32(absent))) != absent && v.ctx.Err() == nil {
			v.client.self.Log.Warn("a vault stopped storing", "vault", v.name, "reason", err)
		}
		v.client.reviewHealth()

		v.mu.Lock() // what was not acknowledged is sent again, unchanged
		for _, p := range v.sent {
			v.backlog += len(p.shard)
		}
		v.queued, v.sent = append(v.sent, v.queued...), nil
		v.mu.Unlock()
		select {
		case <-v.ctx.Done():
		case <-time.After(redial):
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, p := range v.queued {
		v.abandon(p)
	}
	v.queued = nil
}

// stream runs one stream until it breaks.
func (v *vault) stream(rpc vaultpb.VaultClient) error {
	ctx, cancel := context.WithCancel(v.ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	stream, err := rpc.Write(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	var synced uint64
	for first := true; ; first = false {
		ack, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := v.acknowledged(ack.Synced-synced, ack.NearlyFull); err != nil {
			return err
		}
		if synced = ack.Synced; first { // a full vault does not greet, so nothing is sent to it
			sender.Go(func() { v.sendAll(ctx, stream) })
		}
	}
}

func (v *vault) acknowledged(n uint64, low bool) error {
	v.mu.Lock()
	if n > uint64(len(v.sent)) {
		v.mu.Unlock()
		return errors.New("it acknowledged more than was sent")
	}
	for _, p := range v.sent[:n] {
		p.stripe.synced()
	}
	v.sent = slices.Delete(v.sent, 0, int(n))
	v.progress = v.client.now.Load()
	now := roomy
	if low {
		now = nearlyFull
	}
	changed := health(v.health.Swap(int32(now))) != now
	v.mu.Unlock()
	if changed {
		v.client.reviewHealth()
	}
	return nil
}

// sendAll sends whatever is queued, without waiting for acknowledgements. If a
// send fails, the receiving side learns why.
func (v *vault) sendAll(ctx context.Context, stream vaultpb.Vault_WriteClient) {
	for {
		if shards := v.take(); len(shards) > 0 {
			if stream.Send(&vaultpb.Shards{Shards: shards}) != nil {
				return
			}
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-v.wake:
		}
	}
}

// take moves a message's worth of shards from queued to sent.
func (v *vault) take() (shards [][]byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	size := 0
	for _, p := range v.queued {
		if size >= maxMessage {
			break
		}
		shards, size = append(shards, p.shard), size+len(p.shard)
	}
	v.sent = append(v.sent, v.queued[:len(shards)]...)
	v.queued = slices.Delete(v.queued, 0, len(shards))
	v.backlog -= size
	return shards
}
