package placement

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// A head stands for the point from which a conversation may go on. It has two fingerprints, since a client could find
// two prompts that agree in all the bits that the table keeps of one.
type head [2]Fingerprint

func (h head) inverse() head { return head{^h[0], ^h[1]} }

// Lineage returns a number that a request shares only with the calls of one conversation, within a scope. It gets that
// of an earlier call if it repeats it, or is the first to continue it. So nobody can try one continuation after another
// against a stranger's, however well they know its start.
//
// As with [Fingerprints], a longer conversation may also have changed the earlier call's last turn.
func (t *Table) Lineage(scope, messages []byte) uint32 {
	var turns []head
	hash := sha256.New()
	hash.Write(scope)
	for rest, more := bytes.TrimSuffix(messages, promptEnd), true; more; {
		var turn []byte
		turn, rest, more = cutTurn(rest)
		hash.Write(turn)
		sum := hash.Sum(nil)
		turns = append(turns, head{Fingerprint(binary.BigEndian.Uint64(sum)), Fingerprint(binary.BigEndian.Uint64(sum[8:]))})
	}
	whole, earlier := turns[len(turns)-1], turns[max(len(turns)-1-maxEarlier, 0):len(turns)-1]

	t.mu.Lock()
	defer t.mu.Unlock()
	if lineage := t.lineageAt(whole); lineage != 0 {
		return lineage
	}
	lineage, call := t.continued(earlier), ServerID(rand.Uint32())
	t.set(latestCall(lineage), call)
	heads := []head{whole}
	if len(earlier) > 0 {
		heads = append(heads, earlier[len(earlier)-1].inverse())
	}
	for _, h := range heads {
		t.set(h[0], ServerID(lineage))
		t.set(h[1], call)
	}
	return lineage
}

// continued returns the lineage of the latest call that some turns continue, or else a new one.
func (t *Table) continued(turns []head) uint32 {
	for i, turn := range slices.Backward(turns) {
		if lineage := t.lineageAt(turn); lineage != 0 {
			return lineage
		} else if lineage := t.lineageAt(turn.inverse()); lineage != 0 && i < len(turns)-1 {
			return lineage
		}
	}
	return max(rand.Uint32(), 1)
}

func latestCall(lineage uint32) Fingerprint { return Fingerprint(mix(uint64(lineage))) }

// lineageAt returns the lineage of a head, or 0 unless its latest call left that head. The table keeps the numbers of
// both where it keeps a server for other fingerprints.
func (t *Table) lineageAt(h head) uint32 {
	if lineage, call := uint32(t.find(h[0])), t.find(h[1]); call != 0 && call == t.find(latestCall(lineage)) {
		return lineage
	}
	return 0
}

func (t *Table) set(m Fingerprint, number ServerID) {
	t.put(m, number)
	for f := range t.followers {
		f.tellPlaced(number, []Fingerprint{m})
	}
}
