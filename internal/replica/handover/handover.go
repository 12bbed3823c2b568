// Package handover lets a replica that stopped cleanly prove, at its next start, that its disk is the very one that it
// stopped with. The restart is then no different from a pause, and needs no majority of the other replicas. So a
// cluster that is down to a bare majority survives an upgrade or a reboot. Package lanes runs it for the replica's whole
// disk, and its comment lists the other ways to come back.
//
// # The protocol
//
// A run is one execution of a replica, and is named by a random run id. A disk cannot prove by itself that it is
// recent, since a backup of it would prove the same. So after its last acknowledgement, a stopping run asks the
// other replicas for tokens. A token is a random number, which its issuer remembers in a [Keeper], in memory only.
// The run writes the tokens of exactly [Holders] replicas, the holders, into a [Note] on its disk, with a digest of
// its state. A later run may resume, that is, serve without catching up from the others, if both of these hold:
//
//   - The disk still has that digest, so it is neither damaged nor pieced together from copies.
//   - Every holder in the note redeems its token, that is, confirms that the token is still valid. A holder
//     does that only for the first run that it has heard from since the stop.
//
// # Why it is safe
//
// Resuming is wrong only if some run in between has acknowledged something. Such a run came into service in one of
// two ways, and in both a holder has heard from it. If it resumed from the same note, every holder has. If it caught up,
// it had answers from at least (n+1)/2 of the n-1 other replicas, in a cluster of n. Fewer of those n-1 are not
// holders, so at least one of the answers came from a holder.
//
// For example, of five replicas A stops, and B and C hold its tokens. A's next run catches up from C, D and E, and
// acknowledges writes. Then A's disk is restored from a backup that was made after the stop. B has heard
// nothing and would redeem its token, but C has heard from the run in between, so A does not resume.
//
// A holder that restarts forgets its token, which makes the note worthless. That costs time and nothing else. If
// tokens were kept on disk, two replicas that were restored from backups could vouch for each other.
//
// The argument assumes that two runs of a replica never overlap, and that a process's memory is never restored from a snapshot.
package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

// Holders returns how many tokens a note has in a cluster of n replicas. It is the smallest number of the n-1 other
// replicas that overlaps any (n+1)/2 of them: one in a cluster of three, two in one of four or five, and three in one of six.
func Holders(n int) int { return n / 2 }

// Pairs reports whether a note in a cluster of n replicas may have a single token, which is one too few. Such a note counts only together
// with another replica's: see resumeInPair in package lanes.
func Pairs(n int) bool { return n == 4 }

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

// Explain combines the reason why a replica cannot catch up with the reason why it cannot resume either.
func Explain(catchingUp, resuming error) error {
	return fmt.Errorf("%w; and this replica's own disk may be an old copy: %w", catchingUp, resuming)
}

// A Note is what a clean stop leaves on the disk. It needs no checksum: a changed digest
// matches no state, and a changed token is not redeemed.
type Note struct {
	Version int            `json:"version"`
	Digest  wire.Hash      `json:"digest"`
	Tokens  map[int]uint64 `json:"tokens"` // by each holder's index among the replicas
}

const version = 1

// Write makes a note durable. That is the commit point of a handover: a replica that dies before it has simply crashed.
// The digest must be computed from memory. One that was read back from the disk would certify any damage there.
func Write(d disk.Disk, digest wire.Hash, tokens map[int]uint64) error {
	data, err := json.Marshal(Note{version, digest, tokens})
	if err != nil {
		return err
	}
	return disk.Replace(d, File, data)
}

// Read returns the note on the disk of one of n replicas, provided that it is for the state that the disk has now.
func Read(d disk.Disk, n int, digest func() wire.Hash) (Note, error) {
	data, err := disk.ReadFile(d, File)
	if disk.Classify(err) == disk.Absent {
		return Note{}, ErrNoNote
	} else if err != nil {
		return Note{}, err
	}
	var note Note
	if json.Unmarshal(data, &note) != nil || note.Version != version || len(note.Tokens) != Holders(n) && !(Pairs(n) && len(note.Tokens) == 1) {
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

// Discard removes the note once the replica is back in service. After a later crash, Read then returns ErrNoNote,
// which is the true reason why the replica cannot resume. Safety does not depend on Discard,
// since a copy of the disk would bring the note back anyway.
func Discard(d disk.Disk) {
	if _, err := d.Size(File); err == nil {
		d.Remove(File)
	}
}

// A Keeper is one replica's memory of the other replicas' runs, and of the tokens that it has given them.
// The zero Keeper is ready for use, and is safe for concurrent use. It must never be written to disk.
type Keeper struct {
	mu       sleep.Mutex
	replicas map[int]*history
}

// A history is what a keeper knows of one replica.
type history struct {
	runs     []uint64 // run ids, in the order in which they were first heard from
	issuedTo uint64   // the run that was given the token; while the token is valid, one of the last two in runs
	token    uint64   // 0 if there is none, or if it is void
}

// rememberedRuns bounds a history, in case a replica restarts again and again.
const rememberedRuns = 64

// hear records a run. It returns the replica's history, and whether the run is the latest in it. The caller holds mu.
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

// Issue returns a token for a run that has stopped, and the same token if it is asked again. It returns 0 if a later
// run has been heard from, as when a process that was given up for dead is finally shut down.
//
// The keeper chooses the token, and not the caller. Otherwise a request that was delayed in
// the network could arrive after a later start, and make an old note valid again.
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

// Redeem reports whether the token is valid, and the run is the first since the one that was given it.
// The same run may ask again, in case it did not get the answer.
func (k *Keeper) Redeem(replica int, run, token uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	h, latest := k.hear(replica, run)
	return latest && token != 0 && token == h.token
}
