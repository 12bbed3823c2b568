package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines how an accord declares a model. Weights alone do not fix an answer: the tokenizer, the
// chat template, the engine's build and flags, and even the kind of processor all change its bits. So the
// accord declares all of them together, as a profile.

// A Model is a declared model: the name that clients ask for, and the profile that must answer them. An alias
// is simply another Model with the same profile. If several have one name, the operator chooses which answers.
type Model struct {
	Name string `toml:"name"`
	Profile
}

// A Profile is everything that decides what an engine answers to a request. Two engines with the same
// profile must give the same bits.
//
// No program can check the hashes and descriptions against a running engine. They tell the checkers what
// to set up. What shows that they have set up the right thing is the known answers.
type Profile struct {
	Engine    string `toml:"engine"`    // which adapter speaks to it, such as "stand-in" or "llama.cpp"
	Weights   Hash   `toml:"weights"`   // the SHA-256 of the weights
	Tokenizer Hash   `toml:"tokenizer"` // the same as Weights, if one file holds both
	Template  Hash   `toml:"template"`  // the SHA-256 of the chat template
	Build     string `toml:"build"`     // the engine's version, and how it was compiled
	Flags     string `toml:"flags"`     // those of the engine's flags that change its arithmetic
	Hardware  string `toml:"hardware"`  // the class of processors that give the same bits
	Context   uint32 `toml:"context"`   // the most tokens in a prompt and its answer together

	// Accepts lists the optional parts of the API that the model takes. Taps refuse the others.
	Accepts []Feature `toml:"accepts"`
	// MetadataPerToken is the most bytes of replay metadata that an answer may have for each token.
	MetadataPerToken uint8 `toml:"metadata_per_token"`
	// SteeringBits is how many bits of each token's metadata the operator is free to choose, with an answer
	// that still matches. It is 0 for a batch-invariant engine.
	SteeringBits uint8 `toml:"steering_bits"`
	// TokenWork and PromptWork are the fewest multiply-adds that any implementation needs for each token that it
	// generates, and for each token of the prompt. They are what an answer earns under the accord's [Compute]. They must be 0
	// unless the tap's nonce enters all of that arithmetic, since the work could otherwise come from a cache.
	// But beside [LateNonce], PromptWork earns nothing.
	TokenWork  uint64 `toml:"token_work,omitempty"`
	PromptWork uint64 `toml:"prompt_work,omitempty"`

	KnownAnswers []KnownAnswer `toml:"known_answer,omitempty"`
}

// MaxMetadataPerToken is the highest [Profile.MetadataPerToken].
const MaxMetadataPerToken = 4

// A Feature is a part of the API that a profile may or may not accept.
type Feature string

const (
	Tools             Feature = "tools"            // tool definitions, calls and results
	ResponseFormat    Feature = "response_format"  // answers in JSON, with or without a schema
	Images            Feature = "images"           // inline images in messages
	ReasoningEffort   Feature = "reasoning_effort" // a request that says how much to reason
	StopStrings       Feature = "stop"
	TopP              Feature = "top_p"
	Penalties         Feature = "penalties" // frequency_penalty and presence_penalty
	IgnoreEOS         Feature = "ignore_eos"
	TopK              Feature = "top_k"
	MinP              Feature = "min_p"
	RepetitionPenalty Feature = "repetition_penalty"

	Completions    Feature = "completions"     // prompts with no chat template
	Suffix         Feature = "suffix"          // completions that fill in the middle
	PromptLogprobs Feature = "prompt_logprobs" // log-probabilities of a completion's echoed prompt
	Logprobs       Feature = "logprobs"
	SeveralChoices Feature = "n"
	LogitBias      Feature = "logit_bias"
	MinTokens      Feature = "min_tokens"
	Regex          Feature = "regex" // answers that match a regular expression
	CountTokens    Feature = "count_tokens"
	Rerank         Feature = "rerank"
	// Embeddings is followed by the size of the model's vectors.
	Embeddings Feature = "embeddings."
	// MaxInput is followed by the most tokens in an input to embed or rerank.
	MaxInput Feature = "max_input."
	// Vocabulary is followed by the number of the model's tokens, for an engine that must be given a top_k beside each top_p.
	Vocabulary Feature = "vocabulary."
	// NoChat marks a model that answers no messages, as most that embed or rerank do not.
	NoChat Feature = "no_chat"
	// LateNonce marks a model that reads the tap's nonce after the prompt, which may then come from a cache.
	LateNonce Feature = "late_nonce"
	// CheckedNonce marks a model whose answers are refused unless its engine shows that the nonce is in what it reads.
	CheckedNonce Feature = "checked_nonce"
	// ShortCallIDs marks a model that is given each id of a tool's call as nine letters and digits.
	ShortCallIDs Feature = "short_call_ids"
	// Numbers is followed by the fastest of the formats in [Rates] in which the model multiplies.
	Numbers Feature = "numbers."

	// TemplateKwarg, followed by any name, is the feature that lets a client give the chat template that variable.
	TemplateKwarg  Feature = "chat_template_kwargs."
	EnableThinking         = TemplateKwarg + "enable_thinking"
)

// Features lists the features of a plain chat, except for other variables of the chat template.
var Features = []Feature{Tools, ResponseFormat, Images, ReasoningEffort, StopStrings, TopP, Penalties, IgnoreEOS, TopK, MinP, RepetitionPenalty, EnableThinking}

// TaskFeatures lists those that ask for more than one plain answer to a chat, except for [Embeddings].
var TaskFeatures = []Feature{
	Completions, Suffix, PromptLogprobs, Logprobs, SeveralChoices, LogitBias, MinTokens, Regex, CountTokens, Rerank,
}

var otherFeature = regexp.MustCompile(`^(chat_template_kwargs\.\w{1,64}|embeddings\.[1-9]\d{0,4}|max_input\.\d{1,10}|vocabulary\.[1-9]\d{1,6}|no_chat|late_nonce|checked_nonce|short_call_ids|hidden_bits)$`)

// ContinuesMessages reports whether the profile's engine answers a last message from the assistant with only the rest of
// that message. Others begin a new one, or repeat it first.
func (p *Profile) ContinuesMessages() bool {
	engine, dialect, _ := strings.Cut(p.Engine, "/")
	version, _ := strconv.Atoi(dialect)
	return engine == "stand-in" || engine == "llama.cpp" && version >= 3
}

// SamplesByBatch reports whether an answer with these settings could depend on its batch, so that an honest one would not replay.
// That is so of top_p on vLLM for GPUs, under the dialects before the fourth. See journal/gpu-recipe.md.
func (p *Profile) SamplesByBatch(temperature, topP float32, topK uint32) bool {
	if topP == 1 || topP == 0 || temperature == 0 || !slices.Contains([]string{"vllm", "vllm/2", "vllm/3"}, p.Engine) {
		return false
	}
	var major, minor int
	_, err := fmt.Sscanf(p.Build, "%d.%d", &major, &minor)
	oneKernel := err == nil && major == 0 && minor < 36 && 0 < topK && topK < SmallVocabulary
	return !oneKernel && !strings.Contains(p.Build, "+cpu")
}

// SmallVocabulary is the size of Llama 2's. No model in wide use has fewer tokens.
const SmallVocabulary = 32000

// NumberFormat returns what follows [Numbers], or "".
func (p *Profile) NumberFormat() string { return p.after(Numbers) }

// after returns the rest of the last feature that begins with a prefix, or "".
func (p *Profile) after(prefix Feature) (last string) {
	for _, f := range p.Accepts {
		if rest, ok := strings.CutPrefix(string(f), string(prefix)); ok {
			last = rest
		}
	}
	return last
}

// PromptCredit returns the multiply-adds that a token of the prompt earns.
func (p *Profile) PromptCredit() uint64 {
	if slices.Contains(p.Accepts, LateNonce) {
		return 0
	}
	return p.PromptWork
}

// Dimensions returns the size of the profile's embeddings, or 0 if it has none.
func (p *Profile) Dimensions() int {
	size, _ := strconv.Atoi(cmp.Or(p.after(Embeddings), "0")) // see Model.Check
	return size
}

// VocabularySize returns what follows [Vocabulary], or 0.
func (p *Profile) VocabularySize() int {
	size, _ := strconv.Atoi(cmp.Or(p.after(Vocabulary), "0")) // see Model.Check
	return size
}

// A KnownAnswer is a test vector for an engine: a request that the parties made up, and the hash of what
// the declared engine answers. Package link computes that hash.
type KnownAnswer struct {
	Prompt      string  `toml:"prompt"` // in the canonical form of package link
	MaxTokens   uint32  `toml:"max_tokens"`
	Temperature float32 `toml:"temperature"`
	Seed        uint32  `toml:"seed"`
	Salted      bool    `toml:"salted,omitempty"`   // the request has no seed of its own; Seed goes into the tap's salt, and so into its nonce
	Metadata    Hex     `toml:"metadata,omitempty"` // for an engine that cannot replay without it
	Answer      Hash    `toml:"answer"`
}

// Hex is bytes whose text form is hexadecimal.
type Hex []byte

func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// Digest identifies the profile. The first piece of every answer names the profile that made it.
func (p *Profile) Digest() Hash {
	return sha256.Sum256(canon.Append([]byte(TagPrefix+"profile\n"), p.code))
}

func (p *Profile) code(c *canon.Coder) {
	c.Name(&p.Engine)
	p.Weights.Code(c)
	p.Tokenizer.Code(c)
	p.Template.Code(c)
	c.Name(&p.Build)
	c.Name(&p.Flags)
	c.Name(&p.Hardware)
	c.U32(&p.Context)
	canon.List(c, &p.Accepts, func(f *Feature, c *canon.Coder) { c.Name((*string)(f)) })
	c.U8(&p.MetadataPerToken)
	c.U8(&p.SteeringBits)
	c.U64(&p.TokenWork)
	c.U64(&p.PromptWork)
	canon.List(c, &p.KnownAnswers, (*KnownAnswer).code)
}

func (k *KnownAnswer) code(c *canon.Coder) {
	prompt, temperature := []byte(k.Prompt), math.Float32bits(k.Temperature)
	c.Bytes(&prompt)
	c.U32(&k.MaxTokens)
	c.U32(&temperature)
	c.U32(&k.Seed)
	c.Bool(&k.Salted)
	c.Bytes((*[]byte)(&k.Metadata))
	k.Answer.Code(c)
	if c.Reading() {
		k.Prompt, k.Temperature = string(prompt), math.Float32frombits(temperature)
	}
}

// validModelName allows the names that model hubs use, such as "meta-llama/Llama-3.1-8B-Instruct".
var validModelName = regexp.MustCompile(`^[A-Za-z0-9][\w.:@+-]*(/[A-Za-z0-9][\w.:@+-]*)*$`)

// Check validates a model's declaration. It reports every problem, and not only the first.
func (m *Model) Check() error {
	var errs []error
	want := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf("model %q: "+format, append([]any{m.Name}, args...)...))
		}
	}
	want(len(m.Name) <= 128 && validModelName.MatchString(m.Name), "the name must be up to 128 letters, digits and . _ - + : @, with slashes between its parts")
	want(m.Engine != "" && m.Context > 0, `the profile needs an engine and a context size; "tapseal engine profile" makes one`)
	for _, text := range []string{m.Engine, m.Build, m.Flags, m.Hardware} {
		want(validText.MatchString(text), "%q must be up to 255 characters of printable ASCII", text)
	}
	named := slices.Concat(Features, TaskFeatures)
	for i, f := range m.Accepts {
		known := slices.Contains(named, f) || otherFeature.MatchString(string(f)) ||
			f == Numbers+Feature(m.NumberFormat()) && new(Rates).ByFormat()[m.NumberFormat()] != nil
		want(known && !slices.Contains(m.Accepts[:i], f),
			"accepts has %q, but may have each of %q once, %s, %s, %s, %s, %sSIZE, %sTOKENS, %sTOKENS, one %sFORMAT, and any other %sNAME",
			f, named, NoChat, LateNonce, CheckedNonce, ShortCallIDs, Embeddings, MaxInput, Vocabulary, Numbers, TemplateKwarg)
	}
	want(m.MetadataPerToken <= MaxMetadataPerToken, "metadata_per_token must be at most %d", MaxMetadataPerToken)
	want(m.PromptWork <= m.TokenWork, "prompt_work must be at most token_work")
	want(m.TokenWork == 0 || m.MetadataPerToken > 0, "with token_work, metadata_per_token must be at least 1, since only a committed token earns")
	testsNonce := slices.ContainsFunc(m.KnownAnswers, func(k KnownAnswer) bool { return k.Salted && k.Temperature >= 0.1 })
	want(m.TokenWork == 0 || testsNonce, "with token_work, a known answer must be salted and have a temperature of at least 0.1, to test how the engine takes the nonce")
	want(len(m.KnownAnswers) > 0, "the profile needs known answers, by which a checker can tell that it has the right engine")
	for _, k := range m.KnownAnswers {
		want(k.MaxTokens > 0 && 0 <= k.Temperature && k.Temperature <= 2, "a known answer needs max_tokens, and a temperature from 0 to 2")
		want(utf8.ValidString(k.Prompt), "a known answer's prompt must be UTF-8")
	}
	return errors.Join(errs...)
}
