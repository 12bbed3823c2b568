//go:build linux

package promises

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// answers remembers what each client that has a receipt sent and got.
type answers struct {
	mu       sync.Mutex
	bySalt   map[verify.Hash]answer
	receipts []string // the latest, and one in a hundred of the earlier ones

	furthest map[verify.Lane]*exchange // whose receipt is for the highest record, since takeFurthest
}

type answer struct {
	request      verify.Hash
	text         []byte
	ending       verify.Ending
	mayHaveMoved func() bool // these two are as in exchange
	path         string
}

func (a *answers) add(x *exchange) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bySalt == nil {
		a.bySalt = map[verify.Hash]answer{}
	}
	if len(a.bySalt)%100 == 0 {
		a.receipts = append(a.receipts, "")
	}
	a.bySalt[x.salt] = answer{sha256.Sum256(x.request), x.got.Bytes, x.ending, x.mayHaveMoved, x.path}
	a.receipts[len(a.receipts)-1] = x.receipt
	a.noteFurthest(x)
}

// putBack undoes takeFurthest for one exchange.
func (a *answers) putBack(x *exchange) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteFurthest(x)
}

// noteFurthest keeps an exchange, if its receipt is its lane's last so far. The caller holds the lock.
func (a *answers) noteFurthest(x *exchange) {
	if a.furthest == nil {
		a.furthest = map[verify.Lane]*exchange{}
	}
	if was := a.furthest[x.release.Lane]; was == nil || was.release.Index < x.release.Index {
		a.furthest[x.release.Lane] = x
	}
}

// takeFurthest returns, for each lane that has released anything since the last call, the exchange with its last receipt.
func (a *answers) takeFurthest() (furthest map[verify.Lane]*exchange) {
	a.mu.Lock()
	defer a.mu.Unlock()
	furthest, a.furthest = a.furthest, nil
	return furthest
}

func (a *answers) get(salt verify.Hash) (got answer, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	got, ok = a.bySalt[salt]
	return got, ok
}

// someReceipt returns the latest receipt, a recent one or any, with equal odds.
func (a *answers) someReceipt() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.receipts == nil {
		return ""
	}
	among := min(len(a.receipts), []int{1, 50, len(a.receipts)}[rand.N(3)])
	return a.receipts[len(a.receipts)-1-rand.N(among)]
}

// blobs holds those that were seen on the replicas' disks, until their epoch is audited.
// No command gives out an opening, so the soak reads the replicas' own file format for this.
type blobs struct {
	mu      sync.Mutex
	byEpoch map[uint64]*epochBlobs
}

type epochBlobs struct {
	packs  map[string]bool
	byHash map[verify.Hash][]byte
}

// gatherBlobs reads one replica's new packs. Some are deleted before they are seen.
func (r *run) gatherBlobs(context.Context) {
	replicas, audited := r.rig.Role("replica"), r.history.audited()
	folder := filepath.Join(replicas[rand.N(len(replicas))].Data, "lanes")
	files, _ := os.ReadDir(folder)
	r.blobs.mu.Lock()
	defer r.blobs.mu.Unlock()
	if r.blobs.byEpoch == nil {
		r.blobs.byEpoch = map[uint64]*epochBlobs{}
	}
	maps.DeleteFunc(r.blobs.byEpoch, func(n uint64, _ *epochBlobs) bool { return n <= audited })
	for _, file := range files {
		prefix, _, _ := strings.Cut(file.Name(), ".")
		n, _ := strconv.ParseUint(prefix, 10, 64)
		if n <= audited || filepath.Ext(file.Name()) != ".pack" {
			continue
		}
		if r.blobs.byEpoch[n] == nil {
			r.blobs.byEpoch[n] = &epochBlobs{map[string]bool{}, map[verify.Hash][]byte{}}
		}
		if e := r.blobs.byEpoch[n]; !e.packs[file.Name()] {
			pack, err := os.ReadFile(filepath.Join(folder, file.Name()))
			e.packs[file.Name()] = err == nil
			e.unpack(pack)
		}
	}
}

// unpack takes what it can from a pack, which may be damaged. Each blob goes under its true hash.
func (e *epochBlobs) unpack(pack []byte) {
	const header, beforeItems, item = 4 + 4, 1 + 8 + 4, 32 + 4
	if len(pack) < header {
		return
	}
	end := header + int(binary.BigEndian.Uint32(pack))
	if end < header+beforeItems || end > len(pack) {
		return
	}
	for items, rest := pack[header+beforeItems:end], pack[end:]; len(items) >= item; items = items[item:] {
		size := min(len(rest), int(binary.BigEndian.Uint32(items[32:])))
		e.byHash[sha256.Sum256(rest[:size])], rest = rest[:size], rest[size:]
	}
}

func openingSecret(dir string) ([]byte, error) {
	var keys struct{ Opening string }
	text, err := os.ReadFile(filepath.Join(dir, "keys", "checker-0.key"))
	if err := errors.Join(err, toml.Unmarshal(text, &keys)); err != nil {
		return nil, err
	}
	return hex.DecodeString(keys.Opening)
}

// checkOpenings opens an epoch's samples as a fourth checker would, though it replays none.
func (r *run) checkOpenings(b *verify.Bundle) {
	r.blobs.mu.Lock()
	e := r.blobs.byEpoch[b.Epoch]
	delete(r.blobs.byEpoch, b.Epoch)
	r.blobs.mu.Unlock()
	large := map[verify.Hash]bool{}
	defer func() { r.count(largeOpenings, len(large)) }()
	for i, c := range b.Challenges {
		if e == nil || e.byHash[c.Blob] == nil {
			continue
		}
		r.count("openings", 1)
		name := fmt.Sprintf("the opening of challenge %d/%d, a %s,", b.Epoch, i, c.Verdict.Outcome())
		o, err := r.accord.Opening(b, i, r.opening, e.byHash[c.Blob])
		if err != nil {
			r.violate("openings", "%s is unsound: %v", name, err)
			continue
		}
		if o.Mislabelled {
			r.violate("openings", "%s has two numbers, or another size than its exchange", name)
		}
		if o.Number != 0 {
			r.violate("P8", "%s has the number %d, which a vault chose and no hash covers", name, o.Number)
		}
		if len(o.Request) >= largeRequest {
			r.count(largeSamples, 1)
			large[c.Blob] = true
		}
		if c.ByByte {
			r.history.sawLeaves(name, c, o)
		}
		if o.Results != nil && !c.ByCredit {
			r.violate("openings", "%s is of a seed, and takes the place of a sample of the answers", name)
		}
		if !o.Declared && o.Results == nil && c.Verdict.Outcome() == "match" {
			r.violate("openings", "%s is of an undeclared model", name)
		}
		if got, ok := r.answers.get(o.Salt); ok {
			r.count("openings compared with what a client sent and got", 1)
			r.count("openings compared with a call to "+got.path, 1)
			// Of a resumed call's exchanges, only one need have all of its text.
			partial := got.mayHaveMoved() && !o.Ending.Complete()
			if partial && !c.ByByte && o.Length < len(got.text) {
				r.count("openings of an exchange whose call was resumed", 1)
			}
			if !got.isIn(o, c.ByByte || partial) {
				r.violate("openings", "%s has %d bytes, and is not the exchange in which a client of %s got %d: %.200q",
					name, o.Length, got.path, len(got.text), got.text)
			}
		}
	}
}

// isIn reports whether an opening agrees with what a client sent and got. A client may have got
// less than is recorded, but never more. A sample by byte is opened only as far as its frame.
//
// An opening has only the hash of its text, so one that goes further than the client got is compared by its length.
func (a answer) isIn(o verify.Opening, byByte bool) bool {
	sameEnding := a.ending == o.Ending || a.ending == verify.Ending{} || byByte && o.Ending == verify.Ending{}
	return sameEnding && a.request == sha256.Sum256(o.Request) &&
		(o.Length > len(a.text) && !a.ending.Complete() ||
			(o.Length == len(a.text) || byByte && o.Length < len(a.text)) && o.HasText(a.text[:o.Length]))
}

// lostOpenings deletes every replica's openings while two checkers are dead, and restarts the taps too.
func (f *fault) lostOpenings() { f.loseOpenings(func() {}) }

// openingsLostForGood also deletes the vaults' copies. One checker has then voted, and the other two must give up.
func (f *fault) openingsLostForGood() {
	before := f.total(givenUp)
	f.history.mayGiveUp.Store(true)
	defer f.history.mayGiveUp.Store(false)
	f.loseOpenings(func() {
		defer f.stop(f.rig.Role("vault"), syscall.SIGKILL)()
		for _, n := range f.rig.Role("vault") {
			must(os.RemoveAll(filepath.Join(n.Data, "drawn")))
		}
	})
	if f.ctx.Err() == nil && f.total(givenUp) == before {
		f.violate("P3", "no challenge ended as not-replayable")
	}
}

// loseOpenings calls meanwhile when the replicas have lost their openings, and are still down.
func (f *fault) loseOpenings(meanwhile func()) {
	defer f.awaitAudit(f.ctx)
	defer f.stop(f.shuffled(f.rig.Role("checker"))[:2], syscall.SIGKILL)()
	from := f.history.published(time.Now())
	f.until(func() bool { return f.history.published(time.Now()) >= from+3 })
	defer f.stop(f.rig.Role("replica"), syscall.SIGKILL)()
	sleep(f.ctx, time.Second) // A tap that dies before it has answered a vault has the only other copy.
	defer f.stop(f.rig.Role("tap"), syscall.SIGKILL)()
	for _, n := range f.rig.Role("replica") {
		packs, _ := filepath.Glob(filepath.Join(n.Data, "lanes", "*.pack"))
		for _, pack := range packs {
			if !strings.HasPrefix(filepath.Base(pack), "0000000000.") { // which are the bundles
				must(os.Remove(pack))
				f.count("packs of openings deleted", 1)
			}
		}
	}
	meanwhile()
}
