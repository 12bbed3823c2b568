package wire

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines what a tap writes. An exchange is one request with its answer. The operator's gateway
// sends answers to the tap in frames, and a frame holds one piece of new output for each exchange that
// has any. The tap appends a [Record] to its lane for each frame and for each exchange that ends, and
// then signs the lane's new [Head].

// A LaneID names a lane, which is the append-only log that one tap writes. A tap opens a new lane each
// time it starts, and each time it finds that the replicas have fenced its lane, so that they refuse
// further records. Each tap numbers its lanes from 1, and may skip to a dated number: see [LaneID.IsDated].
type LaneID struct {
	Tap    string
	Number uint64
}

func (id LaneID) String() string { return fmt.Sprintf("%s/%d", id.Tap, id.Number) }

// Dated numbers all have 13 digits, so that keys which hold them sort in order. Each leaves room for the lanes after it.
const firstDated, lastDated, datedStep = 1e12, 9e12, 1000

// NextLane returns the number to claim after the ledger's latest, for a tap that remembers having used one. If restored
// replicas have forgotten a skip to a dated number, the tap skips again.
func NextLane(latest, used uint64) uint64 {
	if used > latest && used >= firstDated && used < lastDated {
		return used - used%datedStep + datedStep
	}
	return latest + 1
}

// IsDated reports whether the lane has a number to which a tap may skip. In data format 6, taps took such numbers from the
// clock while a replica was awaited. The numbers that a seal skips never get a lane.
func (id LaneID) IsDated() bool {
	return firstDated <= id.Number && id.Number <= lastDated && id.Number%datedStep == 0
}

// MayFollow reports whether the lane can be its tap's next, after the one with the given number.
func (id LaneID) MayFollow(number uint64) bool {
	return id.Number == number+1 || id.Number > number && id.IsDated()
}

// Compare orders lanes by tap name, then number.
func (id LaneID) Compare(other LaneID) int {
	return cmp.Or(cmp.Compare(id.Tap, other.Tap), cmp.Compare(id.Number, other.Number))
}

func (id *LaneID) Code(c *canon.Coder) {
	c.Name(&id.Tap)
	c.U64(&id.Number)
}

// checkWriter verifies that s was signed by the lane's own tap.
func (id LaneID) checkWriter(a *Accord, s Statement) error {
	if s.signed().Signer != id.Tap {
		return fmt.Errorf("the %s of lane %s is signed by %q", s.Kind(), id, s.signed().Signer)
	}
	return a.CheckSigned(s)
}

// A LaneClaim is a tap's request to open a lane. A majority acknowledges at most one claim for each lane, so
// each lane has only one writer.
type LaneClaim struct {
	Lane  LaneID
	Nonce Hash // random, so that two processes with the same key never make the same claim
	// Mask hides the index of a record in a receipt: see [Release.MaskIndex]. It is secret, because neither clients nor
	// the operator are shown a lane claim. A tap derives it from its key and the lane, so a repeated claim has the same mask.
	Mask Hash
	// Running is empty in claims from before the levels.
	Running Running
	Signed
}

// Running is a tap's own word on its build.
type Running struct {
	Build string // as from [build.Info.String]
	Since int64  // when it first claimed a lane with that build after any other, in Unix seconds by its own clock
}

func (*LaneClaim) Kind() string             { return "lane" }
func (l *LaneClaim) Key() string            { return fmt.Sprintf("lane/%s/%010d", l.Lane.Tap, l.Lane.Number) }
func (l *LaneClaim) Verify(a *Accord) error { return l.Lane.checkWriter(a, l) }

// Tag returns what the lane's releases name it by, besides its number.
func (l *LaneClaim) Tag() LaneTag { return LaneTag(l.Nonce[:]) }

func (l *LaneClaim) Body(c *canon.Coder) {
	const hasBuild = 1 << 63
	marked := l.Lane
	if l.Running.Build != "" {
		marked.Number |= hasBuild
	}
	marked.Code(c)
	if c.Reading() {
		l.Lane, l.Running = LaneID{marked.Tap, marked.Number &^ hasBuild}, Running{}
	}
	l.Nonce.Code(c)
	l.Mask.Code(c)
	if marked.Number&hasBuild != 0 {
		c.Name(&l.Running.Build)
		canon.I64(c, &l.Running.Since)
		c.Require(l.Running.Build != "", "a lane's build is empty")
	}
}

// A FinishReason says why an exchange ended.
type FinishReason uint8

const (
	Open FinishReason = iota // the exchange has not ended

	// The operator's gateway may give these reasons.
	Stop           // the model ended its answer
	Length         // the answer reached max_tokens, or the end of the context
	Cancelled      // the gateway stopped the answer, and claims that the tap asked it to
	Aborted        // the operator ended it early, or its engine failed
	Overloaded     // the engine has no room, or has failed in a way that clients can cause; worth a retry
	Unavailable    // refused: the request cannot be stored in the vaults, or the engine is down
	Unauthorized   // refused: the engine does not accept the client's credentials
	ContextTooLong // refused: the prompt does not fit in the model's context
	Unpaid         // refused: the client's account needs payment
	Forbidden      // refused: the client may not use the model
	OverQuota1s    // refused: the client is over its quota, and should wait for a second
	OverQuota10s   // likewise, for ten seconds
	OverQuota60s   // likewise, for a minute or more
	Rejected       // the engine cannot handle this input, which it may find out part way through the answer

	// Only the tap records these.
	Disconnected // the connection to the gateway ended
	ClientGone   // the client closed its connection
	SlowReader   // the client did not read the answer fast enough
	Uncommitted  // no majority of replicas took a piece in time, or the tap was stopped or had no memory for it
	OverAge      // the exchange ran for longer than Policy.MaxAge

	// Worked ends a seed of idle work whose results the gateway has returned.
	Worked
)

// LastPieceReason is the highest finish reason that a gateway may give to a client's request.
const LastPieceReason = Rejected

var finishReasonNames = [...]string{
	"open", "stop", "length", "cancelled", "aborted", "overloaded", "unavailable", "unauthorized", "context-too-long",
	"unpaid", "forbidden", "over-quota-1s", "over-quota-10s", "over-quota-60s", "rejected",
	"disconnected", "client-gone", "slow-reader", "uncommitted", "over-age", "worked",
}

func (e FinishReason) String() string { return finishReasonNames[e] }

// Complete reports whether the model itself ended the answer. Only such an answer has a [Usage].
func (e FinishReason) Complete() bool { return e == Stop || e == Length }

// Refusal reports whether e is a reason that can only be given before any output.
func (e FinishReason) Refusal() bool { return Unavailable <= e && e < Rejected }

// Usage is an engine's count of the tokens in an exchange. Clients are shown it, so it is committed and
// replayed like the answer's text.
type Usage struct {
	Prompt     uint32
	Completion uint32 // including those of the reasoning
	Reasoning  uint32 // 0 if the engine does not count them apart
}

// UsageSize is the length of an encoded [Usage].
const UsageSize = 12

// Code describes the encoding of the counts.
func (u *Usage) Code(c *canon.Coder) {
	c.U32(&u.Prompt)
	c.U32(&u.Completion)
	c.U32(&u.Reasoning)
}

// A Party says who ended an exchange.
type Party uint8

const (
	ByOperator Party = iota
	ByClient
	ByTap
	// ByInput means that the operator's engine ended it, and blames what clients sent: that request, or more
	// requests than it has room for. Any client can cause that, and the operator can also claim it falsely, so it is
	// counted apart from both.
	ByInput

	// Parties is the number of parties.
	Parties = int(ByInput) + 1
)

func (p Party) String() string { return [...]string{"operator", "client", "tap", "input"}[p] }

// By returns the party that is responsible for the finish reason.
func (e FinishReason) By() Party {
	switch e {
	case ClientGone, SlowReader:
		return ByClient
	case Uncommitted, OverAge:
		return ByTap
	case Overloaded, Unauthorized, ContextTooLong, Unpaid, Forbidden, OverQuota1s, OverQuota10s, OverQuota60s, Rejected:
		return ByInput
	}
	return ByOperator
}

// Padded rounds a size up to 32, 64, 128 or a multiple of 256. It leaves 0 as it is.
//
// Every size that a tap records is padded. On a quiet link, a frame holds one token of one answer, and the
// lengths of an answer's tokens are enough to confirm a guess of its text.
func Padded(size uint32) uint32 {
	if size == 0 || size > 128 {
		return (size + 255) &^ 255
	}
	return max(32, uint32(1)<<bits.Len32(size-1))
}

// PowerOfTwo returns the least power of two that is at least n. It leaves 0 as it is.
func PowerOfTwo(n uint64) uint64 { return 1 << bits.Len64(n-1) }

// FewPieces is the least Number that a tap gives a frame record, so that nobody can see answers begin and end.
const FewPieces = 8

// HasPieces reports whether the record of a frame or a tick may be of n pieces. Its Digest settles that.
func (r *Record) HasPieces(n uint64) bool { return r.Number == n || r.Number == max(n, FewPieces) }

// A RecordKind says what a record commits to.
type RecordKind uint8

const (
	HeartbeatRecord  RecordKind = iota // the tap is alive; only Totals is set
	FrameRecord                        // one frame of pieces
	ExchangeRecord                     // one exchange that ended
	DisconnectRecord                   // the connection numbered Conn ended, and Frame was its last frame
	TickRecord                         // one tick of a release schedule; Nonce commits its receipts, as a frame's does
)

// Totals are the running counts of what a draw can pick from a lane. Every record carries them, so a
// single record shows which exchange, which bytes or which credit of the lane it holds.
type Totals struct {
	Exchanges uint64 // exchange records with output
	Bytes     uint64 // the padded sizes of frame records
	Credit    uint64 // of exchange records, in accelerator-microseconds; see [Compute]
	Work      uint64 // of exchange records
}

func (t *Totals) Code(c *canon.Coder) {
	const hasWork = 1 << 63
	exchanges := t.Exchanges | hasWork*min(t.Work, 1)
	c.U64(&exchanges)
	if c.Reading() {
		*t = Totals{Exchanges: exchanges &^ hasWork}
	}
	c.U64(&t.Bytes)
	c.U64(&t.Credit)
	if exchanges&hasWork != 0 {
		c.U64(&t.Work)
		c.Require(t.Work > 0, "a total of work is there, but is 0")
	}
}

// Plus returns the sum of two totals.
func (t Totals) Plus(u Totals) Totals {
	return Totals{t.Exchanges + u.Exchanges, t.Bytes + u.Bytes, t.Credit + u.Credit, t.Work + u.Work}
}

// HasOutput reports whether there is any traffic to draw from. Idle work is not traffic.
func (t Totals) HasOutput() bool { return t.Exchanges > 0 || t.Bytes > 0 }

// After returns the lane's totals after appending r, given that t were the totals before.
func (t Totals) After(r *Record) Totals {
	switch {
	case r.Kind == FrameRecord:
		t.Bytes += uint64(r.Size)
	case r.Kind == ExchangeRecord && r.Size > 0:
		t.Exchanges++
	}
	t.Credit += r.Credit
	t.Work += r.Work
	return t
}

// A Record is one entry in a lane, and one leaf of the lane's Merkle tree. It holds hashes and counts,
// and never any text. The meaning of some fields depends on its Kind:
//
//	        FrameRecord               ExchangeRecord
//	Frame   the frame's number        the frame of the exchange's last piece
//	Number  how many pieces it has    the exchange's number
//	Size    bytes in all its pieces   bytes in the whole answer     (both [Padded])
//	Digest  the root over its leaves  the [Digest] of the whole exchange
//
// Frames are numbered from 1 on each connection. In each lane, exchanges are numbered from 1, and
// connections from a random number.
// First, Frame and an exchange's Number are masked: see [link.RecordKey].
// The last piece of an answer that stalled and was then cut off may be empty, and its frame have no record.
type Record struct {
	Kind   RecordKind
	Finish FinishReason // of an exchange
	Conn   uint32       // the number of the connection to a gateway
	First  uint64       // the frame of an exchange's first piece, or 0 if it had none
	Frame  uint64       // a frame's number, or the frame of an exchange's last piece
	Number uint64       // an exchange's number, or how many pieces a frame has
	Size   uint32       // bytes of output, padded
	Credit uint64       // what an exchange's work earned; see [Compute]
	Work   uint64       // for an exchange with output, [WorkOf] its prompt
	Nonce  Nonce        // what the tap added to Digest
	Digest Hash         // an exchange's last digest, or the root over a frame's leaves
	Totals Totals       // of the lane, this record included
}

// RecordSize is the length of every encoded record.
const RecordSize = 115

func (r *Record) Code(c *canon.Coder) {
	canon.Enum(c, &r.Kind, TickRecord)
	canon.Enum(c, &r.Finish, Worked)
	workAndParty := uint8(bits.Len64(r.Work>>1))<<2 | uint8(r.Finish.By())
	c.U8(&workAndParty)
	c.Require(Party(workAndParty&3) == r.Finish.By(), "wrong party for the finish reason")
	if c.Reading() {
		r.Work = 1 << (workAndParty >> 2) &^ 1
	}
	c.U32(&r.Conn)
	c.U64(&r.First)
	c.U64(&r.Frame)
	c.U64(&r.Number)
	c.U32(&r.Size)
	c.Require(r.Work == 0 || r.Kind == ExchangeRecord && r.Size > 0 && r.Work <= 1<<maxWorkLog, "impossible work")
	codeShared(c, &r.Totals.Work, 24, &r.Credit)
	c.Require(r.Credit == 0 || r.Kind == ExchangeRecord && r.Credit <= MaxCredit, "impossible credit")
	c.Fixed(r.Nonce[:])
	r.Digest.Code(c)
	codeShared(c, &r.Totals.Work, 0, &r.Totals.Exchanges)
	c.U64(&r.Totals.Bytes)
	c.U64(&r.Totals.Credit)
}

// Append appends the record's encoding, whose [LeafHash] is its leaf in the lane.
func (r *Record) Append(dst []byte) []byte { return canon.Append(dst, r.Code) }

// Counters are what a tap has counted on a lane so far. Each [Head] carries them.
type Counters struct {
	Totals               // those of the last record
	Oldest        uint64 // an exchange's number; every exchange below it has its record, or has been retained afresh under this number or a higher one
	Admitted      uint64 // requests and seeds passed to the operator
	AdmittedBytes uint64 // the sum of those requests' padded sizes

	// Begun counts the exchanges that have had output. Those beyond Totals.Exchanges are still open, and
	// cannot be drawn by request yet. If the lane closes, they never can.
	Begun uint64
	// Delivered is the bytes of text that the tap has released to clients that were still there, rounded down to
	// a multiple of [DeliveredUnit]. Text is released after its commit, so this lags behind Totals.
	Delivered uint64

	// These count the exchanges that did not run to their end, by the Party that ended them.
	Unanswered   [Parties]uint64 // the sum of the padded sizes of the requests that got no output
	Refused      [Parties]uint64 // the number of those requests
	CutShort     [Parties]uint64 // the number of answers that had output
	AbortedBytes uint64          // the sum of the padded sizes of those answers that the operator ended

	// OverAge counts the refused requests and cut answers that ran until Policy.MaxAge. The operator may have stalled any
	// of them. But clients can cause long answers, long queues, and long runs of tokens that add no text.
	OverAge uint64

	// TurnedAway counts the requests that the tap refused itself, which have no record, by the reason:
	//
	//   - ByOperator: no gateway was offering to take requests;
	//   - ByInput: the gateway had as many open as it said that it could take;
	//   - ByClient: the link was over its quota or its rate limit;
	//   - ByTap: the tap could not commit or had only just opened its lane, or the audit had stopped the link or the model.
	TurnedAway [Parties]uint64
	// Shed counts the other requests that it refused: those that would have waited too long for it or a gateway. Clients can
	// cause that by a surge, and the operator by being slow, so it is held against nobody and excuses nothing.
	// What a gateway refuses as overloaded meanwhile is counted here too, and not in Refused.
	Shed uint64
	// Unserved is the time for which the tap could have served, and no gateway would. The budget is on this
	// time, and not on the number of requests, which a client can make as large as it likes during the shortest outage.
	Unserved time.Duration

	IdleCredit uint64 // the part of Totals.Credit that idle work earned
	// Unearned is the most time that can have gone to clients' open exchanges beyond their credit, or to a lack of seeds.
	Unearned uint64

	Choices Choices // zero unless the accord sets a [Schedule]

	Draining bool // the tap has been told to stop, so its port may be closed

	Extra Extra
}

// LongestDrain is the default time for which a stopping node lets answers run on, and the most for which checkers
// excuse a draining tap's closed port. 32,768 tokens take 11 minutes at 50 a second.
const LongestDrain = 15 * time.Minute

// DeliveredUnit is the precision of [Counters.Delivered]. An exact count would undo the padding.
const DeliveredUnit = 1024

func (t *Counters) code(c *canon.Coder) {
	t.Totals.Code(c)
	c.U64(&t.Oldest)
	c.U64(&t.Admitted)
	c.U64(&t.AdmittedBytes)
	c.U64(&t.Begun)
	c.U64(&t.Delivered)
	for _, counts := range [...]*[Parties]uint64{&t.Unanswered, &t.Refused, &t.CutShort} {
		for i := range counts {
			c.U64(&counts[i])
		}
	}
	c.U64(&t.AbortedBytes)
	c.U64(&t.OverAge)
	for i := range t.TurnedAway {
		c.U64(&t.TurnedAway[i])
	}
	CodeDuration(c, &t.Unserved)
	if t.Credit > 0 {
		c.U64(&t.IdleCredit)
	}
	CodeRareCounts(c, t, &t.Shed, &t.Unearned, &t.Choices)
}

// A Head is a tap's signed statement of its lane's size, Merkle root and counters. An honest tap never
// signs two different heads of one size. The head of an empty lane has only Lane set, and no signature.
type Head struct {
	Lane     LaneID
	Size     uint64
	Root     Hash
	Counters Counters
	Signed
}

func (*Head) Kind() string { return "head" }

func (h *Head) Body(c *canon.Coder) {
	h.Lane.Code(c)
	c.U64(&h.Size)
	h.Root.Code(c)
	h.Counters.code(c)
}

// Verify checks that the lane's own tap signed the head.
func (h *Head) Verify(a *Accord) error {
	if h.Size > 0 {
		return h.Lane.checkWriter(a, h)
	}
	if *h != (Head{Lane: h.Lane}) {
		return errors.New("the head of an empty lane is not empty")
	}
	return nil
}
