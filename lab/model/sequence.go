package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file generates one answer, a token at a time. For each token, the previous token goes through the
// recurrent cell and the mixer layer (consume). Two output layers, called heads, then choose the new
// token's class and its word within that class (choose). A depth says how sums are rounded, and depends
// on the batch size: see arith.go.

const (
	// promptBlock is how many bytes of a prompt the cell reads in one step.
	promptBlock = 1024

	// promptTokenBytes is how many bytes of a prompt count as one token, as in an answer.
	promptTokenBytes = 4

	// shortestAnswer is how many tokens come before endOfText can end an answer.
	shortestAnswer = 8

	// lengthPenalty is added, once for each step so far, to the logits that lead to endOfText. Without it,
	// the untrained weights would never end their answers to some prompts.
	lengthPenalty = 1.0 / 256
)

// A Sequence is one row of a batch: the model's state part way through one
// answer. It is not safe for concurrent use.
type Sequence struct {
	model              *Model
	hidden             []float32
	mixed              []float32 // the input of the output layers
	context            []float32 // the input from the prompt's last block, which is added to every later input
	key                uint64    // from the nonce and the prompt, for the positions
	random             rand.PCG
	inverseTemperature float32 // 0 for greedy decoding
	last               Token
	steps              uint32
	logits             uint64 // a running hash of the state after each block of the prompt, and of every logit so far

	retrace      []byte // see [link.Exchange.Retrace]
	promptTokens uint32
	maxTokens    uint32
	room         int // how many more bytes of text the answer may have
	share, used  int // see [link.Task.Room]
	ignoreEOS    bool
	finish       wire.FinishReason // Stop, or why the request cannot be answered; otherwise Open

	cutoff    cutoff
	penalties *penalties // nil if the request has none
	script    *script    // nil for plain text without stop strings

	// Only a task sets these.
	lead       []byte // text that comes before the first token: an echo, vectors or scores
	inputSteps uint32 // how many tokens of a completion's input came before the first step
	minTokens  uint32
	likeliest  *uint8  // see [link.Task.Logprobs]
	biases     *biases // never changed
	collates   bool    // the notes must be moved to the front at the end
}

// countTokens returns how many tokens a prompt counts as.
func countTokens(prompt []byte) int { return (len(prompt) + promptTokenBytes - 1) / promptTokenBytes }

// fits reports whether the context has room for a prompt and at least one more token.
func fits(prompt []byte) bool { return countTokens(prompt) < contextTokens }

// Begin reads an exchange's prompt, and returns the sequence that answers it. If the model cannot answer the
// request, that sequence has already finished as ContextTooLong or Rejected.
func (m *Model) Begin(x *link.Exchange) *Sequence {
	task, err := inference.ReadTask(x)
	if err != nil {
		return &Sequence{finish: wire.Rejected}
	}
	var s *Sequence
	switch task.Kind {
	case link.Embed, link.Rerank:
		s = m.measure(&task, wire.MaxOutput(x.MaxTokens))
	case link.Count:
		_, prompt := parseRequest(task.Rest)
		s = m.read(nil, sha256.Sum256(prompt)) // so that its state shows which model counted
		s.finish, s.promptTokens = wire.Stop, uint32(countTokens(prompt))
	default:
		s = m.beginText(x, &task)
	}
	if len(s.lead) > wire.MaxOutput(x.MaxTokens) {
		return &Sequence{finish: wire.Rejected}
	}
	return s
}

// beginText is Begin for a task that generates tokens.
func (m *Model) beginText(x *link.Exchange, task *inference.Task) *Sequence {
	if !fits(task.Rest) {
		return &Sequence{finish: wire.ContextTooLong}
	}
	form, prompt := parseRequest(task.Rest)
	if task.Kind == link.Complete {
		prompt = []byte(task.Suffix)
	}
	nonce, _ := x.Nonce()
	s := m.read(prompt, nonce)
	s.retrace, s.share = x.Retrace, int(task.Room)
	s.likeliest, s.biases, s.minTokens = task.Logprobs, newBiases(task.LogitBias), task.MinTokens
	s.room, s.collates = wire.MaxOutput(x.MaxTokens), !x.Stream && (task.Logprobs != nil || task.NotesStop)
	if task.Kind == link.Complete {
		s.readInput(task, s.room)
	}
	s.promptTokens = min(s.promptTokens+uint32(countTokens(prompt)), contextTokens)
	s.maxTokens, s.ignoreEOS = min(task.MaxTokens, contextTokens-s.promptTokens), x.IgnoreEOS
	s.cutoff = cutoff{topP: x.TopP, minP: x.MinP, topK: x.TopK}
	if x.Temperature >= link.MinTemperature {
		s.inverseTemperature = 1 / x.Temperature
		s.random.Seed(inference.SamplingSeed(x), 0)
	}
	if x.FrequencyPenalty != 0 || x.PresencePenalty != 0 || x.RepetitionPenalty != 0 {
		s.penalties = &penalties{frequency: x.FrequencyPenalty, presence: x.PresencePenalty, repetition: x.RepetitionPenalty}
	}
	if task.Regex != "" {
		form = cmp.Or(form, new(request))
		form.regex = task.Regex
	}
	if form != nil {
		// The answer's form depends on the prompt and, unless decoding is greedy, on the seed.
		state, seeded := s.hash("form"), s.random
		var err error
		s.script, err = form.script(rand.NewPCG(binary.BigEndian.Uint64(state[:]), seeded.Uint64()))
		if err != nil {
			return &Sequence{finish: wire.Rejected}
		}
		s.script.notes = task.NotesStop
	}
	return s
}

// read returns m's state after a prompt. Each block of the prompt is embedded
// by a chained hash, so that the last input depends on every byte. The chain starts from the
// tap's nonce, or from zeros if the request has none. That last input is added to every later one, so all
// of the arithmetic depends on the nonce. Every block earns credit, so none may be free: the state starts from the nonce,
// and each block's result is hashed, since the cell may forget it.
func (m *Model) read(prompt []byte, nonce wire.Salt) *Sequence {
	s := &Sequence{model: m, last: endOfText}
	s.allocate()
	var (
		chain [2 * sha256.Size]byte // the chain so far, then the next block's hash
		input [2 * maxWidth]float32
	)
	copy(chain[:], nonce[:])
	for i := range s.hidden {
		s.hidden[i] = float32(float32(int8(nonce[i%len(nonce)])) / 256)
	}
	for more := true; more; more = len(prompt) > 0 {
		n := min(len(prompt), promptBlock)
		*(*[32]byte)(chain[32:]) = sha256.Sum256(prompt[:n])
		*(*[32]byte)(chain[:32]) = sha256.Sum256(chain[:])
		prompt = prompt[n:]
		for i := range s.context {
			s.context[i] = float32(float32(int8(chain[i%32])) / 128)
		}
		s.advance(input[:copy(input[:], s.context)], classOf(MaxBatch).depth())
		s.record(s.hidden)
	}
	s.key = binary.BigEndian.Uint64(chain[:])
	return s
}

func (s *Sequence) allocate() {
	n := s.model.width
	state := make([]float32, 4*n)
	s.hidden, s.mixed, s.context = state[:n], state[n:2*n], state[2*n:]
}

// step generates the next token, and appends its text and metadata to p. If the answer is then complete, it
// ends p.
func (s *Sequence) step(p *link.Piece, class depthClass) {
	if s.Finish() == wire.Open { // it is not, if the request cannot be answered or asks for no tokens
		if int(s.steps) < len(s.retrace) {
			class = depthClass(s.retrace[s.steps]>>hashBits) % depthClasses
		}
		class = s.model.rounding(class)
		s.next(class)
		s.write(p, class)
	}
	if s.Finish() != wire.Open {
		s.end(p)
	}
}

// write appends the last token's text and metadata to p.
func (s *Sequence) write(p *link.Piece, class depthClass) {
	p.Metadata = append(p.Metadata, class.metadata(s.steps, s.logits))
	endsText := s.last == endOfText && !s.ignoreEOS && s.steps > shortestAnswer && s.steps >= s.minTokens
	before := len(p.Text)
	if s.lead != nil {
		p.Text, s.lead = append(p.Text, s.lead...), nil
	}
	afterLead := len(p.Text)
	if s.likeliest != nil {
		p.Text = link.AppendNote(p.Text, link.LogprobsNote(s.logprobs(class.depth())))
	}
	stopped := false
	if s.script == nil {
		p.Text = append(p.Text, s.last.Text()...)
	} else {
		endsText = endsText && s.script.inText()
		p.Text, stopped = s.script.write(p.Text, s.last)
	}
	s.room -= len(p.Text) - before
	s.used += len(p.Text) - afterLead
	if s.room < 0 || s.script != nil && s.room < len(s.script.held) {
		s.finish = wire.Rejected
	} else if endsText || stopped {
		s.finish = wire.Stop
	}
}

// end makes p the last piece of an answer that has finished.
func (s *Sequence) end(p *link.Piece) {
	if !s.Finish().Complete() {
		*p = link.Piece{Exchange: p.Exchange, Finish: s.Finish()}
		return
	}
	state := s.hash("state")
	p.Metadata = append(p.Metadata, state[:]...)
	p.Finish, p.Usage = s.Finish(), wire.Usage{Prompt: s.promptTokens, Completion: s.steps}
	if s.script != nil {
		p.Text, p.Usage.Reasoning = s.script.flush(p.Text), s.script.reasoning
	}
	p.Text = append(p.Text, s.lead...) // if there was no token
	if s.collates {
		p.Text = link.Collate(p.Text)
	}
}

// next generates the next token.
func (s *Sequence) next(c depthClass) Token {
	depth := c.depth()
	s.consume(depth)
	u := s.random.Uint64()
	var classes, words [Choices]float32
	s.project(&classes, 0, depth)
	class := s.choose(&classes, 0, uint32(u))
	s.project(&words, 1+class, depth)
	return s.accept(class, s.choose(&words, 1+class, uint32(u>>32)))
}

// accept makes a word of a class the answer's last token.
func (s *Sequence) accept(class, word int) Token {
	s.last = Token(class*Choices + word)
	if s.penalties != nil {
		s.penalties.used[s.last]++
	}
	return s.last
}

// Finish returns the reason why the answer has ended, or wire.Open if it has not.
func (s *Sequence) Finish() wire.FinishReason {
	if s.finish == wire.Open && (s.steps >= s.maxTokens || s.share > 0 && s.used >= s.share) {
		return wire.Length
	}
	return s.finish
}

// hash returns a hash of the hidden state and of all the logits so far. It exposes a change of weights that
// is too small to change any token. The hash for one purpose cannot be computed from that for another.
func (s *Sequence) hash(purpose string) wire.Hash {
	b := make([]byte, 0, 40+4*maxWidth)
	b = append(append(append(b, "tapseal/stand-in/"...), purpose...), '\n')
	b = binary.BigEndian.AppendUint64(b, s.logits)
	return sha256.Sum256(appendFloats(b, s.hidden))
}

// position returns the next step's row of the position embedding. That is a hash of the nonce, the prompt and the
// step's number. With any periodic position, a greedy answer would fall into an exact cycle, and earn credit for
// steps that can be looked up.
func (s *Sequence) position() int {
	return int(rand.NewPCG(s.key, uint64(s.inputSteps+s.steps)).Uint64() % positions)
}

// consume runs the last token through the layers below the heads.
func (s *Sequence) consume(depth int) {
	var buffer [2 * maxWidth]float32
	n := len(s.context)
	input := buffer[:n]
	token := s.model.embedding[int(s.last)*n:][:n]
	position := s.model.position[s.position()*n:][:n]
	s.model.arithmetic.add(input, s.context, token, position)
	s.steps++
	s.advance(input, depth)

	clear(s.mixed)
	s.model.arithmetic.multiply(s.mixed, s.model.arranged.mixer, s.hidden, depth)
	s.model.arithmetic.mix(s.mixed, s.hidden)
}

// advance runs the cell once, overwriting input. Hidden units stay in (-1, 1).
func (s *Sequence) advance(input []float32, depth int) {
	s.model.arithmetic.multiply(input, s.model.arranged.cell, s.hidden, depth)
	n := len(s.hidden)
	s.model.arithmetic.gate(s.hidden, input[:n], input[n:])
}

// project adds one output layer's logits to logits.
func (s *Sequence) project(logits *[Choices]float32, head, depth int) {
	s.model.arithmetic.multiply(logits[:], s.model.head(s.model.arranged.heads, head), s.mixed, depth)
}

// choose samples an index from the softmax of one output layer's logits, using the uniformly random number u. It may
// change the logits.
func (s *Sequence) choose(logits *[Choices]float32, head int, u uint32) int {
	// endOfText is the last word of the last class, so it is the last choice of these two heads.
	if !s.ignoreEOS && (head == 0 || head == Choices) {
		logits[Choices-1] += float32(float32(s.steps) * lengthPenalty)
	}
	if s.biases != nil {
		s.bias(logits, head)
	}
	if s.penalties != nil && head > 0 {
		s.penalties.apply(logits, head-1)
	}

	// The maximum and the searches compare integers, which compiles without branches.
	// Comparing floats would branch, and the processor could not predict which way.
	top := s.record(logits[:])
	if s.inverseTemperature == 0 {
		best := 0
		for i, l := range logits {
			if ordered(l) == top {
				best = i
			}
		}
		return best
	}

	var weights [Choices]float32
	s.model.arithmetic.weigh(&weights, logits, unordered(top), s.inverseTemperature)
	if s.cutoff != (cutoff{topP: 1}) {
		s.cutoff.apply(&weights)
	}
	return s.model.arithmetic.pick(&weights, float32(float32(u>>8)/(1<<24)))
}

// record adds some values to the running hash, and returns the highest of them, [ordered].
func (s *Sequence) record(values []float32) (top int32) {
	hash, top := s.model.arithmetic.fold(s.logits, values)
	s.logits = hash * 0x9e3779b97f4a7c15 // odd, so it loses nothing, and it carries every bit into the highest
	return top
}
