package vault

import (
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// offer replaces the vault's reminder with r, if that is sound and proves more.
func (s *committedSaver) offer(r *wire.Reminder) {
	s.offering.Lock()
	defer s.offering.Unlock()
	if kept, a := s.memory.Reminder(), s.self.Accord(); quorum.IsNews(r, kept) && r.IsUnder(a) && !r.IsForeignTo(kept) {
		if _, err := r.Verify(a); err == nil {
			s.memory.Adopt(&wire.Reminder{Milestones: r.Milestones, Seal: r.Seal})
		}
	}
}
