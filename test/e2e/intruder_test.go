package e2e

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/proto/checkerpb"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/bubble"
)

// everyMethod maps each full method name to a node that serves it.
func everyMethod() map[string]string {
	methods := map[string]string{}
	for service, target := range map[*grpc.ServiceDesc]string{
		&checkerpb.Checker_ServiceDesc: "checker-0",
		&linkpb.Link_ServiceDesc:       "gateway-0",
		&vaultpb.Vault_ServiceDesc:     "vault-0",
		&ballotpb.Ballots_ServiceDesc:  "replica-0",
		&lanepb.Lanes_ServiceDesc:      "replica-0",
		&replicapb.Replica_ServiceDesc: "replica-0",
		&replicapb.Relay_ServiceDesc:   "tap-0",
	} {
		for _, m := range service.Methods {
			methods["/"+service.ServiceName+"/"+m.MethodName] = target
		}
		for _, m := range service.Streams {
			methods["/"+service.ServiceName+"/"+m.StreamName] = target
		}
	}
	return methods
}

// rawCodec sends bytes as they are, whether or not they are a message.
type rawCodec struct{}

func (rawCodec) Name() string                  { return "proto" }
func (rawCodec) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (rawCodec) Unmarshal([]byte, any) error   { return nil }

// send makes one gRPC call with the given bytes as its message, and returns its status code.
func send(ctx context.Context, from *node.Self, to, method string, message []byte) codes.Code {
	stream, err := from.RPC.Dial(to).NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodec(rawCodec{}))
	if err == nil {
		stream.SendMsg(message)
		stream.CloseSend()
		err = stream.RecvMsg(nil)
	}
	return status.Code(err)
}

// junk returns a well-formed protobuf message whose fields hold random numbers and bytes.
func junk(random *rand.Rand) (message []byte) {
	for field := protowire.Number(1); field <= 6; field++ {
		if random.IntN(2) == 0 {
			message = protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), random.Uint64()>>random.IntN(64))
			continue
		}
		value := make([]byte, random.IntN(200))
		for i := range value {
			value[i] = byte(random.Uint32())
		}
		message = protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), value)
	}
	return message
}

// No message may crash a node or cause a finding. The test calls every gRPC method as a stranger, who must fail
// the handshake, as the office, which must be denied, and then with junk under a real key of each role.
func TestCorruptAndUnauthorisedMessagesHarmNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		answers := c.Chat(20)
		a, machine, quiet, methods := c.Accord(), c.Machine("intruder"), slog.New(slog.DiscardHandler), everyMethod()
		as := func(a *wire.Accord, name string, secrets config.Secrets) *node.Self {
			self := must(node.NewOn(machine, a, name, secrets, "", quiet))
			t.Cleanup(self.Close)
			return self
		}

		// A stranger has the accord, with a key of its own written in for a replica's.
		terms, strangerKey := *a.Latest(), config.Secrets{Signing: accord.NewSecret()}
		terms.Nodes = slices.Clone(terms.Nodes)
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "replica-1" })].Key = strangerKey.Public()
		// Its certificate names the true accord, which takes an amendment here. No other node hears of that.
		m := &wire.Amendment{Number: 1, From: 2, Terms: terms}
		m.Agree(a, c.Secrets(accord.OperatorName).SigningKey())
		c.As("office-0").Sign(m)
		stranger := as(must(a.Amend(m)), "replica-1", strangerKey)
		office := as(a, "office-0", c.Secrets("office-0"))
		for method, target := range methods {
			if code := send(t.Context(), stranger, target, method, nil); code != codes.Unavailable {
				t.Errorf("a stranger's %s ended with %v, and should not have got past the handshake", method, code)
			}
			if strings.Contains(method, ".Replica/") {
				continue // the office has business there
			}
			want := codes.PermissionDenied
			if n, _ := a.Own().Node(target); n.Role.Inside() {
				want = codes.Unavailable // it cannot even connect
			}
			if code := send(t.Context(), office, target, method, nil); code != want {
				t.Errorf("the office's %s ended with %v, want %v", method, code, want)
			}
		}

		// Every party but the replicas, which are trusted not to lie, sends rubbish everywhere.
		random := rand.New(rand.NewPCG(1, 2))
		for _, name := range []string{"tap-0", "gateway-1", "vault-1", "office-0", "checker-1"} {
			self := as(a, name, c.Secrets(name))
			for method, target := range methods {
				if self.Node().Role.Inside() && strings.Contains(method, ".Replica/") {
					target = "tap-0" // which answers the operator's nodes in the replicas' place
				}
				for _, message := range [][]byte{nil, {0xff, 0xff, 0xff}, junk(random), junk(random), junk(random)} {
					ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond) // some calls wait for news
					send(ctx, self, target, method, message)
					cancel()
				}
			}
		}
		for _, n := range a.Own().Nodes {
			if conn, err := machine.Dial(t.Context(), n.Addr); err == nil {
				conn.Write(junk(random))
				conn.Close()
			}
		}

		answers = append(answers, c.Chat(20)...)
		c.WantClean()
		c.WantSealed(answers...)
		for _, name := range c.Names() {
			if c.Self(name) == nil {
				t.Errorf("%s has died", name)
			}
		}
		if findings := c.Findings(); len(findings) > 0 {
			t.Errorf("findings: %v", findings)
		}
	})
}
