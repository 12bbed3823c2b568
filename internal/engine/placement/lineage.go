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
	lineage := t.takeOver(earlier)
	t.setHead(whole, lineage)
	if len(earlier) > 0 {
		t.setHead(earlier[len(earlier)-1].inverse(), lineage)
	}
	return lineage
}

// takeOver returns the lineage of the latest call that some turns continue, and removes its heads. Without one, it
// returns a new lineage.
func (t *Table) takeOver(turns []head) uint32 {
	for i, turn := range slices.Backward(turns) {
		heads := []head{turn}
		if i > 0 {
			heads = append(heads, turns[i-1].inverse())
		}
		for _, h := range heads {
			if lineage := t.lineageAt(h); lineage != 0 {
				for _, h := range heads {
					if t.lineageAt(h) == lineage {
						t.setHead(h, 0)
					}
				}
				return lineage
			}
		}
	}
	return max(rand.Uint32(), 1)
}

// The table keeps a lineage where it keeps a server for other fingerprints.
func (t *Table) lineageAt(h head) uint32 {
	if id := t.find(h[0]); id == t.find(h[1]) {
		return uint32(id)
	}
	return 0
}

func (t *Table) setHead(h head, lineage uint32) {
	t.put(h[0], ServerID(lineage))
	t.put(h[1], ServerID(lineage))
	for f := range t.followers {
		f.tellPlaced(ServerID(lineage), h[:])
	}
}
