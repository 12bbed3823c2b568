package verify

import (
	"encoding/hex"
	"errors"
	"math"
	"slices"
)

// A modelTable is a [[model]] of accord.toml.
type modelTable struct {
	Name, Engine, Weights, Tokenizer, Template string
	Build, Flags, Hardware                     string
	Context                                    uint32
	Accepts                                    []string
	MetadataPerToken                           uint8  `toml:"metadata_per_token"`
	SteeringBits                               uint8  `toml:"steering_bits"`
	TokenWork                                  uint64 `toml:"token_work"`
	PromptWork                                 uint64 `toml:"prompt_work"`
	KnownAnswers                               []struct {
		Prompt, Metadata, Answer string
		MaxTokens                uint32 `toml:"max_tokens"`
		Temperature              float64
		Seed                     uint32
		Salted                   bool
	} `toml:"known_answer"`
}

// encode returns the model as it is in the terms.
func (m modelTable) encode() (b []byte, err error) {
	unhex := func(s string) []byte {
		b, bad := hex.DecodeString(s)
		err = errors.Join(err, bad)
		return b
	}
	hash := func(s string) []byte { return append(unhex(s), make([]byte, 32)...)[:32] }
	b = slices.Concat(name(m.Name), name(m.Engine), hash(m.Weights), hash(m.Tokenizer), hash(m.Template),
		name(m.Build), name(m.Flags), name(m.Hardware), u32(m.Context), u32(uint32(len(m.Accepts))))
	for _, feature := range m.Accepts {
		b = append(b, name(feature)...)
	}
	b = slices.Concat(b, []byte{m.MetadataPerToken, m.SteeringBits}, u64(m.TokenWork), u64(m.PromptWork), u32(uint32(len(m.KnownAnswers))))
	for _, k := range m.KnownAnswers {
		salted := []byte{0}
		if k.Salted {
			salted[0] = 1
		}
		b = slices.Concat(b, sized([]byte(k.Prompt)), u32(k.MaxTokens), f32(k.Temperature), u32(k.Seed), salted, sized(unhex(k.Metadata)), hash(k.Answer))
	}
	return b, err
}

func f32(x float64) []byte { return u32(math.Float32bits(float32(x))) }

// profile reads a profile, and returns its digest.
func (r *reader) profile() Hash {
	start := r.at
	_, _, _, _, _, _ = r.name(), r.take(3*32), r.name(), r.name(), r.name(), r.u32()
	r.each(func() { r.name() })
	r.take(2 + 2*8) // metadata_per_token, steering_bits, token_work and prompt_work
	r.each(func() { _, _, _, _, _ = r.bytes(), r.take(3*4), r.bool(), r.bytes(), r.hash() })
	return sum(tag("profile"), r.since(start))
}
