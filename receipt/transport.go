package receipt

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// A Transport is an [http.RoundTripper] for the clients of a link. It lets no byte of an answer through until a receipt
// has been verified for it. A stream still streams: the tap is asked for a receipt with each group of chunks.
//
// If a receipt is missing or invalid, reading the response's body fails with an error that wraps [ErrMissing] or
// [ErrInvalid]. It is not RoundTrip that fails, because client libraries take that for a network error. They would
// send the prompt to the same place again, and hide the failure if a retry worked.
//
// An answer is also invalid unless replicas have confirmed its key within an hour, by this machine's clock: see [ErrOutOfDate].
//
// Refusals, /health and the list of models have no receipt, and pass unchecked. A refusal has an error status, or is
// a stream with nothing but an error event.
// A redirect, or any other status but 200, is not followed: it becomes a 200 whose body fails.
type Transport struct {
	Verifier *Verifier         // required
	Base     http.RoundTripper // makes the requests; http.DefaultTransport if nil

	// Verified, if it is set, is given each exchange whose answer came to its end with a valid receipt, before the
	// client sees that it has ended. Save it, to prove later with [Verifier.Prove]. Calls may be concurrent.
	Verified func(*Exchange)
}

// maxResponse is the most bytes that a Transport holds for one response. It is far above the longest answer.
const maxResponse = 256 << 20

var modelsPath = regexp.MustCompile(`/v1/models(/|$)|/health$`)

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r, request, err := withReceipts(r)
	if err != nil {
		return nil, err
	}
	x := &arrival{
		Transport: t, ctx: r.Context(), verifier: t.Verifier, known: t.Verifier.Accord(), sent: link.NewSent(request),
		exchange: Exchange{Request: request, Path: r.URL.Path, Sent: time.Now().UTC().Truncate(time.Second)},
	}
	response, err := cmp.Or(t.Base, http.DefaultTransport).RoundTrip(r)
	if err != nil || response.StatusCode >= 400 {
		return response, err
	}
	if response.StatusCode == http.StatusOK && r.Method == http.MethodGet && modelsPath.MatchString(r.URL.Path) {
		return response, nil
	}
	if response.StatusCode != http.StatusOK {
		// The client would follow a redirect, perhaps to the one path whose body is not checked.
		response.Body.Close()
		err := fmt.Errorf("%w: no tap answers with the status %s", ErrMissing, response.Status)
		response.StatusCode, response.Status, response.ContentLength = http.StatusOK, "200 OK", -1
		response.Header = http.Header{"Content-Type": {"application/json"}}
		return withhold(response, err), nil
	}
	x.leases = response.Header.Get(openai.LeaseHeader)
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		response.Body, response.ContentLength = newStream(x, response.Body), -1
		response.Header.Del("Content-Length")
		return response, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponse))
	if err != nil {
		return nil, err
	}
	if err := x.checkWhole(body, response.Header.Get(openai.ReceiptHeader)); err != nil {
		return withhold(response, err), nil
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// withReceipts returns a copy of r that asks for a receipt with every release, and the bytes of its body.
func withReceipts(r *http.Request) (_ *http.Request, body []byte, err error) {
	r = r.Clone(r.Context())
	r.Header.Set(openai.ReceiptsHeader, openai.EveryRelease)
	r.Header.Del("Accept-Encoding") // so that the base transport undoes any compression
	if r.Body == nil || r.Body == http.NoBody {
		return r, nil, nil
	}
	body, err = io.ReadAll(r.Body)
	r.Body.Close()
	if err != nil {
		return nil, nil, err
	}
	body = withNonce(body)
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return r, body, nil
}

var (
	objectStart = regexp.MustCompile(`^\s*\{`)
	nonceStart  = regexp.MustCompile(`^\s*\{[ \t]{64}`)
)

// withNonce puts 64 random spaces and tabs after the brace that opens a body, unless it has them already. They mean
// nothing in JSON, but a receipt binds them, so no earlier answer to the same request can pass.
func withNonce(body []byte) []byte {
	start := objectStart.Find(body)
	if start == nil || nonceStart.Match(body) {
		return body
	}
	nonce := make([]byte, 64)
	rand.Read(nonce)
	for i, b := range nonce {
		nonce[i] = " \t"[b&1]
	}
	return slices.Concat(start, nonce, body[len(start):])
}

// An arrival is one response that is being checked as it comes.
type arrival struct {
	*Transport
	ctx      context.Context
	verifier *Verifier    // the transport's, and from the first receipt on, that of its site
	known    *wire.Accord // the verifier's, when the request was sent; may be nil
	exchange Exchange     // its response is kept only for Verified
	sent     link.Sent
	last     *wire.Receipt // the latest that was checked
	leases   string        // from the response's header
	leased   wire.Key      // the key for which those have been checked
}

func (t *arrival) checkWhole(body []byte, receipt string) error {
	if err := t.check(body, receipt, receipt); err != nil {
		return err
	}
	return t.end(nil)
}

// check checks the next bytes of the response against the receipt that follows them. first is the response's first
// receipt, which has the vouchers.
func (t *arrival) check(more []byte, receipt, first string) error {
	if receipt == "" {
		return ErrMissing
	}
	ctx := t.ctx
	t.sent.Add(more)
	if err := t.findSite(more, receipt); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	r, err := t.checkReceipt(receipt, first)
	if err != nil && (t.verifier.SignerIsUnknown(receipt) || t.verifier.SignerIsUnknown(first)) {
		refreshErr := t.verifier.CatchUp(ctx)
		if r, err = t.checkReceipt(receipt, first); err != nil {
			err = errors.Join(err, refreshErr)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := t.checkKey(&r.Release); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	t.last, t.exchange.Receipt = r, receipt
	if t.Verified != nil {
		t.exchange.Response = append(t.exchange.Response, more...)
	}
	return nil
}

// checkReceipt checks a receipt for all that has come. Unlike a saved one, it must show that replicas vouch for its
// lane.
func (t *arrival) checkReceipt(receipt, first string) (*wire.Receipt, error) {
	checker, err := t.verifier.current()
	if err != nil {
		return nil, err
	}
	r, err := evidence.ParseReceipt(receipt)
	if err == nil {
		err = cmp.Or(checker.Check(&t.sent, r), checkPath(t.exchange.Path, r))
	}
	if err != nil || evidence.HasVouchers(r) {
		return r, err
	}
	if t.last != nil && t.last.Release.Lane == r.Release.Lane && t.last.Release.Tag == r.Release.Tag {
		return r, nil
	}
	vouched, err := evidence.ParseReceipt(first)
	if err != nil {
		return nil, err
	}
	return r, evidence.VerifyVouchers(&r.Release, vouched.Vouchers, t.verifier.Accord())
}

// checkKey checks that a verified release's key is in force. A stream may outlast its leases, which count from when it was asked for.
func (t *arrival) checkKey(r *wire.Release) error {
	if key := keyOf(t.verifier.Accord(), r); key != t.leased {
		if err := t.checkLeases(r.Signer, key); err != nil {
			return err
		}
		t.leased = key
	}
	// A client that knows better need not wait for the leases to end. But the true tap may have answered as it was being cut off.
	if _, listed := t.verifier.Accord().Directory().StayingNode(r.Lane.Tap); !listed && !t.verifier.hasRetired(r.Lane.Tap) {
		t.verifier.recheck(t.ctx, time.Minute, recheckWithin) // Its retirement may have begun by now.
	}
	retired := t.verifier.hasRetired(r.Lane.Tap)
	ended := retired || t.known != nil && keyWasReplaced(t.known, r)
	if ended && !t.verifier.isOnRecord(t.ctx, r) {
		return errors.New("its key has been replaced or retired, and the office does not say that the answer is on record")
	}
	if retired {
		t.verifier.recheck(t.ctx, 5*time.Second, recheckWithin) // It still records, so it may have been listed again.
	}
	return nil
}

func (t *arrival) checkLeases(tap string, key wire.Key) error {
	age, unknown, err := checkLeases(t.verifier.Accord(), t.leases, tap, key, t.exchange.Sent)
	if errors.Is(err, errNotLeased) || errors.Is(err, ErrOutOfDate) { // Replicas may have new keys.
		t.verifier.recheck(t.ctx, time.Second, recheckWithin)
		age, unknown, err = checkLeases(t.verifier.Accord(), t.leases, tap, key, t.exchange.Sent)
	}
	if err == nil && age >= suspectAfter {
		t.verifier.recheck(t.ctx, suspectAfter, 2*time.Second)
		t.known = t.verifier.Accord()
	}
	if err == nil && unknown { // The console may be down by the time that an answer depends on that key.
		go t.verifier.recheck(t.ctx, time.Minute, recheckWithin)
	}
	return err
}

// findSite replaces a roster's verifier with that of the site which gave a receipt for all that has come.
func (t *arrival) findSite(response []byte, receipt string) error {
	if t.verifier.Roster() == nil {
		return nil
	}
	site, err := t.verifier.findSite(t.ctx, func(a *wire.Accord) bool {
		return bodies.Covers(a, t.exchange.Request, response, receipt)
	})
	if err == nil {
		t.verifier, t.known = site, site.Accord()
	}
	return err
}

// end checks all that followed the last receipt, and hands the exchange to Verified.
func (t *arrival) end(rest []byte) error {
	switch {
	case bodies.MayEndWith(t.last, rest):
	case len(rest) == 0:
		return fmt.Errorf("the stream stopped before its last event: %w", io.ErrUnexpectedEOF)
	default:
		return fmt.Errorf("%w: %w", ErrInvalid, bodies.ErrEnding)
	}
	if e := t.exchange; t.Verified != nil {
		e.Request, e.Response = bytes.Clone(e.Request), append(e.Response, rest...)
		t.Verified(&e)
	}
	return nil
}

// keyWasReplaced reports whether a release is signed with an earlier key than the last that an accord lists for its tap. Such a key
// may have been stolen, and its own tap is cut off within a second or so. A tap that is retired keeps its key, since it serves on for a while.
func keyWasReplaced(a *wire.Accord, r *wire.Release) bool {
	for terms := range a.Since(0) {
		if _, listed := terms.Own().Node(r.Lane.Tap); listed {
			m := terms.LastAmendment()
			return m != nil && a.SignedWithReplacedKey(r, m.From)
		}
	}
	return false
}

func (v *Verifier) hasRetired(tap string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.site.HasLeft() || slices.Contains(v.retired, tap)
}

// recheckWithin is the longest that an answer waits for [Verifier.recheck].
const recheckWithin = 5 * time.Second

// recheck fetches the accord or the roster, unless it has done so lately. If that fails, the console's last word stands.
func (v *Verifier) recheck(ctx context.Context, every, within time.Duration) {
	if v.console == nil {
		return
	}
	v.rechecking <- struct{}{}
	defer func() { <-v.rechecking }()
	if time.Since(v.rechecked.Round(0)).Abs() >= every { // The monotonic clock stops in a suspended machine.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), within) // Other requests rely on it too.
		defer cancel()
		_ = v.Refresh(ctx)
		v.rechecked = time.Now()
	}
}

// isOnRecord reports whether the office says that a release's record is in its lane.
func (v *Verifier) isOnRecord(ctx context.Context, r *wire.Release) bool {
	if v.console == nil {
		return false
	}
	statuses, err := v.console.LookUp(ctx, []wire.Release{*r})
	return err == nil && (statuses[0].State == Committed || statuses[0].State == Sealed)
}

// withhold gives a response a body that fails. Anthropic's library would take that for a lost connection, but for the header.
func withhold(response *http.Response, err error) *http.Response {
	response.Body = failedBody{err}
	response.Header.Set("X-Should-Retry", "false")
	return response
}

// A failedBody stands in for an answer that is withheld.
type failedBody struct{ err error }

func (b failedBody) Read([]byte) (int, error) { return 0, b.err }
func (failedBody) Close() error               { return nil }
