// Package health reports which parts of a cluster are down or behind, and what to do about each. It is the
// source of what "tapseal status" prints. Start at [Survey].
//
// A survey needs only the accord, which lists the nodes, and a node's key. A key reaches only its own side of the taps:
// the operator's keys see its gateways and vaults, and any other key sees the rest. What no key at hand can reach is
// reported as not checked. Nodes answer with no text, so all the wording comes from this package.
package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A State is how a node, the ledger (the replicas' shared store) or the operator's stored data is doing.
type State string

const (
	OK         State = "ok"
	NotChecked State = "not-checked"    // it is on the other side of the taps from the keys at hand
	Down       State = "down"           // it does not answer
	NotReady   State = "not-ready"      // it answers that it cannot do its work
	Behind     State = "behind"         // it lacks an amendment, or its stage of the audit lags
	Failing    State = "failing-probes" // a checker's test requests get no receipts from a link whose tap is running
	Degraded   State = "degraded"       // the stored data can survive the loss of fewer vaults than it normally can
	Damaged    State = "damaged"        // one of its state files is damaged, and it has not replaced that yet
	Slow       State = "slow"           // an inference server takes much longer than the others of its model, or a replica delays answers
	NoIdleWork State = "no-idle-work"   // the accord accounts for compute, and a gateway lacks a working idle worker
	Failed     State = "failed"         // challenges have lately ended as mismatches or missed reveals
	Lost       State = "lost"           // some confirmed data is gone

	Incompatible State = "incompatible" // it speaks no level that this build does, or works under another accord
	Conflict     State = "conflict"     // an outside witness has seen another history
)

// A Line is the health of one node, of the ledger, or of the stored data.
type Line struct {
	Name   string `json:"name"`
	State  State  `json:"state"`
	Detail string `json:"detail,omitempty"`
	Advice string `json:"advice,omitempty"`
}

// advice says, for each role and bad state, what to do and what is affected meanwhile. docs/operate/runbook.md
// has an entry for each.
var advice = map[wire.Role]map[State]string{
	wire.Replica: {
		Down:     "start it, with an empty data folder if its disk is lost; another that crashes meanwhile needs a running majority",
		NotReady: "its /readyz says why: after a crash or a restore it needs the replicas that are down to run, or its disk may be full or hung, or it may be unable to dial the others; never run genesis again",
	},
	wire.Vault: {
		Down:     "start it, with an empty data folder if its disk is lost, and let it become ready before another stops",
		NotReady: "its /readyz says why: it may be catching up, waiting for other vaults, short of space, or without a retention key; stop no other vault meanwhile",
		Behind:   "check that the vaults reach each other and the taps, or the links will stop",
	},
	wire.Gateway: {
		Down:     "start it; meanwhile its links use their other gateways",
		NotReady: "too few vaults can take writes: start them, or give them space; if they are well, see its log, since its retention key may be an old one",
	},
	wire.Checker: {
		Down:     "start it; verdicts go on while two checkers work",
		NotReady: "its /readyz says why: it may need a replayer with an engine for each model, a new opening key, or a way to the replicas",
		Behind:   "add replayers, and look for errors in its log",
		Failing:  "its log gives the probes' error; it must reach each link and trust its certificate, the link must be serving, and a proxy's certificate must be in the tap's --proxy-cert",
	},
	wire.Office: {
		Down: "start it; draws wait unless another office runs",
		NotReady: "its /readyz says why: it may need room on its disk, its earlier draw key, " +
			"or a majority of the replicas; draws wait unless another office runs",
		Behind: "check that it reaches the replicas, and look for a refused root in its log",
	},
	wire.Tap: {
		Down:     "start it; its link serves nothing, and the gap counts against its budget",
		NotReady: "its /readyz says why: if that names the checkers or the replicas, ask the office, since a tap stops when the audit does; otherwise check that its gateways and vaults reach it",
	},
}

const amendmentAdvice = "check its network, over which it gets amendments within seconds; or restart it with the current accord.toml"

const damageAdvice = "its log names the file, which it replaces by itself; check that its disk is sound"

const versionAdvice = "upgrade the older of the two, by way of a release that speaks both levels; nodes with no level in common refuse each other"

const accordAdvice = `restart it with this accord.toml, after "tapseal loss resume" on its host if this is a successor; or else this accord.toml is the wrong one`

// incompatibleAdvice says what to do about a refusal from [incompatible].
func incompatibleAdvice(refusal error) string {
	if errors.Is(refusal, rpc.ErrOtherAccord) {
		return accordAdvice
	}
	return versionAdvice
}

const idleAdvice = "give it --idle-worker, or see its log and restart the worker; meanwhile compute is unexplained"

const witnessAdvice = "save the console's /checkpoint, and compare roots with the witness's keeper; do not have it reset"

const lossAdvice = `put back the replicas' own disks, never copies; if they are gone, the office and the operator accept the loss with "tapseal loss"`

// Survey returns a line for the ledger, one for each node of the accord, one for the data that the vaults store, and those of
// [judgeRacks], [surveyModels] and [surveyEngines]. inside has one of the operator's keys, and outside any other.
// One of them may be nil.
func Survey(ctx context.Context, outside, inside *node.Self) []Line {
	// Read the ledger first, because doing so fetches any amendments to the list of nodes.
	self := cmp.Or(outside, inside)
	progress, err := readProgress(ctx, self)
	if err != nil && self.RPC.KeyReplaced(ctx) {
		return []Line{{"ledger", Down, "the other nodes refuse the key of " + self.Name + ", so nothing was checked", quorum.KeyReplacedAdvice}}
	}
	// A retiring tap or gateway must still work. A retiring vault need not, once the line on the stored data is in order.
	nodes, reached := slices.Clone(self.Accord().Directory().StayingNodes()), progress.Status.Progress()
	for _, r := range self.Accord().Retirements() {
		if err == nil && r.Role != wire.Vault && r.Role != wire.Office && !r.Done(reached) {
			nodes = append(nodes, r.Node)
		}
	}
	lines := make([]Line, len(nodes))
	var wg sync.WaitGroup
	data := Line{Name: storedData, State: NotChecked}
	var rings *shard.Rings
	var vaults map[string]*vaultpb.StatusReply
	if inside != nil {
		inside.SetAccord(self.Accord())
		if err == nil {
			inside.Advance(reached)
		}
		wg.Go(func() {
			rings, vaults = askVaults(ctx, inside)
			data = judgeData(rings, vaults)
		})
	}
	var models, kept, slow []Line
	if inside != nil {
		wg.Go(func() { slow = surveyEngines(ctx, inside) })
	}
	if outside != nil {
		wg.Go(func() { kept = surveyEvidence(ctx, outside) })
	}
	var witnesses []Line
	if outside != nil {
		wg.Go(func() {
			conflict := len(epochlog.AskOffices(ctx, outside, reached.Sealed+1, "").Conflicts) > 0
			if conflict {
				witnesses = []Line{{"witness", Conflict, "it has seen another history of the epochs; the console names it", witnessAdvice}}
			}
		})
	}
	var awaited []string
	if outside != nil && err == nil {
		wg.Go(func() { awaited = awaitedForSeals(ctx, outside) })
	}
	if outside == nil && err == nil {
		wg.Go(func() { awaited = awaitedByTaps(ctx, inside) })
	}
	if inside != nil && err == nil {
		wg.Go(func() { models = surveyModels(ctx, inside, progress.Published+1) })
	}
	for i, n := range nodes {
		withdrawn := make(chan bool, 1) // whatever the node says, since a thief who has its host would say that all is well
		wg.Go(func() {
			withdrawn <- evidence.WithdrawsItself(n.Role) && err == nil && outside != nil && isWithdrawn(ctx, outside, n.Name)
		})
		wg.Go(func() {
			line := Line{Name: n.Name, State: checkNode(ctx, outside, inside, n)}
			if state, detail := progress.judge(n); state != OK && err == nil && (line.State == OK || line.State == NotChecked) {
				line.State, line.Detail = state, detail
			}
			if n.Role == wire.Office && line.State == NotChecked && outside != nil {
				line.Detail = "it has no console, or a proxy does not pass /readyz on to it"
			}
			line.Advice = advice[n.Role][line.State]
			if line.State == OK && hasDamage(ctx, outside, inside, n) {
				line = Line{n.Name, Damaged, "it works without a state file that is damaged", damageAdvice}
			}
			if line.State == OK && n.Role == wire.Gateway &&
				askNode(ctx, outside, inside, n, inference.AskIdleWorkFails) == OK {
				line = Line{n.Name, NoIdleWork, "it serves, but has no idle worker, or one that fails", idleAdvice}
			}
			if line.State != Down && lacksAmendments(ctx, outside, inside, n) {
				line = Line{n.Name, Behind, fmt.Sprintf("it lacks amendment %d", self.Accord().AmendmentCount()), amendmentAdvice}
			}
			if err != nil && n.Role == wire.Checker && line.State == NotReady {
				line.Advice = "it waits for the replicas"
			}
			if number := lastNewKey(self.Accord(), n.Name); number > 0 && (line.State == Down || line.State == NotReady) {
				line.Advice = fmt.Sprintf("amendment %d replaced its key: if it still has the old one, restart it with the new key and the amended accord.toml; otherwise, %s", number, line.Advice)
			}
			if line.State == NotReady && n.Role == wire.Tap && inside != nil {
				explainRefusal(ctx, inside, n, &line)
			}
			if line.State == NotReady && n.Role == wire.Replica && outside != nil {
				explainWait(ctx, outside, n, &line)
			}
			if line.State != OK && n.Role == wire.Tap && err == nil && outside != nil && isWithdrawn(ctx, outside, n.Name) {
				line.Detail, line.Advice = "the operator has withdrawn its key", "give it a new key by an amendment; meanwhile its link serves nothing"
			}
			if <-withdrawn {
				line = Line{n.Name, NotReady, "its key has withdrawn itself, and may be stolen", "give it a new key by an amendment; meanwhile it counts as down, and the audit has none to spare"}
			}
			if refusal := incompatible(n, outside, inside); refusal != nil {
				line = Line{n.Name, Incompatible, refusal.Error(), incompatibleAdvice(refusal)}
			}
			lines[i] = line
		})
	}
	wg.Wait()
	if inside != nil {
		markUnreached(ctx, inside, nodes, lines)
	}
	if late, _ := progress.judge(wire.Node{Role: wire.Vault}); outside == nil && late == Behind && data.State != OK {
		blameVaults(lines)
	}
	if inside != nil && len(rings.Racks()) > 0 {
		lines = append(lines, judgeRacks(rings, vaults, nodes, lines))
	}
	for i, n := range nodes {
		if lines[i].State == Down && slices.Contains(awaited, n.Name) && lines[i].Advice == advice[n.Role][Down] {
			lines[i].Advice = "start it, with an empty data folder if its disk is lost; the replicas are waiting for it"
		}
	}

	if len(awaited) == 0 { // Otherwise that explains why the replicas list no epochs.
		err = cmp.Or(err, progress.unlisted)
	}
	s := progress.Status
	first := Line{Name: "ledger", State: OK, Detail: fmt.Sprintf("epoch %d sealed, %d published, %d drawn, %d revealed, %d frozen",
		s.Sealed, s.Published, s.Drawn, s.Settled, s.Frozen)}
	if tap := stoppedByLedger(lines); tap != nil && len(awaited) == 0 {
		first.State, first.Advice = Behind, tap.Advice
		first.Detail += "; it has stopped " + tap.Name
	}
	if len(awaited) > 0 {
		first.State, first.Advice = Behind, awaitedAdvice
		first.Detail += "; the next seal waits to hear from " + evidence.ListNames(awaited)
	}
	if len(awaited) > 0 && outside == nil {
		first.Advice = "call " + partiesOf(self.Accord(), awaited) + ": " + first.Advice
	}
	if err != nil {
		first = Line{"ledger", Down, "no replica can answer, so taps refuse requests", "start every replica that is down, and check the network between them"}
	}
	if err != nil && outside == nil {
		first = Line{"ledger", Down, "no tap is in touch with the replicas", "start the taps, and check their network; ask the office about the replicas"}
	}
	refused := func(n wire.Node) bool {
		return n.Role == rpc.Upstream(self.Node().Role) && incompatible(n, self) != nil
	}
	if i := slices.IndexFunc(nodes, refused); err != nil && i >= 0 {
		first = Line{"ledger", Incompatible, "this build cannot read it from the nodes that are incompatible; they may be serving all the same", incompatibleAdvice(incompatible(nodes[i], self))}
	}
	if errors.Is(err, quorum.ErrHistoryLost) {
		first = Line{"ledger", Down, "a majority of the replicas' disks are empty, damaged or old, so nothing is served or published", lossAdvice}
	}
	if outside == nil {
		slow = append(slow, surveyReports(ctx, inside, progress, lines)...)
	}
	if err == nil {
		models = append(models, surveyOldProfiles(self.Accord(), s)...)
	}
	return slices.Concat([]Line{first}, lines, []Line{data}, kept, witnesses, models, slow)
}

// lastNewKey returns the number of the last amendment that replaced a node's key, or 0.
func lastNewKey(a *wire.Accord, name string) int {
	now, _ := a.Directory().StayingNode(name)
	for i, m := range slices.Backward(a.Amendments()) {
		if before, existed := a.InForce(m.From - 1).Node(name); existed && before.Key != now.Key {
			return i + 1
		}
	}
	return 0
}

// incompatible returns the error with which any of the identities, which may be nil, refused a node's levels or accord.
func incompatible(n wire.Node, selves ...*node.Self) (err error) {
	for _, self := range selves {
		if self != nil {
			err = cmp.Or(err, self.RPC.Incompatible(n.Name))
		}
	}
	return err
}

// checkNode finds out whether a node is ready, from whichever side of the taps can reach it. A tap has an address on
// each side.
func checkNode(ctx context.Context, outside, inside *node.Self, n wire.Node) State {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	switch {
	case inside != nil && (n.Role.Inside() || n.Role == wire.Tap && outside == nil):
		return askReady(ctx, inside, n)
	case outside == nil || n.Role.Inside():
		return NotChecked
	case n.Role == wire.Office:
		return checkOffice(ctx, outside, n)
	case n.Role != wire.Tap:
		return askReady(ctx, outside, n)
	case n.Role == wire.Tap && inside != nil:
		if state := askReady(ctx, inside, n); state != OK {
			return state
		}
	}
	return checkPublic(ctx, outside, n)
}

// lacksAmendments reports whether a node says that its accord is older than the identities'.
func lacksAmendments(ctx context.Context, outside, inside *node.Self, n wire.Node) bool {
	return askNode(ctx, outside, inside, n, rpc.AskVersion+cmp.Or(outside, inside).Accord().Version().String()) == NotReady
}

// askNode is [ask], by the identity that can ask the node. It returns NotChecked if neither can.
func askNode(ctx context.Context, outside, inside *node.Self, n wire.Node, question string) State {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	self := identityFor(outside, inside, n)
	if self == nil {
		return NotChecked
	}
	return ask(ctx, self, n, question)
}

// identityFor returns the identity that can dial a node, or nil.
func identityFor(outside, inside *node.Self, n wire.Node) *node.Self {
	switch {
	case n.Addr == "":
		return nil
	case n.Role.Inside() || n.Role == wire.Tap:
		return inside
	}
	return outside
}

// checkPublic checks that a tap's public address accepts a connection.
func checkPublic(ctx context.Context, self *node.Self, n wire.Node) State {
	public, err := url.Parse(n.Public)
	if err != nil {
		return Down
	}
	conn, err := self.Machine.Dial(ctx, public.Host)
	if err != nil {
		return Down
	}
	conn.Close()
	return OK
}

// checkOffice asks the office's console whether the office is ready. A connection alone shows nothing, since the kernel accepts
// one for a process that is frozen.
func checkOffice(ctx context.Context, self *node.Self, n wire.Node) State {
	if n.Public == "" {
		return NotChecked
	}
	response, err := ledger.AskConsole(ctx, self, n)
	if err != nil {
		return Down
	}
	switch status := response.StatusCode; {
	case status == http.StatusNoContent:
		return OK
	case status == http.StatusServiceUnavailable:
		return NotReady
	case status >= http.StatusInternalServerError:
		return Down
	}
	return NotChecked // A proxy has answered in its place, perhaps with a page for signing in.
}

// hasDamage reports whether a node says that one of its state files is damaged.
func hasDamage(ctx context.Context, outside, inside *node.Self, n wire.Node) bool {
	if n.Role == wire.Office { // which serves only its console
		return outside != nil && consoleSays(ctx, outside, n, "Tapseal-"+node.AskDamaged)
	}
	return askNode(ctx, outside, inside, n, node.AskDamaged) == OK
}

// consoleSays reports whether an office's console answers /readyz with a header.
func consoleSays(ctx context.Context, self *node.Self, office wire.Node, header string) bool {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	response, err := ledger.AskConsole(ctx, self, office)
	return err == nil && response.Header.Get(header) != ""
}

// askReady asks a node whether it is ready.
func askReady(ctx context.Context, self *node.Self, n wire.Node) State { return ask(ctx, self, n, "") }

// ask asks a node a question. It returns OK for yes, and NotReady for no.
func ask(ctx context.Context, self *node.Self, n wire.Node, question string) State {
	reply, err := grpc_health_v1.NewHealthClient(self.RPC.Dial(n.Name)).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: question})
	switch {
	case err != nil:
		return Down
	case reply.Status != grpc_health_v1.HealthCheckResponse_SERVING:
		return NotReady
	}
	return OK
}

// progress is what the replicas report about how far the audit has come.
type progress struct {
	quorum.Status
	links  []quorum.Link
	probes []evidence.ProbeReport // each checker's latest
	open   []evidence.Summary     // published epochs that still take votes

	unlisted error // why those are missing, or nil
}

func readProgress(ctx context.Context, self *node.Self) (p progress, err error) {
	client := ledger.New(self)
	ctx, cancel := context.WithTimeout(ctx, 2*rpc.AnswerTimeout)
	defer cancel()
	if p.Status, err = client.Status(ctx); err != nil || self.Node().Role.Inside() {
		return p, err // Taps pass on no more than this.
	}
	if p.links, err = client.Links(ctx); err != nil {
		return p, err
	}
	p.probes, err = client.ProbeReports(ctx)
	if err != nil && !errors.Is(err, quorum.ErrRejected) { // a tap's key may not see them
		return p, err
	}
	p.open, p.unlisted = client.Epochs(ctx, p.Frozen+1, 0)
	return p, nil
}

// judge returns the state of a node that says it is ready, by whether its stage of the audit is keeping up.
// The stages follow each other: the replicas publish an epoch, the office draws its samples, the vaults
// reveal them (the epoch is then settled), and the checkers vote. A stage may lag the one before it by about
// two epochs before it counts as behind.
func (p progress) judge(n wire.Node) (State, string) {
	const slack = 2 // epochs
	switch n.Role {
	case wire.Tap:
		if slices.ContainsFunc(p.links, func(l quorum.Link) bool { return l.Tap == n.Name && (l.Gap || l.Lane == 0) }) {
			return NotReady, "its address is open, but the replicas do not hear it"
		}
	case wire.Office:
		if p.Published > p.Drawn+slack {
			return Behind, fmt.Sprintf("%d epochs wait for their draw", p.Published-p.Drawn)
		}
	case wire.Vault:
		if p.Drawn > p.Settled+slack {
			return Behind, fmt.Sprintf("%d epochs wait for reveals", p.Drawn-p.Settled)
		}
	case wire.Checker:
		if taps := p.failingLinks(n.Name); len(taps) > 0 {
			return Failing, "its probes get no receipts from " + strings.Join(taps, ", ") + ", so it would not see a bypass there"
		}
		var owed uint32
		for _, epoch := range p.open {
			for _, participation := range epoch.Participation {
				if participation.Checker == n.Name && epoch.Epoch+slack <= p.Settled {
					owed += epoch.Reveals - participation.Votes
				}
			}
		}
		if owed > 0 {
			return Behind, fmt.Sprintf("%d challenges of earlier epochs lack its vote", owed)
		}
	}
	return OK, ""
}

// verdictsOverdue reports whether an epoch has taken votes for longer than late verdicts and one absent checker can explain.
func (p progress) verdictsOverdue(a *wire.Accord) bool {
	policy := a.InForce(p.Frozen + 1).Policy
	return p.Settled > p.Frozen+1+uint64((policy.Overdue.Duration+policy.Grace.Duration)/policy.Epoch.Duration)
}

// failingLinks returns the links from which a checker last reported that it gets no receipts.
func (p progress) failingLinks(checker string) (taps []string) {
	for _, r := range p.probes {
		for _, f := range r.Failures {
			if r.Signer == checker && f.Ongoing {
				taps = append(taps, f.Tap)
			}
		}
	}
	return taps
}
