package engine

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// tracedTask is what a replay of a task gives.
type tracedTask struct {
	link.Piece
	trace wire.Hash
}

func (r tracedTask) floats() (all []float32) {
	for note := range (&link.Decoder{WithNotes: true}).Events(r.Text) {
		all = append(all, note.Floats()...)
	}
	return all
}

func traceTask(t *testing.T, s *Server, m *wire.Model, kind link.TaskKind, rest string) (r tracedTask, err error) {
	x := &link.Exchange{Legacy: true, Request: link.Request{MaxTokens: taskRoom, Prompt: (&link.Task{Kind: kind}).Prompt([]byte(rest))}}
	r.trace, err = s.Replayer(m).Replay(t.Context(), x, make([]byte, 32), func(p *link.Piece) bool { r.Extend(p); return true })
	return r, err
}

const riverInput = `{"query":"a","inputs":["river"]}`

// replayGiving replays a legacy exchange on an engine that gives those numbers for its input.
func replayGiving(t *testing.T, numbers []float32, accepts ...wire.Feature) tracedTask {
	s, kind := giving(t, numbers)
	m := describe(t, oddRouter(t, false))
	m.Accepts = accepts
	r, err := traceTask(t, s, m, kind, riverInput)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// giving returns an engine that gives those numbers for riverInput, and always the same for others. One number is a score.
func giving(t *testing.T, numbers []float32) (*Server, link.TaskKind) {
	kind, result := link.Embed, fmt.Sprintf(`{"embedding":"%s"}`, link.FloatsNote(numbers).Text)
	if len(numbers) == 1 {
		kind, result = link.Rerank, fmt.Sprintf(`{"relevance_score":%v}`, numbers[0])
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", respond(200, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":100}]}`))
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		results := `{"relevance_score":1},{"relevance_score":2}`
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("river")) {
			results = result
		}
		fmt.Fprintf(w, `{"data":[%s],"usage":{"total_tokens":1}}`, results)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{}), kind
}

// A lazy checker copies the exchange's numbers from the opening, and computes only the others.
func TestTheTraceOfALegacyEmbeddingNeedsItsInputToBeReplayed(t *testing.T) {
	for _, numbers := range [][]float32{{0.1, -0.2, 0.3}, {0.1}, {-7.3}} {
		honest := replayGiving(t, numbers, inference.HiddenBits)
		lazy := replayGiving(t, honest.floats(), inference.HiddenBits)
		if !bytes.Equal(lazy.Text, honest.Text) || lazy.trace == honest.trace {
			t.Errorf("the trace of %v needs no replay", numbers)
		}
		if bytes.Equal(lazy.Metadata, honest.Metadata) {
			t.Errorf("the lowest bits of %v are not audited", numbers)
		}
		for i, got := range honest.floats() {
			if math.Abs(float64(got/numbers[i]-1)) > 0x1p-15 {
				t.Errorf("%v became %v", numbers[i], got)
			}
		}
	}
}

func TestAnEarlierProfileAndNearCertaintyKeepEveryBit(t *testing.T) {
	earlier := replayGiving(t, []float32{0.1, 0.3})
	const trace = "7584bfbc673c9a90"
	if !slices.Equal(earlier.floats(), []float32{0.1, 0.3}) || wire.Hash(earlier.Metadata) != (wire.Hash{}) ||
		fmt.Sprintf("%x", earlier.trace[:8]) != trace {
		t.Errorf("its known answers would fail: %v, %x, %x", earlier.floats(), earlier.Metadata, earlier.trace[:8])
	}
	if got := replayGiving(t, []float32{0.999999}, inference.HiddenBits).floats(); got[0] != 0.999999 {
		t.Errorf("got %v", got)
	}
}

// openedNumbers answers an exchange with some numbers, and returns its opening as the checkers get it.
func openedNumbers(t *testing.T, m *wire.Model, numbers []float32) (posted *link.JointOpening, served tracedTask) {
	s, kind := giving(t, numbers)
	x := link.Exchange{Request: link.Request{MaxTokens: taskRoom, Prompt: (&link.Task{Kind: kind}).Prompt([]byte(riverInput))}}
	if _, err := s.Replayer(m).Replay(t.Context(), &x, nil, func(p *link.Piece) bool { served.Extend(p); return true }); err != nil {
		t.Fatal(err)
	}
	return link.Join(map[uint32]*link.Opening{0: {Exchange: x, Answer: served.Piece}}).Posted(new(wire.Accord)), served
}

// A lazy checker has an engine for the two other inputs. For the exchange's own it takes any numbers that the opening has.
func TestTheTraceOfHalfPrecisionNumbersNeedsAReplay(t *testing.T) {
	m := describe(t, oddRouter(t, false))
	for _, m.Accepts = range [][]wire.Feature{nil, {inference.HiddenBits}} {
		for _, numbers := range [][]float32{{0.75}, {0.5, -0.25, 0.75}} {
			opening, _ := openedNumbers(t, m, numbers)
			traceGiving := func(numbers []float32) wire.Hash {
				s, _ := giving(t, numbers)
				_, trace, err := inference.NewJob(opening).Run(t.Context(), new(wire.Accord), s.Replayer(m))
				if err != nil {
					t.Fatal(err)
				}
				return trace
			}
			copied := slices.Repeat([]float32{0.125}, len(numbers))
			copy(copied, tracedTask{Piece: opening.Answer}.floats())
			if honest := traceGiving(numbers); honest != traceGiving(slices.Clone(numbers)) || honest == traceGiving(copied) {
				t.Errorf("under %v, the trace of %v needs no replay, or is not agreed", m.Accepts, numbers)
			}
		}
	}
}

func TestNumbersKeepEveryBitEvenUnderAProfileThatHidSome(t *testing.T) {
	m := describe(t, oddRouter(t, false))
	m.Accepts = []wire.Feature{inference.HiddenBits}
	for _, numbers := range [][]float32{{0.1, -0.2, 0.3}, {0.1}} {
		if _, served := openedNumbers(t, m, numbers); !slices.Equal(served.floats(), numbers) {
			t.Errorf("%v became %v", numbers, served.floats())
		}
	}
}

// An engine may send further tokens before a replay is stopped, and one that is cut after any may have no metadata.
func TestTheTraceOfACutAnswerDoesNotDependOnHowFarItsReplayRan(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	x := &link.Exchange{Request: link.Request{MaxTokens: 8, TopP: 1, IgnoreEOS: true, Stream: true, Prompt: link.UserPrompt("What is a hill?")}}
	traceAfter := func(metadata, pieces int) wire.Hash {
		trace, err := s.Replayer(m).Replay(t.Context(), x, make([]byte, metadata), func(*link.Piece) bool { pieces--; return pieces > 0 })
		if err != nil {
			t.Fatal(err)
		}
		return trace
	}
	for _, metadata := range []int{0, int(m.MetadataPerToken)} {
		if traceAfter(metadata, 1) != traceAfter(metadata, 4) {
			t.Errorf("with %d bytes of metadata, honest checkers could differ", metadata)
		}
	}
	if traceAfter(0, 1) == traceAfter(int(m.MetadataPerToken), 1) {
		t.Error("the trace leaves out the first token")
	}
}

// The router passes on the request for a count, and no other.
func TestACountIsReplayedBehindARouterThatGivesNoTokens(t *testing.T) {
	t.Parallel()
	direct := startLlama(t, enginetest.Config{})
	m := describe(t, direct)
	m.Accepts = append(m.Accepts, inference.HiddenBits) // as the profiles of data format 5 have
	proxy := enginetest.Proxy(t, direct.String())
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/tokenize" || r.URL.Path == "/apply-template" {
			http.NotFound(w, r)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer router.Close()
	first, second := replayCount(t, direct, m), replayCount(t, mustServer(t, router.URL, Options{}), m)
	if first.Usage != second.Usage || first.trace != second.trace {
		t.Errorf("a checker behind the router counts %v, and would be called lazy by one that counts %v", second.Usage, first.Usage)
	}
}

func TestACountIsReplayedThoughAProxyDropsItsTokens(t *testing.T) {
	m := describe(t, oddRouter(t, true))
	m.Accepts = append(m.Accepts, inference.HiddenBits)
	with, without := replayCount(t, counting(t, `{"count":2,"tokens":[7,8]}`), m), replayCount(t, counting(t, `{"count":2}`), m)
	if without.Usage.Prompt != 2 || with.trace != without.trace {
		t.Errorf("it counts %v, or would be called lazy", without.Usage)
	}
}

func replayCount(t *testing.T, s *Server, m *wire.Model) (r tracedTask) {
	t.Helper()
	x := &link.Exchange{Request: link.Request{MaxTokens: taskRoom, Prompt: (&link.Task{Kind: link.Count}).Prompt([]byte("{" + probeChat))}}
	var err error
	r.trace, err = s.Replayer(m).Replay(t.Context(), x, make([]byte, 32), func(p *link.Piece) bool { r.Extend(p); return true })
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// counting returns a vLLM that gives one response to every count.
func counting(t *testing.T, response string) *Server {
	mux := http.NewServeMux()
	mux.Handle("GET /", respond(200, `{"data":[{"id":"m","owned_by":"vllm","max_model_len":100}]}`))
	mux.Handle("POST /tokenize", respond(200, response))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return mustServer(t, server.URL, Options{})
}

func TestTheTraceOfALegacyCountNeedsItsTokens(t *testing.T) {
	m := describe(t, oddRouter(t, true))
	m.Accepts = append(m.Accepts, inference.HiddenBits)
	count := func(response string) (tracedTask, error) {
		return traceTask(t, counting(t, response), m, link.Count, "{"+probeChat)
	}
	honest, err := count(`{"count":2,"tokens":[7,8]}`)
	if lazy, _ := count(`{"count":2,"tokens":[0,0]}`); err != nil || lazy.trace == honest.trace {
		t.Errorf("the trace needs no replay: %v", err)
	}
	if _, err := count(`{"count":2}`); err == nil {
		t.Error("a checker whose proxy drops the ids would be called lazy")
	}
	m.Accepts = nil
	if earlier, _ := count(`{"count":2,"tokens":[7,8]}`); earlier.trace != sha256.Sum256([]byte("tapseal/v2/engine-trace\n\x01")) {
		t.Error("under an earlier profile, a vote from before an upgrade would be called lazy")
	}
}

func TestTwoLlamaServersAgreeOnTheTracesOfNumbers(t *testing.T) {
	t.Parallel()
	config := enginetest.Config{Flags: []string{"--embeddings", "--pooling", "last"}}
	one, other := startLlama(t, config), startLlama(t, config)
	m := describe(t, one)
	if slices.Contains(m.Accepts, inference.HiddenBits) {
		t.Errorf("a new profile accepts %v", m.Accepts)
	}
	m.Accepts = append(m.Accepts, inference.HiddenBits)
	if err := m.Check(); err != nil {
		t.Errorf("a profile of data format 5 is refused: %v", err)
	}
	agreed := func(kind link.TaskKind, rest string) tracedTask {
		first, err := traceTask(t, one, m, kind, rest)
		if second, _ := traceTask(t, other, m, kind, rest); err != nil || first.trace != second.trace {
			t.Errorf("they differ on %s: %v", rest, err)
		}
		return first
	}
	agreed(link.Embed, riverInput)
	a := agreed(link.Count, `{"messages":[{"role":"user","content":"a"}]}`)
	b := agreed(link.Count, `{"messages":[{"role":"user","content":"b"}]}`)
	if a.Usage != b.Usage || a.trace == b.trace {
		t.Errorf("counts of %v and %v do not show their tokens", a.Usage, b.Usage)
	}
}

// A checker tries one count after another against the opening's hash, and asks no engine.
func TestACheckerThatGuessesACountCannotTagItsVote(t *testing.T) {
	a, m := nodetest.New(t, nil).Accord, describe(t, oddRouter(t, true))
	x := link.Exchange{Request: link.Request{MaxTokens: taskRoom, Prompt: (&link.Task{Kind: link.Count}).Prompt([]byte("{" + probeChat))}}
	engine := counting(t, `{"count":3,"tokens":[7,8,9]}`)
	served := replayCount(t, engine, m)
	job := &inference.Job{Exchange: x, Metadata: served.Metadata, Finish: served.Finish, Extents: []link.Extent{served.Extent()}}
	committed, trace, err := job.Run(t.Context(), a, engine.Replayer(m))
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	for guess := 1; guess < 10; guess++ {
		hashes, guessed, err := job.Run(t.Context(), a, counting(t, fmt.Sprintf(`{"count":%d}`, guess)).Replayer(m))
		if err == nil && slices.Equal(hashes, committed) && guessed == trace {
			broken = fmt.Errorf("the guess %d gives the trace", guess)
		}
	}
	knownbug.Shows(t, broken, "the guess 3 gives the trace")
}
