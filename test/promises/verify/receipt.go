package verify

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

// A Lane is one shift of one tap.
type Lane struct {
	Tap    string
	Number uint64
}

func (l Lane) String() string { return fmt.Sprint(l.Tap, "/", l.Number) }
func (r *reader) lane() Lane  { return Lane{r.name(), r.u64()} }

// A Release is a tap's word that a record of its lane is a frame, and is on a majority.
type Release struct {
	Lane   Lane
	Index  uint64
	Pieces uint32
	Root   Hash
}

// A Receipt puts a piece of Size bytes in a released frame.
type Receipt struct {
	Release
	Size uint32
	Salt Hash
}

// Request returns the canonical form of a request that a tap accepted.
func (a *Accord) Request(body []byte) ([]byte, error) {
	var q struct {
		Model       string
		MaxTokens   uint32 `json:"max_tokens"`
		MaxComplete uint32 `json:"max_completion_tokens"`
		Temperature *float64
		Seed        *int64
		IgnoreEOS   bool `json:"ignore_eos"`
		Stream      bool
		Messages    []struct {
			Role    string
			Content json.RawMessage
		}
	}
	if err := json.Unmarshal(body, &q); err != nil {
		return nil, err
	}
	temperature, seed := float32(1), []byte{0}
	if q.Temperature != nil {
		temperature = float32(math.Abs(*q.Temperature))
	}
	if q.Seed != nil {
		seed = append([]byte{1}, u64(uint64(*q.Seed))...)
	}
	var prompt []byte
	for _, m := range q.Messages {
		texts := make([]string, 1)
		if json.Unmarshal(m.Content, &texts[0]) != nil {
			var parts []struct{ Text string }
			if err := json.Unmarshal(m.Content, &parts); err != nil {
				return nil, err
			}
			texts = nil
			for _, p := range parts {
				texts = append(texts, p.Text)
			}
		}
		speaker := slices.Index([]string{"system", "developer", "user", "assistant"}, m.Role)
		prompt = append(append(prompt, byte(speaker)), sized([]byte(strings.Join(texts, "\n")))...)
	}
	bit := map[bool]byte{true: 1}
	return slices.Concat(name(q.Model), u32(cmp.Or(q.MaxTokens, q.MaxComplete, min(4096, a.at(0).maxTokens))),
		u32(math.Float32bits(temperature)), seed, []byte{bit[q.IgnoreEOS], bit[q.Stream]}, sized(prompt)), nil
}

// Receipt checks that a receipt covers a canonical request and all the text received before it.
func (a *Accord) Receipt(receipt string, request, text []byte) (Receipt, error) {
	encoded, ok := strings.CutPrefix(receipt, "ts1.")
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !ok || err != nil {
		return Receipt{}, errors.New("not a receipt")
	}
	r := &reader{data: data}
	release := Release{r.lane(), r.u64(), r.u32(), r.hash()}
	r.require(r.name() == release.Lane.Tap, "the release is not signed by its lane's tap")
	message, signature := append(a.domain("release"), r.since(0)...), r.take(64)
	slot := &a.releases[release.Index%uint64(len(a.releases))]
	if known := slot.Load(); known == nil || *known != string(r.since(0)) {
		r.require(a.signs(anyEpoch, "tap", release.Lane.Tap, message, signature), "the release's signature is wrong")
		if r.err == nil {
			slot.Store(new(string(r.since(0))))
		}
	}
	piece, size, path, salt, metadata := r.u32(), r.u32(), r.path(), r.take(32), r.take(32)
	h := sha256.New()
	for _, part := range [][]byte{a.domain("text"), salt, request, text} {
		h.Write(part)
	}
	digest := sum(tag("digest"), h.Sum(nil), metadata)
	r.require(includes(release.Root, uint64(release.Pieces), uint64(piece), append(digest[:], u32(size)...), path), "the text is not in the released frame")
	return Receipt{release, size, Hash(salt)}, r.end()
}

func includes(root Hash, size, index uint64, leaf []byte, path [][]byte) bool {
	return proof.VerifyInclusion(rfc6962.DefaultHasher, index, size, rfc6962.DefaultHasher.HashLeaf(leaf), path, root[:]) == nil
}
