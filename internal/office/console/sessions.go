package console

import (
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"sync"
	"time"
)

// sessions are those that are under way. They are only in memory, so a restart signs everybody out, and no old or
// empty disk can bring back one that has ended. The zero value has none, and is safe for concurrent use.
type sessions struct {
	mu      sync.Mutex
	expires map[[sha256.Size]byte]int64 // in Unix seconds, by the cookie's hash
}

// begin returns the cookie of a new session.
func (s *sessions) begin(expiry int64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.expires == nil {
		s.expires = map[[sha256.Size]byte]int64{}
	}
	maps.DeleteFunc(s.expires, func(_ [sha256.Size]byte, expiry int64) bool { return expiry <= time.Now().Unix() })
	cookie := rand.Text()
	s.expires[sha256.Sum256([]byte(cookie))] = expiry
	return cookie
}

func (s *sessions) has(cookie string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Unix() < s.expires[sha256.Sum256([]byte(cookie))]
}

func (s *sessions) end(cookie string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.expires, sha256.Sum256([]byte(cookie)))
}
