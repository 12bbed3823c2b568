package wire

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
)

// This file defines the accord, which is the agreement between the operator of the audited cluster and
// the inspectors' office. The accord lists every node's key, so every signature is verified against it.
// amendment.go has the rules for changing it, and doc.go says what the roles do.

// A Role says what a node does. It decides which statements the node may sign and which calls it may
// make.
type Role string

// The roles of an accord's nodes.
const (
	Tap     Role = "tap"
	Gateway Role = "gateway"
	Vault   Role = "vault"
	Replica Role = "replica"
	Office  Role = "office"
	Checker Role = "checker"
)

// Replayer is the role of a checker's worker. The accord lists no replayers, so nothing that they sign is valid, and only
// their own checker knows their key.
const Replayer Role = "replayer"

// Roles lists every role that a node of an accord may have.
var Roles = []Role{Tap, Gateway, Vault, Replica, Office, Checker}

// Inside reports whether nodes of the role belong to the operator. They may talk only to taps and to each other, so
// that every byte which leaves the operator's site is written by a tap.
func (r Role) Inside() bool { return r == Gateway || r == Vault }

// Checkers is the number of checkers in every accord. Two that agree make a verdict.
const Checkers = 3

// A Node is one process that the accord names, with its role and its public key.
type Node struct {
	Name     string   `toml:"name"`
	Role     Role     `toml:"role"`
	Key      Key      `toml:"key"`                // Ed25519, for its TLS and its signatures
	Addr     string   `toml:"addr,omitempty"`     // host:port that other nodes dial
	Public   string   `toml:"public,omitempty"`   // URL of a tap's link or the office's console
	Gateways []string `toml:"gateways,omitempty"` // the gateways behind a tap, preferred first
	Party    string   `toml:"party"`              // who runs it, for people to read
	Rack     string   `toml:"rack,omitempty"`     // names the vaults and gateways that may be lost together
}

// Policy holds the numbers that the parties agreed on.
type Policy struct {
	// Epoch is the intended length of an epoch, the period of traffic that is audited as a whole.
	Epoch Duration `toml:"epoch"`
	// Samples is how many samples are drawn from an epoch of that length. A longer epoch gets more.
	Samples uint32 `toml:"samples"`
	// VolumeRequests and VolumeBytes are the answers and the padded bytes of output in an epoch, over all links, that
	// Samples is meant for. Beyond either, the samples grow in proportion, up to MaxSamples: see volume.go. If they are 0,
	// the samples do not grow with the traffic, so filler can dilute them.
	VolumeRequests uint64 `toml:"volume_requests"`
	VolumeBytes    uint64 `toml:"volume_bytes"`
	MaxSamples     uint32 `toml:"max_samples"`
	// VolumeSamples, if set, takes the place of Samples as the number that the volume gets. It is then a density with no
	// floor, which sites of any size can share. Samples still sets the samples by credit, and what Deadline is for.
	VolumeSamples int64 `toml:"volume_samples,omitempty"`
	// Headroom is how many times MaxSamples are drawn, if need be, from an epoch that the taps could not keep within it.
	// Zero means once.
	Headroom int64 `toml:"headroom,omitempty"`
	// Deadline is how long the operator has to reveal Samples samples. It is measured in ledger time, a
	// clock that stands still while the replicas cannot write. See also [Draw.Due].
	Deadline Duration `toml:"deadline"`
	// Overdue is how late a stage of the audit may be. A seal or openings that are later than this stop
	// the operator's service. A draw or a verdict that is later than this is reported in an [evidence.Finding].
	Overdue Duration `toml:"overdue"`
	// Patience is for how much longer the links serve while the audit waits for an absent node, for the office's draws
	// or for the checkers' engines. Zero means a day.
	Patience Duration `toml:"patience,omitempty"`
	// Grace is how long the replicas wait for the third checker's votes after an epoch's last verdict.
	Grace Duration `toml:"grace"`
	// ReceiptWindow is how long the replicas keep a finished epoch's records, so that receipts can be
	// looked up.
	ReceiptWindow Duration `toml:"receipt_window"`
	// Silence is how long a tap may go unheard before the replicas fence its lane, which means that they
	// refuse any more records for that lane.
	Silence Duration `toml:"silence"`
	// Probe is the mean time between one checker's probes of a healthy link.
	Probe Duration `toml:"probe"`
	// GiveUp is how long checkers try to replay a challenge. Zero means a day.
	GiveUp Duration `toml:"give_up,omitempty"`
	// KeepFailed is how long vaults keep a sample that did not match. Zero sets no term.
	KeepFailed Duration `toml:"keep_failed,omitempty"`
	// Hold is for how many further epochs an epoch's text is kept, so that the office can open its reserves: see
	// order.go. FollowUps is the most reserves that one seal may open. Zero means 24.
	Hold      int64 `toml:"hold,omitempty"`
	FollowUps int64 `toml:"follow_ups,omitempty"`

	MaxBody   uint32   `toml:"max_body"`   // the most bytes in a request
	MaxTokens uint32   `toml:"max_tokens"` // the most tokens in an answer
	MaxAge    Duration `toml:"max_age"`    // how long an exchange may run before the tap cancels it

	// The budgets apply to each link in each epoch. Exceeding one is a finding. The last three count only
	// exchanges that the operator ended ([ByOperator]), so that no client can use them up.
	GapBudget        Duration `toml:"gap_budget"`        // total time for which the tap was not recording, and also for which no gateway served it
	RestartBudget    uint32   `toml:"restart_budget"`    // number of lanes that ended
	UnansweredBudget uint64   `toml:"unanswered_budget"` // padded bytes of refused requests, and also of answers cut short
	RefusalBudget    uint64   `toml:"refusal_budget"`    // number of requests that got no output
	AbortBudget      uint64   `toml:"abort_budget"`      // number of answers that were cut short
	// BudgetWindow, if set, is a longer time for which those five budgets must last, or coverage is unconfirmed.
	BudgetWindow Duration `toml:"budget_window,omitempty"`
	// CrashBudget adds to UnansweredBudget in one epoch of an hour, since a crash loses all that is open at once.
	CrashBudget int64 `toml:"crash_budget,omitempty"`

	// Fields says what taps do with fields of a request that they do not know: see fields.go.
	Fields FieldRules `toml:"fields,omitempty"`
	// Compute declares the operator's accelerators, if the parties account for their time: see capacity.go.
	Compute Compute `toml:"compute,omitempty"`
	// Schedule, if it is set, limits what the operator can signal through answers that all match.
	Schedule Schedule `toml:"schedule,omitempty"`
}

// Terms are the contents of an accord, as the parties wrote them. [NewAccord] validates them.
type Terms struct {
	Name       string `toml:"name"`
	Nonce      Hash   `toml:"nonce"`       // random, so that no two accords share an identity
	Operator   Key    `toml:"operator"`    // Ed25519, with which the operator agrees to amendments
	OpeningKey Key    `toml:"opening_key"` // X25519, to which samples are encrypted; only the checkers hold the secret half
	DrawKey    Key    `toml:"draw_key"`    // the office's public key for the verifiable random function; see Draw
	// CheckersDrawKey is the checkers' public key for that function. Its secret half is derived from the opening key's.
	CheckersDrawKey Key `toml:"checkers_draw_key"`

	// Level is the edition of what nodes send, sign and store, and TapLevel of what taps speak and clients verify. If left
	// out, each is 1.
	Level    build.Level `toml:"level,omitempty"`
	TapLevel build.Level `toml:"tap_level,omitempty"`

	Policy Policy  `toml:"policy"`
	Models []Model `toml:"model"`
	Nodes  []Node  `toml:"node"`

	unknown map[string]int64 // the optional keys of a later level than this build's; nil unless the terms are of one
}

func (t *Terms) Code(c *canon.Coder) {
	c.Label(&t.Name)
	c.Fixed(t.Nonce[:])
	c.Fixed(t.Operator[:])
	c.Fixed(t.OpeningKey[:])
	c.Fixed(t.DrawKey[:])
	c.Fixed(t.CheckersDrawKey[:])
	t.Policy.code(c)
	t.codeOptional(c)
	canon.List(c, &t.Models, func(m *Model, c *canon.Coder) {
		c.Name(&m.Name)
		m.Profile.code(c)
	})
	canon.List(c, &t.Nodes, (*Node).code)
}

func (n *Node) code(c *canon.Coder) {
	c.Name(&n.Name)
	role := strings.TrimSuffix(string(n.Role)+"/"+n.Rack, "/") // So a node with no rack adds nothing to the encoding.
	c.Name(&role)
	c.Require(!strings.HasSuffix(role, "/"), "a node's rack is empty")
	if name, rack, _ := strings.Cut(role, "/"); c.Reading() {
		n.Role, n.Rack = Role(name), rack
	}
	c.Fixed(n.Key[:])
	c.Name(&n.Addr)
	c.Name(&n.Public)
	canon.List(c, &n.Gateways, func(name *string, c *canon.Coder) { c.Name(name) })
	c.Label(&n.Party)
}

// durationKeys names the results of [Policy.durations], as accord.toml does.
var durationKeys = strings.Fields("epoch deadline overdue grace receipt_window silence probe max_age gap_budget")

func (p *Policy) durations() []*Duration {
	return []*Duration{&p.Epoch, &p.Deadline, &p.Overdue, &p.Grace, &p.ReceiptWindow, &p.Silence, &p.Probe, &p.MaxAge, &p.GapBudget}
}

func (p *Policy) code(c *canon.Coder) {
	for _, d := range p.durations() {
		CodeDuration(c, &d.Duration)
	}
	c.U32(&p.Samples)
	p.codeMaxBody(c)
	c.U32(&p.MaxTokens)
	c.U32(&p.RestartBudget)
	c.U64(&p.UnansweredBudget)
	c.U64(&p.RefusalBudget)
	c.U64(&p.AbortBudget)
	c.U64(&p.VolumeRequests)
	c.U64(&p.VolumeBytes)
	c.U32(&p.MaxSamples)
	p.Compute.code(c)
}

// codeMaxBody writes [DefaultMaxBody] as 1. A client has no use for the limit, but those of release 0.1 refuse one over 8 MiB.
func (p *Policy) codeMaxBody(c *canon.Coder) {
	n := p.MaxBody
	if n == DefaultMaxBody {
		n = 1
	}
	c.U32(&n)
	c.Require(n != DefaultMaxBody, "max_body is written out")
	if c.Reading() && n == 1 {
		p.MaxBody = DefaultMaxBody
	} else if c.Reading() {
		p.MaxBody = n
	}
}

// CodeDuration encodes or decodes a duration as nanoseconds. It rejects a negative one.
func CodeDuration(c *canon.Coder, d *time.Duration) {
	canon.I64(c, d)
	c.Require(*d >= 0, "negative duration")
}

var (
	validName = regexp.MustCompile(`^[a-z][a-z0-9.-]{0,62}$`)
	validAddr = regexp.MustCompile(`^([\w.-]+|\[[0-9a-fA-F:.]+\]):[0-9]{1,5}$`)
	validText = regexp.MustCompile(`^[ -~]{0,255}$`)
)

// check validates the terms. It reports the first twenty problems, since a forged file may have millions.
func (a *Accord) check(nodesAreChecked bool) error {
	var errs []error
	want := func(ok bool, format string, args ...any) {
		if !ok && len(errs) < 20 {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	t, p := &a.terms, &a.terms.Policy
	audit := func(ok bool, format string, args ...any) { want(ok || t.areLater(), format, args...) }
	const label = "up to 255 bytes of UTF-8, with no control or direction characters"
	want(t.Name != "" && canon.IsLabel(t.Name), "the accord needs a name of %s, not %q", label, t.Name)
	want(t.Operator != Key{} && t.OpeningKey != Key{} && t.DrawKey != Key{} && t.CheckersDrawKey != Key{}, "the accord needs the operator's key, the opening key and both draw keys")
	want(t.DrawKey != t.CheckersDrawKey || t.DrawKey == Key{}, "the office and the checkers must have different draw keys")
	want(0 <= t.TapLevel && t.TapLevel <= t.Level, "level must be at least 1, and tap_level from 1 to level")
	for i, d := range p.durations() {
		want(d.Duration > 0, "policy.%s is missing, or is not a positive length of time", durationKeys[i])
	}
	want(p.GiveUp.Duration >= 0 && p.KeepFailed.Duration >= 0, "give_up and keep_failed must not be negative")
	want(p.Patience.Duration >= 0, "patience must not be negative")
	want(p.BudgetWindow.Duration >= 0 && p.CrashBudget >= 0, "budget_window and crash_budget must not be negative")
	audit(min(p.Hold, p.FollowUps) >= 0 && max(p.Hold, p.FollowUps) <= 1000, "hold and follow_ups must be 0 to 1000")
	audit(p.Samples > 0 && p.Samples <= 1<<20, "samples must be from 1 to %d", 1<<20)
	audit((p.VolumeRequests > 0) == (p.VolumeBytes > 0), "declare both volume_requests and volume_bytes, or neither")
	audit(!p.DeclaresVolume() || p.Samples <= p.MaxSamples && p.MaxSamples <= 1<<20, "with a volume, max_samples must be from samples to %d", 1<<20)
	audit(p.VolumeSamples == 0 || p.DeclaresVolume() && 2 <= p.VolumeSamples && p.VolumeSamples <= 1<<20 &&
		p.VolumeSamples%2 == 0, "volume_samples needs a volume, and must be an even number from 2 to %d", 1<<20)
	audit(0 <= p.Headroom && p.Headroom <= maxSampleMultiple, "headroom must be from 1 to %d", maxSampleMultiple)
	want(p.MaxBody > 1 && p.MaxBody <= MaxBody, "max_body must be from 2 to %d", MaxBody)
	want(p.MaxTokens > 0 && p.MaxTokens <= MaxTokens, "max_tokens must be from 1 to %d", MaxTokens)
	errs = append(errs, p.Fields.check(), a.checkModels())
	if !t.areLater() {
		errs = append(errs, p.Compute.check(p), a.checkRacks())
	}
	if nodesAreChecked {
		return errors.Join(errs...)
	}
	roles, owners, count := map[string]Role{}, map[Key]string{t.Operator: "the operator"}, map[Role]int{}
	listeners := map[string]string{}
	listen := func(name, addr string) {
		want(listeners[addr] == "", "%s has the same address as %s", name, listeners[addr])
		listeners[addr] = name
	}
	for _, n := range t.Nodes {
		want(validName.MatchString(n.Name), "node name %q must be lower-case letters, digits, dots and dashes", n.Name)
		audit(slices.Contains(Roles, n.Role), "%s has the unknown role %q", n.Name, n.Role)
		want(roles[n.Name] == "", "%s is named twice", n.Name)
		want(n.Key != Key{}, "%s has no key", n.Name)
		want(owners[n.Key] == "", "%s has the same key as %s", n.Name, owners[n.Key])
		want(validText.MatchString(n.Addr) && validText.MatchString(n.Public), "%s has an address that is not ASCII", n.Name)
		want(canon.IsLabel(n.Party), "the party of %s must be %s, not %q", n.Name, label, n.Party)
		audit(n.Addr != "" || n.Role == Office, "%s needs an addr", n.Name)
		want(n.Role != Tap || n.Public != "" && len(n.Gateways) > 0, "%s needs a public URL and a gateway", n.Name)
		if n.Addr != "" {
			want(validAddr.MatchString(n.Addr), "the addr of %s should be like host:port, not %q", n.Name, n.Addr)
			listen(n.Name, n.Addr)
		}
		if n.Public != "" {
			scheme, addr, _ := strings.Cut(n.Public, "://")
			want((scheme == "http" || scheme == "https") && validAddr.MatchString(addr), "the public URL of %s should be like http://host:port, not %q", n.Name, n.Public)
			listen(n.Name, addr)
		}
		roles[n.Name], owners[n.Key] = n.Role, n.Name
		count[n.Role]++
	}
	for _, n := range t.Nodes {
		for _, g := range n.Gateways {
			want(roles[g] == Gateway, "%s lists %q, which is not a gateway", n.Name, g)
		}
	}
	want(count[Replica] >= 3 && count[Replica] <= 6, "there must be from 3 to 6 replicas, not %d", count[Replica])
	want(count[Checker] == Checkers, "there must be %d checkers, not %d", Checkers, count[Checker])
	audit(count[Office] >= 1 && count[Office] <= 4, "there must be from 1 to 4 offices, not %d", count[Office])
	audit(count[Tap] <= MaxTaps, "there may be at most %d taps, or their lanes might not fit in a seal", MaxTaps)
	want(count[Tap] > 0 && count[Vault] > 0, "there must be a tap and a vault")
	return errors.Join(errs...)
}

// An Accord is a validated set of terms. An amended accord links to the terms that it replaced, so that
// [Accord.InForce] can return the ones in force in any epoch.
//
// An Accord is immutable and safe for concurrent use. [Accord.Amend] returns a new one.
type Accord struct {
	Name string // which no amendment changes

	terms     Terms // without Models, unless they are the first
	id        Hash
	version   Hash // see Version
	byName    map[string]Node
	byKey     map[Key]Node
	byRole    map[Role][]string
	models    catalogue
	added     []*declared // the models that the terms before did not have
	dropped   []*declared // and those that only they had
	amendment *Amendment  // the amendment that introduced these terms; nil for the first terms
	previous  *Accord     // the accord before that amendment
	loss      *Loss       // set only on the first terms of an accord that succeeds a lost one; see Loss

	retirements []Retirement
	memo        *memo
}

// A memo holds what has been worked out from one version of an accord.
type memo struct {
	amending  sync.Mutex
	next      *Accord // the last result of Amend, so that it is verified and held once, however many peers send it
	amendment []byte  // the encoding of the one that gave this version

	whole atomic.Pointer[weak.Pointer[Terms]] // from Latest; weak, or each version would keep every model
}

// NewAccord validates the first terms of an accord. The caller must not change them afterwards.
func NewAccord(t Terms) (*Accord, error) {
	a := &Accord{Name: t.Name, terms: t.withLevels(), memo: new(memo)}
	for _, m := range t.Models {
		added := &declared{Model: m}
		if m.Check() == nil { // Only valid terms can be encoded.
			added.digest = m.Digest()
		}
		a.added = append(a.added, added)
	}
	a.models = newCatalogue(a.added)
	if err := a.check(false); err != nil {
		return nil, err
	}
	a.id = sha256.Sum256(canon.Append([]byte(TagPrefix+"accord\n"), t.Code))
	a.version = a.id
	a.indexNodes()
	return a, nil
}

func (a *Accord) indexNodes() {
	a.byName, a.byKey = make(map[string]Node, len(a.terms.Nodes)), make(map[Key]Node, len(a.terms.Nodes))
	a.byRole = map[Role][]string{}
	for _, n := range a.terms.Nodes {
		a.byName[n.Name], a.byKey[n.Key], a.byRole[n.Role] = n, n, append(a.byRole[n.Role], n.Name)
	}
}

// Latest returns the terms of a's last amendment, which may not be in force for months. To judge or do anything in an
// epoch, use [Accord.InForce]. The caller must not change them.
func (a *Accord) Latest() *Terms {
	if len(a.terms.Models) == len(a.models.list) {
		return &a.terms
	}
	if held := a.memo.whole.Load(); held != nil {
		if t := held.Value(); t != nil {
			return t
		}
	}
	t := a.terms
	t.Models = make([]Model, len(a.models.list))
	for i, m := range a.models.list {
		t.Models[i] = m.Model
	}
	a.memo.whole.Store(new(weak.Make(&t)))
	return &t
}

// Limits are the parts of a [Policy] that no amendment may change.
type Limits struct {
	MaxTokens uint32
	MaxAge    Duration
	Schedule  Schedule // without its budgets
}

// Limits returns the limits that hold in every epoch.
func (a *Accord) Limits() Limits {
	p := &a.terms.Policy
	return Limits{MaxTokens: p.MaxTokens, MaxAge: p.MaxAge, Schedule: p.Schedule.withoutBudgets()}
}

// ID returns the accord's identity, which is the hash of its first terms. Amendments do not change it.
func (a *Accord) ID() Hash { return a.id }

// NodeWithKey returns the node that holds the given key, even if that node is retired.
func (a *Accord) NodeWithKey(key Key) (Node, bool) { n, ok := a.byKey[key]; return n, ok }

// Majority returns the number of replicas that form a quorum.
func (a *Accord) Majority() int { return len(a.byRole[Replica])/2 + 1 }

// Overlap returns how many replicas any two majorities share. It is two of four or six, so that one is honest even if
// another lies. It is one of three or five, which therefore tolerate only crashes.
func (a *Accord) Overlap() int { return 2*a.Majority() - len(a.byRole[Replica]) }
