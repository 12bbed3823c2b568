package placement

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/tapseal/tapseal/core/link"
)

// A Fingerprint is a hash of something that requests can have in common. It covers their model and their cache_salt
// too. Whoever forges one gains only a choice of server, so the hash is a fast one.
type Fingerprint uint64

// maxEarlier is how many turns back a conversation is looked for.
const maxEarlier = 32

// Fingerprints are how a request is recognised. A prompt's turn ends before each message of the assistant's.
type Fingerprints struct {
	// Earlier are the fingerprints that earlier calls of the same conversation would have left, latest first.
	Earlier []Fingerprint
	// Same are the fingerprints that requests like this one leave: those with the same prompt, or prompt_cache_key.
	Same []Fingerprint
	// Leaves are the fingerprints that this one leaves.
	Leaves []Fingerprint
	// Family stands for its prompt_cache_key, or else for all before the first message of a user's: the tools and the
	// system prompt. If it has none of those, it is Opening.
	Family Fingerprint
	// Opening stands for its first turn.
	Opening Fingerprint

	load Load
}

// Quotes are escaped in a string, so only a message or a schema can have these bytes.
var (
	assistantMessage = []byte(`{"role":"assistant"`)
	userMessage      = []byte(`{"role":"user"`)
	noPreamble       = []byte(`{"messages":[`)
	promptEnd        = []byte("]}")
)

func cutTurn(prompt []byte) (turn, after []byte, more bool) {
	turn, after, more = bytes.Cut(prompt, assistantMessage)
	return bytes.TrimSuffix(turn, []byte(",")), after, more
}

// FirstTurn returns the start of a canonical prompt that all calls of its conversation have. It reaches past any
// greeting, to the user's first message.
func FirstTurn(prompt []byte) []byte {
	user := bytes.Index(prompt, userMessage)
	if user < 0 {
		return prompt
	}
	turn, _, _ := cutTurn(bytes.TrimSuffix(prompt, promptEnd)[user:])
	return prompt[:user+len(turn)]
}

// FingerprintsOf returns the fingerprints of a request, whose prompt is in canonical form.
func FingerprintsOf(r *link.Request) (m Fingerprints) {
	start := sum{}.add([]byte(r.Model)).add(r.Cache.Salt)
	var turns []Fingerprint
	s := start
	for rest := bytes.TrimSuffix(r.Prompt, promptEnd); ; {
		turn, after, more := cutTurn(rest)
		s, rest = s.add(turn), after
		turns = append(turns, s.fingerprint())
		if !more {
			break
		}
	}
	whole, earlier := turns[len(turns)-1], turns[max(len(turns)-1-maxEarlier, 0):len(turns)-1]
	m.Opening = start.add(FirstTurn(r.Prompt)).fingerprint()
	m.Family, m.Same = m.Opening, []Fingerprint{whole}
	if len(r.Cache.Key) > 0 {
		m.Family = start.add(r.Cache.Key).fingerprint()
		m.Same = append(m.Same, m.Family)
	} else if preamble, _, ok := bytes.Cut(r.Prompt, userMessage); ok && !bytes.Equal(preamble, noPreamble) {
		m.Family = start.add(preamble).fingerprint()
	}
	m.Leaves, m.load = slices.Clone(m.Same), oneExchange+Load(len(r.Prompt))

	// Some agents put notes in their last turn, and take them out again. So a request also leaves the inverse of the
	// fingerprint of its turn before. Only a longer conversation looks for that, since requests with the same examples all
	// leave it.
	for i, turn := range slices.Backward(earlier) {
		m.Earlier = append(m.Earlier, turn)
		if i == len(earlier)-1 {
			m.Leaves = append(m.Leaves, ^turn)
		} else {
			m.Earlier = append(m.Earlier, ^turn)
		}
	}
	return m
}

// A sum is two running checksums, both of which processors compute at the speed of memory.
type sum struct{ ieee, castagnoli uint32 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s sum) add(b []byte) sum {
	return sum{crc32.Update(s.ieee, crc32.IEEETable, b), crc32.Update(s.castagnoli, castagnoli, b)}
}

func (s sum) fingerprint() Fingerprint {
	return Fingerprint(mix(uint64(s.ieee)<<32 | uint64(s.castagnoli)))
}

// mix makes each bit depend on all. It is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
