// Package receipt lets any user of an audited operator check that an answer is on record. It needs no key and no
// token, and sends none of the user's text anywhere.
//
// A tap, the sealed box in front of the operator, gives a receipt with each answer. A [Verifier] checks that the
// receipt covers the very bytes that were exchanged. A [Transport] does so for every request of an HTTP client, and
// withholds any answer that fails:
//
//	verifier, err := receipt.NewVerifier(ctx, receipt.Config{Console: "https://office.example", AccordID: id})
//	...
//	client := openai.NewClient(option.WithHTTPClient(&http.Client{Transport: &receipt.Transport{Verifier: verifier}}))
//
// A valid receipt is the tap's promise that the answer was recorded. [Verifier.Prove] later asks the inspectors' office
// for proof that the promise was kept, which can be saved and checked offline for ever.
//
// Read verifier.go first. transport.go, stream.go and lease.go have the Transport, and console.go the calls to the office.
package receipt

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt/bodies"
)

var (
	// ErrMissing means that an answer came with no receipt. It did not pass through a tap, so no inspector will see it.
	ErrMissing = errors.New("the answer has no receipt, so it may have gone around the audit")
	// ErrInvalid means that a receipt or a proof is not valid for its request and answer.
	ErrInvalid = errors.New("the receipt is invalid")
	// ErrEarlierAccord means that a saved exchange was not checked, because it is from before a loss of the ledger ended its accord.
	ErrEarlierAccord = errors.New("not checked, since it is from an accord that has ended")
	// ErrUnproven means that a saved receipt has no proof, and is signed with a key that its tap no longer has. Nothing
	// dates it, so whoever stole that key may have made it since. [Verifier.Prove] settles that, within the receipt window.
	ErrUnproven = errors.New("its key has been replaced, and may have been stolen, and nothing shows that it is on record")
	// ErrExpiredEarly means that the office calls a receipt expired whose answer is too new for that. A stolen key of a tap's can
	// sign a receipt that names a record which is long gone.
	ErrExpiredEarly = errors.New("the office calls the receipt expired, but its answer is too new for that: unless your clock is wrong, it is forged, so tell the office")
)

// A Config says whom a [Verifier] trusts. Everything rests on the accord, the agreement that lists the taps' keys.
type Config struct {
	// Console is the address of the office's console, which serves the accord and looks up receipts. Leave it empty
	// to work offline.
	Console string

	// AccordID pins the accord by its identity, 64 hexadecimal digits that never change. Get them from somebody whom
	// you trust, and never from the operator. Then the console cannot make a false receipt pass.
	// It is required, unless Accord is set.
	AccordID string

	// Accord is a copy that you trust already. It pins the accord as AccordID does.
	Accord *wire.Accord

	// Roster is likewise a copy of the list of an operator's sites. A receipt from any of them is then accepted. Or else
	// give the roster's identity as AccordID. Either way, Console is the address of the office's register.
	Roster evidence.Roster

	// HTTPClient calls the console. If it is nil, a client with a timeout of a minute is used.
	HTTPClient *http.Client

	// CoversLegacy, if it is set, checks that a legacy receipt is for the given bodies, whoever signed it. That needs
	// parsers of the APIs, which the command tapseal has and this package lacks.
	CoversLegacy func(a *wire.Accord, request, response []byte, r *wire.Receipt) error
}

// An Exchange is one request and its answer, as a client saves them. Its JSON is one line of the file that
// "tapseal receipt verify" and the console's page read.
type Exchange struct {
	Request  []byte `json:"request"`  // the body, byte for byte
	Response []byte `json:"response"` // the body, without a stream's receipt comments
	Receipt  string `json:"receipt"`  // the last one

	// Path is that of the request's URL. It may be left out, since the receipt has it too.
	Path string `json:"path,omitempty"`

	// Sent is when the client sent the request, by its own clock, or zero if that is unknown. No receipt covers it, and it is the
	// only date here that a forger cannot choose. See [Verifier.CheckExpired].
	Sent time.Time `json:"sent,omitzero"`

	// These are set by [Verifier.Prove]. With them, checking the exchange needs only the accord's identity.
	Proof  []byte `json:"proof,omitempty"`  // an encoded evidence.Inclusion
	Accord []byte `json:"accord,omitempty"` // from wire.Accord.Marshal

	// Roster is set too if the verifier is for a roster, whose identity is then enough.
	Roster []byte `json:"signed_roster,omitempty"`
}

// UnmarshalJSON refuses a line that readers could understand differently: one that has a name twice, or one of the names
// above in another case. The answer that was verified would then not be the one that somebody else reads there.
func (e *Exchange) UnmarshalJSON(line []byte) error {
	var members map[string]jsontext.Value
	if err := strictjson.Unmarshal(line, &members, jsontext.AllowInvalidUTF8(true)); err != nil {
		return errors.New("an exchange is a JSON object that has each name once")
	}
	for name := range members {
		for _, known := range []string{"request", "response", "receipt", "proof", "accord"} {
			if name != known && strings.EqualFold(name, known) {
				return fmt.Errorf("an exchange's member %s must be in lower case", known)
			}
		}
	}
	type fields Exchange                              // without this method
	if e.Sent.UnmarshalJSON(members["sent"]) != nil { // A line may have a member of that name for some other purpose.
		e.Sent = time.Time{}
	}
	_ = json.Unmarshal(members["path"], &e.Path) // likewise
	return json.Unmarshal(line, &struct {
		*fields
		Skip     json.RawMessage `json:"sent"`
		SkipPath json.RawMessage `json:"path"`
	}{fields: (*fields)(e)})
}

// A Verifier checks receipts against one accord, and follows its amendments. It is safe for concurrent use.
//
// It may instead be for a roster. It then has no accord of its own, so call the methods that take no [Exchange] on the
// result of [Verifier.Site].
type Verifier struct {
	console *Console // nil if it works offline
	legacy  func(*wire.Accord, []byte, []byte, *wire.Receipt) error

	mu      sync.Mutex
	id      wire.Hash    // of the accord
	accord  *wire.Accord // nil if only the identity is known so far
	bodies  *bodies.Verifier
	learned []byte      // the last encoded accord that was accepted
	earlier []wire.Hash // the accords before it, by its file or the console's word; they only change why a check fails
	retired []string    // taps, by the console's word; it only ever has their new answers looked up

	roster evidence.Roster // nil unless id is that of a roster
	sites  []*Verifier     // one for each of its sites
	site   evidence.Site   // set in each of those, and never changed

	rechecking chan struct{} // has a value during [Verifier.recheck], and so guards rechecked
	rechecked  time.Time
}

// NewVerifier returns a verifier. If there is a console, it fetches the accord and its amendments from there.
// Given a copy of a roster, it fetches nothing until a receipt needs it.
func NewVerifier(ctx context.Context, c Config) (v *Verifier, err error) {
	v = &Verifier{legacy: c.CoversLegacy, rechecking: make(chan struct{}, 1)}
	if c.AccordID != "" && (v.id.UnmarshalText([]byte(c.AccordID)) != nil || v.id == wire.Hash{}) {
		return nil, errors.New("an accord's identity is 64 hexadecimal digits, as at the foot of the console's pages")
	}
	if c.Accord != nil {
		if err := v.adopt(c.Accord); err != nil {
			return nil, err
		}
		if loss := c.Accord.Loss(); loss != nil {
			v.earlier = evidence.EndedBy(loss)
		}
	}
	if c.Console != "" {
		if v.console, err = NewConsole(c.Console, c.HTTPClient); err != nil {
			return nil, err
		}
	}
	if c.Roster != nil {
		if err := v.learnRoster(c.Roster.Marshal(), nil); err != nil {
			return nil, err
		}
	}
	if v.id == (wire.Hash{}) {
		return nil, errors.New("pin the accord's identity, in AccordID: get it from somebody whom you trust")
	}
	if c.Roster != nil {
		return v, nil
	}
	if err := v.Refresh(ctx); err != nil {
		return nil, err
	}
	return v, nil
}

// AccordID returns the identity of the verifier's accord.
func (v *Verifier) AccordID() wire.Hash {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.id
}

// Accord returns the accord with all the amendments that the verifier has seen. It is nil while the verifier knows only
// an identity.
func (v *Verifier) Accord() *wire.Accord {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.accord
}

// Console returns the client of the office's console, or nil if the verifier works offline.
func (v *Verifier) Console() *Console { return v.console }

// Refresh fetches new amendments, which may have given a tap a new key. It does nothing offline.
func (v *Verifier) Refresh(ctx context.Context) error {
	if v.console == nil {
		return nil
	}
	_, err := v.refresh(ctx)
	return err
}

func (v *Verifier) refresh(ctx context.Context) (stale bool, _ error) {
	served, err := v.console.accord(ctx)
	if err != nil {
		return false, err
	}
	if len(served.Roster) > 0 {
		return false, v.learnRoster(served.Roster, served.Accords)
	}
	v.mu.Lock()
	v.retired = served.Retired
	if served.Predecessor != (wire.Hash{}) {
		v.earlier = append(served.Earlier[:min(len(served.Earlier), maxEarlier)], served.Predecessor)
	}
	v.mu.Unlock()
	return served.Stale, v.Learn(served.Accord)
}

// maxEarlier bounds the work that a console can add to a check that fails.
const maxEarlier = 64

var errStale = errors.New("the office cannot reach the replicas, so a tap may have a key that it does not know of: try again later")

// CatchUp is like Refresh, but also fails if the office cannot tell whether it has every amendment. Otherwise a
// receipt whose signer is still unknown is forged, if it was given before the call.
func (v *Verifier) CatchUp(ctx context.Context) error {
	if v.console == nil {
		return nil
	}
	stale, err := v.refresh(ctx)
	if err == nil && stale {
		return errStale
	}
	return err
}

// Learn adopts an encoded accord, from a source that need not be trusted.
func (v *Verifier) Learn(encoded []byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(encoded) > 0 && bytes.Equal(encoded, v.learned) {
		return nil
	}
	a, err := evidence.ParseAccord(encoded)
	if err != nil {
		return fmt.Errorf("the accord: %w", err)
	}
	if err := v.adopt(a); err != nil {
		return err
	}
	v.learned = bytes.Clone(encoded)
	return nil
}

// adopt takes the amendments of a that are new, and never forgets one. The caller holds mu, or has the only reference to v.
func (v *Verifier) adopt(a *wire.Accord) (err error) {
	if v.id != (wire.Hash{}) && a.ID() != v.id {
		return fmt.Errorf("expected the accord %s, but got another one, %s: check the console's address, and whose identity you pinned", v.id, a.ID())
	}
	if v.accord != nil {
		if a, err = v.accord.Merge(a.Amendments()); err != nil {
			return err
		}
	}
	if a != v.accord {
		v.id, v.accord, v.bodies = a.ID(), a, bodies.NewVerifier(a)
	}
	return nil
}

// SignerIsUnknown reports whether a receipt is signed with a key that only a new amendment could make valid.
func (v *Verifier) SignerIsUnknown(receipt string) bool {
	r, err := evidence.ParseReceipt(receipt)
	a := v.Accord()
	return err == nil && a != nil && evidence.VerifySigners(r, a) != nil
}

// A Result is what [Verifier.Check] found in a valid exchange.
type Result struct {
	// Release is the part of the receipt that the tap signed. It says nothing about the text, so it is all that the
	// office is ever sent.
	Release wire.Release
	// Proof is the exchange's proof of inclusion, verified, or nil if it has none.
	Proof *evidence.Inclusion
	// Site is the name of the site that gave the receipt, if the verifier is for a roster.
	Site string

	verifier *Verifier // that site's
}

// Check checks that one of the accord's taps gave the receipt for this request and this response, and verifies the proof
// of inclusion if there is one. It uses no network. An error wraps [ErrMissing], [ErrInvalid], [ErrEarlierAccord] or
// [ErrUnproven].
//
// A stream may stop early, and is then checked as far as it goes.
func (v *Verifier) Check(e *Exchange) (*Result, error) {
	result, err := v.CheckUnderAnyKey(e)
	if err == nil && result.Proof == nil && result.verifier.KeyIsReplaced(&result.Release) {
		return nil, ErrUnproven
	}
	return result, err
}

// KeyIsReplaced reports whether a valid release is signed with a key that has been replaced, or whose tap has retired.
func (v *Verifier) KeyIsReplaced(r *wire.Release) bool {
	_, listed := v.Accord().Directory().StayingNode(r.Lane.Tap)
	return !listed || v.site.HasLeft() || keyWasReplaced(v.Accord(), r)
}

// CheckUnderAnyKey is like Check, but never gives [ErrUnproven]. It is for a caller that goes on to look the release up.
func (v *Verifier) CheckUnderAnyKey(e *Exchange) (*Result, error) {
	if e.Receipt == "" {
		return nil, ErrMissing
	}
	v, err := v.KnownSite(e)
	if err != nil {
		return nil, err
	}
	result, err := v.check(e)
	if err == nil {
		return result, nil
	}
	if earlier, ok := v.earlierAccordOf(e); ok {
		return nil, fmt.Errorf("%w: check its saved proof with no console, under the accord %s", ErrEarlierAccord, earlier)
	}
	return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
}

// earlierAccordOf returns the accord under which the exchange's receipt was made, if a loss has ended that.
func (v *Verifier) earlierAccordOf(e *Exchange) (wire.Hash, bool) {
	v.mu.Lock()
	a, earlier := v.accord, v.earlier
	v.mu.Unlock()
	r, err := evidence.ParseReceipt(e.Receipt)
	if err != nil || a == nil {
		return wire.Hash{}, false
	}
	if saved, err := evidence.ParseAccord(e.Accord); err == nil && slices.Contains(earlier, saved.ID()) {
		return saved.ID(), r.Release.Verify(saved) == nil
	}
	for _, id := range earlier {
		if a.SignedBefore(id, &r.Release) || v.isHashedUnder(a.Before(id), e, bodies.RestoreLineEnds(e.Response)) {
			return id, true
		}
	}
	return wire.Hash{}, false
}

// isHashedUnder reports whether a receipt covers its exchange under an accord's identity, whoever signed it. A successor lacks
// the keys that had been replaced before the loss.
func (v *Verifier) isHashedUnder(a *wire.Accord, e *Exchange, response []byte) bool {
	if r, err := evidence.ParseReceipt(e.Receipt); err == nil && r.Legacy && v.legacy != nil {
		return v.legacy(a, e.Request, response, r) == nil
	}
	return bodies.Covers(a, e.Request, response, e.Receipt)
}

func (v *Verifier) isOfEarlierAccord(e *Exchange) bool {
	_, ok := v.earlierAccordOf(e)
	return ok
}

func (v *Verifier) check(e *Exchange) (*Result, error) {
	if len(e.Accord) > 0 {
		if err := v.Learn(e.Accord); err != nil {
			return nil, err
		}
	}
	r, err := v.checkSaved(e)
	if err != nil {
		return nil, err
	}
	result := &Result{Release: r.Release, Site: v.site.Name, verifier: v}
	if len(e.Proof) > 0 {
		result.Proof, err = v.checkProof(e.Proof, &r.Release)
	}
	return result, err
}

// checkSaved checks a saved exchange against its receipt.
func (v *Verifier) checkSaved(e *Exchange) (*wire.Receipt, error) {
	checker, err := v.current()
	if err != nil {
		return nil, err
	}
	response := bodies.RestoreLineEnds(e.Response)
	if r, err := evidence.ParseReceipt(e.Receipt); err == nil && r.Legacy && v.legacy != nil {
		return r, cmp.Or(v.legacy(v.Accord(), e.Request, response, r), evidence.VerifySigners(r, v.Accord()))
	}
	r, err := checker.CheckBodies(e.Request, response, e.Receipt)
	if err != nil || !strings.Contains(e.Path, "/v1/") { // A line may use the name for something else, such as a file.
		return r, err
	}
	return r, checkPath(e.Path, r)
}

// checkPath checks that a receipt is for a request to the given path. A proxy may have taken a prefix from it.
func checkPath(path string, r *wire.Receipt) error {
	if path, _, _ := strings.Cut(path, "?"); !strings.HasSuffix(path, r.Endpoint) {
		return fmt.Errorf("the receipt is for a request to %s", r.Endpoint)
	}
	return nil
}

// current returns the verifier of bodies for the latest accord.
func (v *Verifier) current() (*bodies.Verifier, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.bodies == nil {
		return nil, errors.New("the exchange was saved without the accord, so checking it needs a console or the accord's file")
	}
	return v.bodies, nil
}

func (v *Verifier) checkProof(encoded []byte, release *wire.Release) (*evidence.Inclusion, error) {
	proof := new(evidence.Inclusion)
	err := wire.Unmarshal(encoded, proof)
	if err == nil && proof.Release != *release {
		err = errors.New("it is for another receipt")
	}
	if err == nil {
		err = proof.Verify(v.Accord())
	}
	if err != nil {
		return nil, fmt.Errorf("the proof of inclusion: %w", err)
	}
	return proof, nil
}

// CheckExpired returns [ErrExpiredEarly] if the record of a request that was sent at the given time cannot have expired yet.
// A record is kept for at least the shortest receipt window that the accord has had. A tenth of that is allowed for the clocks' errors.
// The verifier must have its accord.
func (v *Verifier) CheckExpired(sent time.Time) error {
	for a := range v.Accord().Since(0) {
		if sent.IsZero() || time.Since(sent) >= a.Own().Policy.ReceiptWindow.Duration/10*9 {
			return nil
		}
	}
	return ErrExpiredEarly
}

var errOffline = errors.New("only the office's console can make a proof of inclusion, and none was given")

// Prove checks an exchange, and asks the office whether it is on record. If it is [Sealed], Prove verifies the office's
// proof, and adds that and the accord to e.
//
// A proof can be had from when the answer's epoch is published until the accord's receipt window ends. If the office says too soon that
// it has ended, the error is [ErrExpiredEarly].
func (v *Verifier) Prove(ctx context.Context, e *Exchange) (Status, error) {
	site, err := v.Site(ctx, e)
	if err != nil {
		return Status{}, err
	}
	status, err := site.prove(ctx, e)
	if site != v && status.State == Sealed {
		e.Roster = v.Roster().Marshal()
	}
	return status, err
}

func (v *Verifier) prove(ctx context.Context, e *Exchange) (Status, error) {
	if v.SignerIsUnknown(e.Receipt) { // Behind a load balancer, any tap may have answered, even one added since the last refresh.
		if err := v.CatchUp(ctx); err != nil && v.SignerIsUnknown(e.Receipt) && !v.isOfEarlierAccord(e) {
			return Status{}, err
		}
	}
	result, err := v.CheckUnderAnyKey(e)
	if err != nil {
		return Status{}, err
	}
	if result.Proof != nil {
		return Status{State: Sealed, Epoch: result.Proof.Epoch, Proof: e.Proof}, nil
	}
	statuses, err := v.ProveReleases(ctx, []wire.Release{result.Release})
	if err != nil && v.HasLeft() { // Its console may be gone, or be its successor's.
		err = fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if err == nil && statuses[0].State == Expired {
		err = v.CheckExpired(e.Sent)
		if err == nil && v.KeyIsReplaced(&result.Release) {
			err = ErrUnproven
		}
	}
	if err != nil {
		return Status{}, err
	}
	if statuses[0].State == Sealed {
		e.Proof, e.Accord = statuses[0].Proof, evidence.MarshalAccord(v.Accord())
	}
	return statuses[0], nil
}

// ProveReleases is like [Console.LookUp], but each status that is [Sealed] comes with a proof, which it has verified.
func (v *Verifier) ProveReleases(ctx context.Context, releases []wire.Release) ([]Status, error) {
	if v.console == nil {
		return nil, errOffline
	}
	statuses, err := v.console.lookUp(ctx, releases, true)
	if err == nil {
		err = v.Refresh(ctx) // a proof may be signed with keys that are newer than the receipt
	}
	if err != nil {
		return nil, err
	}
	for i, status := range statuses {
		if status.State != Sealed {
			statuses[i].Proof = nil
			continue
		}
		proof, err := v.checkProof(status.Proof, &releases[i])
		if err != nil {
			return nil, fmt.Errorf("the office says that a receipt is sealed, but does not prove it: %w", err)
		}
		statuses[i].Epoch = proof.Epoch
	}
	return statuses, nil
}
