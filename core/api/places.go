package api

import (
	"container/list"
	"hash/maphash"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/room"
)

// This file shares out the places for connections and for calls. Anybody may have a free one. When none is free, a
// newcomer takes one from a client that holds far more, so a flood leaves room for others.

// A client is a hash of an address, and one of a key, which tells apart the customers behind a proxy. Anybody can make
// up keys, so they count only among the clients of one address.
type client struct{ address, key uint64 }

var clientSeed = maphash.MakeSeed()

// addressOf returns the hash of an address. In IPv6 that is its network's, all of which one host may use.
func addressOf(ip netip.Addr) uint64 {
	if ip.Is6() {
		ip = netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return maphash.Comparable(clientSeed, ip)
}

// keyOf never returns 0, which stands for all the keys of an address.
func keyOf(h *link.Headers) uint64 {
	return maphash.Comparable(clientSeed, [link.XAPIKey + 1]string(h[:])) | 1
}

// charged returns who is charged for what a client takes.
func (c client) charged() room.Client { return room.Client{Key: c.key ^ c.address, Group: c.address} }

// A demand counts the calls that each client has lately made, refused or not, and those that it keeps open.
type demand struct {
	shares room.Shares
	aged   time.Time
}

// note counts a call, and returns its client's modesty. open has the calls that are open.
func (d *demand) note(now time.Time, who client, open map[client]*share) room.Modesty {
	if age := now.Sub(d.aged); age >= time.Second {
		d.shares.Age(math.Exp2(-age.Seconds()))
		d.aged = now
		for c, s := range open {
			if c.key != 0 {
				d.shares.Add(c.charged(), int64(s.size()))
			}
		}
	}
	d.shares.Add(who.charged(), 1)
	return d.shares.Modesty(who.charged())
}

// places counts who holds the places of one kind. It is safe for concurrent use.
type places struct {
	limit int

	mu     sync.Mutex
	all    share
	shares map[client]*share

	addresses atomic.Int64 // that hold a place
}

// A share is what is held by everybody, by an address, or by a key at an address.
type share struct {
	held    list.List       // of *place, oldest first
	bytes   [3]atomic.Int64 // of each kind of [memory]
	largest *share          // of those within it, as of when each last changed; may be nil
}

// A place is that of a connection, or of a call. Its places' mu guards it.
type place struct {
	client
	socket *socket
	shares [3]*share        // from the widest
	in     [3]*list.Element // of those; nil once it has been given up or lost

	stream *stream // nil for a connection's
	call   *Call   // once that has started
	late   bool    // see [server.serveOn]
}

// rival returns the share from which a client may take a place, or nil. That holds an eighth of all, and over twice as
// much as the client. So a flood that poses as many small clients cannot end the calls of ordinary ones.
func (ps *places) rival(who client) *share {
	exceeds := func(s, own *share) bool { return 8*s.size() >= ps.all.size() && s.size() > 2*own.size()+1 }
	address := ps.shares[client{address: who.address}]
	switch most := ps.all.largest; {
	case exceeds(most, address) && exceeds(most.largest, nil):
		return most.largest
	case exceeds(most, address):
		return most
	case address != nil && exceeds(address.largest, ps.shares[who]):
		return address.largest
	}
	return nil
}

func (s *share) size() int {
	if s == nil {
		return 0
	}
	return s.held.Len()
}

// take gives p a place if it can. If that was a rival's, it returns the loser, for the caller to end.
func (ps *places) take(p *place) (ok bool, lost *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all.size() >= ps.limit {
		rival := ps.rival(p.client)
		if rival == nil {
			return false, nil
		}
		lost = rival.cheapest()
		ps.remove(lost)
	}
	ps.insert(p)
	return true, lost
}

// move counts a place against another address, unless it has been lost.
func (ps *places) move(p *place, address uint64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.in[0] != nil {
		ps.remove(p)
		p.address = address
		ps.insert(p)
	}
}

func (ps *places) insert(p *place) {
	p.shares[0] = &ps.all
	for i, who := range [...]client{{address: p.address}, p.client} {
		if ps.shares[who] == nil {
			ps.shares[who] = new(share)
		}
		p.shares[i+1] = ps.shares[who]
	}
	for i, s := range p.shares {
		p.in[i] = s.held.PushBack(p)
	}
	if p.shares[1].size() == 1 {
		ps.addresses.Add(1)
	}
	p.compare()
}

// cheapest returns the place whose loss wastes least: one of the oldest if that is an idle connection, or the newest.
func (s *share) cheapest() *place {
	for e, n := s.held.Front(), 0; e != nil && n < 256; e, n = e.Next(), n+1 {
		if p := e.Value.(*place); p.stream == nil && len(p.socket.openCalls()) == 0 {
			return p
		}
	}
	return s.held.Back().Value.(*place)
}

// compare notes whether p's shares are now the largest.
func (p *place) compare() {
	for i, s := range p.shares[1:] {
		if s.size() > p.shares[i].largest.size() {
			p.shares[i].largest = s
		}
	}
}

func (ps *places) count(wanted func(*place) bool) (n int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for e := ps.all.held.Front(); e != nil; e = e.Next() {
		if wanted(e.Value.(*place)) {
			n++
		}
	}
	return n
}

func (ps *places) list() (all []*place) {
	ps.count(func(p *place) bool { all = append(all, p); return true })
	return all
}

// giveUp frees p's place, unless it has none.
func (ps *places) giveUp(p *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.remove(p)
}

func (ps *places) remove(p *place) {
	if p.in[0] == nil {
		return
	}
	for i, who := range [...]client{{}, {address: p.address}, p.client} {
		p.shares[i].held.Remove(p.in[i])
		if p.shares[i].size() == 0 {
			delete(ps.shares, who)
		}
	}
	if p.shares[1].size() == 0 {
		ps.addresses.Add(-1)
	}
	clear(p.in[:])
	p.compare()
}

// started notes a place's call, and ends it if the place has been lost meanwhile.
func (s *server) started(p *place, call *Call) {
	s.callPlaces.mu.Lock()
	defer s.callPlaces.mu.Unlock()
	p.call = call
	if p.in[0] == nil {
		go s.evictCall(p)
	}
}

// evictCall ends a call that has lost its place. A stream gets a receipt for its text, and an error event.
func (s *server) evictCall(p *place) {
	s.awaitTick()
	s.callPlaces.mu.Lock()
	s.callPlaces.remove(p)
	call := p.call
	s.callPlaces.mu.Unlock()
	if call == nil {
		p.stream.stopUpload()
		return
	}
	call.Source.Evict()
}

// evictConn closes a connection that has lost its place, once its calls have had time to get their errors.
func (s *server) evictConn(socket *socket) {
	socket.evicted.Store(true)
	calls := socket.openCalls()
	for _, p := range calls {
		go s.evictCall(p)
	}
	s.awaitTick()
	if len(calls) > 0 {
		time.Sleep(cutTimeout)
	}
	socket.conn.do(socket.conn.close)
}

// withLeaving returns the most connections or calls that there may be, with those that have lost their places.
func withLeaving(limit int) int64 { return int64(limit + min(limit/2, 512)) }

// reserve finds a place for a stream's call, and reports whether there is one.
func (s *server) reserve(st *stream) (ok bool) {
	h, from, w := &st.head, &st.conn.socket, st.conn.w
	who := client{from.clientAddress(h), keyOf(&h.headers)}
	s.callPlaces.mu.Lock()
	h.modesty = s.demand.note(w.now, who, s.callPlaces.shares)
	s.callPlaces.mu.Unlock()
	full, waited := s.readers.full(w.now, h.modesty)
	if s.Overloaded(h.modesty, full, waited+w.now.Sub(w.came)) {
		st.conn.heavy.Store(true) // Its next request is likely to be refused too, and so must not delay others.
		return false
	}
	st.place = place{client: who, socket: from, stream: st, late: s.leaving.Err() != nil && !s.sendsAway(from)}
	t := reservation{server: s, place: &st.place}
	from.addCall(t.place)
	var lost *place
	if s.calls.Add(1) <= withLeaving(s.MaxCalls) && !from.evicted.Load() {
		ok, lost = s.callPlaces.take(t.place)
	}
	if !ok {
		t.release()
		return false
	} else if lost != nil {
		go s.evictCall(lost)
	}
	st.reservation = t
	return true
}
