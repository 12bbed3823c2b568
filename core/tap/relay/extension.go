package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// verifyExtension returns the extension in a replica's reply, or nil if it has no sound one. A replica repeats the same
// bytes for as long as it waits, and they are verified once. The caller holds r.mu.
func (r *Relay) verifyExtension(replica string, encoded []byte) *wire.Extension {
	if last := r.replies[replica]; len(encoded) == 0 {
		return nil
	} else if bytes.Equal(last.GetExtension(), encoded) {
		return last.extension
	}
	e := new(wire.Extension)
	if wire.Unmarshal(encoded, e) != nil || e.Signer != replica || e.Verify(r.self.Accord()) != nil {
		return nil
	}
	return e
}

// extends reports whether a reply is recent, and extends the epoch that is open. The caller holds r.mu.
func (r *Relay) extends(a reply) bool {
	return a.extension != nil && a.extension.Epoch > r.status.Published && time.Since(a.asked) <= wire.StandbyWithin
}

// Extended reports whether a majority of the replicas has just signed that the next seal is waiting for absent nodes.
// It also returns those that two of them name, in order, since one of the two is honest.
// They are for the operator, which must not learn that a checker is away, so an office stands for any checker.
func (r *Relay) Extended() (awaited []string, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.majority(r.extends) {
		return nil, false
	}
	namedBy := map[string]string{}
	for replica, a := range r.replies {
		if !r.extends(a) {
			continue
		}
		for _, name := range a.extension.Awaited {
			if other := namedBy[name]; other != "" && other != replica {
				awaited = append(awaited, name)
			}
			namedBy[name] = replica
		}
	}
	directory := r.self.Accord().Directory()
	for i, name := range awaited {
		if n, _ := directory.Node(name); n.Role == wire.Checker {
			awaited[i] = directory.StayingNames(wire.Office)[0]
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited), true
}
