package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// Time is divided into rounds, and a gateway flushes at most once in each. Whatever its size, a frame costs the cluster about
// as much as three requests do. So a short round saves time and a long one saves processors. Rounds are short unless:
//
//  1. Something is behind. A round is then at least two thirds as long as the queue: the time beyond the quickest that frames wait for the
//     vaults, the tap or the replicas. Those that are only distant are no reason to wait longer. A tap and its commits
//     lengthen only its own link's rounds.
//  2. The gateway's host is short of processor time, and wakes it late.
//  3. Several links are busy, and the vaults are so near that the time can be spared. Under a heavy load half as
//     much can be.
//
// Beyond mostLinks links, frames alone can swamp the vaults and replicas. Rounds are then never short, and grow further and
// sooner.
//
// A short round's flush comes as soon as a frame is due. A long one's waits for the round's start, at which other links
// and other gateways flush too, so that they share syncs. But under the third rule's heavy load, a flush keeps many processors
// busy at every stage. So every second gateway then flushes midway. See journal/rounds-by-load.md.
const (
	shortRound = 4 * time.Millisecond
	longRound  = 2 * shortRound
	mostLinks  = 64
	// fewLinks is the most busy links for which the third rule does not apply.
	fewLinks = 2
	// heavyRate is the bytes of text a second from which a long round's frames take milliseconds at every stage.
	heavyRate = 32 << 20
	// settling is how long a round keeps its length after it was last needed, and how long a tap's report counts.
	settling = sleep.AfterFailure
)

// rounds is what a gateway chooses the length of its rounds by. All but vaults belongs to its loop.
type rounds struct {
	vaults    congestion
	lateness  time.Duration // a moving average of how late the loop wakes
	busyLinks int
	length    roundLength
	accord    *wire.Accord // the one whose links were counted
	links     int
	odd       bool // the gateway has an odd place in that accord's list

	textRate float64 // bytes a second
	text     int64   // in all, when they were counted
	counted  time.Time
}

// A round is what the flushes of one moment go by.
type round struct {
	start   time.Time
	length  time.Duration // for the whole gateway
	least   time.Duration // for each link, under a release schedule
	links   int           // in the accord
	midway  bool          // it begins half a round after those of other gateways
	thrifty bool          // it is long only by the third rule
}

// awaitRound returns once the gateway may flush. atNextStart says that it has looked in this round already.
func (g *gateway) awaitRound(atNextStart bool) round {
	rs, a, now := &g.rounds, g.self.Accord(), time.Now()
	if a != rs.accord {
		rs.accord, rs.links = a, len(a.Directory().StayingNames(wire.Tap))
		rs.odd = slices.Index(a.Directory().StayingNames(wire.Gateway), g.self.Name)%2 == 1
	}
	if span, text := now.Sub(rs.counted), g.retention.TextBytes(); span >= sleep.Tick {
		rs.textRate, rs.text, rs.counted = float64(text-rs.text)/span.Seconds(), text, now
	}
	r := rs.choose(now)
	g.retention.SetLargeRound(r.forLargeRequests())
	r.least = shortRound * time.Duration(link.FrameWeight(a.Limits().Schedule))
	step := r.length
	if r.least > shortRound { // A link's rounds then begin at other times than the gateway's.
		step = shortRound
	}
	if atNextStart || step > shortRound {
		at := r.next(now, step)
		sleep.Precisely(at.Sub(now))
		late := max(time.Since(at), 0)
		r.start = at.Add(late)
		rs.lateness = smoothed(rs.lateness, late)
	}
	return r
}

// choose returns the round in which the gateway is.
func (rs *rounds) choose(now time.Time) round {
	r := round{start: now, length: shortRound, links: rs.links}
	if rs.links > mostLinks || rs.lateness > shortRound/2 {
		r.length = longRound
	}
	quickest, excess := rs.vaults.read()
	r.length = rs.length.next(now, r.lengthFor(excess), rs.links)
	canSpare, heavy := rs.busyLinks > fewLinks && quickest < shortRound/2, rs.textRate > heavyRate
	r.midway = canSpare && heavy && rs.odd
	if r.length == shortRound && canSpare {
		r.length, r.thrifty = longRound, true
		if heavy {
			r.length = (shortRound + longRound) / 2
		}
	}
	return r
}

// lengthFor doubles the round's length until it suits a queue, or as long as an accord with so many links may need.
func (r round) lengthFor(queue time.Duration) time.Duration {
	length, wanted, most := r.length, 2*queue/3, 2*longRound
	if r.links > mostLinks {
		wanted, most = 4*queue, longRound*time.Duration(r.links*r.links)/(mostLinks*mostLinks)
	}
	for length < min(wanted, most) {
		length *= 2
	}
	return length
}

// forLargeRequests returns how often their shards should leave. In short rounds processor time is being spent to save delay.
// In others they leave once, so that the vaults sync no more often for them than for frames.
func (r round) forLargeRequests() time.Duration {
	if r.length == shortRound {
		return shortRound / 4
	}
	return min(r.length, longRound)
}

// sendsEarly reports whether a frame should go to the tap before it is confirmed. That costs both ends a wake-up, and the
// tap a copy of each answer's state. It saves the time in which the tap hashes the frame.
func (r round) sendsEarly(pieces, size int) bool {
	weight := size + pieceWeight*pieces
	return weight > 512<<10 || weight > 2*largeFlush && !r.thrifty
}

// A roundLength grows at once, and shrinks by half after each settling time in which it was longer than needed. Unless links
// are very many, the longest round saves little and costs much delay, and mostly follows a stall. So it settles sooner.
type roundLength struct {
	length time.Duration
	needed time.Time // when that length last was, or when it became the length
}

func (l *roundLength) next(now time.Time, needed time.Duration, links int) time.Duration {
	for l.length > needed {
		lasts := settling
		if l.length > longRound && links <= mostLinks {
			lasts /= 8
		}
		if now.Sub(l.needed) <= lasts {
			return l.length
		}
		l.length, l.needed = l.length/2, l.needed.Add(lasts)
	}
	l.length, l.needed = needed, now
	return needed
}

// smoothed adds a sample to a moving average. One stall moves it little, since that is over before a longer round could help.
func smoothed(average, sample time.Duration) time.Duration {
	return average + (min(sample, 2*average+shortRound)-average)/16
}

// congestion follows how long frames wait for something. It is safe for concurrent use.
type congestion struct {
	mu       sync.Mutex
	quickest time.Duration // of the recent waits
	excess   time.Duration // a moving average of how much longer they are
}

func (c *congestion) note(wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.quickest == 0 {
		c.quickest = max(wait, 1)
	}
	c.quickest += c.quickest >> 14                                   // so that it follows nodes which have moved further off
	c.quickest = max(min(c.quickest, wait), c.quickest-c.quickest/8) // and no single measurement decides it
	c.excess = smoothed(c.excess, max(wait-c.quickest, 0))
}

func (c *congestion) read() (quickest, excess time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.quickest, c.excess
}

// tapLag is what a tap has said of its own queue, and of the replicas'. It is safe for concurrent use.
type tapLag struct {
	commits congestion
	commit  atomic.Uint32 // the latest of those, which many messages repeat
	behind  atomic.Int64
	heard   atomic.Int64 // when, in nanoseconds since 1970
}

func (l *tapLag) note(m *linkpb.Message) {
	l.behind.Store(int64(m.BehindUs) * int64(time.Microsecond))
	l.heard.Store(time.Now().UnixNano())
	repeated := l.commit.Swap(m.CommitUs) == m.CommitUs
	if m.CommitUs > 0 && !repeated {
		l.commits.note(time.Duration(m.CommitUs) * time.Microsecond)
	}
}

// excess returns the longer of the two queues.
func (l *tapLag) excess(now time.Time) time.Duration {
	if now.Sub(time.Unix(0, l.heard.Load())) > settling {
		return 0
	}
	_, commits := l.commits.read()
	return max(commits, time.Duration(l.behind.Load()))
}

// next is nextRound for this gateway.
func (r round) next(t time.Time, length time.Duration) time.Time {
	if r.midway {
		return nextRound(t.Add(length/2), length).Add(-length / 2)
	}
	return nextRound(t, length)
}

// nextRound returns the start of the first round after t. Rounds are aligned to the wall clock, so that the frames of
// gateways whose clocks agree reach a replica together and share an fsync. A wrong clock costs only that sharing.
func nextRound(t time.Time, length time.Duration) time.Time {
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
