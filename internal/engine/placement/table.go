// Package placement remembers which inference server has which conversation in its cache, and how busy each server is.
//
// The calls of one conversation can come through any gateway. So each gateway tells the others where it places
// requests, and never waits for them. Nothing is stored, and no answer depends on it: news that is lost or late only
// makes some server read a prompt again.
//
// fingerprints.go recognises a conversation, table.go remembers, and share.go carries the news, also of crashes.go
// and lineage.go.
package placement

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"
)

// A ServerID stands for a server's URL. It is never 0.
type ServerID uint32

// A Server is what all the gateways have running on one server.
type Server struct {
	ID       ServerID
	own      atomic.Int64 // this gateway's share; changed only with Table.mu held
	running  atomic.Int64
	abused   atomic.Pointer[time.Time] // see [Server.Abused]
	answered atomic.Pointer[time.Time] // see [Server.AnsweredOthers]
	barred   atomic.Pointer[bar]
	suspect  suspect // guarded by Table.mu
}

// A Load is a number of exchanges times 2^40, plus the bytes of their prompts. So the bytes only break ties.
type Load int64

const oneExchange Load = 1 << 40

// Exchanges returns that number.
func (l Load) Exchanges() int { return int(l / oneExchange) }

// Bytes returns those bytes.
func (l Load) Bytes() int { return int(l % oneExchange) }

// Load returns what the server has, from all gateways.
func (s *Server) Load() Load { return Load(s.running.Load()) }

// Own returns what it has from this gateway.
func (s *Server) Own() Load { return Load(s.own.Load()) }

// Rank returns the server's place in an order that is random for each fingerprint, and the same at every gateway.
// Servers keep their order when others come and go. This is rendezvous hashing.
func (s *Server) Rank(m Fingerprint) uint64 { return mix(uint64(m) ^ uint64(s.ID)) }

// A table has 8 million fingerprints in 64 MiB. At 12,500 requests a second, it forgets 1 in 1,000 within half a
// minute, and half in two minutes.
const (
	buckets    = 1 << 20
	bucketSize = 8
)

type entry struct {
	tag    uint32 // the upper half of a fingerprint
	server ServerID
}

// A Table is one gateway's knowledge of the placements. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	mu           sync.Mutex
	fingerprints *[buckets][bucketSize]entry // newest first; nil until there is one
	servers      map[ServerID]*Server
	followers    map[*follower]struct{}
}

// Server returns the table's record of the server at a URL.
func (t *Table) Server(url string) *Server {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.server(ServerID(max(crc32.ChecksumIEEE([]byte(url)), 1)))
}

func (t *Table) server(id ServerID) *Server {
	if t.servers == nil {
		t.servers = map[ServerID]*Server{}
	}
	if t.servers[id] == nil {
		t.servers[id] = &Server{ID: id}
	}
	return t.servers[id]
}

// Find returns the server that last got a fingerprint, or 0.
func (t *Table) Find(m Fingerprint) ServerID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.find(m)
}

func (t *Table) find(m Fingerprint) ServerID {
	if t.fingerprints != nil {
		for _, e := range &t.fingerprints[m%buckets] {
			if e.tag == uint32(m>>32) {
				return e.server
			}
		}
	}
	return 0
}

func (t *Table) put(m Fingerprint, id ServerID) {
	if t.fingerprints == nil {
		t.fingerprints = new([buckets][bucketSize]entry)
	}
	bucket, tag, dropped := &t.fingerprints[m%buckets], uint32(m>>32), 0
	for dropped < bucketSize-1 && bucket[dropped].tag != tag {
		dropped++
	}
	copy(bucket[1:], bucket[:dropped])
	bucket[0] = entry{tag, id}
}

// Begin notes that this gateway has given a server an exchange.
func (t *Table) Begin(s *Server, m *Fingerprints) { t.change(s, m.load, m.Leaves) }

// End notes that such an exchange is over.
func (t *Table) End(s *Server, m *Fingerprints) { t.change(s, -m.load, nil) }

// LoadOfOthers returns what the server has from other gateways.
func (t *Table) LoadOfOthers(s *Server) Load {
	t.mu.Lock()
	defer t.mu.Unlock()
	return s.Load() - s.Own()
}

// Gateways returns how many are sharing their placements, this one included.
func (t *Table) Gateways() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return 1 + len(t.followers)
}

func (t *Table) change(s *Server, by Load, fingerprints []Fingerprint) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.own.Add(int64(by))
	s.running.Add(int64(by))
	for _, m := range fingerprints {
		t.put(m, s.ID)
	}
	for f := range t.followers {
		f.tell(s, fingerprints)
	}
}
