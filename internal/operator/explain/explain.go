// Package explain leads the operator from a challenge to the exchange that it drew, and to where a replay of that exchange
// differs. It is the source of what "tapseal explain" prints. It asks only the vaults, the taps and the operator's own
// engines, and sends nothing out of the operator's site.
package explain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// verdictWait is how long to wait for a verdict. Taps pass one on only a second or two after its epoch's last reveal.
	verdictWait = 15 * time.Second
	// excerptSize is about how many bytes of each text are shown from where they differ.
	excerptSize = 40
)

// An Explanation is what became of one challenge. What cannot be known is empty, and Note then says why.
type Explanation struct {
	ID      string `json:"id"` // as a client of the chat API saw it
	Model   string `json:"model"`
	Gateway string `json:"gateway"`
	Engine  string `json:"engine"` // the server's URL or, if it was built in, the profile's engine
	Verdict string `json:"verdict"`
	Reason  string `json:"reason"`

	// OtherEngines are the servers that resumed the answer, or gave its other choices.
	OtherEngines []string `json:"other_engines,omitempty"`

	// FirstDifference is the offset in the answer's text at which the replay differs. If only the engine's state does, it is
	// where the token with the first such state begins.
	FirstDifference *int   `json:"first_difference"`
	Note            string `json:"note,omitempty"`

	Committed, Replayed string `json:"-"` // a little of each text from there on
}

// Engines returns the engine on which to replay a model. url is that of a server which answered and may be used, or "".
type Engines func(m *wire.Model, url string) (inference.Replayer, error)

// Challenge explains a challenge. self must have a vault's key.
func Challenge(ctx context.Context, self *node.Self, epoch uint64, index uint32, engines Engines) (*Explanation, error) {
	k, silent := findCase(ctx, self, epoch, index)
	verdict := evidence.Undecided
	if k != nil {
		verdict = k.Verdict(index)
	}
	_, err := ledger.New(self).Status(ctx) // It fetches the amendments, one of which may declare the profile.
	if verdict == evidence.Undecided {
		if err == nil {
			verdict, err = awaitVerdict(ctx, self, epoch, index)
		}
		if err != nil && k == nil {
			return nil, err
		}
	}
	if k == nil && verdict.Outcome() != evidence.Match { // It may have been revealed meanwhile.
		k, silent = findCase(ctx, self, epoch, index)
	}
	e := &Explanation{Verdict: verdict.Outcome().String(), Reason: verdict.String()}
	switch {
	case k != nil && k.Erased:
		e.Note = `Its text was erased, with "tapseal erase".`
	case k != nil:
		e.describe(ctx, self.Accord(), k, engines)
	case verdict.Outcome() == evidence.Match:
		e.Note = "It matched, so the vaults have dropped the exchange."
	case len(silent) > 0:
		e.Note = fmt.Sprintf("Only a few vaults keep the exchange. Start %s, and ask again.", strings.Join(silent, " and "))
	default:
		e.Note = "No vault has the exchange. They erase it after the accord's keep_failed. " +
			`Their logs say "cannot open a sample" if they could not read it, ` +
			`and "cannot keep a sample" if they could not store it.`
	}
	return e, nil
}

// findCase asks every vault for a challenge's case. It also returns those that gave no usable answer.
func findCase(ctx context.Context, self *node.Self, epoch uint64, index uint32) (found *drawn.Case, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, quorum.StuckAfter)
	defer cancel()
	var mu sync.Mutex
	parallel.Each(self.Accord().Directory().StayingNames(wire.Vault), func(_ int, vault string) {
		var k *drawn.Case
		request := &vaultpb.DrawnRequest{Epoch: epoch, Index: index}
		reply, err := vaultpb.NewVaultClient(self.RPC.Dial(vault)).Drawn(ctx, request)
		if len(reply.GetFile()) > 0 {
			k, _, err = drawn.Decrypt(self.Secrets, reply.File)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			silent = append(silent, vault)
		} else if k != nil {
			found = k
		}
	})
	slices.Sort(silent)
	return found, silent
}

// awaitVerdict asks the taps for a verdict until they have one, or verdictWait has passed.
func awaitVerdict(ctx context.Context, self *node.Self, epoch uint64, index uint32) (evidence.Reason, error) {
	client := ledger.New(self)
	for end := time.Now().Add(verdictWait); ; client.AskAnother() {
		status, err := client.Status(ctx)
		judgments, otherErr := client.Judgments(ctx, epoch)
		known, judged := judgments.Verdicts[epoch]
		switch last := time.Now().After(end); {
		case err != nil || otherErr != nil:
			return evidence.Undecided, errors.Join(err, otherErr)
		case epoch == 0 || epoch > status.Drawn+1 || epoch > status.Drawn && last:
			return evidence.Undecided, fmt.Errorf("epoch %d has no challenges: the last to be drawn is %d", epoch, status.Drawn)
		case judged && int(index) >= len(known):
			return evidence.Undecided, fmt.Errorf("epoch %d has %d challenges, numbered from 0", epoch, len(known))
		case judged && known[index] != evidence.Undecided:
			return known[index], nil
		case last && !judged && epoch <= status.Settled:
			return evidence.Undecided, fmt.Errorf("no vault keeps that exchange, as none does after a match, and the taps no longer know epoch %d's verdicts: ask the office", epoch)
		case last || !sleep.For(ctx, 250*time.Millisecond):
			return evidence.Undecided, ctx.Err()
		}
	}
}

// describe fills in all that follows from the exchange.
func (e *Explanation) describe(ctx context.Context, a *wire.Accord, k *drawn.Case, engines Engines) {
	var servers string
	e.Gateway, servers, _ = strings.Cut(k.Answer.Server, " ")
	if k.Exchange.Idle() {
		e.Note = "It is idle work, and not an answer. Check that gateway's idle workers."
		return
	}
	id := openai.IDOf(k.Exchange.TextSalt)
	var urls []string
	for url := range strings.SplitSeq(servers, " ") {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	e.ID, e.Model, e.Engine, e.OtherEngines = "chatcmpl-"+string(id[:]), k.Exchange.Model, urls[0], urls[1:]
	m := a.Profile(k.Answer.Profile)
	if m == nil {
		e.Note = "It names a profile that this copy of the accord does not declare."
		return
	}
	if e.Engine == "" {
		e.Engine = m.Engine
	}
	if e.Verdict == evidence.Match.String() {
		e.Note = "It matched."
		return
	}
	mayBeFatal := e.Reason == evidence.NotReplayable.String() || e.Verdict == evidence.Undecided.Outcome().String()
	if mayBeFatal {
		urls = []string{""}
	}
	var sound inference.Replayer
	var unsound []string
	var err error
	for _, url := range urls { // Any of them may be the one at fault, so all are checked.
		var replayer inference.Replayer
		if replayer, err = engines(m, url); err == nil {
			err = inference.CheckKnownAnswers(ctx, replayer, m)
		}
		if err != nil {
			unsound = append(unsound, url)
		} else if sound == nil {
			sound = replayer
		}
	}
	if sound != nil {
		err = e.compare(ctx, sound, k)
	}
	if err == nil && len(unsound) > 0 {
		e.Note += " No right known answers came from " + strings.Join(unsound, " or ") + "."
	}
	if err != nil {
		e.Note = fmt.Sprintf("It was not replayed: %v. Give --engine the URL of a server that has the declared profile.", err)
		if mayBeFatal {
			e.Note += " Choose one with no clients, since this request may have crashed the checkers' engines."
		}
	}
}

// replay returns an engine's answer to x, at least as far as the committed one goes, and where each of its pieces ends.
func replay(ctx context.Context, r inference.Replayer, x link.Exchange, committed *link.Piece) (honest link.Piece, ends []link.Extent, err error) {
	_, err = r.Replay(ctx, &x, committed.Metadata, func(p *link.Piece) bool {
		honest.Extend(p)
		ends = append(ends, honest.Extent())
		return len(honest.Text) <= len(committed.Text)+excerptSize
	})
	return honest, ends, err
}

// compare replays the exchange, and records the first difference.
func (e *Explanation) compare(ctx context.Context, r inference.Replayer, k *drawn.Case) error {
	committed := &k.Answer
	honest, ends, err := replay(ctx, r, k.Exchange, committed)
	at, metadataAt := commonPrefix(committed.Text, honest.Text), commonPrefix(committed.Metadata, honest.Metadata)
	switch {
	case errors.Is(err, inference.ErrImpossible):
		e.Note = "The engine says that it could not have given this answer."
	case err != nil:
		return err
	case at < len(committed.Text) || committed.Finish.Complete() && at < len(honest.Text):
		e.Note = "The texts differ."
	case metadataAt < len(committed.Metadata):
		e.Note = "The texts are the same, but the engine's state differs, as it does with slightly other weights, flags or hardware."
		if streamed := k.Exchange; !streamed.Stream { // Only a stream comes token by token.
			streamed.Stream = true
			if again, finer, err := replay(ctx, r, streamed, committed); err == nil && bytes.Equal(again.Metadata, honest.Metadata) {
				ends = finer
			}
		}
		at = 0
		for _, end := range ends {
			if int(end.Metadata) <= metadataAt {
				at = min(int(end.Text), len(committed.Text))
			}
		}
	case committed.Finish.Complete() && (committed.Finish != honest.Finish || committed.Usage != honest.Usage):
		e.Note = fmt.Sprintf("The texts are the same, but it ended as %v with %+v tokens, and the replay as %v with %+v.",
			committed.Finish, committed.Usage, honest.Finish, honest.Usage)
	default:
		e.Note = "The replay gives just what was committed."
		if e.Verdict == evidence.Mismatch.String() {
			e.Note += ` So this engine and the checkers' disagree: compare them with "tapseal engine check".`
		}
		return nil
	}
	e.FirstDifference = &at
	e.Committed, e.Replayed = excerpt(committed.Text, at), excerpt(honest.Text, at)
	return nil
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func excerpt(text []byte, from int) string {
	return strings.ToValidUTF8(string(text[min(from, len(text)):min(from+excerptSize, len(text))]), "")
}
