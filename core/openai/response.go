package openai

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// This file has what the responses of all dialects share, and the list of models.

// A receipt is the tap's signed proof that the text so far was recorded. An unstreamed answer carries its
// receipt in a header. A stream carries receipts in comment lines, which ordinary clients of server-sent
// events ignore.
const (
	// ReceiptHeader holds the receipt of an unstreamed answer.
	ReceiptHeader = "Tapseal-Receipt"
	// ReceiptsHeader, set to EveryRelease in a request, asks for a receipt
	// after each release of a stream, not only the last.
	ReceiptsHeader = "Tapseal-Receipts"
	EveryRelease   = "every-release"
	// LeaseHeader holds [wire.Leases], in the response to any request that has ReceiptsHeader.
	LeaseHeader = "Tapseal-Lease"

	// ReceiptComment starts the line of a stream that has a receipt.
	ReceiptComment = ": tapseal-receipt "
	// InterimComment takes its place in mid-stream, for a client that did not ask for [EveryRelease].
	InterimComment = ": tapseal-interim "
	// ConnectionHeader has a [wire.Connection], in the response to a TLS connection's first request.
	ConnectionHeader = "Tapseal-Connection"

	// KeepAlive is the comment that a stream gets while it waits for text.
	KeepAlive = ": keep-alive\n\n"
	// KeepAliveEvent now and then takes its place for Codex, whose timer counts only events. No receipt covers either.
	KeepAliveEvent = `data: {"type":"keepalive"}` + "\n\n"
)

// A meter in front of a tap sets UsageHeader to RunningUsage in a request. An unstreamed answer then has a line of
// [AppendUsage] in that header. A stream has one in a comment before each release, so it is billed wherever it stops.
const (
	UsageHeader  = "Tapseal-Usage"
	RunningUsage = "running"
	UsageComment = ": tapseal-usage "
)

// AppendUsage appends an answer's id, its three token counts, its model and its cached tokens, with spaces between them.
func AppendUsage(b []byte, id ResponseID, u wire.Usage, model string, cached uint32) []byte {
	return fmt.Appendf(b, "%s %d %d %d %s %d", id[:], u.Prompt, u.Completion, u.Reasoning, model, cached)
}

// A response's ids and its time of creation follow from the salt that is in its receipt, so nobody on the way to the
// client can put anything else there. An engine's own ids never reach a client, since no replay could check them.

// saltTime is where in a salt the time begins.
const saltTime = len(wire.Salt{}) - 4

// NewSalt returns a call's salt: random bytes, and then the time in seconds since 1970.
func NewSalt(now time.Time) (salt wire.Salt) {
	rand.Read(salt[:saltTime])
	binary.BigEndian.PutUint32(salt[saltTime:], uint32(now.Unix()))
	return salt
}

// createdAt returns the time in a salt.
func createdAt(salt wire.Salt) int64 { return int64(binary.BigEndian.Uint32(salt[saltTime:])) }

// A ResponseID is the hex digits from which the ids in a response are made.
type ResponseID [24]byte

// IDOf returns the id of the response with the given salt. It is a hash, because people log and share ids, and
// whoever knows a salt can confirm a guess of the text.
func IDOf(salt wire.Salt) (id ResponseID) {
	const tag = "id\n"
	var b [len(tag) + len(salt)]byte
	copy(b[copy(b[:], tag):], salt[:])
	sum := sha256.Sum256(b[:])
	hex.Encode(id[:], sum[:len(id)/2])
	return id
}

// AppendReceipt appends a stream's comment line with a receipt, unless that is empty.
func AppendReceipt(b []byte, start string, receipt []byte) []byte {
	if len(receipt) == 0 {
		return b
	}
	return append(append(append(b, start...), receipt...), "\n\n"...)
}

// openEvent begins a server-sent event whose data repeats its type. Further members may follow, and then endOfEvent.
func openEvent(b []byte, kind string) []byte {
	b = append(append(append(b, "event: "...), kind...), "\ndata: "+`{"type":"`...)
	return append(append(b, kind...), '"')
}

const endOfEvent = "}\n\n"
