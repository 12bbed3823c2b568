package checker

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/openai"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A registry stands in for a replica that has some amendments, and gives every release the same state.
type registry struct {
	witness
	amendments []wire.Amendment
	state      pb.ReleaseStatus_State
	complained *atomic.Bool
	noExhibit  bool // complaints fail
}

func (r registry) Amendments(context.Context, *pb.AccordVersion) (*pb.Facts, error) {
	reply := new(pb.Facts)
	for _, m := range r.amendments {
		reply.Facts = append(reply.Facts, wire.Marshal(&m))
	}
	return reply, nil
}

func (registry) Roster(context.Context, *pb.Cursor) (*pb.Facts, error) { return new(pb.Facts), nil }

func (r registry) Releases(_ context.Context, q *pb.ReleasesRequest) (*pb.ReleaseStatuses, error) {
	if q.Complain {
		r.complained.Store(true)
		if r.noExhibit {
			return nil, status.Error(codes.Unavailable, "no exhibit can be made")
		}
	}
	return &pb.ReleaseStatuses{Statuses: []*pb.ReleaseStatus{{State: r.state}}}, nil
}

// amend returns a with the edits applied to its nodes, one amendment for each.
func (b bench) amend(a *wire.Accord, edits ...func([]wire.Node) []wire.Node) *wire.Accord {
	for _, edit := range edits {
		terms := *a.Latest()
		terms.Nodes = edit(slices.Clone(a.Own().Nodes))
		a = b.amendTo(a, terms)
	}
	return a
}

func (b bench) amendTo(a *wire.Accord, terms wire.Terms) *wire.Accord {
	n := uint64(len(a.Amendments())) + 1
	m := &wire.Amendment{Number: n, From: 10 * n, Terms: terms}
	m.Agree(a, b.Secrets[accord.OperatorName].SigningKey())
	b.Sign(m, "office-0")
	next, err := a.Amend(m)
	if err != nil {
		b.t.Fatal(err)
	}
	return next
}

// Each case probes tap-0's link once, and gets an answer.
func TestOutputThatAnyTapRecordedIsNoBypass(t *testing.T) {
	type edits = []func([]wire.Node) []wire.Node
	named := func(nodes []wire.Node, name string) *wire.Node {
		return &nodes[slices.IndexFunc(nodes, func(n wire.Node) bool { return n.Name == name })]
	}
	newcomer := config.Secrets{Signing: accord.NewSecret()}
	add := func(nodes []wire.Node) []wire.Node {
		n := *named(nodes, "tap-1")
		n.Name, n.Key, n.Addr, n.Public = "tap-2", newcomer.Public(), "new:1", "http://new:2"
		return append(nodes, n)
	}
	retire := func(nodes []wire.Node) []wire.Node {
		return slices.DeleteFunc(nodes, func(n wire.Node) bool { return n.Name == "tap-1" })
	}
	rekey := func(nodes []wire.Node) []wire.Node { named(nodes, "tap-0").Key = newcomer.Public(); return nodes }
	swap := func(nodes []wire.Node) []wire.Node {
		x, y := named(nodes, "tap-0"), named(nodes, "tap-1")
		x.Public, y.Public = y.Public, x.Public
		return nodes
	}
	const committed, missing, expired = pb.ReleaseStatus_COMMITTED, pb.ReleaseStatus_MISSING, pb.ReleaseStatus_EXPIRED
	const tested, noTest, ignored, bypass = "a test of the link", "looked up, and no test", "ignored", "a bypass"

	for name, c := range map[string]struct {
		known, missed edits  // the amendments that the checker has, and those that follow
		signer        string // of the receipt, with its first key; "" for no receipt
		otherRequest  bool
		noExhibit     bool
		shortened     bool // the checker has also missed an amendment to a very short receipt window
		state         pb.ReleaseStatus_State
		want          string
	}{
		"the link's own tap":                     {signer: "tap-0", state: committed, want: tested},
		"another tap":                            {signer: "tap-1", state: committed, want: noTest},
		"another tap, outside its lane":          {signer: "tap-1", state: missing, want: noTest}, // the complaint makes the finding
		"another tap, for another request":       {signer: "tap-1", otherRequest: true, state: committed, want: bypass},
		"a tap that the checker does not know":   {missed: edits{add}, signer: "tap-2", state: committed, want: noTest},
		"a tap that nobody declared":             {signer: "tap-2", state: committed, want: bypass},
		"a retired tap":                          {known: edits{retire}, signer: "tap-1", state: committed, want: noTest},
		"a retired tap, outside its lane":        {known: edits{retire}, signer: "tap-1", state: missing, want: bypass},
		"a replaced key":                         {known: edits{rekey}, signer: "tap-0", state: committed, want: tested},
		"a replaced key, outside its lane":       {known: edits{rekey}, signer: "tap-0", state: missing, want: bypass},
		"a replaced key, for a forgotten record": {known: edits{rekey}, signer: "tap-0", state: expired, want: bypass},
		"the tap's key, for a forgotten record":  {signer: "tap-0", state: expired, want: bypass},
		"a record that may be forgotten by now":  {shortened: true, signer: "tap-0", state: expired, want: tested},
		"the same, with a replaced key":          {known: edits{rekey}, shortened: true, signer: "tap-0", state: expired, want: tested},
		"a receipt that no complaint can prove":  {signer: "tap-1", state: missing, noExhibit: true, want: noTest},
		"a swap that was undone":                 {missed: edits{swap, swap}, signer: "tap-1", state: committed, want: noTest},
		"no receipt, while the link had moved":   {missed: edits{swap, swap}, want: ignored},
		"no receipt, after the link came back":   {known: edits{swap, swap}, want: bypass},
		"no receipt, and another amendment":      {missed: edits{add}, want: bypass},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := bench{nodetest.New(t, nodetest.Counts{wire.Tap: 2, wire.Replica: 4}), t}
			b.Secrets["tap-2"] = newcomer
			known := b.amend(b.Accord, c.known...)
			latest := b.amend(known, c.missed...)
			if c.shortened {
				terms := *latest.Latest()
				terms.Policy.ReceiptWindow.Duration = time.Nanosecond
				latest = b.amendTo(latest, terms)
			}
			r := registry{witness{probes: make(chan evidence.Probe, 16)}, latest.Amendments(), c.state, new(atomic.Bool), c.noExhibit}
			for _, name := range b.Accord.Replicas() {
				replica, own := b.Self(name), r
				if name == "replica-0" {
					own.amendments = nil // It hides them.
				}
				srv := replica.RPC.Server(rpc.Access{
					pb.Replica_Save_FullMethodName: wire.Roles, pb.Replica_Amendments_FullMethodName: wire.Roles, pb.Replica_Releases_FullMethodName: wire.Roles,
					pb.Replica_Roster_FullMethodName: wire.Roles,
				})
				pb.RegisterReplicaServer(srv, own)
				go replica.RPC.Serve(t.Context(), srv)
			}
			const request = `{"model":"nano","messages":[{"role":"user","content":"hi"}]}`
			link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				signed := []byte(request)
				if c.otherRequest {
					signed = pickTemplate(nil, probeForm{}, b.Accord, []string{"nano"}).Body
				}
				if c.signer != "" {
					w.Header().Set(openai.ReceiptHeader, b.receipt(c.signer, signed, "hello"))
				}
				io.WriteString(w, completion)
			}))
			defer link.Close()

			self := b.Self("checker-0")
			if _, err := self.Adopt(known.Amendments()); err != nil {
				t.Fatal(err)
			}
			p := newProber(self, ledger.New(self), []probeTemplate{{Body: []byte(request)}})
			p.sender.transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				return net.Dial("tcp", link.Listener.Addr().String())
			}}
			live := quorum.Link{Tap: "tap-0", Lane: 1}
			p.links.Store(&linkStatus{[]quorum.Link{live}, time.Now().Add(time.Hour)})
			p.counters.enter(known, 1, time.Now())
			p.probe(t.Context(), live)
			if doubt := p.counters.pending()[0].Doubt("tap-0"); doubt.Bypassed+doubt.Odd > 0 != (c.want == bypass || c.state == missing) {
				t.Errorf("the report has the doubt %+v", doubt)
			}

			got, history := ignored, p.counters.record("tap-0")
			switch {
			case len(r.probes) > 0 && (<-r.probes).Outcome == evidence.ProbeBypass && (!history.receipted || r.complained.Load()):
				got = bypass
			case len(r.probes) > 0:
				got = "some other report"
			case r.complained.Load() && history.receipted:
				got = tested
			case r.complained.Load() && history.tried == 0:
				got = noTest
			case history.tried > 0:
				got = "a failure of the link"
			}
			if got != c.want {
				t.Errorf("the probe is %s, want %s", got, c.want)
			}
		})
	}
}
