package vault_test

import (
	"context"
	"encoding/hex"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// A slowWriter delays each write.
type slowWriter struct{ io.Writer }

func (l slowWriter) Write(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return l.Writer.Write(p)
}

// slowDown restarts a ring's only vault behind a slowWriter.
func slowDown(t *testing.T, ring *vaulttest.Ring) (stop func()) {
	ring.Stop(0)
	self := ring.Self("vault-0")
	host, _, _ := net.SplitHostPort(self.Node().Addr)
	self.RPC.Bind = net.JoinHostPort(host, "7000") // the ring has its host to itself, and starts above this port
	v, err := vault.Open(self, 0)
	if err != nil {
		t.Fatal(err)
	}
	front, err := self.Machine.Listen(self.Node().Addr)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for in, err := front.Accept(); err == nil; in, err = front.Accept() {
			go func() {
				defer in.Close()
				if out, err := self.Machine.Dial(t.Context(), self.RPC.Bind); err == nil {
					defer out.Close()
					go io.Copy(slowWriter{out}, in)
					io.Copy(in, out)
				}
			}()
		}
	}()
	ctx, cancel := context.WithCancel(t.Context())
	var served sync.WaitGroup
	served.Go(func() { v.Serve(ctx) })
	stop = func() { front.Close(); cancel(); served.Wait() }
	t.Cleanup(stop)
	return stop
}

// If the timeout applied to a whole opening, overloaded vaults would restart every long one until its reveal was
// missed.
func TestALongOpeningFromASlowVaultIsFinishedAndReadOnce(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const segments, timeout = 40, 600 * time.Millisecond
		ring := vaulttest.Start(t, 1, shortSegments)
		l := ring.Link(ring.Client(), 1)
		// The leaves of the drawn frame need several of its exchanges' requests, and each is in a segment of its own.
		var pieces []link.Piece
		for range segments {
			number, _ := l.Ask([]byte(hex.EncodeToString(noise(10_000))))
			pieces = append(pieces, l.Piece(number, "go on", wire.Open))
			other, _ := l.Ask([]byte("hello"))
			confirm(t, l.Send(l.Piece(other, "hi", wire.Stop)))
		}
		confirm(t, l.Send(pieces...))
		draw, stop := l.Draws[len(l.Draws)-1], slowDown(t, ring)

		opener, reader := &retention.Opener{Timeout: timeout}, ring.Self("vault-0")
		var took time.Duration
		nodetest.Eventually(t, "the opening", func() bool { // the first tries may find no connection
			began := time.Now()
			_, err := opener.Open(t.Context(), reader, draw.Sample, &draw.Record)
			took = time.Since(began)
			return err == nil
		})
		if took < timeout {
			t.Errorf("it took only %v, which shows nothing", took)
		}
		stop()
		if _, err := opener.Open(t.Context(), reader, draw.Sample, &draw.Record); err != nil {
			t.Errorf("its segments were not remembered: %v", err)
		}
	})
}

// Retries run only a few at a time. If each had just twice the timeout of the attempt before, then with many
// samples none would get a long enough timeout before the deadline.
func TestARetryWaitsForASlowVault(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		l := ring.Link(ring.Client(), 1)
		filler(t, l, 1)
		draw, reader := l.Draws[0], ring.Self("vault-0")
		slowDown(t, ring)
		nodetest.Eventually(t, "a connection", func() bool {
			_, err := new(retention.Opener).Open(t.Context(), reader, draw.Sample, &draw.Record)
			return err == nil
		})
		c := vault.Challenge{Sample: draw.Sample, Record: draw.Record}
		if failed := vault.Attempts(t.Context(), reader, c, 1, time.Millisecond, time.Minute); failed > 1 {
			t.Errorf("%d attempts were abandoned", failed)
		}
		// If every first attempt were abandoned, overloaded vaults would spend on them the time that the retries need.
		if failed := vault.Attempts(t.Context(), reader, c, 20, time.Millisecond, time.Minute); failed > 10 {
			t.Errorf("first attempts do not learn that the vaults are slow: %d of 20 were abandoned", failed)
		}
	})
}

// hung is a vault that keeps its connections, but whose disk never answers.
type hung struct {
	vaultpb.UnimplementedVaultServer
	asked func()
}

func (h hung) Read(_ *vaultpb.ReadRequest, stream vaultpb.Vault_ReadServer) error {
	h.asked()
	<-stream.Context().Done()
	return nil
}

// A retry's timeout lasts until the deadline, so a search must not just wait for a hung vault while it misses
// others.
func TestAHungVaultDoesNotHideThatOthersAreBack(t *testing.T) {
	t.Parallel()
	t.Run("from being down", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) {
			openPastAHungVault(t, func(ring *vaulttest.Ring) func() {
				ring.Stop(5)
				return func() { ring.Restart(5) }
			})
		})
	})
	t.Run("from offering nothing", func(t *testing.T) {
		sim.Test(t, func(t *testing.T) {
			openPastAHungVault(t, func(ring *vaulttest.Ring) func() {
				files, _ := filepath.Glob(filepath.Join(ring.Folder(5), "*.shards"))
				move := func(from, to string) {
					for _, file := range files {
						if err := os.Rename(file+from, file+to); err != nil {
							t.Error(err)
						}
					}
				}
				move("", ".aside")
				return func() {
					nodetest.Eventually(t, "the loss to be noticed", func() bool { return ring.Metric(5, "damaged_files_total") > 0 })
					move(".aside", "")
				}
			})
		})
	})
}

// openPastAHungVault opens a sample that needs vault 5, which is away until the hung vault has been asked.
func openPastAHungVault(t *testing.T, away func(*vaulttest.Ring) (back func())) {
	ring := vaulttest.StartOnFiles(t, 9)
	l := ring.Link(ring.Client(), 1)
	filler(t, l, 1)
	ring.AwaitRepair(ring.All()...)
	ring.Stop(6, 7, 8)
	back := away(ring)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	asked, self, reader := make(chan struct{}), ring.Self("vault-8"), ring.Self("vault-0")
	srv := self.RPC.Server(rpc.Access{vaultpb.Vault_Read_FullMethodName: {wire.Vault}})
	vaultpb.RegisterVaultServer(srv, hung{asked: sync.OnceFunc(func() { close(asked) })})
	running.Go(func() { _ = self.RPC.Serve(ctx, srv) })
	conn := reader.RPC.Dial("vault-8")
	nodetest.Eventually(t, "a connection", func() bool { conn.Connect(); return conn.GetState() == connectivity.Ready })

	running.Go(func() {
		if _, err := new(retention.Opener).Open(ctx, reader, l.Draws[0].Sample, &l.Draws[0].Record); err != nil {
			t.Error(err)
		}
		cancel()
	})
	select {
	case <-asked:
		back()
	case <-ctx.Done():
	}
	<-ctx.Done()
}
