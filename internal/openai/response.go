package openai

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"

	"github.com/tapseal/tapseal/audit"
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

	// ReceiptComment starts the line of a stream that has a receipt.
	ReceiptComment = ": tapseal-receipt "
)

// appendID appends a fresh identifier with the given prefix, as a JSON string. An engine's own identifiers
// never reach a client, since no replay could check them.
func appendID(b []byte, prefix string) []byte {
	var id [12]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	binary.LittleEndian.PutUint32(id[8:], rand.Uint32())
	return append(hex.AppendEncode(append(append(b, '"'), prefix...), id[:]), '"')
}

func appendReceipt(b, receipt []byte) []byte {
	if len(receipt) == 0 {
		return b
	}
	return append(append(append(b, ReceiptComment...), receipt...), "\n\n"...)
}

func appendModels(b []byte, models []*audit.Model) []byte {
	b = append(b, `{"object":"list","data":[`...)
	for i, m := range models {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendModel(b, m.Name)
	}
	return append(b, "]}"...)
}

func appendModel(b []byte, name string) []byte {
	return append(AppendString(append(b, `{"id":`...), name), `,"object":"model","created":0,"owned_by":"operator"}`...)
}
