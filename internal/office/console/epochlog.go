package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/office/epochlog"
)

// This file serves the epoch log to anyone, as https://c2sp.org/tlog-tiles describes, and reports on its
// witnesses. Package epochlog does the work.

// An EpochLog is what an outsider needs in order to follow the epoch log, and how far each witness has.
type EpochLog struct {
	Origin    string                   `json:"origin"`
	Key       string                   `json:"key"`
	Size      uint64                   `json:"size"`
	Witnesses []epochlog.WitnessStatus `json:"witnesses"`
}

// addWitness prepares the client and the gauges of a witness that is given as KEY@URL. The caller runs the
// client. It must be called before the console serves.
func (c *console) addWitness(keyAtURL string) (*epochlog.Witness, error) {
	w, err := epochlog.NewWitness(c.log, keyAtURL)
	if err != nil {
		return nil, err
	}
	name := w.Status().Name
	if slices.ContainsFunc(c.witnesses, func(other *epochlog.Witness) bool { return other.Status().Name == name }) {
		return nil, fmt.Errorf("the witness %s is given twice", name)
	}
	c.witnesses = append(c.witnesses, w)
	gauge := func(metric, help string, read func() float64) {
		c.self.Gauge(fmt.Sprintf("%s{witness=%q}", metric, name), help, read)
	}
	gauge("witness_behind_epochs", "Epochs in the log that the witness is not known to have cosigned.", func() float64 {
		cosigned := w.Status().Cosigned // read first, so that the difference cannot be negative
		return float64(c.log.Size() - cosigned)
	})
	gauge("witness_conflict", "1 if the witness has seen a history that the log does not extend.", func() float64 {
		if w.Status().Conflict {
			return 1
		}
		return 0
	})
	return w, nil
}

// conflictingWitnesses returns the names of the witnesses that have seen another history.
func (c *console) conflictingWitnesses() (names []string) {
	for _, w := range c.witnesses {
		if status := w.Status(); status.Conflict {
			names = append(names, status.Name)
		}
	}
	return names
}

// witnessed returns what this office's witnesses say, and what the other offices last said of theirs.
func (c *console) witnessed() (w epochlog.Witnessed) {
	for _, name := range c.conflictingWitnesses() {
		w.Conflicts = append(w.Conflicts, "The witness "+name)
	}
	if others := c.othersWitnessed.Load(); others != nil {
		w.Conflicts, w.Unasked = append(w.Conflicts, others.Conflicts...), others.Unasked
	}
	return w
}

// watchOtherOffices asks them about their witnesses until ctx ends, as the commands do when they run.
func (c *console) watchOtherOffices(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, slowRefresh) {
		c.othersWitnessed.Store(new(epochlog.AskOffices(ctx, c.self, c.snapshot.Load().Last()+1, c.self.Name)))
	}
}

// runWitness runs a witness's client, from when the log is whole until ctx ends.
func (c *console) runWitness(ctx context.Context, w *epochlog.Witness) {
	for !c.logIsWhole.Load() && ctx.Err() == nil {
		sleep.For(ctx, refresh/10)
	}
	w.Run(ctx)
}

func (c *console) epochLog() (EpochLog, error) {
	key, err := c.log.Key()
	l := EpochLog{Origin: c.self.Accord().Origin(), Key: key, Size: c.log.Size(), Witnesses: []epochlog.WitnessStatus{}}
	for _, w := range c.witnesses {
		l.Witnesses = append(l.Witnesses, w.Status())
	}
	return l, err
}

// checkpoint returns the latest checkpoint, an epoch's, or the latest that any witness has cosigned. It
// adds the cosignatures that witnesses have given for that checkpoint.
func (q *query) checkpoint() (any, error) {
	var size uint64
	switch q.PathValue("epoch") {
	case "":
		if !q.console.logIsWhole.Load() {
			return nil, errUnread
		}
		size = q.console.log.Size()
	case "witnessed":
		for _, w := range q.console.witnesses {
			size = max(size, w.Status().Cosigned)
		}
	default:
		size = q.pathNumber("epoch")
	}
	note, err := q.console.log.Checkpoint(size)
	if errors.Is(err, epochlog.ErrNotFound) && !q.console.logIsWhole.Load() {
		return nil, errUnread
	}
	if errors.Is(err, epochlog.ErrNotFound) {
		return nil, notFound("There is no such checkpoint yet.")
	}
	for _, w := range q.console.witnesses {
		note = append(note, w.Cosignature(size)...)
	}
	return file{contentType: "text/plain; charset=utf-8", data: note}, err
}

// tile serves a tile of hashes or of entries. A tile never changes, so anyone may cache it.
func (c *console) tile(w http.ResponseWriter, r *http.Request) {
	data, err := c.log.Tile(strings.TrimPrefix(r.URL.Path, "/"))
	if err != nil && !errors.Is(err, epochlog.ErrNotFound) {
		writeJSON(w, http.StatusServiceUnavailable, errUnread)
		return
	} else if err != nil {
		writeJSON(w, http.StatusNotFound, notFound("There is no such tile yet."))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "public, max-age=86400, immutable")
	w.Write(data)
}
