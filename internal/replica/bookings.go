package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// maxBookings bounds the memory that an office can take.
const maxBookings = 4096

// bookings are the places in the quota of follow-ups that offices hold: see [ledger.Client.BookOrders]. They matter only
// until their orders are saved, and so are kept in memory.
type bookings struct {
	mu   sync.Mutex
	byID map[uint64]booking
}

type booking struct {
	*pb.Booking
	sealed uint64 // the last epoch when it came
}

func (s *service) Book(ctx context.Context, req *pb.Booking) (*pb.Booked, error) {
	return answerQueued(ctx, s, s.copier.fresh, func(state rules.State) (*pb.Booked, error) {
		b, reply := &s.bookings, new(pb.Booked)
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.byID == nil {
			b.byID = map[uint64]booking{}
		}
		maps.DeleteFunc(b.byID, func(_ uint64, old booking) bool { return old.sealed+2 <= state.LastSealed() })
		if held, ok := b.byID[req.Id]; req.Version > held.GetVersion() {
			if !ok && len(b.byID) >= maxBookings || proto.Size(req) > 128*evidence.FollowUpQuota(state.OpenPolicy())+64 {
				return nil, rejected(errors.New("too many follow-ups are booked: order again after the next seal"))
			}
			b.byID[req.Id] = booking{req, state.LastSealed()}
		}
		for _, held := range b.byID {
			reply.Keys = append(reply.Keys, held.Keys...)
		}
		for _, o := range state.WaitingOrders() {
			reply.Keys = append(reply.Keys, o.Key())
		}
		opened := map[string]bool{}
		for _, seal := range []*wire.Seal{state.Seal(state.LastSealed()), state.Seal(state.LastSealed() - 1)} {
			for _, o := range cmp.Or(seal, new(wire.Seal)).Orders {
				opened[o.Key()] = true
			}
		}
		slices.Sort(reply.Keys)
		reply.Keys = slices.DeleteFunc(slices.Compact(reply.Keys), func(key string) bool { return opened[key] })
		return reply, nil
	})
}
