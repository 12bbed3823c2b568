package drill

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"sync"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/standing"
)

// This file finds out how much bad output each epoch really held, without asking the audit. The cheating gateways log each
// dishonest answer under a hash of its salt, and the receipts that the drill's clients got say in which record that answer was released.

// An Amount is some answers, and their bytes of output without padding.
type Amount struct {
	Requests uint64 `json:"requests"`
	Bytes    uint64 `json:"bytes"`
}

// within reports whether the bounds cover the amount.
func (m Amount) within(b standing.Bounds) bool {
	return m.Requests <= b.Requests.Amount && m.Bytes <= b.Bytes.Amount
}

// A truth joins the gateways' logs with the clients' receipts. Only received is safe for concurrent use.
type truth struct {
	logRead map[string]int64  // how much of each gateway's log has been read, by its path
	cheated map[string]uint64 // the size of each dishonest answer, by its cheat.AnswerID

	mu       sync.Mutex
	receipts []*wire.Receipt // one for each answer that no epoch has been found for yet
}

func newTruth(nodes []cluster.Node) *truth {
	t := &truth{logRead: map[string]int64{}, cheated: map[string]uint64{}}
	for _, n := range nodes {
		if wire.Role(n.Role) == wire.Gateway {
			t.logRead[n.Log] = 0
		}
	}
	return t
}

// received notes an answer's receipt. It ignores text that is no receipt, as when the request failed.
func (t *truth) received(receipt string) {
	r, err := evidence.ParseReceipt(receipt)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.receipts = append(t.receipts, r)
}

// bad returns the dishonest answers that were released in a sealed epoch. Call it for each epoch in order.
func (t *truth) bad(seal *wire.Seal) (m Amount, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for path := range t.logRead {
		if err := t.readLog(path); err != nil {
			return m, err
		}
	}
	var later []*wire.Receipt
	for _, r := range t.receipts {
		e := seal.Entry(r.Release.Lane)
		if e == nil || r.Release.Index >= e.Head.Size {
			later = append(later, r)
		} else if size, bad := t.cheated[cheat.AnswerID(r.Salt)]; bad {
			m.Requests, m.Bytes = m.Requests+1, m.Bytes+size
		}
	}
	t.receipts = later
	return m, nil
}

// readLog reads the whole lines that have been added to a gateway's log.
func (t *truth) readLog(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewReader(io.NewSectionReader(f, t.logRead[path], 1<<62))
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		t.logRead[path] += int64(len(line))
		var entry struct {
			Msg, Answer string
			Bytes       uint64
		}
		if json.Unmarshal(bytes.TrimSpace(line), &entry) == nil && entry.Msg == cheat.CheatedLog {
			t.cheated[entry.Answer] = entry.Bytes
		}
	}
}
