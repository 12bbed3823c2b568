// Package handover lets a replica that stopped cleanly prove, at its next start, that its disk is the very
// one that it stopped with. The restart is then no different from a pause, and needs no majority of the
// other replicas. The ledger and the lanes each use it separately.
//
// A disk cannot prove this alone, since an old copy of it would prove the same. So after its last
// acknowledgement, a stopping replica asks the others for tokens, which they keep only in memory. It writes
// those of exactly [Holders] of them into a [Note], with a digest of its state. A later start may resume if
//
//   - the disk still has that digest, so it is not damaged, nor pieced together from copies; and
//   - every holder in the note redeems its token, which it does only for the first run that it has
//     heard from since. So no run in between has acknowledged anything.
//
// The second point needs every other way of starting to reach a holder. Another run that resumes from the
// same note reaches all of them. A run that catches up instead, as after a crash, must first hear from
// n/2+1 of the n-1 other replicas, and the holders are too many for it to avoid.
//
// A holder that restarts forgets its token, and the note is then worthless. That costs time, and nothing else.
package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
)

// Timeout is how long a replica waits for tokens, or for their redemption.
const Timeout = 3 * time.Second

// Holders returns how many tokens a note has among n replicas: the fewest that n/2+1 of the n-1 others
// cannot avoid. That is one of three or four replicas, and two of five or six.
func Holders(n int) int { return (n - 1) / 2 }

// File is the name of the note, in the folder of the store that it describes.
const File = "handover"

// These say why a replica cannot resume. The remedy is always to start the replicas that are down.
var (
	ErrNoNote  = errors.New("it was not stopped cleanly while enough other replicas ran")
	ErrChanged = errors.New("its files are not as it left them when it stopped")
	ErrVoid    = errors.New("it has been started since that stop, or a replica that witnessed the stop has restarted")
	ErrSilent  = errors.New("a replica that witnessed its stop does not answer")
)

// ErrTooFew means that a stopping replica could not get enough tokens, and has written no note.
var ErrTooFew = errors.New("too few other replicas are running to witness the stop")

// Explain adds to the reason why a replica cannot catch up the reason why it cannot resume either.
func Explain(catchingUp, resuming error) error {
	return fmt.Errorf("%w; and this replica's own disk may be an old copy: %w", catchingUp, resuming)
}

// A Note is what a clean stop leaves on the disk. It needs no checksum: a changed digest
// matches no state, and a changed token is not redeemed.
type Note struct {
	Version int            `json:"version"`
	Digest  audit.Hash     `json:"digest"`
	Tokens  map[int]uint64 `json:"tokens"` // by each holder's place among the replicas
}

const version = 1

// Write makes a note durable. That is the commit point of a handover, and a crash before it is just a crash.
// The digest must come from memory and not from reading the disk back, which may have been damaged already.
func Write(d disk.Disk, digest audit.Hash, tokens map[int]uint64) error {
	data, err := json.Marshal(Note{version, digest, tokens})
	if err != nil {
		return err
	}
	return disk.Replace(d, File, data)
}

// Read returns the note on the disk of one of n replicas, provided that it is for the state that the disk has now.
func Read(d disk.Disk, n int, digest func() audit.Hash) (Note, error) {
	data, err := disk.ReadFile(d, File)
	if disk.Classify(err) == disk.Absent {
		return Note{}, ErrNoNote
	} else if err != nil {
		return Note{}, err
	}
	var note Note
	if json.Unmarshal(data, &note) != nil || note.Version != version || len(note.Tokens) != Holders(n) {
		return Note{}, ErrChanged
	}
	for holder := range note.Tokens {
		if holder < 0 || holder >= n {
			return Note{}, ErrChanged
		}
	}
	if note.Digest != digest() {
		return Note{}, ErrChanged
	}
	return note, nil
}

// Discard removes a note that is spent, so that a later crash is reported as one.
// Safety does not depend on it, since a copy of the disk would bring the note back anyway.
func Discard(d disk.Disk) {
	if _, err := d.Size(File); err == nil {
		d.Remove(File)
	}
}

// A Keeper is one replica's memory of the others' runs, and of the tokens that it has given them. A run is
// named by a random number. The zero Keeper is ready, and safe for concurrent use. It must never be stored.
type Keeper struct {
	mu       sync.Mutex
	replicas map[int]*history
}

// A history is what a keeper knows of one replica.
type history struct {
	runs     []uint64 // in the order in which they were first heard from
	issuedTo uint64   // one of the last two runs, if token is not 0
	token    uint64
}

// rememberedRuns bounds a history, against a replica that restarts for ever.
const rememberedRuns = 64

// hear notes a run, and returns its replica's history and whether it is the latest there. The caller holds mu.
func (k *Keeper) hear(replica int, run uint64) (h *history, latest bool) {
	if k.replicas == nil {
		k.replicas = map[int]*history{}
	}
	h = k.replicas[replica]
	if h == nil {
		h = &history{runs: []uint64{run}}
		k.replicas[replica] = h
	}
	if !slices.Contains(h.runs, run) {
		if h.runs[len(h.runs)-1] != h.issuedTo {
			h.token = 0 // this is the second run since the stop
		}
		h.runs = append(h.runs[max(0, len(h.runs)-rememberedRuns):], run)
	}
	return h, run == h.runs[len(h.runs)-1]
}

// Hear notes that a run of a replica has begun. From then on, no later run can redeem an earlier one's token.
func (k *Keeper) Hear(replica int, run uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.hear(replica, run)
}

// Issue returns the token for a run that has stopped, and the same one if it is asked again. It returns 0
// if a later run has been heard from, as when a process that was given up for dead is finally shut down.
func (k *Keeper) Issue(replica int, run uint64) (token uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	h, latest := k.hear(replica, run)
	if !latest {
		return 0
	}
	if h.token == 0 || h.issuedTo != run {
		h.issuedTo, h.token = run, rand.Uint64()|1
	}
	return h.token
}

// Redeem reports whether a run is the first since the one that was given the token.
// That run may ask again, in case it did not get the answer.
func (k *Keeper) Redeem(replica int, run, token uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	h, latest := k.hear(replica, run)
	return latest && token != 0 && token == h.token
}
