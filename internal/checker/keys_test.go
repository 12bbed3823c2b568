package checker

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAReplayersKeyFileCanNeitherSignNorDecrypt(t *testing.T) {
	b, dir := newBench(t), t.TempDir()
	checker, checkerFile, file := b.Secrets["checker-0"], filepath.Join(dir, "checker.key"), filepath.Join(dir, "replayer.key")
	checker.Retired = []wire.Key{accord.NewSecret()}
	if err := accord.SaveSecrets(checker, checkerFile); err != nil {
		t.Fatal(err)
	}
	if err := accord.WriteReplayerKey(checkerFile, file); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(file)
	for _, secret := range []wire.Key{checker.Signing, checker.Opening, checker.Retired[0]} {
		if encoded, _ := secret.MarshalText(); strings.Contains(string(text), string(encoded)) {
			t.Error("the file holds one of the checker's secrets")
		}
	}
	replayer, err := config.LoadSecrets(file)
	if err != nil {
		t.Fatal(err)
	}
	if n, err := accord.Identify(replayer, b.Accord); err != nil || n.Role != wire.Replayer || n.Name != "checker-0" {
		t.Fatalf("the key is of %+v, %v", n, err)
	}

	for _, s := range []wire.Statement{&evidence.Vote{Epoch: 1, Reason: evidence.Replayed}, &wire.Attestation{Profile: nano.Digest(), Version: 1, Able: true}} {
		b.Sign(s, "checker-0")
		if err := s.Verify(b.Accord); err != nil {
			t.Fatal(err)
		}
		wire.Sign(b.Accord, s, "checker-0", replayer.SigningKey())
		if s.Verify(b.Accord) == nil {
			t.Errorf("a replayer signed a valid %T", s)
		}
	}
	blob := b.blob(byRequest, served(model.Named("nano")))
	for _, key := range []wire.Key{accord.SecretsAt(replayer, b.Accord).Opening, replayer.Signing, replayer.ReplaysFor} {
		if _, err := inference.DecryptOpening(b.Accord, key, byRequest.Epoch, blob); err == nil {
			t.Error("a replayer decrypted an opening")
		}
	}
}

// Every node of the accord may make a health check, so no method is more open than that.
func TestAReplayersKeyIsRefusedEverywhereButAtItsOwnCheckersReplay(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		// A thief would not run our program, which refuses to dial anybody but its own checker. So it runs as a tap, which
		// may dial everybody, under an accord that it has altered to suit.
		// It keeps the accord's identity, so that it is refused for its key and nothing else.
		stolen, altered := b.Secrets["checker-0"].Replayer(), *b.Cluster
		altered.Amend(func(t *wire.Terms) { t.Nodes[0].Key = stolen.Public() })
		altered.Secrets = map[string]config.Secrets{"tap-0": {Signing: stolen.Signing}}
		thief, honest := altered.Self("tap-0"), b.Self("tap-0")

		b.pool()
		for _, n := range b.Accord.Own().Nodes[1:] {
			if n.Addr == "" {
				continue
			}
			want := codes.PermissionDenied
			if n.Name != "checker-0" {
				want = codes.Unavailable // the handshake fails
				self := b.Self(n.Name)
				b.background(func(ctx context.Context) error { return self.RPC.Serve(ctx, newPool(self).server()) })
			}
			if _, err := grpc_health_v1.NewHealthClient(honest.RPC.Dial(n.Name)).Check(t.Context(), nil, grpc.WaitForReady(true)); err != nil {
				t.Fatal(err)
			}
			if _, err := grpc_health_v1.NewHealthClient(thief.RPC.Dial(n.Name)).Check(t.Context(), nil); status.Code(err) != want {
				t.Errorf("%s answered with %v", n.Name, err)
			}
		}
	})
}

func TestAReplayerLearnsOfAmendmentsFromItsCheckerAlone(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t) // no replica is running
		p, replayer := b.pool(), b.Replayer("checker-0")
		m := &wire.Amendment{Number: 1, From: 2, Terms: *b.Accord.Latest()}
		m.Agree(b.Accord, b.Secrets[accord.OperatorName].SigningKey())
		b.Sign(m, "office-0")
		if _, err := p.self.Adopt([]wire.Amendment{*m}); err != nil {
			t.Fatal(err)
		}
		b.background(func(ctx context.Context) error { ledger.Follow(ctx, replayer); return nil })
		nodetest.Eventually(t, "the amendment", func() bool { return len(replayer.Accord().Amendments()) == 1 })
	})
}
