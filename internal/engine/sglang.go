package engine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// SGLang chooses one sampler for a whole batch: one if every request wants the likeliest token, one if no request has a
// filter, and a third otherwise. They make different tokens of one seed, and report different log-probabilities. So
// every request is given settings that call for the third.
const (
	widestTopK    = 1<<30 - 1 // is more than any vocabulary, but still counts as a filter
	narrowestTopP = 1e-9      // leaves only the likeliest token
)

// inOneSampler returns settings that mean the same as the given ones, and call for the third sampler.
func inOneSampler(temperature, topP float32, topK int64) (float32, float32, int64) {
	if temperature == 0 || topK == 1 {
		return 1, narrowestTopP, widestTopK
	}
	return temperature, topP, min(topK, widestTopK)
}

// sglangByInput matches errors of SGLang 1.0.1. After "Failed to compile" it takes only what xgrammar's converters say,
// since a timeout or a lack of memory can follow those words too.
var sglangByInput = regexp.MustCompile(`^(\d+ validation errors?|Conversation roles must alternate|` +
	`Failed to compile (json|structural_tag) grammar: (JSON Schema at |\[[\d:]+\] \S+_converter\.cc:\d+: )|` +
	`Tool \d+ function has invalid 'parameters' schema: |Assistant tool call function\.arguments must be |` +
	`(repetition_penalty|frequency_penalty|presence_penalty|top_p|min_p) must be in )`)

// sglangSettings is what SGLang's /server_info says, by the names of its flags.
type sglangSettings map[string]any

// answerSettings are those that change an answer's bits or its text. They are a part of the dialect [SGLang].
var answerSettings = append(slices.Clone(thirdAnswerSettings),
	"pp_size", "attn_cp_size", "enable_dp_attention", "moe_runner_backend", "moe_a2a_backend", "fp8_gemm_runner_backend",
	"fp4_gemm_runner_backend", "enable_fp32_lm_head", "mamba_ssm_dtype", "triton_attention_split_tile_size", "enable_torch_compile",
)

// thirdAnswerSettings are the same for the dialect before it.
var thirdAnswerSettings = []string{
	"enable_deterministic_inference", "attention_backend", "prefill_attention_backend", "decode_attention_backend",
	"tp_size", "ep_size", "dtype", "quantization", "kv_cache_dtype", "grammar_backend", "tool_call_parser",
	"reasoning_parser", "allow_auto_truncate", "stream_interval",
}

// flags returns those of a dialect's settings that do not have a neutral value, as they would be typed.
func (s sglangSettings) flags(d *dialect) string {
	var flags []string
	for _, name := range d.settings {
		flag := "--" + strings.ReplaceAll(strings.Replace(name, "gemm_runner", "gemm", 1), "_", "-")
		if value := s[name]; value == true {
			flags = append(flags, flag)
		} else if !slices.Contains([]any{nil, false, 1.0, "auto"}, value) && !(name == "moe_a2a_backend" && value == "none") {
			flags = append(flags, fmt.Sprint(flag, "=", value))
		}
	}
	return strings.Join(flags, " ")
}

// roomForFlags is how much of a profile's 255 characters of flags a server's own may take. The rest is for a person's words.
const roomForFlags = 200

// statedFlags returns a server's flags as a profile of the given engine states them. Those that do not fit are stood for by a hash.
func statedFlags(engine, flags string) string {
	if engine != SGLang && engine != fourthSGLang || len(flags) <= roomForFlags {
		return flags
	}
	const more = " and more with the hash "
	sum := sha256.Sum256([]byte(flags))
	fitting := flags[:max(0, strings.LastIndex(flags[:roomForFlags-len(more)-8], " "))]
	return fmt.Sprintf("%s%s%x", fitting, more, sum[:4])
}

var (
	errMovesExperts = errors.New("it moves experts between GPUs as its load changes, and so changes the order of their sums; " +
		"restart it without --enable-eplb")
	errSpeculative = errors.New("it decodes speculatively; restart it without --speculative-algorithm")
	errVariant     = errors.New("it is not batch-invariant; restart it with --enable-deterministic-inference, " +
		"or with --max-running-requests 1 --disable-radix-cache")
	errSamplerByBatch = errors.New("under this profile, other requests' sampling settings can change an answer; " +
		"restart it with --max-running-requests 1, or declare a new profile")
)

// flaw says why the server's answers cannot be relied on to replay under a dialect, or returns nil.
func (s sglangSettings) flaw(d *dialect) error {
	batch, reported := s["max_running_requests"]
	switch {
	case s["speculative_algorithm"] != nil:
		return errSpeculative
	case s["enable_eplb"] == true:
		return errMovesExperts
	case s["enable_deterministic_inference"] == false && (batch != 1.0 || s["disable_radix_cache"] != true):
		return errVariant
	case reported && batch != 1.0 && !d.oneSampler:
		return errSamplerByBatch
	}
	return nil
}
