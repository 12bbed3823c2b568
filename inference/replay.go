package inference

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A Replayer computes again, for a checker, what an [Engine] of one profile emitted for the operator.
type Replayer interface {
	// Replay answers x as an honest engine would have, and passes each piece to emit. It returns after the
	// last piece, or once emit returns false. emit does not keep the piece or its slices.
	//
	// metadata is what the operator committed with its answer. A replayer may take from it whatever the
	// operator was free to choose, and may stop where it runs out. It must compute all the rest, and above
	// all the metadata that it emits. A batch-invariant engine ignores the argument.
	//
	// A streamed answer should come in the smallest pieces that the engine can make, ideally a token each. The
	// pieces' Exchange and Profile fields are ignored.
	//
	// trace is a second hash of the engine's state. It should be impossible to compute from the pieces, so that
	// whoever knows it must have run the model. It covers the tokens that metadata covers. If that is none, and
	// the exchange is [link.Exchange.Legacy], it covers them all. It must not depend on how the output was divided
	// into pieces, since a checker whose trace differs from the others' is taken not to have replayed.
	//
	// An error never counts against the operator, except for [ErrImpossible]. So a replayer that is in any
	// doubt, say because its engine fails or is overloaded, must return an error and not other output.
	Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) (more bool)) (trace wire.Hash, err error)
}

// HiddenBits is in some profiles of data format 5, and in no later one. The vectors and scores of their known answers and
// [link.Exchange.Legacy] exchanges lack their lowest bits. Those bits are in the trace, as are a count's ids.
const HiddenBits wire.Feature = "hidden_bits"

// ErrImpossible means that no honest engine could have written the metadata, or have answered the request at
// all. The fault is the operator's, so a retry will not help.
var ErrImpossible = errors.New("impossible metadata")

type timeoutFactorKey struct{}

// WithTimeoutFactor returns a context under which a [Replayer] waits so many times as long as usual for its engine.
func WithTimeoutFactor(ctx context.Context, times int) context.Context {
	return context.WithValue(ctx, timeoutFactorKey{}, times)
}

// TimeoutFactor returns what [WithTimeoutFactor] has set, and at least 1.
func TimeoutFactor(ctx context.Context) int {
	times, _ := ctx.Value(timeoutFactorKey{}).(int)
	return max(times, 1)
}

// A Job is all that a replayer learns about an exchange. It leaves out the text and the token counts that the
// operator claimed, so the only way to the committed hashes is to run the model.
type Job struct {
	Exchange link.Exchange
	Profile  wire.Hash
	Metadata []byte
	Finish   wire.FinishReason
	Extents  []link.Extent // how far into the answer each of the wanted hashes reaches; each is within the next
	Units    []uint32      // for a seed, in place of the extents: the units, or bands, whose hashes are wanted
}

// NewJob returns the job that checks a verified opening.
func NewJob(j *link.JointOpening) *Job {
	return &Job{Exchange: j.Exchange, Profile: j.Answer.Profile, Metadata: j.Answer.Metadata, Finish: j.Answer.Finish, Extents: j.Extents()}
}

// Code describes the job's encoding.
func (j *Job) Code(c *canon.Coder) {
	j.Exchange.Code(c)
	c.Fixed(j.Profile[:])
	c.Bytes(&j.Metadata)
	canon.Enum(c, &j.Finish, wire.LastPieceReason)
	canon.List(c, &j.Extents, (*link.Extent).Code)
	canon.ListUpTo(c, link.SeedUnits*wire.BandsInAResult, &j.Units, func(unit *uint32, c *canon.Coder) { c.U32(unit) })
	c.Require((len(j.Extents) > 0) != (len(j.Units) > 0) && (len(j.Units) > 0) == j.Exchange.Idle(), "a job needs extents, or units if it is for a seed")
	for i := 1; i < len(j.Extents); i++ {
		c.Require(j.Extents[i-1].Within(j.Extents[i]), "a job's extents are out of order")
	}
}

// Run replays the job, and returns the hashes that an honest answer has at each of its extents, with the trace
// for the vote's tags. The answer matches at an extent if these are the hashes that the tap committed.
//
// Run takes the operator's word that an answer was cut short, since an operator may always abort one. It
// replays such an answer up to the cut. Everything else is computed, so a false claim shows as a difference
// in the hashes. For example, if the operator claims Stop where the model would have gone on, the replayed
// text is longer.
func (j *Job) Run(ctx context.Context, a *wire.Accord, r Replayer) (hashes []link.Hashes, trace wire.Hash, err error) {
	var (
		claimed = j.Extents[len(j.Extents)-1]
		honest  = link.Piece{Profile: j.Profile}
		ends    []link.Extent // where each of the replay's pieces ended
	)
	trace, err = r.Replay(ctx, &j.Exchange, j.Metadata, func(p *link.Piece) bool {
		honest.Extend(p)
		e := honest.Extent()
		ends = append(ends, e)
		if j.Finish.Complete() {
			return e.Text <= claimed.Text
		}
		return e.Text < claimed.Text || e.Text == claimed.Text && e.Metadata < claimed.Metadata
	})
	if err != nil {
		return nil, trace, err
	}
	if honest.Finish != wire.Open && !honest.Finish.Complete() {
		return nil, trace, fmt.Errorf("the replay itself ended as %v: check the replaying engine", honest.Finish)
	}
	honest.Profile = j.Profile
	if !j.Finish.Complete() {
		honest.Finish, honest.Usage = j.Finish, wire.Usage{}
	}
	extents := slices.Clone(j.Extents)
	for i := range extents {
		e := &extents[i]
		// The operator says how much metadata goes with a prefix. If it could say none, it could keep the
		// hash of its state back until the end, and never end. So a prefix must have the metadata of all
		// but the last of its pieces. That last one is excused, because the engine that served the answer
		// may have divided it differently.
		if n := sort.Search(len(ends), func(k int) bool { return ends[k].Text >= e.Text }); n > 0 {
			e.Metadata = max(e.Metadata, ends[n-1].Metadata)
		}
		if e.Finished && j.Finish.Complete() {
			e.Text, e.Metadata = max(e.Text, uint32(len(honest.Text))), max(e.Metadata, uint32(len(honest.Metadata)))
		}
	}
	if !j.Exchange.Legacy {
		trace = traceWithText(trace, honest.Prefix(claimed))
	}
	return link.HashPrefixes(a, &j.Exchange, &honest, extents), trace, nil
}

// traceWithText adds the replayed answer to a replayer's trace. No opening has the answer's text, and the hash that
// stands in for it is under another domain. So only a replay gives the result, even if the engine has said nothing but
// the text.
func traceWithText(state wire.Hash, answer link.Piece) wire.Hash {
	answer.Exchange = 0
	return sha256.Sum256(append(canon.Append([]byte(wire.TagPrefix+"replay-trace\n"), answer.Code), state[:]...))
}

// HashKnownAnswer has r answer the request of a known answer, and returns the hash that belongs in its Answer
// field. The hash covers the text, the ending, the metadata and the trace.
func HashKnownAnswer(ctx context.Context, r Replayer, model string, k *wire.KnownAnswer) (wire.Hash, error) {
	// A profile's digest covers these hashes, so they are computed as in every earlier release.
	x := &link.Exchange{Legacy: true, Request: link.Request{
		Model: model, MaxTokens: k.MaxTokens, Temperature: k.Temperature, TopP: 1, Seed: new(uint64(k.Seed)), Stream: true, Prompt: []byte(k.Prompt),
	}}
	if k.Salted {
		x.Seed, x.TextSalt = nil, sha256.Sum256(binary.BigEndian.AppendUint32(nil, k.Seed))
	}
	if IsLong(k) { // It has a token for each byte, where an engine's time to read is reckoned for ordinary text.
		ctx = WithTimeoutFactor(ctx, max(4, TimeoutFactor(ctx)))
	}
	var answer link.Piece
	trace, err := r.Replay(ctx, x, k.Metadata, func(p *link.Piece) bool { answer.Extend(p); return true })
	if err != nil {
		return wire.Hash{}, err
	}
	answer.Profile = wire.Hash{} // the profile's digest covers the known answers, so it cannot be in them
	return sha256.Sum256(append(canon.Append([]byte("tapseal/v2/known-answer\n"), answer.Code), trace[:]...)), nil
}

// ErrWrongAnswer means that an engine runs, but is not the one that a profile describes.
var ErrWrongAnswer = errors.New("the engine does not give the profile's known answers")

// CheckKnownAnswers returns nil if r gives all of a model's known answers. A replayer that fails this must
// not replay the model, because it would accuse an honest operator.
func CheckKnownAnswers(ctx context.Context, r Replayer, m *wire.Model) error {
	for i := range m.KnownAnswers {
		if err := CheckKnownAnswer(ctx, r, m, i); err != nil {
			return err
		}
	}
	return nil
}

// IsLong reports whether a known answer's prompt is too long to ask for as a routine.
func IsLong(k *wire.KnownAnswer) bool { return len(k.Prompt) > 2048 }

// CheckNextKnownAnswer is a routine check, which shows other weights. It asks for one short known answer, and for each in turn
// as turn rises.
func CheckNextKnownAnswer(ctx context.Context, r Replayer, m *wire.Model, turn int) error {
	i := turn % len(m.KnownAnswers)
	if IsLong(&m.KnownAnswers[i]) {
		i = 0
	}
	return CheckKnownAnswer(ctx, r, m, i)
}

// A Vetter is a [Replayer] whose engine can be set up wrongly in ways that the known answers, asked one by one, do not show.
type Vetter interface {
	// Vet is [CheckKnownAnswers], and looks for those mistakes too.
	Vet(ctx context.Context) error
}

// Vet returns nil if a node may begin to use r for a model.
func Vet(ctx context.Context, r Replayer, m *wire.Model) error {
	if v, ok := r.(Vetter); ok {
		return v.Vet(ctx)
	}
	return CheckKnownAnswers(ctx, r, m)
}

// CheckKnownAnswer is [CheckKnownAnswers] for the known answer with the given index alone.
func CheckKnownAnswer(ctx context.Context, r Replayer, m *wire.Model, i int) error {
	got, err := HashKnownAnswer(ctx, r, m.Name, &m.KnownAnswers[i])
	if err != nil {
		return fmt.Errorf("known answer %d of %s: %w", i+1, m.Name, err)
	}
	if got != m.KnownAnswers[i].Answer {
		return fmt.Errorf("%w: number %d of %s differs; compare the engine's weights, template, build, flags and processor with the profile", ErrWrongAnswer, i+1, m.Name)
	}
	return nil
}
