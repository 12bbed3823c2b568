package replica

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A book is the ledger at one revision, as one replica reads it. Every rule is a method on it that
// does no I/O and returns transactions. A book may be old by the time that they are applied, so each
// transaction names as conditions whatever it relies on that could have stopped being true.
//
// Besides the facts, which say their own keys, the ledger holds the replicas' unsigned notes:
//
//	format            the version of all this
//	lost              why the ledger is known to be an old copy, if it is; nothing is served after that
//	time              ledger time, and who wrote it; overwritten at each tick
//	open/TAP/LANE     from a lane's claim until the seal that closes it
//	closed/TAP/LANE   from then on
//	gap/TAP/LANE      from a lane's fencing until its gap is explained and counted
//	complaint/TAP/LANE  a release that an open lane lacks, until it is a finding
//	sealed/EPOCH      the ledger time of a seal, for as long as the seal is kept
//	epoch/EPOCH/samples  what was drawn, and the blobs that prove it
//	epoch/EPOCH/pace  when openings last came; overwritten
//	epoch/EPOCH/salt, epoch/EPOCH/salted/INDEX  only if openings were deleted early: see sweep.go
//	full/EPOCH        when the replicas last had no room for its blobs, if ever; overwritten
//	frozen/EPOCH      from the freeze until archive/EPOCH takes over as the marker
//	bundle/EPOCH      the blobs of an archived epoch's bundle
type book struct {
	*kv.View
	accord *audit.Accord
	sign   func(audit.Statement)
	wall   time.Time // for people to read in facts; no rule looks at it
}

const (
	formatKey = "format"
	format    = "1"
	timeKey   = "time"
)

func epochKey(kind string, epoch uint64) string { return fmt.Sprintf("%s/%010d", kind, epoch) }
func samplesKey(epoch uint64) string            { return audit.EpochPrefix(epoch) + "samples" }

func laneKey(kind string, id audit.LaneID) string {
	return fmt.Sprintf("%s/%s/%010d", kind, id.Tap, id.Number)
}

// epochOf returns the number in a key of the form KIND/EPOCH[/...].
func epochOf(key string) uint64 {
	_, rest, _ := strings.Cut(key, "/")
	digits, _, _ := strings.Cut(rest, "/")
	epoch, err := strconv.ParseUint(digits, 10, 64)
	intact(key, err)
	return epoch
}

// laneOf returns the lane in a key of the form KIND/TAP/LANE[/...].
func laneOf(key string) audit.LaneID {
	_, rest, _ := strings.Cut(key, "/")
	tap, _, _ := strings.Cut(rest, "/")
	return audit.LaneID{Tap: tap, Number: epochOf(rest)}
}

// intact stops the replica if the ledger holds something that no replica can have written.
// Entries are checksummed, so this is a bug, and going on could spread it.
func intact(key string, err error) {
	if err != nil {
		panic(fmt.Sprintf("ledger entry %s: %v", key, err))
	}
}

func factEntry(f audit.Fact) kv.Entry { return kv.Entry{Key: f.Key(), Value: audit.Marshal(f)} }

// signed signs a fact as this replica, and returns its entry.
func (b book) signed(f audit.Fact) kv.Entry {
	b.sign(f)
	return factEntry(f)
}

func create(entries ...kv.Entry) kv.Txn { return kv.Txn{Create: entries} }

// unfrozen makes t fail once the epoch is frozen, however long t has been on its way.
func unfrozen(epoch uint64, t kv.Txn) kv.Txn {
	t.Absent = append(t.Absent, epochKey("frozen", epoch), epochKey("archive", epoch))
	return t
}

type statement[T any] interface {
	*T
	audit.Statement
}

func parse[T any, S statement[T]](e kv.Entry) *T {
	s := new(T)
	intact(e.Key, audit.Unmarshal(e.Value, S(s)))
	return s
}

// get returns the statement under a key, or nil.
func get[T any, S statement[T]](b book, key string) *T {
	if e, ok := b.Get(key); ok {
		return parse[T, S](e)
	}
	return nil
}

// all yields the statements under a prefix.
func all[T any, S statement[T]](b book, prefix string) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for e := range b.Range(prefix, "") {
			if !yield(parse[T, S](e)) {
				return
			}
		}
	}
}

func (b book) has(key string) bool {
	_, ok := b.Get(key)
	return ok
}

// values returns the values under a prefix.
func (b book) values(prefix string) (values [][]byte) {
	for e := range b.Range(prefix, "") {
		values = append(values, e.Value)
	}
	return values
}

// A note is a value that replicas keep for themselves.
type note interface{ code(*canon.Coder) }

func noteEntry(key string, n note) kv.Entry {
	return kv.Entry{Key: key, Value: canon.Encode(n.code)}
}

// note fills n from the entry under a key, if there is one.
func (b book) note(key string, n note) bool {
	e, ok := b.Get(key)
	if ok {
		intact(key, canon.Decode(e.Value, n.code))
	}
	return ok
}

// A stamp is a moment in ledger time.
type stamp struct{ at time.Duration }

func (s *stamp) code(c *canon.Coder) { canon.I64(c, &s.at) }

// chunks are the hashes of the blobs that, end to end, hold something large.
type chunks []audit.Hash

func (ch *chunks) code(c *canon.Coder) {
	canon.List(c, (*[]audit.Hash)(ch), func(h *audit.Hash, c *canon.Coder) { c.Fixed(h[:]) })
}

// last returns the highest epoch that has a key of the given kind, or 0.
func (b book) last(kind string) uint64 {
	if e, ok := b.Last(kind + "/"); ok {
		return epochOf(e.Key)
	}
	return 0
}

// Epochs pass each stage in order, so each of these is the last to have passed one.

func (b book) sealed() uint64   { return b.last("sealed") }
func (b book) drawn() uint64    { return max(b.last("epoch"), b.frozen()) }
func (b book) frozen() uint64   { return max(b.last("frozen"), b.archived()) }
func (b book) archived() uint64 { return b.last("archive") }

// published relies on each replica cosigning seals in order.
func (b book) published() uint64 {
	epoch, frozen := b.sealed(), b.frozen()
	for epoch > frozen && b.Count(epochKey("seal", epoch)+"/") < b.accord.Majority() {
		epoch--
	}
	return epoch
}

// settled starts looking after an epoch that is known to be settled.
func (b book) settled(known uint64) uint64 {
	epoch, drawn := max(known, b.frozen()), b.drawn()
	for epoch < drawn && b.unrevealed(epoch+1) == 0 {
		epoch++
	}
	return epoch
}

// forgotten is the last epoch whose seal has left the ledger, and whose records have expired.
func (b book) forgotten() uint64 {
	for e := range b.Range("sealed/", "") {
		return epochOf(e.Key) - 1
	}
	return 0
}

// openPolicy is the policy of the epoch that is not yet sealed.
func (b book) openPolicy() audit.Policy { return b.accord.At(b.sealed() + 1).Policy }

func (b book) seal(epoch uint64) *audit.Seal { return get[audit.Seal](b, epochKey("seal", epoch)) }

func (b book) draw(epoch uint64) *audit.Draw {
	return get[audit.Draw](b, (&audit.Draw{Epoch: epoch}).Key())
}

// sealedAt returns the ledger time of a seal. That of epoch 0 is 0.
func (b book) sealedAt(epoch uint64) time.Duration {
	var s stamp
	b.note(epochKey("sealed", epoch), &s)
	return s.at
}

// cosigned returns a seal with the cosignatures that it has so far, or nil.
func (b book) cosigned(epoch uint64) *audit.Published {
	seal := b.seal(epoch)
	if seal == nil {
		return nil
	}
	p := &audit.Published{Seal: *seal}
	for co := range all[audit.Cosignature](b, seal.Key()+"/") {
		p.Cosignatures = append(p.Cosignatures, *co)
	}
	return p
}

// latestLane returns the number of a tap's latest lane, or 0.
func (b book) latestLane(tap string) uint64 {
	if e, ok := b.Last("lane/" + tap + "/"); ok {
		return laneOf(e.Key).Number
	}
	return 0
}

// openLanes returns the lanes that no seal has closed.
func (b book) openLanes() (ids []audit.LaneID) {
	for e := range b.Range("open/", "") {
		ids = append(ids, laneOf(e.Key))
	}
	return ids
}

// A closing says where a lane ended.
type closing struct {
	opened stamp
	epoch  uint64
	size   uint64
}

func (cl *closing) code(c *canon.Coder) {
	cl.opened.code(c)
	c.U64(&cl.epoch)
	c.U64(&cl.size)
}

// openedAt returns the ledger time at which a lane was opened, if it was.
func (b book) openedAt(id audit.LaneID) (time.Duration, bool) {
	var cl closing
	ok := b.note(laneKey("open", id), &cl.opened) || b.note(laneKey("closed", id), &cl)
	return cl.opened.at, ok
}

// find returns the transaction that makes a finding, unless the book has it already.
func (b book) find(f *audit.Finding) []kv.Txn {
	if b.has(f.Key()) {
		return nil
	}
	if f.Time.IsZero() {
		f.Time = b.wall
	}
	if f.Epoch == 0 {
		f.Epoch = b.sealed() + 1
	}
	return []kv.Txn{create(b.signed(f))}
}

// found reports whether there is a finding about a lane with one of the causes.
func (b book) found(id audit.LaneID, causes ...audit.Cause) bool {
	for _, cause := range causes {
		if b.has((&audit.Finding{Cause: cause, Subject: id.Tap, Lane: id.Number}).Key()) {
			return true
		}
	}
	return false
}

// findings yields the findings made after a revision, oldest first.
func (b book) findings(after uint64) iter.Seq[kv.Entry] {
	return func(yield func(kv.Entry) bool) {
		for e := range b.Since(after) {
			if strings.HasPrefix(e.Key, "finding/") && !yield(e) {
				return
			}
		}
	}
}
