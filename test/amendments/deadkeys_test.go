package amendments

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// everyMethod returns the full name of each call in the project's .proto files.
func everyMethod() (methods []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				if strings.Contains(file.Path(), "proto/") && !strings.HasPrefix(file.Path(), "opentelemetry") {
					methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
				}
			}
		}
		return true
	})
	return methods
}

// letIn makes every call on a server, with an empty message, and returns the short names of those that it did not refuse to the key.
func letIn(t *testing.T, caller *node.Self, server string) []string {
	conn := caller.RPC.DialNew(server)
	defer conn.Close()
	reached := map[string]bool{}
	var calls sync.WaitGroup
	var mu sync.Mutex
	for batch := range slices.Chunk(everyMethod(), 8) { // within the quota of open calls
		for _, method := range batch {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
				if err != nil { // The handshake failed.
					return
				}
				_ = errors.Join(stream.SendMsg(new(replicapb.Empty)), stream.CloseSend()) // RecvMsg has the reason.
				err = stream.RecvMsg(new(replicapb.Empty))
				code := status.Code(err)
				hungUp := code == codes.Unavailable && (strings.Contains(err.Error(), "error reading") || strings.Contains(err.Error(), "closing"))
				if !hungUp && code != codes.PermissionDenied && code != codes.Unauthenticated && code != codes.Unimplemented {
					mu.Lock()
					defer mu.Unlock()
					reached[method[strings.LastIndex(method, "/")+1:]] = true
				}
			})
		}
		calls.Wait()
	}
	return slices.Sorted(maps.Keys(reached))
}

// forAnyKey are the calls that a dead key may make: two by which its node finds out that it should exit, and one that takes nothing
// from it but its own withdrawal.
var forAnyKey = []string{"Amendments", "Save", "Status"}

func working(calls []string) []string {
	return slices.DeleteFunc(calls, func(call string) bool { return slices.Contains(forAnyKey, call) })
}

// withdrawalOf returns the withdrawal of a node's present key, signed by whoever may.
func withdrawalOf(c *bubble.Cluster, name string) *evidence.Withdrawal {
	w, signer := &evidence.Withdrawal{Node: name, NodeKey: c.Node(name).Key}, evidence.Operator
	if evidence.WithdrawsItself(c.Node(name).Role) {
		signer = name
	}
	wire.Sign(c.Accord(), w, signer, c.Secrets(signer).SigningKey())
	return w
}

func withdraw(t *testing.T, c *bubble.Cluster, name string) {
	if err := c.Ledger().Save(t.Context(), withdrawalOf(c, name)); err != nil {
		t.Fatal(err)
	}
}

// deaths are the ways in which a key dies, with the roles to which each can happen.
var deaths = []struct {
	name  string
	roles []wire.Role
	kill  func(t *testing.T, c *bubble.Cluster, name string)
}{
	{"replaced", wire.Roles, func(t *testing.T, c *bubble.Cluster, name string) {
		if _, err := c.ForceAmend(c.NewKey(name)); err != nil { // It does not wait for the amendment's epoch.
			t.Fatal(err)
		}
	}},
	{"withdrawn", []wire.Role{wire.Tap, wire.Checker, wire.Replica}, withdraw},
	{"retired", []wire.Role{wire.Tap, wire.Gateway}, func(_ *testing.T, c *bubble.Cluster, name string) {
		c.WaitSealed(c.Amend(c.Retire(name)) + 1)
	}},
}

// The table has each role's key, each way in which that can die, each call of each server, and each way in which a server can forget.
func TestNoServerWorksForADeadKey(t *testing.T) {
	for _, death := range deaths {
		for _, role := range death.roles {
			t.Run(fmt.Sprintf("%s %s", death.name, role), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := bubble.Start(t, "--taps=2", "--gateways=2", "--vaults=3", "--samples=2", "--epoch=4s")
					c.WaitAnswer("tap-1", bubble.Request("river", 4, false))
					name := c.Names(string(role))[0]
					thief := c.As(name)
					servers := slices.DeleteFunc([]string{"replica-1", "tap-1", "gateway-1", "vault-1"}, func(server string) bool {
						return !rpc.MayTalk(role, c.Node(server).Role) || len(working(letIn(t, thief, server))) == 0
					})
					if len(servers) == 0 {
						t.Fatal("no server works for the live key")
					}
					restore := map[string]func(){}
					for _, server := range servers {
						restore[server] = c.Backup(server)
					}
					death.kill(t, c, name)
					time.Sleep(5 * time.Second)
					for _, server := range servers {
						for _, start := range []struct {
							name   string
							forget func()
						}{
							{"running", nil}, {"restarted", func() { c.Kill(server) }},
							{"restored", restore[server]}, {"refilled", func() { c.Wipe(server) }},
						} {
							if start.forget != nil {
								start.forget()
								c.Restart(server)
								c.WaitReady(server)
								if role == wire.Replica && death.name == "withdrawn" { // It was needed meanwhile: see TestAWithdrawnReplicaThatIsNeededReadsNoCasesOrProbes.
									time.Sleep(5 * time.Second)
								}
							}
							if calls := working(letIn(t, thief, server)); len(calls) > 0 {
								t.Errorf("%s, %s, answers %v", server, start.name, calls)
							}
						}
					}
				})
			})
		}
	}
}

func TestNoStatementIsTakenUnderADeadKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=1m")
		question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}}
		c.As("office-0").Sign(question)
		signed := func(signer string, f wire.Fact) wire.Fact {
			wire.Sign(c.Accord(), f, signer, c.Secrets(signer).SigningKey())
			return f
		}
		reply := func(cause evidence.ReplyCause) wire.Fact {
			return signed(evidence.Operator, &evidence.Reply{Case: question.CaseID(), Number: 1, Cause: cause})
		}
		opinion := func(checker string, supports bool) wire.Fact {
			return signed(checker, &evidence.Opinion{Case: question.CaseID(), Supports: supports})
		}
		earlier := []wire.Fact{question, reply(1), opinion("checker-0", true), opinion("checker-1", true)}
		if err := c.Ledger().Save(t.Context(), earlier...); err != nil {
			t.Fatal(err)
		}
		withdrawn := ledger.New(c.As("checker-1"))
		stolen := map[string]wire.Fact{
			"a replaced operator's reply":      reply(2),
			"a replaced operator's withdrawal": withdrawalOf(c, "tap-0"),
			"a replaced checker's opinion":     opinion("checker-0", false),
			"a withdrawn checker's opinion":    opinion("checker-1", false),
		}
		if err := withdrawn.Save(t.Context(), withdrawalOf(c, "checker-1")); err != nil {
			t.Errorf("a checker cannot withdraw its own key: %v", err)
		}
		if _, err := c.ForceAmend(c.NewKey("checker-0", evidence.Operator)); err != nil { // Its epoch is a minute away.
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		for what, f := range stolen {
			if err := c.Ledger().Save(t.Context(), f); !errors.Is(err, quorum.ErrRejected) {
				t.Errorf("%s got %v", what, err)
			}
		}
		if untold := ledger.TellSite(t.Context(), c.As("vault-0"), stolen["a replaced operator's withdrawal"].(*evidence.Withdrawal)); len(untold) != len(c.Names("gateway", "vault")) {
			t.Errorf("only %v refuse a replaced operator's withdrawal", untold)
		}
		if err := withdrawn.Save(t.Context(), withdrawalOf(c, "tap-1")); !errors.Is(err, quorum.ErrRejected) {
			t.Errorf("a withdrawn checker passes on a statement: %v", err)
		}
		if err := c.Ledger().Save(t.Context(), append(earlier, reply(3), opinion("checker-0", false))...); err != nil {
			t.Errorf("what the old keys said in their time, and what the new ones say, got %v", err)
		}
	})
}

// No tap is then left to pass the withdrawal inward.
func TestTheSiteRefusesItsOnlyTapOnceThatIsWithdrawn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=3", "--samples=2", "--epoch=2s")
		request, thief := bubble.Request("river", 4, false), c.As("tap-0")
		c.WaitAnswer("tap-0", request)
		c.Kill("vault-2")
		if untold := ledger.TellSite(t.Context(), c.As("vault-0"), withdrawalOf(c, "tap-0")); !slices.Equal(untold, []string{"vault-2"}) {
			t.Errorf("%v were not told", untold)
		}
		withdraw(t, c, "tap-0")
		c.Restart("vault-2")
		c.WaitReady("vault-2")
		c.Crash(c.Names()...)
		c.Wipe("gateway-0")
		c.Restart("vault")
		time.Sleep(time.Second)
		c.Restart("gateway", "replica", "office", "checker", "replayer", "tap")
		time.Sleep(15 * time.Second)
		for _, name := range c.Names("gateway", "vault") {
			if c.Self(name).Admits("tap-0") {
				t.Errorf("%s works with the key", name)
			}
		}
		if calls := letIn(t, thief, "gateway-0"); len(calls) > 0 {
			t.Errorf("the gateway answers %v", calls)
		}
		c.WaitSealed(c.Amend(c.NewKey("tap-0")))
		c.WaitAnswer("tap-0", request)
		c.WantClean()
	})
}

// What a replaced key of the operator's signed needs two nodes' word, and only tap-1 is left to give one.
func TestARestoredSiteHearsOfAWithdrawalThatAReplacedKeySigned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--gateways=1", "--vaults=3", "--samples=2", "--epoch=2s")
		c.WaitAnswer("tap-1", bubble.Request("river", 4, false))
		c.Kill("tap-0")
		withdraw(t, c, "tap-0")
		c.WaitSealed(c.Amend(c.NewKey(evidence.Operator)))
		c.Settle()
		c.Wipe("gateway", "vault")
		c.BackupAccord()("gateway", "vault") // They start with the amended one.
		c.Restart("gateway", "vault")
		time.Sleep(15 * time.Second)
		var err error
		if c.Self("gateway-0").Admits("tap-0") {
			err = errors.New("the gateway works with the key")
		}
		knownbug.Shows(t, err, "works with the key")
	})
}

// A replica that is behind learns of the withdrawal in the very call that the thief makes.
func TestAReplicaThatCatchesUpShowsAWithdrawnCheckerNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		thief := c.As("checker-2")
		others := ledger.New(c.As("office-0"))
		others.Replicas = []string{"replica-0", "replica-2", "replica-3"}
		heal := c.Isolate("replica-1")
		if err := others.Save(t.Context(), withdrawalOf(c, "checker-2")); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(100*time.Millisecond, heal)
		_, err := replicapb.NewReplicaClient(thief.RPC.Dial("replica-1")).Unvoted(t.Context(), new(replicapb.Cursor))
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("a call that began while the replica was cut off got %v", err)
		}
		c.Chat(2)
		c.WaitSealed(2)
		c.Wipe("replica-1")
		c.Restart("replica-1")
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if _, err := replicapb.NewReplicaClient(thief.RPC.Dial("replica-1")).Unvoted(t.Context(), new(replicapb.Cursor)); err == nil {
				t.Fatal("it lists the samples")
			}
		}
		c.WaitReady("replica-1")
	})
}

func TestOnlyLiveKeysCanShowThatTheReplicasWentBack(t *testing.T) {
	for replaced, stops := range map[int]bool{1: true, 2: false, 3: false} {
		t.Run(fmt.Sprint(replaced, " of three signers replaced"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
				c.AllowHalt()
				c.WaitSealed(1)
				signers := c.Names("replica")[:3]
				rival, err := c.Ledger().Seal(t.Context(), 1)
				if err != nil {
					t.Fatal(err)
				}
				rival.Seal.Length++
				for i := range rival.Seal.Reports {
					report := &rival.Seal.Reports[i]
					report.Length = rival.Seal.Length
					c.As(report.Signer).Sign(report)
				}
				rival.Cosignatures = nil
				c.As(rival.Seal.Signer).Sign(&rival.Seal)
				var milestones []wire.Milestone
				for _, name := range signers {
					co, m := rival.Seal.Cosignature(), wire.Milestone{Reach: wire.Reach{Sealed: 1}, Root: rival.Seal.Root(), Version: c.Accord().Version()}
					c.As(name).Sign(co)
					c.As(name).Sign(&m)
					rival.Cosignatures, milestones = append(rival.Cosignatures, *co), append(milestones, m)
				}
				for _, name := range signers[:replaced] {
					if _, err := c.ForceAmend(c.NewKey(name)); err != nil {
						t.Fatal(err)
					}
					time.Sleep(3 * time.Second)
					c.WaitReady("replica")
				}
				for what, reminder := range map[string]*wire.Reminder{"seal": {Seal: rival}, "milestones": {Milestones: milestones}} {
					if _, err := reminder.Verify(c.Accord()); err != nil {
						t.Fatal(err)
					}
					replica := replicapb.NewReplicaClient(c.As("tap-0").RPC.Dial("replica-3"))
					_, err := replica.Remind(t.Context(), &replicapb.Reminder{Data: canon.Encode(reminder.Code)})
					if want := map[bool]codes.Code{true: codes.DataLoss, false: codes.InvalidArgument}[stops]; status.Code(err) != want {
						t.Errorf("the %s got %v", what, err)
					}
				}
			})
		})
	}
}

// While the others are no majority, a withdrawn replica is let in, so that an amendment can replace it.
func TestAWithdrawnReplicaThatIsNeededReadsNoCasesOrProbes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}}
		c.As("office-0").Sign(question)
		thief := c.As("replica-2")
		withdraw(t, c, "replica-2")
		if err := c.Ledger().Save(t.Context(), question); err != nil {
			t.Fatal(err)
		}
		c.WaitSealed(2)
		c.Kill("replica-1")
		c.WaitSealed(c.Progress().Sealed + 2)
		for _, call := range letIn(t, thief, "replica-0") {
			if slices.Contains([]string{"Incidents", "Observations", "Testify", "ProbeReports", "Epochs", "Bundle", "Releases"}, call) {
				t.Errorf("it may call %s", call)
			}
		}
		page, err := replicapb.NewReplicaClient(thief.RPC.Dial("replica-0")).Saved(t.Context(), new(replicapb.Cursor))
		if err != nil || len(page.Facts) == 0 {
			t.Fatalf("it cannot help to decide: %v", err)
		}
		for _, data := range page.Facts {
			if kind := wire.KindOf(data); slices.Contains([]string{"question", "probe", "probe-report"}, kind) {
				t.Fatalf("it copies a %s", kind)
			}
		}
	})
}

// A listener notes whether it is sent a question.
type listener struct {
	replicapb.UnimplementedReplicaServer
	heard atomic.Bool
}

func (l *listener) Save(_ context.Context, req *replicapb.Submission) (*replicapb.Results, error) {
	if slices.ContainsFunc(req.Facts, func(data []byte) bool { return wire.KindOf(data) == "question" }) {
		l.heard.Store(true)
	}
	return nil, status.Error(codes.Unavailable, "ask another")
}

func TestAnOfficeSendsNoCaseToAWithdrawnReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, thief := bubble.Start(t, "--taps=1", "--vaults=3"), new(listener)
		withdraw(t, c, "replica-2")
		c.Stop("replica-2")
		c.Wrap("replica-2", func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				srv := self.RPC.Server(rpc.Access{replicapb.Replica_Save_FullMethodName: {wire.Office}})
				replicapb.RegisterReplicaServer(srv, thief)
				return self.RPC.Serve(ctx, srv)
			}
		})
		c.Restart("replica-2")
		time.Sleep(10 * time.Second)
		question := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}}
		c.As("office-0").Sign(question)
		err := c.Ledger().Save(t.Context(), question)
		time.Sleep(time.Second)
		if thief.heard.Load() {
			err = errors.New("the thief has the case")
		}
		knownbug.Shows(t, err, "has the case")
	})
}
