package retention_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// busyLink is a link to one real vault, on which every frame is a segment of its own.
type busyLink struct {
	*vaulttest.Link
	t      *testing.T
	ring   *vaulttest.Ring
	valve  *retention.Valve
	random *rand.Rand

	// onCopy decides what becomes of a block of a copy. It returns false to be asked again after the next frame.
	onCopy  func(retention.Held) bool
	waiting []retention.Held
}

func newBusyLink(t *testing.T, seed uint64) *busyLink {
	ring := vaulttest.Start(t, 1, func(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Nanosecond })
	valve := retention.NewValve(ring.Client())
	l := &busyLink{Link: ring.Link(valve.Client, 1), t: t, ring: ring, valve: valve, random: rand.New(rand.NewPCG(seed, 0))}
	l.onCopy = l.confirm
	return l
}

func (l *busyLink) confirm(b retention.Held) bool {
	b.Resolve(l.store(b))
	return true
}

func (l *busyLink) store(b retention.Held) error {
	err := b.Store()
	if err != nil {
		l.t.Error(err)
	}
	return err
}

// text returns random text, which compresses to no less than three quarters of its size.
func (l *busyLink) text(size int) string {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(l.random.Uint32())
	}
	return base64.StdEncoding.EncodeToString(b)[:size]
}

// send sends a frame with the given pieces and so many bytes of somebody else's answer, and deals
// with every block that this causes. It returns the draws that fall in the given pieces.
func (l *busyLink) send(others int, pieces ...link.Piece) []vaulttest.Draw {
	other, _ := l.Ask([]byte("hello"))
	l.Draws = nil
	l.Send(append(pieces, l.Piece(other, l.text(others), wire.Stop))...)
	l.drain()
	return l.Draws[:len(l.Draws)-2] // the other answer is drawn by byte and by request
}

// drain confirms every queued block, except that onCopy decides about the blocks of copies.
func (l *busyLink) drain() {
	for {
		for _, b := range l.valve.Take() {
			if b.Header.Segment.Stream.Kind == shard.Copies {
				l.waiting = append(l.waiting, b)
			} else {
				l.confirm(b)
			}
		}
		if len(l.waiting) == l.valve.CopiesPending() {
			break
		}
		runtime.Gosched()
	}
	var still []retention.Held
	for _, b := range l.waiting {
		if !l.onCopy(b) {
			still = append(still, b)
		}
	}
	l.waiting = still
	for len(l.waiting) != l.valve.CopiesPending() {
		runtime.Gosched()
	}
}

// answer sends one answer of that size, spread over that many frames, and returns its draws.
func (l *busyLink) answer(size, frames, others int) (draws []vaulttest.Draw) {
	number, _ := l.Ask([]byte("a long story, please"))
	for range frames - 1 {
		draws = append(draws, l.send(others, l.Piece(number, l.text(size/frames), wire.Open))...)
	}
	return append(draws, l.send(others, l.Piece(number, l.text(size/frames), wire.Length))...)
}

func (l *busyLink) mustOpen(draws []vaulttest.Draw) {
	l.t.Helper()
	if err := l.ring.Open(draws...); err != nil {
		l.t.Fatal(err)
	}
}

// The same answer lasts longer and longer, among more and more traffic. It is drawn in every one of its frames.
func TestAnOpeningReadsItsOwnAnswerAndABoundedNumberOfSegments(t *testing.T) {
	const size = 32 << 10
	for _, frames := range []int{16, 64, 256} {
		for _, others := range []int{4 << 10, 32 << 10} {
			t.Run(fmt.Sprintf("%d segments with %d other bytes", frames, others), func(t *testing.T) {
				sim.Test(t, func(t *testing.T) {
					l := newBusyLink(t, 1)
					var worst retention.Cost
					for _, d := range l.answer(size, frames, others) {
						cost := l.ring.Cost(d)
						allowed := (size + retention.MaxFrameSegments*others) * 5 / 4 // every four bytes of text have one of metadata
						if cost.Segments[shard.Frames] > retention.MaxFrameSegments || cost.Segments[shard.Copies] > 3 ||
							cost.TotalBytes() > allowed {
							t.Fatalf("a sample in frame %d costs %+v", d.Record.Frame, cost)
						}
						if cost.TotalBytes() > worst.TotalBytes() {
							worst = cost
						}
					}
					t.Logf("the most expensive opening reads %d bytes: %+v", worst.TotalBytes(), worst)
					if worst.Segments[shard.Copies] == 0 {
						t.Error("the answer did not last long enough to have a copy")
					}
				})
			})
		}
	}
}

func TestAnOrdinaryAnswerIsNotCopied(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		l := newBusyLink(t, 1)
		l.onCopy = func(b retention.Held) bool {
			t.Error("a copy was written")
			return l.confirm(b)
		}
		l.mustOpen(l.answer(4<<10, retention.MaxFrameSegments, 4<<10))
	})
}

// A block that is never stored stands for a gateway that died just then. Every frame is opened as soon
// as it is confirmed, and the reader may never have to ask for a block that the vault lacks.
func TestFramesReferOnlyToCopiesThatWereConfirmed(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				l := newBusyLink(t, seed)
				l.onCopy = func(b retention.Held) bool {
					switch l.random.IntN(8) {
					case 0, 1, 2:
						return false // late
					case 3:
						b.Resolve(retention.ErrTooFewVaults) // and lost
					case 4:
						l.store(b)
						b.Resolve(retention.ErrTooFewVaults) // but stored all the same
					default:
						l.confirm(b)
					}
					return true
				}
				number, _ := l.Ask([]byte("a long story, please"))
				var last retention.Cost
				for frame := 1; frame <= 120; frame++ {
					if frame == 60 {
						l.onCopy = l.confirm
					}
					last = l.ring.Cost(l.send(4<<10, l.Piece(number, l.text(40), wire.Open))[0])
					if last.Failed > 0 {
						t.Fatalf("frame %d refers to a block that is not stored", frame)
					}
				}
				if last.Segments[shard.Frames] > 60 {
					t.Errorf("copying did not resume: %+v", last)
				}
			})
		})
	}
}

func TestAnAnswerWhoseCopyIsLostOpensFromTheFrames(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		l := newBusyLink(t, 1)
		blocks := 0
		l.onCopy = func(b retention.Held) bool {
			blocks++
			if blocks == 3 {
				b.Resolve(nil)
				return true
			}
			return l.confirm(b)
		}
		draws := l.answer(4<<10, 24, 4<<10)
		l.mustOpen(draws)
		if cost := l.ring.Cost(draws[len(draws)-1]); cost.Failed == 0 || cost.Segments[shard.Copies] != 1 {
			t.Errorf("want the blocks before the lost one to be used, and none after it: %+v", cost)
		}
	})
}

// Long answers begin and end at different times, over many epochs that are each pruned. An older
// answer starts a new segment of its copy after younger ones have, and outlives them.
func TestCopiesAreKeptWhileTheyCanBeDrawnAndThenFreed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const others = 32 << 10
		l := newBusyLink(t, 1)
		lifetimes := [][2]int{{0, 30}, {25, 150}, {28, 60}, {70, 130}, {140, 170}} // in frames, of which a file holds about ten
		numbers := make([]uint64, len(lifetimes))
		// A limit that is too low would stop the repair of a copy, even while frames keep its files.
		var latest shard.Shard
		l.onCopy = func(b retention.Held) bool {
			if !slices.Contains(numbers, b.Header.Limit-1) {
				t.Errorf("the limit %d does not follow any of the exchanges %v", b.Header.Limit, numbers)
			}
			if b.Header.Segment.Start >= latest.Segment.Start {
				if b.Header.Limit < latest.Limit {
					t.Errorf("the limit %d does not cover an earlier segment's, %d", b.Header.Limit, latest.Limit)
				}
				latest = b.Header
			}
			return l.confirm(b)
		}
		var draws []vaulttest.Draw
		for frame := 0; frame <= 170; frame++ {
			var pieces []link.Piece
			for i, life := range lifetimes {
				if frame == life[0] {
					numbers[i], _ = l.Ask([]byte("a long story, please"))
				}
				if frame == life[1] {
					pieces = append(pieces, l.Piece(numbers[i], "the end", wire.Stop))
				} else if life[0] <= frame && frame < life[1] {
					pieces = append(pieces, l.Piece(numbers[i], l.text(100), wire.Open))
				}
			}
			draws = append(draws, l.send(others, pieces...)...)
			if frame%20 != 10 {
				continue
			}
			for _, d := range draws {
				if cost := l.ring.Cost(d); cost.Failed > 0 || cost.Segments[shard.Frames] > retention.MaxFrameSegments {
					t.Fatalf("a sample in frame %d costs %+v", d.Record.Frame, cost)
				}
			}
			draws = nil
			cut, _ := l.Cut()
			before := l.ring.Bytes()
			l.ring.Settled(cut)
			if frame == 30 || frame == 150 { // the oldest open answer has just ended
				nodetest.Eventually(t, "the vault to prune", func() bool { return l.ring.Bytes() < before })
			}
		}
		l.Close()
		nodetest.Eventually(t, "an empty vault", func() bool {
			l.drain() // the end marks
			return l.ring.Bytes() == 0
		})
	})
}
