package openai

import (
	"sync"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// A Verifier checks receipts. One signature covers a whole frame, and costs ten times the rest of a
// check, so it remembers those that it has seen lately. It is safe for concurrent use.
type Verifier struct {
	accord *audit.Accord

	mu            sync.Mutex
	recent, older map[audit.Release]func() error
}

// remembered is how many releases make a generation of a Verifier's memory.
const remembered = 1 << 13

// NewVerifier returns a verifier of the receipts of the accord's taps.
func NewVerifier(a *audit.Accord) *Verifier {
	return &Verifier{accord: a, recent: map[audit.Release]func() error{}}
}

// CheckBodies checks that a tap of the accord gave the receipt for the bodies of this request and
// response. Whether the tap's lane holds what it promised is a question for the replicas.
func (v *Verifier) CheckBodies(request, response []byte, receipt string) (*audit.Receipt, error) {
	q, _, err := ParseRequest(request, int(v.accord.Policy.MaxTokens))
	if err != nil {
		return nil, err
	}
	answer, err := ReadAnswer(response)
	if err != nil {
		return nil, err
	}
	return v.Check(&q, answer.Text, receipt)
}

// Check checks a receipt for a request and all the text that came before it.
func (v *Verifier) Check(q *link.Request, text []byte, receipt string) (*audit.Receipt, error) {
	r, err := audit.ParseReceipt(receipt)
	if err != nil {
		return nil, err
	}
	if err := r.Covers(link.TextHash(v.accord, r.Salt, q, text)); err != nil {
		return nil, err
	}
	if err := v.verification(&r.Release)(); err != nil {
		return nil, err
	}
	return r, nil
}

// verification is shared, because a frame reaches all of its clients at the same moment.
func (v *Verifier) verification(r *audit.Release) func() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	verify := v.recent[*r]
	if verify == nil {
		verify = v.older[*r]
	}
	if verify == nil {
		if len(v.recent) == remembered {
			v.recent, v.older = make(map[audit.Release]func() error, remembered), v.recent
		}
		verify = sync.OnceValue(func() error { return r.Verify(v.accord) })
		v.recent[*r] = verify
	}
	return verify
}

// A HistoryEntry is one exchange as its client saved it, with the arguments of [Verifier.CheckBodies].
// A history file, which "tapseal receipt verify" reads, has one entry on each line as JSON.
type HistoryEntry struct {
	Request  []byte `json:"request"`
	Response []byte `json:"response"` // without its receipt comments, or anything after the last of them
	Receipt  string `json:"receipt"`
}
