package ledger

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A tap's key lets its holder use the engines and take samples in plaintext, so gateways and vaults must hear when it is withdrawn.
// The ledger has every withdrawal, and the taps pass those inward. But the stolen box may be the only tap. So the command that
// withdraws a key also tells the operator's nodes itself, and each saves what it knows and compares that with the vaults.

// withdrawalsFile is the state file in which a gateway or a vault saves them.
const withdrawalsFile = "withdrawals"

// WithdrawalsAccess says who may call the service that [Withdrawals.Register] adds.
var WithdrawalsAccess = rpc.Access{replicapb.Relay_Withdrawals_FullMethodName: {wire.Gateway, wire.Vault}}

// Withdrawals are those that a gateway or a vault has heard of. It is safe for concurrent use.
type Withdrawals struct {
	replicapb.UnimplementedRelayServer
	self     *node.Self
	known    atomic.Pointer[map[wire.Key]evidence.Withdrawal] // by the tap's key; a map is never changed
	vouching evidence.Vouching

	saving sleep.Mutex // guards saved
	saved  int         // how many are on disk
}

// LoadWithdrawals has a gateway or a vault refuse the keys whose withdrawals it has saved.
func LoadWithdrawals(self *node.Self) *Withdrawals {
	w, known := &Withdrawals{self: self}, map[wire.Key]evidence.Withdrawal{}
	data, _ := self.Load(withdrawalsFile) // Others have them too.
	saved, _ := evidence.ParseWithdrawals(data)
	for _, one := range saved {
		known[one.NodeKey] = one
	}
	w.known.Store(&known)
	w.saved = len(known)
	self.SetWithdrawn(func(n wire.Node) bool { _, withdrawn := (*w.known.Load())[n.Key]; return withdrawn })
	return w
}

// Register adds the service by which the operator's other nodes, and its commands, compare their withdrawals with these.
func (w *Withdrawals) Register(srv *rpc.Server) { replicapb.RegisterRelayServer(srv, w) }

// Withdrawals answers once those in the request are refused, and are on disk.
func (w *Withdrawals) Withdrawals(ctx context.Context, req *replicapb.Data) (*replicapb.Data, error) {
	w.take(rpc.Caller(ctx).Name, req.Data)
	if len(req.Data) > 0 {
		return &replicapb.Data{Data: w.marshal()}, w.save()
	}
	return &replicapb.Data{Data: w.marshal()}, nil
}

// CatchUp asks some vaults and taps, since the disk may be old or empty. Call it before working with any tap.
func (w *Withdrawals) CatchUp(ctx context.Context) {
	// A peer that is starting too may not listen yet, and the shared connection would then fail the role's own first calls.
	w.ask(ctx, quorum.FewTaps, true, wire.Vault, wire.Tap)
}

// Follow asks one vault every [quorum.PollHold], until ctx ends. A vault also asks one tap. Each is chosen at random, so
// that no thief can keep a node listening to itself.
func (w *Withdrawals) Follow(ctx context.Context) {
	roles := []wire.Role{wire.Vault}
	if w.self.Node().Role == wire.Vault {
		roles = append(roles, wire.Tap)
	}
	for sleep.Beat(ctx, quorum.PollHold) {
		w.ask(ctx, 1, false, roles...)
		_ = w.save() // The keys are refused anyway, and the next beat tries again.
	}
}

// ask takes the withdrawals of up to so many nodes of each role. It does without those that do not answer promptly.
func (w *Withdrawals) ask(ctx context.Context, most int, ownConnections bool, roles ...wire.Role) {
	ctx, cancel := context.WithTimeout(ctx, quorum.PollHold)
	defer cancel()
	var asked []string
	for _, role := range roles {
		names := slices.DeleteFunc(w.self.Admitted(role), func(name string) bool { return name == w.self.Name || !w.self.Admits(name) })
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		asked = append(asked, names[:min(most, len(names))]...)
	}
	parallel.Each(asked, func(_ int, name string) {
		var conn *grpc.ClientConn
		if ownConnections {
			conn = w.self.RPC.DialNew(name)
			defer conn.Close()
		} else {
			conn = w.self.RPC.Dial(name)
		}
		reply, _ := replicapb.NewRelayClient(conn).Withdrawals(ctx, new(replicapb.Data))
		w.take(name, reply.GetData())
	})
}

// take refuses the keys in a list that a node has sent. A withdrawal outlasts the operator's key that signed it. But that key may
// since have been stolen, so one that it signed counts only from two nodes, as it does among the replicas.
func (w *Withdrawals) take(from string, data []byte) {
	a := w.self.Accord()
	list, _ := evidence.ParseWithdrawals(data)
	for _, one := range list {
		n, _ := a.Directory().Node(one.Node)
		if _, known := (*w.known.Load())[one.NodeKey]; known || n.Role != wire.Tap || n.Key != one.NodeKey {
			continue
		}
		if one.Verify(a) != nil {
			return
		}
		if evidence.CheckSigner(wire.LiveKeys{Accord: a}, &one) == nil || w.vouching.Offer(from, []wire.Hash{wire.Hash(one.NodeKey)}) {
			w.add(one)
		}
	}
}

func (w *Withdrawals) add(one evidence.Withdrawal) {
	for added := false; !added; {
		before := w.known.Load()
		after := maps.Clone(*before)
		after[one.NodeKey] = one
		added = w.known.CompareAndSwap(before, &after)
	}
	w.self.Log.Warn("refusing a tap, whose key is withdrawn", "tap", one.Node)
	w.self.RPC.CloseRetired()
}

func (w *Withdrawals) marshal() []byte {
	return evidence.Withdrawals(slices.Collect(maps.Values(*w.known.Load()))).Marshal()
}

func (w *Withdrawals) save() error {
	w.saving.Lock()
	defer w.saving.Unlock()
	count := len(*w.known.Load())
	if count == w.saved && !w.self.IsDamaged(withdrawalsFile) {
		return nil
	}
	err := w.self.Save(withdrawalsFile, w.marshal())
	if err == nil {
		w.saved = count
	}
	return err
}

// TellSite gives a withdrawal to every gateway and vault, with the key of one of them. It returns those that have not confirmed it.
func TellSite(ctx context.Context, inside *node.Self, one *evidence.Withdrawal) (untold []string) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	names := slices.Concat(inside.Accord().Directory().StayingNames(wire.Gateway), inside.Accord().Directory().StayingNames(wire.Vault))
	told := make([]bool, len(names))
	parallel.Each(names, func(i int, name string) {
		request := &replicapb.Data{Data: evidence.Withdrawals{*one}.Marshal()}
		reply, err := replicapb.NewRelayClient(inside.RPC.Dial(name)).Withdrawals(ctx, request)
		held, parsing := evidence.ParseWithdrawals(reply.GetData())
		told[i] = errors.Join(err, parsing) == nil && slices.ContainsFunc(held, func(h evidence.Withdrawal) bool { return h.NodeKey == one.NodeKey })
	})
	for i, name := range names {
		if !told[i] {
			untold = append(untold, name)
		}
	}
	return untold
}
