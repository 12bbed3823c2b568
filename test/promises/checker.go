//go:build linux

package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// A Checker is the soak's clients and history, for a caller that runs an honest cluster and injects the faults itself.
// It is safe for concurrent use.
type Checker struct {
	r     *run
	agent conversation
}

// NewChecker returns a checker for the cluster with the given accord.toml. It keeps two files in dir, and writes a line
// to out for each of the first violations.
func NewChecker(accord []byte, replicas int, dir string, out io.Writer) (_ *Checker, err error) {
	r := &run{secrets: newSecrets(), absences: &absences{replicas: replicas}}
	if r.accord, err = verify.ParseAccord(accord); err != nil {
		return nil, err
	}
	if r.recorder, err = newRecorder(dir, out, func(string) {}); err != nil {
		return nil, err
	}
	r.history = newHistory(r.recorder, r.accord.ID)
	return &Checker{r: r}, nil
}

// Close closes the checker's files.
func (c *Checker) Close() error { return c.r.close() }

// Count returns one of the totals that a soak prints, such as "challenges" or "violations".
func (c *Checker) Count(what string) int { return c.r.total(what) }

// Amendments returns how many amendments the checker has been given.
func (c *Checker) Amendments() int { return c.r.accord.Amendments() }

// Amend takes a later accord.toml.
func (c *Checker) Amend(accord []byte) error { return c.r.accord.Amend(accord) }

// ReplicaAway says that a replica can certainly store nothing, until the result is called.
func (c *Checker) ReplicaAway(name string) (back func()) { return c.r.absences.begin(name, "", false) }

// CheatingLink is the link whose gateways serve another model, in a run with a cheat.
const CheatingLink = cheatingLink

// ExpectCheat says whether the operator cheats on [CheatingLink]. Call it before anything else.
func (c *Checker) ExpectCheat(cheat bool) { c.r.Cheat, c.r.history.cheat = cheat, cheat }

// Request draws a request for a model, and returns a function that sends it to a link, checks what comes back, and
// reports whether that was a whole answer. Any tap may answer. Only nano is taken to be always declared.
func (c *Checker) Request(rng *rand.Rand, model string) func(ctx context.Context, client *http.Client, link string) (whole bool) {
	x := newExchange(rng, rng)
	x.link, x.mayBeUndeclared = anyLink, model != "nano"
	x.body = bytes.Replace(x.body, []byte(`"model":"nano"`), fmt.Appendf(nil, `"model":%q`, model), 1)
	return func(ctx context.Context, client *http.Client, link string) bool {
		return c.r.sendTo(ctx, client, link, x)
	}
}

// AgentsCall is like Request, for the next call of a conversation. Only one goroutine may use it.
func (c *Checker) AgentsCall(rng *rand.Rand) func(ctx context.Context, client *http.Client, link string) (whole bool) {
	x := c.agent.next(rng)
	x.link = anyLink
	return func(ctx context.Context, client *http.Client, link string) bool {
		return c.r.sendTo(ctx, client, link, x)
	}
}

// SteadyCall is like Request, for a repeatable stream of the model steady.
func (c *Checker) SteadyCall(rng *rand.Rand) func(ctx context.Context, client *http.Client, link string) (whole bool) {
	x := steadyCall(rng, anyLink)
	return func(ctx context.Context, client *http.Client, link string) bool {
		return c.r.sendTo(ctx, client, link, x)
	}
}

// OtherCall is like Request, for the APIs that it leaves out.
func (c *Checker) OtherCall(
	rng *rand.Rand, mayBeSteady bool,
) func(ctx context.Context, client *http.Client, link string) (whole bool) {
	x := otherCall(rng, anyLink)
	for x.resumable && !mayBeSteady {
		x = otherCall(rng, anyLink)
	}
	x.mayBeUndeclared = x.resumable
	return func(ctx context.Context, client *http.Client, link string) bool {
		return c.r.sendTo(ctx, client, link, x)
	}
}

// NewConversation gives the agent new text, which is enough for a recipe.
func (c *Checker) NewConversation(rng *rand.Rand) { c.agent = longConversation(rng) }

// RepeatCall sends the agent's messages so far, for an answer of so many tokens.
func (c *Checker) RepeatCall(ctx context.Context, client *http.Client, link string, tokens int) (whole bool) {
	return c.r.sendTo(ctx, client, link, c.agent.call(anyLink, tokens))
}

// SomeReceipt returns a receipt that a client got, new or old, or "" if there is none yet.
func (c *Checker) SomeReceipt() string { return c.r.answers.someReceipt() }

// SawEpoch takes a report, of any age, in the form of a line of "tapseal epochs --json".
func (c *Checker) SawEpoch(who string, row map[string]any) {
	c.r.history.sawSummary(who, convert[epochRow](row))
}

// SawChallenges takes a published epoch's challenges, in the form of "tapseal challenges --json".
func (c *Checker) SawChallenges(asked time.Time, epoch uint64, rows []map[string]any) {
	c.r.history.sawChallenges(asked, epoch, convert[[]challengeRow](rows))
}

// SawFindings takes all findings, in the form of "tapseal findings --json".
func (c *Checker) SawFindings(asked time.Time, rows []map[string]any) {
	c.r.history.sawFindings(asked, convert[[]findingRow](rows))
}

func convert[T any](from any) (to T) {
	text, err := json.Marshal(from)
	must(err)
	must(json.Unmarshal(text, &to))
	return to
}

// SawEvidence checks a finding's signed evidence.
func (c *Checker) SawEvidence(name string, data []byte) {
	c.r.checkText(name, data)
	if err := c.r.accord.Finding(data); err != nil {
		c.r.violate("findings", "%s: %v", name, err)
	}
}

// Audited returns the last epoch whose bundle has been checked.
func (c *Checker) Audited() uint64 { return c.r.history.audited() }

// SawBundle checks the bundle of a closed epoch, which is the one after Audited, or an earlier one.
func (c *Checker) SawBundle(asked time.Time, epoch uint64, data []byte) {
	c.r.checkBundle(asked, epoch, fmt.Sprint("the bundle of epoch ", epoch), data)
}

// SawBytes checks that something which the inspectors can read holds none of the clients' text.
func (c *Checker) SawBytes(where string, data []byte) { c.r.checkText(where, data) }

// Unplaced returns an error while some receipt's record is in no audited epoch.
func (c *Checker) Unplaced() error { return c.r.history.unplaced() }

// Unexplained returns an error unless every lane that was closed has its finding. A retired tap's last lane needs none.
func (c *Checker) Unexplained(retired ...string) error { return c.r.history.unexplainedBut(retired) }
