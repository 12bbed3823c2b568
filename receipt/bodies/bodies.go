// Package bodies checks a receipt against the bodies of a request and its response. It knows no API, and does no I/O.
// Most programs want package receipt, which also follows the accord's amendments and asks the office for proofs.
package bodies

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A Verifier checks the receipts of one accord's taps. It is safe for concurrent use.
//
// A tap records output in frames, each with text for many clients, and signs one [wire.Release] for each
// frame. Every receipt from the frame includes that release, and verifying its signature costs ten times as
// much as the rest of a check. So a Verifier caches the results for the releases that it has seen recently.
type Verifier struct {
	accord *wire.Accord

	mu            sync.Mutex
	recent, older map[wire.Release]func() error // two generations of the cache; older is dropped when recent is full
}

// cacheGeneration is how many releases one generation of a Verifier's cache holds.
const cacheGeneration = 1 << 13

// NewVerifier returns a verifier of the receipts of the accord's taps.
func NewVerifier(a *wire.Accord) *Verifier {
	return &Verifier{accord: a, recent: map[wire.Release]func() error{}}
}

// CheckBodies checks that one of the accord's taps gave the receipt for these very bytes. A stream may stop where the
// receipt stood, and may still have the tap's keep-alives and receipts. CheckBodies does not check that the receipt's
// record is in the tap's lane: only the replicas can say that.
func (v *Verifier) CheckBodies(request, response []byte, receipt string) (*wire.Receipt, error) {
	return check(request, response, receipt, v.Check)
}

// Covers is like [Verifier.CheckBodies], but does not care who signed the receipt.
func Covers(a *wire.Accord, request, response []byte, receipt string) bool {
	_, err := check(request, response, receipt, func(s *link.Sent, r *wire.Receipt) error { return covers(a, s, r) })
	return err == nil
}

var errComment = errors.New("the stream has a comment that is not the tap's receipt for the text before it")

// check calls checkOne for the receipt, and for each other one in the response's comments.
func check(request, response []byte, receipt string, checkOne func(*link.Sent, *wire.Receipt) error) (*wire.Receipt,
	error) {
	last, err := evidence.ParseReceipt(receipt)
	if err != nil {
		return nil, err
	}
	var (
		sent      = link.NewSent(request)
		receipted uint64 // where the latest receipt comment stood
		sawLast   bool
		rest      []byte // what follows the last receipt
	)
	for event := range bytes.SplitAfterSeq(response, []byte("\n\n")) {
		comment, isReceipt := ReceiptIn(event)
		interim, isInterim := commentIn(event, openai.InterimComment)
		if isInterim {
			comment, isReceipt = interim, true
		}
		switch {
		case string(event) == openai.KeepAlive, sent.Length == 0 && string(event) == openai.KeepAliveEvent:
		case !isReceipt && sent.Length < last.Length:
			sent.Add(event)
		case !isReceipt:
			rest = append(rest, event...)
		case sawLast || len(rest) > 0:
			return nil, errComment
		case sent.Length == last.Length && comment == receipt && !isInterim:
			sawLast = true
		case sent.Length == receipted:
			return nil, errComment
		default:
			if r, err := evidence.ParseReceipt(comment); err != nil || r.Salt != last.Salt || checkOne(&sent, r) != nil {
				return nil, errComment
			}
			receipted = sent.Length
		}
	}
	if err := checkOne(&sent, last); err != nil {
		return nil, err
	}
	if len(rest) > 0 && !MayEndWith(last, rest) {
		return nil, ErrEnding
	}
	return last, nil
}

// ErrEnding means that a response goes on after its receipt, with bytes that the receipt does not allow.
var ErrEnding = errors.New("what follows the receipt is not the tap's end of this response")

// ReceiptIn returns the receipt in one whole event of a stream, if that is a receipt comment.
func ReceiptIn(event []byte) (receipt string, ok bool) {
	return commentIn(event, openai.ReceiptComment)
}

func commentIn(event []byte, start string) (rest string, ok bool) {
	if text, ok := bytes.CutPrefix(event, []byte(start)); ok && bytes.HasSuffix(text, []byte("\n\n")) {
		return string(text[:len(text)-2]), true
	}
	return "", false
}

// Check checks a receipt against all that came before it.
func (v *Verifier) Check(sent *link.Sent, r *wire.Receipt) error {
	if err := covers(v.accord, sent, r); err != nil {
		return err
	}
	if err := v.verification(&r.Release)(); err != nil || !evidence.HasVouchers(r) {
		return err
	}
	return evidence.VerifyVouchers(&r.Release, r.Vouchers, v.accord)
}

func covers(a *wire.Accord, sent *link.Sent, r *wire.Receipt) error {
	if r.Legacy {
		return errors.New(`it is of an earlier release: check it with "tapseal receipt verify", or on the console's page`)
	}
	if sent.Length != r.Length {
		return evidence.ErrNotCovered
	}
	return evidence.CheckReceipt(r, sent.Leaf(new(r.Preamble.Digest(a)), &r.Coverage))
}

// verification returns a function that verifies the release's signature at most once. A frame reaches all
// of its clients at the same moment, so concurrent callers share the work as well as the result.
func (v *Verifier) verification(r *wire.Release) func() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	verify := v.recent[*r]
	if verify == nil {
		verify = v.older[*r]
	}
	if verify == nil {
		if len(v.recent) == cacheGeneration {
			v.recent, v.older = make(map[wire.Release]func() error, cacheGeneration), v.recent
		}
		verify = sync.OnceValue(func() error { return r.Verify(v.accord) })
		v.recent[*r] = verify
	}
	return verify
}

// RestoreLineEnds returns a saved response with the line ends that a tap writes. Clients differ in which blank lines
// they keep when they take out the comments, and in whether they end what they save with a newline.
func RestoreLineEnds(saved []byte) (body []byte) {
	whole := bytes.TrimSpace(saved)
	if bytes.HasPrefix(whole, []byte("{")) {
		return whole
	}
	for line := range bytes.Lines(whole) {
		line = bytes.TrimRight(line, "\r\n")
		if bytes.HasPrefix(line, []byte("event: ")) {
			body = append(append(body, line...), '\n')
		} else if len(line) > 0 {
			body = append(append(body, line...), "\n\n"...)
		}
	}
	return body
}

// MayEndWith reports whether rest can be all of the response that follows the receipt.
func MayEndWith(r *wire.Receipt, rest []byte) bool {
	return sha256.Sum256(rest) == r.Closing || !r.Finish.Complete() && slices.Contains(r.Failures, wire.FailureOf(rest))
}
