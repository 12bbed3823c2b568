package engine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A gpuVLLM imitates what vLLM's source says that it does on GPUs. Its zero value is a sound server.
type gpuVLLM struct {
	version, fingerprint string
	busy                 bool // its batches have over 64 requests
	hidesRefusals        bool // as a router may
	tile                 int  // if set, attention's sums differ for prompts beyond so many tokens
	cacheDiffers         bool
	noCache              bool
}

const gpuVocabulary = 50000

func (v gpuVLLM) start(t *testing.T) *Server {
	var seen sync.Map
	mux := http.NewServeMux()
	mux.Handle("/v1/models", respond(200, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":8192}]}`))
	mux.Handle("/version", respond(200, fmt.Sprintf(`{"version":%q}`, v.version)))
	mux.HandleFunc("/v1/chat/completions", func(w http.ResponseWriter, r *http.Request) {
		var q struct {
			TopP     float64         `json:"top_p"`
			TopK     int             `json:"top_k"`
			Bias     map[int]any     `json:"logit_bias"`
			Salt     string          `json:"cache_salt"`
			Messages json.RawMessage `json:"messages"`
		}
		json.NewDecoder(r.Body).Decode(&q)
		for id := range q.Bias {
			if id >= gpuVocabulary && v.hidesRefusals {
				respond(400, "")(w, r)
				return
			} else if id >= gpuVocabulary {
				fmt.Fprintf(w, `data: {"error":{"code":400,"message":"token_id(s) [%d] in logit_bias contain out-of-vocab token ids. Vocabulary size: %d"}}`+"\n\n", id, gpuVocabulary)
				return
			}
		}
		token, cached := 1, 0
		if _, again := seen.LoadOrStore(q.Salt+string(q.Messages), true); again && !v.noCache && len(q.Messages) > 256 {
			cached = 256
		}
		splitKernel := !v.busy && q.TopP < 1 && (q.TopK <= 0 || q.TopK >= gpuVocabulary)
		if splitKernel || v.tile > 0 && len(q.Messages) > v.tile || v.cacheDiffers && cached > 0 {
			token = 2
		}
		io.WriteString(w, event(`"content":"Hello"`, token)+strings.Replace(ending("stop", 1), `"usage":{`,
			fmt.Sprintf(`"system_fingerprint":%q,"usage":{"prompt_tokens_details":{"cached_tokens":%d},`, v.fingerprint, cached), 1))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{})
}

func TestTopPReplaysOnAQuietVLLMAsABusyOneServedIt(t *testing.T) {
	for _, routed := range []bool{false, true} {
		quiet, busy := gpuVLLM{version: "0.33.0", hidesRefusals: routed}.start(t), gpuVLLM{version: "0.33.0", busy: true}.start(t)
		m := describe(t, quiet)
		if want := map[bool]int{false: gpuVocabulary, true: smallVocabulary}[routed]; m.VocabularySize() != want || !slices.Contains(m.Accepts, wire.TopP) {
			t.Errorf("the profile accepts %s", m.Accepts)
		}
		for _, topK := range []uint32{0, 40, gpuVocabulary, 1<<31 - 1} {
			x := exchange(true)
			x.TopP, x.TopK = 0.8, topK
			if served, replayed := serve(t, m, x, nil, busy), replay(t, quiet, m, x); !slices.Equal(served.Metadata, replayed.Metadata) {
				t.Errorf("with a top_k of %d, an honest answer is a mismatch", topK)
			}
		}
	}
}

func TestAnEarlierProfileServesNothingThatDependsOnTheBatch(t *testing.T) {
	quiet, busy := gpuVLLM{version: "0.33.0"}.start(t), gpuVLLM{version: "0.33.0", busy: true}.start(t)
	m := describe(t, quiet)
	m.Engine, m.Accepts = thirdVLLM, wire.Features
	for topK, rejected := range map[uint32]bool{0: true, 40: false, gpuVocabulary: true} {
		x := exchange(true)
		x.TopP, x.TopK = 0.8, topK
		served, replayed := serve(t, m, x, nil, busy), replay(t, quiet, m, x) // Past answers are replayed as they were.
		if rejected != (served.Finish == wire.Rejected) || !rejected && !slices.Equal(served.Metadata, replayed.Metadata) {
			t.Errorf("with a top_k of %d, it ends as %v, with %x, and replays with %x", topK, served.Finish, served.Metadata, replayed.Metadata)
		}
	}
}

func TestANameWithAnEarlierProfileAndALaterServesTopPByTheLater(t *testing.T) {
	server := gpuVLLM{version: "0.33.0"}.start(t)
	later := describe(t, server)
	earlier := *later
	earlier.Engine = thirdVLLM
	to := routes{pools: map[wire.Hash][]*Pool{{1}: {newPool(t, &earlier, 0, server)}, {2}: {newPool(t, later, 0, server)}}}
	for i := range 32 {
		x := exchange(true)
		x.TopP, x.Profile, x.OtherProfiles, x.Prompt = 0.8, wire.Hash{1}, []wire.Hash{{2}}, link.UserPrompt(fmt.Sprint(i))
		if to.chooseProfile(x) != (wire.Hash{2}) {
			t.Fatal("it chose the profile that rejects the request")
		}
	}
}

func TestOnlyARequestWithATopPAndNoTopKIsGivenOne(t *testing.T) {
	p := &wire.Profile{Accepts: []wire.Feature{wire.Vocabulary + "1000"}}
	for _, c := range []struct {
		topP       float32
		topK, want uint32
	}{{0.9, 0, 999}, {0.9, 1000, 999}, {0.9, 40, 40}, {1, 0, 0}, {1, 5000, 5000}} {
		x := exchange(true)
		x.TopP, x.TopK = c.topP, c.topK
		if got := withTopK(x, p).TopK; got != c.want || x.TopK != c.topK {
			t.Errorf("%+v is sent with %d", c, got)
		}
		if withTopK(x, &wire.Profile{Engine: thirdVLLM}) != x {
			t.Errorf("%+v is changed under an earlier profile", c)
		}
	}
}

func TestAReleaseWhoseTopPHasNoRemedyDoesNotAcceptIt(t *testing.T) {
	for version, accepts := range map[string]bool{"0.35.1": true, "0.36.0": false, "0.36.0+cu130": false, "1.0.0": false, "0.36.0+cpu": true, "0.36.0+tapseal1": true} {
		s := gpuVLLM{version: version}.start(t)
		m := describe(t, s)
		if said := s.Cautions(t.Context(), m); slices.Contains(m.Accepts, wire.TopP) != accepts || (said == nil) != accepts {
			t.Errorf("%s accepts %s, and its operator is told %q", version, m.Accepts, said)
		}
	}
}

func TestAVLLMThatDiffersInOneWayThatShortKnownAnswersMissIsNotUsed(t *testing.T) {
	sound := gpuVLLM{version: "0.33.0", fingerprint: "vllm-0.33.0-tp4-ep-0123abcd"}
	m := describe(t, sound.start(t))
	if m.Flags != "--tensor-parallel-size=4 --enable-expert-parallel" || m.Check() != nil {
		t.Errorf("the profile has the flags %q: %v", m.Flags, m.Check())
	}
	m.Flags = DescribeBuild(m.Flags, "and a person's words")
	for why, change := range map[string]func(*gpuVLLM){
		"--tensor-parallel-size=2":   func(v *gpuVLLM) { v.fingerprint = "vllm-0.33.0-tp2-ep-0123abcd" },
		"--pipeline-parallel-size=2": func(v *gpuVLLM) { v.fingerprint = "vllm-0.33.0-tp4-pp2-ep-0123abcd" },
		"--data-parallel-size=2":     func(v *gpuVLLM) { v.fingerprint = "vllm-0.33.0-tp4-dp2-ep-0123abcd" },
		"differs":                    func(v *gpuVLLM) { v.tile = 4096 },
		"in its cache":               func(v *gpuVLLM) { v.cacheDiffers = true },
	} {
		other := sound
		change(&other)
		if err := inference.Vet(t.Context(), other.start(t).Replayer(m), m); !errors.Is(err, inference.ErrWrongAnswer) || !strings.Contains(err.Error(), why) {
			t.Errorf("%+v gives %v, want %q", other, err, why)
		}
	}
	for _, sound.fingerprint = range []string{"vllm-0.33.0-tp4-ep-ffffffff", "", "a router's"} { // another size of batch changes the hash
		if newPool(t, m, 0, sound.start(t)).InService() != 1 {
			t.Errorf("a server with the fingerprint %q is not used", sound.fingerprint)
		}
	}
}

func TestAnOperatorIsToldIfNothingIsCached(t *testing.T) {
	for _, off := range []bool{false, true} {
		s := gpuVLLM{version: "0.33.0", noCache: off}.start(t)
		if said := fmt.Sprint(s.Cautions(t.Context(), describe(t, s))); strings.Contains(said, "FlashInfer") != off {
			t.Errorf("it is told %s", said)
		}
	}
}

func TestRoutineChecksLeaveOutTheLongKnownAnswer(t *testing.T) {
	m, other := describe(t, gpuVLLM{version: "0.33.0"}.start(t)), gpuVLLM{version: "0.33.0", tile: 2048}.start(t)
	for turn := range m.KnownAnswers {
		if err := inference.CheckNextKnownAnswer(t.Context(), other.Replayer(m), m, turn); err != nil {
			t.Error(err)
		}
	}
}

func TestSGLangsSettingsForExpertsAndFloatsAreComparedToo(t *testing.T) {
	m := describe(t, scriptedSGLang(t, `,"moe_a2a_backend":"none","moe_runner_backend":"auto","pp_size":1`, answering))
	earlier := *m
	earlier.Engine = thirdSGLang
	for members, why := range map[string]string{
		`,"moe_runner_backend":"triton"`:      "--moe-runner-backend=triton",
		`,"fp8_gemm_runner_backend":"triton"`: "--fp8-gemm-backend=triton",
		`,"pp_size":2`:                        "--pp-size=2",
		`,"attn_cp_size":2`:                   "--attn-cp-size=2",
		`,"enable_fp32_lm_head":true`:         "--enable-fp32-lm-head",
		`,"mamba_ssm_dtype":"bfloat16"`:       "--mamba-ssm-dtype=bfloat16",
		`,"enable_eplb":true`:                 "--enable-eplb",
	} {
		s := scriptedSGLang(t, members, answering)
		wantRefused(t, s, m, why)
		if used := newPool(t, &earlier, 0, s).InService() == 1; used == (why == "--enable-eplb") {
			t.Errorf("under an earlier profile, which may have been made from it, a server with %s is used: %t", why, used)
		}
	}
}

func TestMoreFlagsThanAProfileHoldsAreStillCompared(t *testing.T) {
	const many = `,"ep_size":8,"quantization":"fp8","kv_cache_dtype":"fp8_e4m3","grammar_backend":"xgrammar","tool_call_parser":"deepseekv3",` +
		`"reasoning_parser":"deepseek-r1","moe_runner_backend":"deep_gemm","fp8_gemm_runner_backend":"deep_gemm","mamba_ssm_dtype":`
	s := scriptedSGLang(t, many+`"float32"`, answering)
	m := describe(t, s)
	if m.Check() != nil || newPool(t, m, 0, s).InService() != 1 {
		t.Errorf("a profile with the flags %q is of no use: %v", m.Flags, m.Check())
	}
	wantRefused(t, scriptedSGLang(t, many+`"bfloat16"`, answering), m, "--mamba-ssm-dtype=bfloat16")
}

func TestAModelCanBeDeclaredAgainFromTheSameServer(t *testing.T) {
	for _, c := range []struct {
		earlier, later wire.Profile
		want           bool
	}{
		{wire.Profile{Engine: thirdVLLM}, wire.Profile{Engine: VLLM, Flags: "--tensor-parallel-size=1"}, false},
		{wire.Profile{Engine: thirdVLLM, Flags: "--a"}, wire.Profile{Engine: VLLM, Flags: "--tensor-parallel-size=1, --a"}, false},
		{wire.Profile{Engine: thirdVLLM, Flags: "--a"}, wire.Profile{Engine: VLLM, Flags: "--tensor-parallel-size=1, --b"}, true},
		{wire.Profile{Engine: thirdSGLang, Flags: "--tp-size=2"}, wire.Profile{Engine: SGLang, Flags: "--tp-size=2 --pp-size=2"}, false},
	} {
		if confusable(&c.earlier, &c.later) != c.want {
			t.Errorf("%q and %q are confusable: %t", c.earlier.Flags, c.later.Flags, !c.want)
		}
	}
}

func TestOneNamesProfilesMayHaveDifferentVocabularies(t *testing.T) {
	told, hidden := describe(t, gpuVLLM{version: "0.33.0"}.start(t)), describe(t, gpuVLLM{version: "0.33.0", hidesRefusals: true}.start(t))
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Models = []wire.Model{*told, *hidden} }).Accord
	if !a.Declares(hidden.Name, hidden.Digest()) {
		t.Error("the accord lacks the second")
	}
}

func TestAProfileWithThePluginsSamplerTakesNoServerWithout(t *testing.T) {
	for _, versions := range [][2]string{{"0.36.0+tapseal1", "0.36.0"}, {"0.36.0+cu130.tapseal1", "0.36.0+cu130"}} {
		wantRefused(t, gpuVLLM{version: versions[1]}.start(t), describe(t, gpuVLLM{version: versions[0]}.start(t)), "its build")
	}
}
