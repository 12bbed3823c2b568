package signin

import (
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"
)

const (
	// SessionLength is how long somebody stays signed in. The provider is not asked again meanwhile.
	SessionLength = 12 * time.Hour

	sessionCookie      = "tapseal-person"
	sessionsPerAccount = 10
)

// sessions are the people who are signed in. They are only in memory, so a restart of the office, which any change to the
// rules needs, signs everybody out. The zero value has none.
type sessions struct {
	mu   sync.Mutex
	live map[[sha256.Size]byte]session // by the cookie's hash, so that the time of a lookup says nothing about any cookie
}

type session struct {
	Person
	expiry time.Time
}

// start returns the cookie of a new session. It drops those that have expired, and the account's oldest if it has too many.
func (s *sessions) start(p Person, now time.Time) (cookie string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var oldest [sha256.Size]byte
	count := 0
	for hash, other := range s.live {
		if !now.Before(other.expiry) {
			delete(s.live, hash)
		} else if other.Account == p.Account {
			if count == 0 || other.expiry.Before(s.live[oldest].expiry) {
				oldest = hash
			}
			count++
		}
	}
	if count >= sessionsPerAccount {
		delete(s.live, oldest)
	}
	if s.live == nil {
		s.live = map[[sha256.Size]byte]session{}
	}
	cookie = rand.Text()
	s.live[sha256.Sum256([]byte(cookie))] = session{p, now.Add(SessionLength)}
	return cookie
}

func (s *sessions) find(cookie string, now time.Time) (Person, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.live[sha256.Sum256([]byte(cookie))]; now.Before(found.expiry) {
		return found.Person, true
	}
	return Person{}, false
}

func (s *sessions) end(cookie string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.live, sha256.Sum256([]byte(cookie)))
}
