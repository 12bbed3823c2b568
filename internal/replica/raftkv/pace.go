package raftkv

import (
	"sync"
	"time"
)

// A store neither ticks nor sends while it writes. On a slow disk that takes longer than an election's timeout, so that no leader would last.
// So each store tells its peers how long its last write took, and all slow their ticks to match the slowest.

const (
	writesPerElection = 4                // an election's timeout is at least so many writes
	slowestTick       = 16 * heartbeat   // which bounds the delay that a liar can cause
	paceLasts         = 20 * time.Second // for how long a peer that has gone silent still counts
)

// A pace is safe for concurrent use.
type pace struct {
	mu    sync.Mutex
	own   time.Duration
	peers map[uint64]peerPace
}

type peerPace struct {
	write time.Duration
	heard time.Time
}

func (p *pace) wrote(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own = took
}

func (p *pace) heard(peer uint64, write time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.peers == nil {
		p.peers = map[uint64]peerPace{}
	}
	p.peers[peer] = peerPace{write, time.Now()}
}

// slowest returns how long this store's last write took or, with its peers', the longest.
func (p *pace) slowest(withPeers bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	slowest := p.own
	for _, peer := range p.peers {
		if withPeers && time.Since(peer.heard) < paceLasts {
			slowest = max(slowest, peer.write)
		}
	}
	return slowest
}

// tick returns the pause between two of Raft's ticks.
func (p *pace) tick() time.Duration {
	return min(max(heartbeat, p.slowest(true)/electionTicks*writesPerElection), slowestTick)
}
