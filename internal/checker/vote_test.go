package checker

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const marker = "the-user's-secret"

type bench struct {
	*nodetest.Cluster
	t testing.TB
}

// The bench's accord declares these. No replayer has the second.
var nano, huge = model.Named("nano").Declaration(), nodetest.Model("huge")

func newBench(t testing.TB) bench {
	return bench{nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Models = []wire.Model{nano, huge}
	}), t}
}

// served returns an exchange that m answered to its end.
func served(m *model.Model) *link.Opening {
	o := &link.Opening{Exchange: link.Exchange{Number: 1, TextSalt: wire.Salt{1}, MetaSalt: wire.Salt{2}, Request: link.Request{
		Model: "nano", MaxTokens: 200, Temperature: 1, TopP: 1, IgnoreEOS: true, Stream: true, Prompt: link.UserPrompt(marker),
	}}}
	o.Answer = *model.Answer(m, &o.Exchange, 4)
	o.Answer.Profile = nano.Digest()
	return o
}

var byRequest = wire.Sample{Epoch: 1, By: wire.ByRequest}

// committed returns the record that a tap would have made of o.
func (b bench) committed(o *link.Opening) *wire.Record {
	return &wire.Record{Kind: wire.ExchangeRecord, Digest: o.Transcript(b.Accord).Digest(wire.Nonce{})}
}

// alone returns the opening of one sample as a vault would post it.
func alone(sample wire.Sample, o *link.Opening) *link.JointOpening {
	return link.Join(map[uint32]*link.Opening{sample.Index: o})
}

// drawOf returns a draw whose sample of some index is the given one. Those before it are of other records.
func drawOf(sample wire.Sample, record *wire.Record) *quorum.Challenges {
	drawn := &quorum.Challenges{Draw: &wire.Draw{Epoch: sample.Epoch}}
	for i := range sample.Index {
		drawn.Samples = append(drawn.Samples, wire.Sample{Epoch: sample.Epoch, Index: i, Position: sample.Position + 1})
		drawn.Proofs = append(drawn.Proofs, wire.Proof{})
	}
	drawn.Samples, drawn.Proofs = append(drawn.Samples, sample), append(drawn.Proofs, wire.Proof{Record: *record})
	return drawn
}

// judgeOne returns a checker's vote on a draw's only interesting sample.
func judgeOne(a *wire.Accord, secret wire.Key, sample wire.Sample, record *wire.Record, blob []byte, replay replayFunc) (evidence.Reason, error) {
	rs, err := judge(a, secret, drawOf(sample, record), blob, replay)
	if err != nil {
		return evidence.Undecided, err
	}
	return rs.on(sample).reason, nil
}

func (b bench) blob(sample wire.Sample, o *link.Opening) []byte {
	blob, err := alone(sample, o).Encrypt(b.Accord, sample.Epoch)
	if err != nil {
		b.t.Fatal(err)
	}
	return blob
}

func (b bench) judge(sample wire.Sample, record *wire.Record, blob []byte) (evidence.Reason, error) {
	return judgeOne(b.Accord, b.Secrets["checker-0"].Opening, sample, record, blob, b.replay)
}

// replay does what a replayer does with a job.
func (b bench) replay(j *inference.Job, _ bool) (result, error) {
	engine := model.Replayer(b.Accord.Profile(j.Profile))
	if engine == nil {
		return result{}, errLacking
	}
	return replay(b.t.Context(), b.Accord, engine, j)
}

func (b bench) want(want evidence.Reason, sample wire.Sample, record *wire.Record, blob []byte) {
	b.t.Helper()
	if got, err := b.judge(sample, record, blob); got != want || err != nil {
		b.t.Errorf("the vote is %q, with the error %v; want %q", got, err, want)
	}
}

// Each of these lies changes an exchange before the tap commits to it.
var lies = map[string]struct {
	want evidence.Reason
	edit func(*link.Opening)
}{
	"none":                       {evidence.Replayed, func(*link.Opening) {}},
	"cut by a lost connection":   {evidence.Replayed, func(o *link.Opening) { o.Answer.Finish, o.Answer.Usage = wire.Open, wire.Usage{} }},
	"other weights":              {evidence.TextDiffers, func(o *link.Opening) { *o = *served(model.Reseeded(model.Named("nano"), 1)) }},
	"one letter":                 {evidence.TextDiffers, func(o *link.Opening) { o.Answer.Text[len(o.Answer.Text)-1] ^= 1 }},
	"another state":              {evidence.MetadataDiffers, func(o *link.Opening) { o.Answer.Metadata[len(o.Answer.Metadata)-1]++ }},
	"other token counts":         {evidence.TextDiffers, func(o *link.Opening) { o.Answer.Usage.Prompt++ }},
	"another finish reason":      {evidence.TextDiffers, func(o *link.Opening) { o.Answer.Finish = wire.Stop }},
	"an undeclared digest":       {evidence.UndeclaredModel, func(o *link.Opening) { o.Answer.Profile[0]++ }},
	"an undeclared name":         {evidence.UndeclaredModel, func(o *link.Opening) { o.Exchange.Model = "secret" }},
	"another model's digest":     {evidence.UndeclaredModel, func(o *link.Opening) { o.Exchange.Model = "huge" }},
	"more tokens than asked for": {evidence.TextDiffers, func(o *link.Opening) { o.Exchange.MaxTokens-- }},
	"no such batch":              {evidence.ImpossibleMetadata, func(o *link.Opening) { o.Answer.Metadata[100] = 0xff }},
}

func TestEachLieGetsItsReason(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			b, o := newBench(t), served(model.Named("nano"))
			lie.edit(o)
			b.want(lie.want, byRequest, b.committed(o), b.blob(byRequest, o))
		})
	}
}

// No honest gateway passes this schema on to llama.cpp, so whatever it says in answer is its own invention.
func TestAnAnswerToARequestThatTheAdapterRejectsIsAMismatch(t *testing.T) {
	outside := nodetest.Model("outside")
	outside.Engine, outside.Context = engine.LlamaCpp, 100
	b := bench{nodetest.New(t, nil, func(terms *wire.Terms) { terms.Models = []wire.Model{outside} }), t}
	rejecting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusBadRequest)
		}
		io.WriteString(w, `{"data":[{"max_model_len":100}]}`)
	}))
	defer rejecting.Close()
	server, _ := engine.NewServer(rejecting.URL, engine.Options{})
	onServer := func(j *inference.Job, _ bool) (result, error) {
		return replay(t.Context(), b.Accord, server.Replayer(&outside), j)
	}

	for schema, want := range map[string]evidence.Reason{
		`{"minLength":2,"maxLength":1}`: evidence.ImpossibleMetadata,
		`{"type":"nothing"}`:            evidence.Undecided, // this bare status could be a proxy's
	} {
		o := served(model.Named("nano"))
		o.Exchange.Model, o.Answer.Profile = outside.Name, outside.Digest()
		o.Exchange.Prompt = []byte(`{"response_format":{"json_schema":{"schema":` + schema + `}},` + string(o.Exchange.Prompt[1:]))
		got, err := judgeOne(b.Accord, b.Secrets["checker-0"].Opening, byRequest, b.committed(o), b.blob(byRequest, o), onServer)
		if got != want || (err != nil) != (want == evidence.Undecided) {
			t.Errorf("%s: the vote is %q, with the error %v", schema, got, err)
		}
	}
}

// An amendment cannot excuse earlier cheating, even if the checkers come to the answer only afterwards.
func TestAModelDeclaredAfterItWasUsedIsStillAMismatch(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	later := nano
	later.Flags = "--other"
	m := &wire.Amendment{Number: 1, From: 5, Terms: *b.Accord.Latest()}
	m.Terms.Models = []wire.Model{later}
	m.Agree(b.Accord, b.Secrets[accord.OperatorName].SigningKey())
	b.Sign(m, "office-0")
	amended, err := b.Accord.Amend(m)
	if err != nil {
		t.Fatal(err)
	}
	b.Accord, o.Answer.Profile = amended, later.Digest()
	for epoch, want := range map[uint64]evidence.Reason{4: evidence.UndeclaredModel, 5: evidence.Replayed} {
		sample := wire.Sample{Epoch: epoch, By: wire.ByRequest}
		b.want(want, sample, b.committed(o), b.blob(sample, o))
		sample.Epoch, sample.FollowsUp = 6, epoch
		b.want(want, sample, b.committed(o), b.blob(sample, o))
	}
}

func TestASampledByteIsJudgedByItsOwnPiece(t *testing.T) {
	b, honest, forged := newBench(t), served(model.Named("nano")), served(model.Reseeded(model.Named("nano"), 1))
	leaves := []wire.Leaf{{Digest: b.committed(honest).Digest, Size: 10}, {Digest: b.committed(forged).Digest, Size: 10}}
	honest.Leaves, forged.Leaves = leaves, leaves
	frame := &wire.Record{Kind: wire.FrameRecord, Number: 2, Size: 20, Digest: wire.FrameTree(wire.Nonce{}, leaves).Root(), Totals: wire.Totals{Bytes: 20}}
	first, second := wire.Sample{Epoch: 1, By: wire.ByByte, Position: 9}, wire.Sample{Epoch: 1, By: wire.ByByte, Position: 10}
	b.want(evidence.Replayed, first, frame, b.blob(first, honest))
	b.want(evidence.TextDiffers, second, frame, b.blob(second, forged))
	b.want(evidence.BadOpening, second, frame, b.blob(second, honest))
}

func TestWhatDoesNotOpenTheCommitmentIsAMissedReveal(t *testing.T) {
	b, honest := newBench(t), served(model.Named("nano"))
	record, blob := b.committed(honest), b.blob(byRequest, honest)
	b.want(evidence.BadOpening, byRequest, b.committed(served(model.Reseeded(model.Named("nano"), 1))), blob)
	b.want(evidence.BadOpening, wire.Sample{Epoch: 1, Index: 1}, record, blob)
	b.want(evidence.BadOpening, byRequest, record, blob[:len(blob)-1])
	b.want(evidence.BadOpening, byRequest, record, nil)
}

// An opening that cannot be parsed must not be quoted, since its vote goes to the office.
func TestAParseErrorCannotCarryThePrompt(t *testing.T) {
	b, honest := newBench(t), served(model.Named("nano"))
	encrypt := func(plain []byte) []byte {
		key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(b.Accord.Latest().OpeningKey[:])
		if err != nil {
			t.Fatal(err)
		}
		info := binary.BigEndian.AppendUint64(b.Accord.Domain("opening"), 1)
		blob, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, plain)
		if err != nil {
			t.Fatal(err)
		}
		return blob
	}
	plain := canon.Encode(alone(byRequest, honest).Posted(b.Accord).CodePosted)
	b.want(evidence.Replayed, byRequest, b.committed(honest), encrypt(plain))
	for end := range plain {
		b.want(evidence.BadOpening, byRequest, b.committed(honest), encrypt(append(plain[:end:end], marker...)))
	}
	raw := wire.Marshal(&evidence.Vote{Reason: evidence.LastReason + 1})
	if wire.Unmarshal(raw, new(evidence.Vote)) == nil {
		t.Error("a vote can hold a reason that is not on the list")
	}
}

// If the checker took this for its own fault, it would retry for ever and never vote.
func TestMetadataMeantToExhaustAReplayerIsAMismatch(t *testing.T) {
	for name, size := range map[string]struct {
		tokens, fill int
		want         evidence.Reason
	}{"a million tokens": {1 << 20, 0, evidence.TextDiffers}, "no such batch": {200, 0xff, evidence.ImpossibleMetadata}} {
		t.Run(name, func(t *testing.T) {
			b, o := newBench(t), served(model.Named("nano"))
			o.Exchange.MaxTokens = 1<<32 - 1
			o.Answer.Text, o.Answer.Metadata = bytes.Repeat([]byte("a"), size.tokens), bytes.Repeat([]byte{byte(size.fill)}, size.tokens)
			b.want(size.want, byRequest, b.committed(o), b.blob(byRequest, o))
		})
	}
}

func TestACheckersOwnFaultIsNeverAVote(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	wantFault := func(fault string, reason evidence.Reason, err error) {
		if reason != evidence.Undecided || err == nil || strings.Contains(err.Error(), marker) {
			t.Errorf("with %s, the vote is %q and the error %v", fault, reason, err)
		}
	}
	reason, err := judgeOne(b.Accord, accord.NewSecret(), byRequest, b.committed(o), b.blob(byRequest, o), nil)
	wantFault("the wrong opening key", reason, err)

	lost := func(*inference.Job, bool) (result, error) { return result{}, errors.New("lost") }
	reason, err = judgeOne(b.Accord, b.Secrets["checker-0"].Opening, byRequest, b.committed(o), b.blob(byRequest, o), lost)
	wantFault("a lost replayer", reason, err)

	o.Exchange.Model, o.Answer.Profile = "huge", huge.Digest()
	reason, err = b.judge(byRequest, b.committed(o), b.blob(byRequest, o))
	wantFault("declared weights that the replayer lacks", reason, err)
}

func TestADifferenceIsBelievedOnlyIfAConfirmedReplayRepeatsIt(t *testing.T) {
	nano := model.Named("nano")
	wrong, otherWrong := model.Reseeded(nano, 1), model.Reseeded(nano, 2)
	for name, c := range map[string]struct {
		served, first, second *model.Model // a nil second engine fails the known answers
		want                  evidence.Reason
	}{
		"the operator cheats":         {wrong, nano, nano, evidence.TextDiffers},
		"the engine slips once":       {nano, wrong, nano, evidence.Replayed},
		"the engine has been swapped": {nano, wrong, nil, evidence.Undecided},
		"the engine is never steady":  {nano, wrong, otherWrong, evidence.Undecided},
	} {
		b, o := newBench(t), served(c.served)
		reason, _ := judgeOne(b.Accord, b.Secrets["checker-0"].Opening, byRequest, b.committed(o), b.blob(byRequest, o), func(j *inference.Job, confirm bool) (result, error) {
			if !confirm {
				return replay(t.Context(), b.Accord, c.first, j)
			} else if c.second == nil {
				return result{}, errFailed
			}
			return replay(t.Context(), b.Accord, c.second, j)
		})
		if reason != c.want {
			t.Errorf("%s: the vote is %q, want %q", name, reason, c.want)
		}
	}
}

func TestAJobHoldsNoneOfTheTextThatWasClaimed(t *testing.T) {
	one, other := served(model.Named("nano")), served(model.Named("nano"))
	other.Answer.Text, other.Answer.Usage = bytes.Repeat([]byte("a"), len(one.Answer.Text)), wire.Usage{}
	if !bytes.Equal(canon.Encode(inference.NewJob(alone(byRequest, one)).Code), canon.Encode(inference.NewJob(alone(byRequest, other)).Code)) {
		t.Error("a replayer can tell what the operator claimed")
	}
}

// FuzzJudge lets the operator commit to any opening at all. It must always get a vote.
func FuzzJudge(f *testing.F) {
	cluster := newBench(f).Cluster
	for _, lie := range lies {
		o := served(model.Named("nano"))
		lie.edit(o)
		f.Add(canon.Encode(alone(byRequest, o).Code))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b, o := bench{cluster, t}, new(link.JointOpening)
		if canon.Decode(data, o.Code) != nil || o.Answer.Profile == huge.Digest() {
			return
		}
		blob, err := o.Encrypt(b.Accord, byRequest.Epoch)
		if err != nil {
			t.Fatal(err)
		}
		if reason, err := b.judge(byRequest, b.committed(&link.Opening{Exchange: o.Exchange, Answer: o.Answer}), blob); reason == evidence.Undecided || err != nil {
			t.Fatalf("the vote is %q, with the error %v", reason, err)
		}
	})
}

func FuzzJob(f *testing.F) {
	a := newBench(f).Accord
	f.Add(canon.Encode(inference.NewJob(alone(byRequest, served(model.Named("nano")))).Code))
	f.Fuzz(func(t *testing.T, data []byte) {
		var j inference.Job
		if canon.Decode(data, j.Code) != nil {
			return
		}
		if !bytes.Equal(canon.Encode(j.Code), data) {
			t.Fatal("a job has two encodings")
		}
		replay(t.Context(), a, model.Named("nano"), &j)
	})
}

// A checker whose trace differed from the others' would be called lazy, so there is one only where they must agree.
func TestOnlyAWholeMatchHasATrace(t *testing.T) {
	b := newBench(t)
	traceOf := func(o *link.Opening, want evidence.Reason) *evidence.Trace {
		rs, err := judge(b.Accord, b.Secrets["checker-0"].Opening, drawOf(byRequest, b.committed(o)), b.blob(byRequest, o), b.replay)
		if got := rs.on(byRequest).reason; err != nil || got != want {
			t.Fatalf("the vote is %q, with the error %v", got, err)
		}
		return rs.on(byRequest).trace
	}
	for name, lie := range lies {
		o := served(model.Named("nano"))
		lie.edit(o)
		trace := traceOf(o, lie.want)
		if (trace != nil) != (lie.want == evidence.Replayed) || trace != nil && (trace.State == wire.Hash{} || trace.Salt != o.Exchange.MetaSalt) {
			t.Errorf("%s: the trace is %v", name, trace)
		}
	}
	o := served(model.Named("nano"))
	o.Answer = link.Piece{Profile: nano.Digest()}
	for _, p := range model.Generate(model.Named("nano"), &o.Exchange, 4, nil)[:2*minTracedMetadata] {
		o.Answer.Extend(&p)
		o.Answer.Profile = nano.Digest()
		for _, o.Exchange.Legacy = range []bool{false, true} {
			n := len(o.Answer.Metadata)
			if (traceOf(o, evidence.Replayed) != nil) != (!o.Exchange.Legacy || n >= minTracedMetadata) {
				t.Errorf("an answer that was cut after %d bytes of metadata is traced wrongly; legacy: %t", n, o.Exchange.Legacy)
			}
		}
	}
}

// A sample by byte opens only the first pieces of a large answer, and the metadata is in the last.
// A legacy one had no tags before the upgrade, unless its profile hid bits, and must get none now.
func TestAPrefixOfEmbeddingsHasATrace(t *testing.T) {
	hiding := nano
	hiding.Accepts = append(slices.Clip(nano.Accepts), inference.HiddenBits)
	for _, c := range []struct {
		m              *wire.Model
		legacy, traced bool
	}{{&nano, false, true}, {&hiding, false, true}, {&hiding, true, true}, {&nano, true, false}} {
		m, traced := c.m, c.traced
		b := bench{nodetest.New(t, nil, func(terms *wire.Terms) { terms.Models = []wire.Model{*m} }), t}
		o := served(model.Named("nano"))
		o.Exchange.Legacy = c.legacy
		o.Exchange.Prompt, o.Exchange.Stream = (&link.Task{Kind: link.Embed}).Prompt([]byte(`{"inputs":["river","stone"]}`)), false
		text := model.Answer(model.Named("nano"), &o.Exchange, 4).Text
		o.Answer = link.Piece{Profile: m.Digest(), Text: text[:len(text)/2]}
		run := func(j *inference.Job, _ bool) (result, error) {
			return replay(t.Context(), b.Accord, model.Named("nano"), j)
		}
		rs, err := judge(b.Accord, b.Secrets["checker-0"].Opening, drawOf(byRequest, b.committed(o)), b.blob(byRequest, o), run)
		if got := rs.on(byRequest); err != nil || got.reason != evidence.Replayed || (got.trace != nil) != traced {
			t.Errorf("the vote is %q, with the trace %v and the error %v", got.reason, got.trace, err)
		}
	}
}

func TestAnOpeningShowsACheckerNoneOfTheAnswersText(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	got, err := inference.DecryptOpening(b.Accord, b.Secrets["checker-0"].Opening, 1, b.blob(byRequest, o))
	if err != nil || bytes.Contains(canon.Encode(got.CodePosted), o.Answer.Text[:16]) {
		t.Errorf("the text is in the opening, or: %v", err)
	}
}

// Whoever has stolen a tap's key can post anything for a true commitment. It must never be taken for a mismatch.
func TestNoChangeToAPostedOpeningGivesAMismatch(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	o.Exchange.MaxTokens = 5
	o.Answer = *model.Answer(model.Named("nano"), &o.Exchange, 4)
	o.Answer.Profile = nano.Digest()
	drawn, honest := drawOf(byRequest, b.committed(o)), canon.Encode(alone(byRequest, o).Posted(b.Accord).CodePosted)
	matches := 0
	for bit := range 8 * len(honest) {
		changed, j := slices.Clone(honest), new(link.JointOpening)
		changed[bit/8] ^= 1 << (bit % 8)
		if canon.Decode(changed, j.CodePosted) != nil {
			continue
		}
		if _, sound := j.Verify(b.Accord, drawn.Samples, drawn.Proofs); sound {
			matches++
			j.Exchange.Number, j.Answer.Exchange = o.Exchange.Number, o.Answer.Exchange
			if !bytes.Equal(canon.Encode(j.CodePosted), honest) {
				t.Errorf("no digest binds bit %d of byte %d", bit%8, bit/8)
			}
		}
	}
	if matches != 128 {
		t.Errorf("%d changes were sound, and not just those to the exchange's two numbers", matches)
	}
}

// Checkers that voted before the upgrade are compared with those that vote after it.
func TestALegacyOpeningGetsTheVoteAndTheTraceThatItHad(t *testing.T) {
	b := newBench(t)
	for name, lie := range lies {
		o := served(model.Named("nano"))
		lie.edit(o)
		o.Exchange.Legacy = true
		rs, err := judge(b.Accord, b.Secrets["checker-0"].Opening, drawOf(byRequest, b.committed(o)), b.blob(byRequest, o), b.replay)
		got := rs.on(byRequest)
		if err != nil || got.reason != lie.want {
			t.Errorf("%s: the vote is %q, with the error %v", name, got.reason, err)
		} else if name == "none" && got.trace.State.String() != legacyTrace {
			t.Errorf("the trace is %v", got.trace.State)
		}
	}
}

// legacyTrace is what the release of data format 5 gave for served.
const legacyTrace = "98d5015be57663fc2d3c0599705ea390450c39f2ec11636a5792df2f8d0f7a7b"
