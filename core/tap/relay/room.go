package relay

import "math"

// Room is what a majority of the replicas has said of its space for openings.
type Room struct {
	// Ordinary is a size at which every sample's opening would fit.
	Ordinary int64
	// Beyond is how many bytes this link's exchanges may have beyond that size, all together.
	Beyond int64
	// Freed counts the published epochs that take no space: those that are archived, and those that wait for their draws.
	// So it rises once an epoch, even while no office draws, and stands still while openings wait for their verdicts.
	Freed uint64
}

// unknownRoom limits nothing. A tap has it only until a majority has answered, and can hardly serve before then.
var unknownRoom = Room{Ordinary: math.MaxInt64}

// Room returns the latest that is known. The result never changes.
func (r *Relay) Room() *Room { return r.room.Load() }

// noteRoom takes that from the replicas' latest replies. The caller holds r.mu.
func (r *Relay) noteRoom() {
	if len(r.replies) < r.self.Accord().Majority() {
		return
	}
	s := &r.status
	stored := s.Drawn - min(s.Frozen, s.Drawn)
	r.room.Store(&Room{
		Ordinary: int64(min(r.agreed(0, func(a reply) uint64 { return a.OrdinaryOpening }), math.MaxInt64)),
		Beyond:   int64(min(r.agreed(0, func(a reply) uint64 { return a.RoomBeyond }), math.MaxInt64)),
		Freed:    max(r.Room().Freed, s.Published-min(stored, s.Published)),
	})
}
