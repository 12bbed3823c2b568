package bubble

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// A tool names an identity that [Cluster.As] has made. Each amendment brings a new one, as each command has, so that none
// is still dialling a node's old address.
type tool struct {
	key     wire.Key
	version wire.Hash
}

// As returns an identity with a node's present key, so that the test can call other nodes as that node. It is on a
// machine that no cut affects.
func (c *Cluster) As(name string) *node.Self {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, secrets := c.latest(), c.secrets(name)
	id := tool{secrets.Public(), a.Version()}
	self := c.tools[id]
	if self == nil {
		var err error
		self, err = node.NewOn(c.desk, a, name, secrets, "", slog.New(slog.DiscardHandler))
		if err != nil {
			panic(err) // this may not be the test's goroutine
		}
		c.tools[id] = self
	}
	return self
}

// office returns the name of the accord's first office.
func (c *Cluster) office() string { return c.Names("office")[0] }

// Ledger returns the office's client of the replicas.
func (c *Cluster) Ledger() *ledger.Client { return ledger.New(c.As(c.office())) }

// Reader returns a new reader of verified evidence, as the command line has.
func (c *Cluster) Reader() *recount.Reader {
	return recount.NewReader(c.As(c.office()), filepath.Join(c.desk.Dir, "verified"))
}

// ask retries a question until it is answered. The ledger may not answer during a fault.
func ask[T any](c *Cluster, what string, question func(context.Context) (T, error)) (answer T) {
	c.t.Helper()
	var err error
	Within(Timeout, func() bool {
		answer, err = question(c.t.Context())
		return err == nil
	})
	if err != nil {
		c.t.Fatalf("gave up waiting for %s: %v", what, err)
	}
	return answer
}

// Progress returns how far each stage of the audit has come, by one replica's word. It is much cheaper than Epochs.
func (c *Cluster) Progress() quorum.Status {
	c.t.Helper()
	return ask(c, "the ledger's status", func(ctx context.Context) (quorum.Status, error) { return c.Ledger().Status(ctx) })
}

// WaitSealed waits until an epoch is sealed.
func (c *Cluster) WaitSealed(epoch uint64) {
	c.t.Helper()
	Eventually(c.t, fmt.Sprint("the seal of epoch ", epoch), func() bool { return c.Progress().Sealed >= epoch })
}

// Epochs returns the published epochs, as "tapseal epochs" does.
func (c *Cluster) Epochs() []*evidence.Summary {
	c.t.Helper()
	return ask(c, "the epochs", func(ctx context.Context) ([]*evidence.Summary, error) { return c.Reader().Epochs(ctx, 1) })
}

// Bundle returns a drawn epoch's verified evidence, whose Challenges are what "tapseal challenges" lists.
func (c *Cluster) Bundle(epoch uint64) *evidence.Bundle {
	c.t.Helper()
	return ask(c, "a bundle", func(ctx context.Context) (*evidence.Bundle, error) { return c.Ledger().Bundle(ctx, epoch) })
}

// Reading returns everything that the console and the standing are made from.
func (c *Cluster) Reading() *recount.Reading {
	c.t.Helper()
	return ask(c, "a complete reading", func(ctx context.Context) (*recount.Reading, error) {
		reading, err := c.Reader().Next(ctx, new(recount.Reading))
		if err != nil {
			return nil, err
		}
		return reading, reading.Trouble
	})
}

// Findings returns the findings. Mismatches and missed reveals are not among them: see Settle.
func (c *Cluster) Findings() []*evidence.Finding { c.t.Helper(); return c.Reading().Findings }

// Standing returns what "tapseal standing" prints.
func (c *Cluster) Standing() standing.Standing {
	c.t.Helper()
	return c.StandingBetween(time.Time{}, time.Time{})
}

// StandingBetween returns the standing for a period. A zero time leaves that end open.
func (c *Cluster) StandingBetween(from, to time.Time) standing.Standing {
	c.t.Helper()
	return ask(c, "the standing", func(ctx context.Context) (standing.Standing, error) {
		standing, _, err := c.Reader().Judge(ctx, from, to)
		return standing, err
	})
}

// Status returns the lines of "tapseal status", given both the office's key and a vault's.
func (c *Cluster) Status() []health.Line {
	return health.Survey(c.t.Context(), c.As(c.office()), c.As(c.Names("vault")[0]))
}

// WaitClosed waits until epochs 1 to n are closed, and returns them.
func (c *Cluster) WaitClosed(n uint64) (epochs []*evidence.Summary) {
	c.t.Helper()
	Eventually(c.t, fmt.Sprintf("the reveals of epochs 1 to %d", n), func() bool { return c.Progress().Settled >= n })
	Eventually(c.t, fmt.Sprintf("epochs 1 to %d to close", n), func() bool {
		epochs = c.Epochs()
		return uint64(len(epochs)) >= n && !slices.ContainsFunc(epochs[:n], func(e *evidence.Summary) bool { return !e.Closed() })
	})
	return epochs[:n]
}

// A Sum is the totals of epochs 1 to Epoch.
type Sum struct {
	Epoch, Exchanges, Bytes                   uint64
	Challenges, Match, Mismatch, RevealMissed int
}

// Settle waits until everything released so far has been sealed and judged, and returns the sums over all epochs.
func (c *Cluster) Settle() (sum Sum) {
	c.t.Helper()
	// The cut of the epoch after the last sealed one may already have been taken.
	for _, e := range c.WaitClosed(c.Progress().Sealed + 2) {
		v := e.Verdicts()
		sum.Epoch = e.Epoch
		sum.Exchanges += e.Totals.Exchanges
		sum.Bytes += e.Totals.Bytes
		sum.Challenges += int(v.Challenges)
		sum.Match += int(v.Match)
		sum.Mismatch += int(v.Mismatch)
		sum.RevealMissed += int(v.Missed + v.Unreplayed)
	}
	return sum
}

// WantClean settles, and fails the test unless there were challenges and all matched.
func (c *Cluster) WantClean() Sum {
	c.t.Helper()
	sum := c.Settle()
	if sum.Challenges == 0 || sum.Match != sum.Challenges {
		c.t.Errorf("an honest operator got %d matches, %d mismatches and %d missed reveals in %d challenges",
			sum.Match, sum.Mismatch, sum.RevealMissed, sum.Challenges)
	}
	return sum
}

// Receipts counts the answers by their receipts' status, as "tapseal receipt verify" gives it: "sealed", "committed",
// "expired", "missing" or "invalid".
func (c *Cluster) Receipts(answers ...Answer) map[string]int {
	c.t.Helper()
	counts := map[string]int{}
	var releases []wire.Release
	for _, a := range answers {
		if result, err := c.checkReceipt(a); err != nil {
			counts["invalid"]++
		} else {
			releases = append(releases, result.Release)
		}
	}
	for _, s := range ask(c, "the receipts' status", func(ctx context.Context) ([]ledger.ReleaseStatus, error) { return c.Ledger().Releases(ctx, releases) }) {
		counts[s.State.String()]++
	}
	return counts
}

// WantSealed fails the test unless there are answers, and each one's receipt is in a published epoch.
func (c *Cluster) WantSealed(answers ...Answer) {
	c.t.Helper()
	if got := c.Receipts(answers...); got["sealed"] != len(answers) || len(answers) == 0 {
		c.t.Errorf("receipts: %v, want %d sealed", got, len(answers))
	}
}

// alive returns a node's process, or nil if it is down.
func (c *Cluster) alive(name string) *run {
	h := c.hostsOf([]string{name})[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.run == nil || h.run.self == nil {
		return nil
	}
	if _, dead := h.run.State(); dead {
		return nil
	}
	return h.run
}

// Self returns the identity inside a node's process, or nil if the node is down. It shows, for one thing, which
// amendments the node has heard of.
func (c *Cluster) Self(name string) *node.Self {
	if r := c.alive(name); r != nil {
		return r.self
	}
	return nil
}

// Monitor gets a page of a node's monitor, such as "/readyz". If the status is not 200, the page is the error.
func (c *Cluster) Monitor(name, path string) (string, error) {
	r := c.alive(name)
	if r == nil {
		return "", errors.New("down")
	}
	page := httptest.NewRecorder()
	r.monitor.ServeHTTP(page, httptest.NewRequest(http.MethodGet, path, nil))
	if page.Code != http.StatusOK {
		if path == "/readyz" && page.Code != http.StatusServiceUnavailable {
			c.t.Errorf("the /readyz of %s has the status %d", name, page.Code)
		}
		return "", errors.New(strings.TrimSpace(page.Body.String()))
	}
	return page.Body.String(), nil
}

// Ready returns nil if a node's /readyz succeeds, and otherwise its reason.
func (c *Cluster) Ready(name string) error {
	_, err := c.Monitor(name, "/readyz")
	return err
}

// WaitReady waits until nodes say that they are ready for work.
func (c *Cluster) WaitReady(who ...string) {
	c.t.Helper()
	for _, name := range c.Names(who...) {
		if !Within(Timeout, func() bool { return c.Ready(name) == nil }) {
			c.t.Fatalf("gave up waiting for %s to be ready: %v", name, c.Ready(name))
		}
	}
}

// Metric reads a node's metric, whose name is given without the prefix "tapseal_", and with any labels. It returns 0
// if the node is down, or has not registered the metric yet. If no node ever had the metric, the test fails at
// its end, because a wait for a misspelt metric to be 0 would otherwise pass.
func (c *Cluster) Metric(node, name string) (value float64) {
	page, err := c.Monitor(node, "/metrics")
	if err != nil {
		return 0
	}
	_, rest, found := strings.Cut(strings.ReplaceAll(page, "\ntapseal_", "\n"), "\n"+name+" ")
	if found {
		text, _, _ := strings.Cut(rest, "\n")
		value, _ = strconv.ParseFloat(text, 64)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.metrics[name] = c.metrics[name] || found
	return value
}

// WaitRepaired waits until a vault has completed a round of repair that began after this call, and has no
// shards left to repair.
func (c *Cluster) WaitRepaired(vault string) {
	c.t.Helper()
	rounds := c.Metric(vault, "vault_repair_rounds_total") // the next may have begun before this call
	Eventually(c.t, "the repair of "+vault, func() bool {
		return c.Metric(vault, "vault_repair_rounds_total") >= rounds+2 && c.Metric(vault, "vault_repair_backlog") == 0
	})
}

// Page returns one of the console's pages, or "" if it does not answer.
func (c *Cluster) Page(path string) string {
	response, err := c.HTTP.Get(c.Node(c.office()).Public + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}
