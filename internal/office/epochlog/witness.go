package epochlog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file is the client of https://c2sp.org/tlog-witness. A witness is an outside service that remembers
// the last checkpoint that it cosigned, and cosigns another only with a proof that the log has only grown.
// Each witness has a goroutine of its own, and nothing ever waits for one.

const (
	requestTimeout   = 20 * time.Second
	longestAnswer    = 16 << 10
	keptCosignatures = 1000 // of each witness
)

// ErrConflict means that a witness holds a checkpoint which the log does not extend. Either history was
// rewritten, or somebody else has used the office's key.
var ErrConflict = errors.New("the witness has seen another history")

// ConflictHeader is in the console's answer to /readyz while any witness reports an [ErrConflict]. Only the running office hears
// from witnesses, so this is how commands learn of it.
const ConflictHeader = "Tapseal-Witness-Conflict"

// A Witness is the office's client of one outside witness.
type Witness struct {
	log      *Log
	url      string
	verifier note.Verifier
	old      uint64 // the size that the witness is believed to hold; only Submit uses it
	saved    bool   // its conflictFile exists; only Submit uses it

	mu       sync.Mutex
	cosigned []cosigned // the latest, oldest first
	failure  error      // why the last submission failed, or nil
	conflict bool       // a submission has failed with ErrConflict, and the witness has cosigned nothing since
}

type cosigned struct {
	size      uint64
	signature string // a line of a signed note
	time      time.Time
}

// A WitnessStatus is what the console shows of a witness.
type WitnessStatus struct {
	Name     string    `json:"name"`
	Cosigned uint64    `json:"cosigned"`      // the last epoch that it has cosigned since the office started
	Time     time.Time `json:"time,omitzero"` // of that cosignature, by the witness's clock
	Conflict bool      `json:"conflict"`      // see ErrConflict
	Error    string    `json:"error,omitempty"`
}

var witnessSyntax = regexp.MustCompile(`^([^+]+\+[0-9a-f]{8}\+[^@]+)@(https?://[^/].*)$`)

// NewWitness returns a client that submits the log to the witness that is given as KEY@URL, where KEY is the
// witness's verifier key.
func NewWitness(log *Log, keyAtURL string) (*Witness, error) {
	parts := witnessSyntax.FindStringSubmatch(keyAtURL)
	if parts == nil {
		return nil, errors.New("give a witness as KEY@URL, such as witness.example+1a2b3c4d+BAbc...@https://witness.example")
	}
	verifier, err := cosignature.NewVerifierForCosignatureV1(parts[1])
	if err != nil {
		return nil, fmt.Errorf("the witness's key %s: %w; ask its operator for its verifier key", parts[1], err)
	}
	w := &Witness{log: log, url: strings.TrimSuffix(parts[2], "/") + "/add-checkpoint", verifier: verifier}
	_, err = log.self.Load(w.conflictFile())
	if errors.Is(err, node.ErrDamaged) { // That it exists is all that it has to say.
		_ = log.self.Save(w.conflictFile(), []byte(verifier.Name()+"\n"))
		err = nil
	}
	w.saved, w.conflict = err == nil, err == nil
	return w, nil
}

// conflictFile names a file that exists while the witness is in conflict with this log. It may not answer again after a
// restart.
func (w *Witness) conflictFile() string {
	sum := sha256.Sum256([]byte(w.log.self.Accord().Origin() + "\n" + w.verifier.Name()))
	return fmt.Sprintf("conflict-%x", sum[:8])
}

// saveConflict makes or removes that file. After a failure, the next submission tries again.
func (w *Witness) saveConflict() {
	conflict := w.Status().Conflict
	var err error
	if conflict && !w.saved {
		err = w.log.self.Save(w.conflictFile(), []byte(w.verifier.Name()+"\n"))
	} else if !conflict && w.saved {
		err = w.log.self.Delete(w.conflictFile())
	}
	if err != nil {
		w.log.self.Log.Warn("cannot save whether a witness has seen another history", "witness", w.verifier.Name(), "error", err)
		return
	}
	w.saved = conflict
}

// Run submits the latest checkpoint whenever the log has grown, until ctx ends. A witness that is slow or
// away skips checkpoints, which loses nothing, since a later one covers every epoch before it.
func (w *Witness) Run(ctx context.Context) {
	failures := 0
	for ; ctx.Err() == nil; sleep.For(ctx, sleep.Backoff(sleep.Tick, sleep.LongestBackoff, failures)) {
		if w.Status().Cosigned == w.log.Size() {
			continue
		}
		err := w.Submit(ctx)
		if err == nil {
			failures = 0
		} else if ctx.Err() == nil {
			w.log.self.Log.Warn("a witness has not cosigned; it will be asked again", "witness", w.verifier.Name(), "error", err)
			failures++
		}
	}
}

// Submit asks the witness to cosign the latest checkpoint, and records the outcome. Calls must not overlap.
func (w *Witness) Submit(ctx context.Context) error {
	size := w.log.Size()
	c, err := w.addCheckpoint(ctx, size)
	if errors.Is(err, errOldSize) { // as after a restart, or an answer that was lost
		c, err = w.addCheckpoint(ctx, size)
	}
	defer w.saveConflict() // once the lock is released, since the disk may hang
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = err
	if err != nil {
		w.conflict = w.conflict || errors.Is(err, ErrConflict)
		return err
	}
	w.old, w.conflict = size, false
	w.cosigned = append(w.cosigned[max(len(w.cosigned)+1-keptCosignatures, 0):], c)
	return nil
}

// errOldSize means that the witness holds another size than the one that the proof started from.
var errOldSize = errors.New("the witness holds another size than it last said")

// addCheckpoint makes one request. If it returns errOldSize, it has corrected w.old.
func (w *Witness) addCheckpoint(ctx context.Context, size uint64) (cosigned, error) {
	checkpoint, err := w.log.Checkpoint(size)
	if err != nil {
		return cosigned{}, err
	}
	proof, err := w.log.consistencyProof(w.old, size)
	if err != nil {
		return cosigned{}, err
	}
	body := fmt.Appendf(nil, "old %d\n", w.old)
	for _, hash := range proof {
		body = fmt.Appendln(body, hash)
	}
	status, answer, err := post(ctx, w.url, slices.Concat(body, []byte("\n"), checkpoint))
	if err != nil {
		return cosigned{}, err
	}
	held, _ := heldSize(answer)
	if status == http.StatusConflict && held > size && w.anotherOfficeMayHaveSent(ctx, held) {
		return cosigned{}, fmt.Errorf("the witness holds %d epochs, and this office has read only %d so far", held, size)
	}
	return w.readAnswer(size, checkpoint, status, answer)
}

// heldSize reads the body of a witness's 409.
func heldSize(answer []byte) (uint64, error) {
	return strconv.ParseUint(strings.TrimSpace(string(answer)), 10, 63)
}

// anotherOfficeMayHaveSent reports whether a longer log than this office's may be the true one. That is so unless the
// replicas say that they have not sealed so many epochs. The roots are compared once this office has caught up.
func (w *Witness) anotherOfficeMayHaveSent(ctx context.Context, size uint64) bool {
	if len(w.log.self.Accord().Directory().NamesSince(wire.Office, 0)) == 1 {
		return false
	}
	sealed, err := ledger.New(w.log.self).LastSealed(ctx)
	return err == nil && size <= sealed || err != nil && !errors.Is(err, quorum.ErrHistoryLost)
}

// readAnswer interprets the witness's answer to a checkpoint of the given size.
func (w *Witness) readAnswer(size uint64, checkpoint []byte, status int, answer []byte) (cosigned, error) {
	switch status {
	case http.StatusOK:
		text, _ := splitNote(checkpoint)
		n, err := note.Open(append([]byte(text+"\n"), answer...), note.VerifierList(w.verifier))
		if err != nil || n.Text != text {
			return cosigned{}, errors.New("the answer has no valid cosignature; check the witness's key")
		}
		signature := n.Sigs[0] // any other signatures in the answer are unverified, and are dropped
		at, err := cosignature.CoSigV1Timestamp(signature)
		if err != nil || at.Unix() < 0 || at.Unix() > 1<<37 { // JSON cannot hold a year after 9999
			return cosigned{}, errors.New("the cosignature has an impossible time")
		}
		return cosigned{size, fmt.Sprintf("— %s %s\n", signature.Name, signature.Base64), at.UTC()}, nil
	case http.StatusConflict:
		held, err := heldSize(answer)
		switch {
		case err == nil && held > size:
			return cosigned{}, fmt.Errorf("%w: it holds %d epochs, and the log has %d", ErrConflict, held, size)
		case err == nil && held != w.old:
			w.old = held
			return cosigned{}, errOldSize
		case w.old == size:
			return cosigned{}, fmt.Errorf("%w: it holds another root for epoch %d", ErrConflict, size)
		}
	case http.StatusUnprocessableEntity:
		return cosigned{}, fmt.Errorf("%w: the log of %d epochs does not extend the %d that it holds", ErrConflict, size, w.old)
	case http.StatusForbidden, http.StatusNotFound:
		return cosigned{}, fmt.Errorf("the witness answered %d; give its operator the log's origin and key", status)
	}
	return cosigned{}, fmt.Errorf("the witness answered %d", status)
}

// noRedirects is a client that goes only to the address that the office was given.
var noRedirects = &http.Client{
	Timeout:       requestTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func post(ctx context.Context, url string, body []byte) (status int, answer []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := noRedirects.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, longestAnswer))
	return response.StatusCode, answer, err
}

// Cosignature returns the witness's signature line for the checkpoint of the given size, or "".
func (w *Witness) Cosignature(size uint64) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range slices.Backward(w.cosigned) {
		if c.size == size {
			return c.signature
		}
	}
	return ""
}

// Status returns how far the witness has followed the log.
func (w *Witness) Status() WitnessStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := WitnessStatus{Name: w.verifier.Name(), Conflict: w.conflict}
	if n := len(w.cosigned); n > 0 {
		s.Cosigned, s.Time = w.cosigned[n-1].size, w.cosigned[n-1].time
	}
	if w.failure != nil {
		s.Error = w.failure.Error()
	}
	return s
}
