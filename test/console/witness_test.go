package console

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A litewitness is torchwood's witness, unchanged, in a process of its own.
type litewitness struct {
	programs, db string
	url          string
	verifier     *torchwood.CosignatureVerifier
}

// installLitewitness builds the witness outside this module, whose go.mod therefore need not list SQLite.
func installLitewitness(t *testing.T) (folder string) {
	folder = t.TempDir()
	install := exec.Command("go", "install", "filippo.io/torchwood/cmd/litewitness@v0.6.1", "filippo.io/torchwood/cmd/witnessctl@v0.6.1")
	install.Env = append(os.Environ(), "GOBIN="+folder, "GOFLAGS=")
	output, err := install.CombinedOutput()
	offline := regexp.MustCompile(`dial tcp|GOPROXY=off|proxyconnect`).Match(output)
	if err != nil && offline && os.Getenv("CI") == "" {
		t.Skipf("this test needs a Go module proxy, to build litewitness: %v\n%s", err, output)
	} else if err != nil {
		t.Fatalf("building litewitness: %v\n%s", err, output)
	}
	return folder
}

// serveSSHAgent serves an SSH agent that holds the key, since that is how litewitness signs.
func serveSSHAgent(t *testing.T, key ed25519.PrivateKey) (socket string) {
	folder := must(os.MkdirTemp("", "agent")) // a socket's path must be short
	socket = filepath.Join(folder, "socket")
	keyring, listener := agent.NewKeyring(), must(net.Listen("unix", socket))
	must(0, keyring.Add(agent.AddedKey{PrivateKey: key}))
	t.Cleanup(func() { listener.Close(); os.RemoveAll(folder) })
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			agent.ServeAgent(keyring, conn)
		}
	}()
	return socket
}

func startLitewitness(t *testing.T) *litewitness {
	const name = "witness.example"
	w := &litewitness{programs: installLitewitness(t), db: filepath.Join(t.TempDir(), "witness.db")}
	public, key, _ := ed25519.GenerateKey(nil)
	w.verifier = must(torchwood.NewCosignatureSigner(name, key)).Verifier()
	// The witness cannot report a port that the system chose for it. This address has no other user.
	free := must(net.Listen("tcp", "127.73.80.1:0"))
	address := free.Addr().String()
	free.Close()
	process := exec.Command(filepath.Join(w.programs, "litewitness"), "-name", name, "-db", w.db, "-listen", address,
		"-ssh-agent", serveSSHAgent(t, key), "-key", ssh.FingerprintSHA256(must(ssh.NewPublicKey(public))))
	process.Stderr = t.Output()
	must(0, process.Start())
	t.Cleanup(func() { process.Process.Kill(); process.Wait() })
	w.url = "http://" + address
	harness.Eventually(t, "litewitness to listen", func() bool {
		status, _ := harness.Get(w.url)
		return status == http.StatusOK
	})
	return w
}

// follow does what a witness's operator does, once, for each new log.
func (w *litewitness) follow(t *testing.T, origin, key string) {
	for _, args := range [][]string{{"add-log", "-db", w.db, "-origin", origin}, {"add-key", "-db", w.db, "-origin", origin, "-key", key}} {
		var output []byte
		harness.Eventually(t, "witnessctl "+args[0], func() bool { // the database may be busy
			var err error
			output, err = exec.Command(filepath.Join(w.programs, "witnessctl"), args...).CombinedOutput()
			return err == nil
		})
		t.Logf("%s", bytes.TrimSpace(output))
	}
}

// waitCosigned waits until the console's public checkpoint has the witness's cosignature and at least the given size.
func (w *litewitness) waitCosigned(t *testing.T, c *harness.Cluster, size int64) (tree tlog.Tree) {
	harness.Eventually(t, fmt.Sprint("the witness to cosign epoch ", size), func() bool {
		_, body := harness.Get(c.Console + "/checkpoint")
		n, err := note.Open([]byte(body), note.VerifierList(w.verifier))
		if err == nil {
			tree = must(torchwood.ParseCheckpoint(n.Text)).Tree
		}
		return tree.N >= size
	})
	return tree
}

// wantTiles reads the whole log with torchwood's client, which checks the tiles against the tree, and compares it
// with the ledger.
func wantTiles(t *testing.T, c *harness.Cluster, tree tlog.Tree) {
	client, epochs := must(torchwood.NewClient(must(torchwood.NewTileFetcher(c.Console)))), c.Epochs()
	for i := range tree.N {
		entry, _, err := client.Entry(t.Context(), tree, i)
		if err != nil || fmt.Sprintf("%x", entry) != epochs[i].Root {
			t.Fatalf("entry %d is %x, %v, and the epoch's root is %s", i, entry, err, epochs[i].Root)
		}
	}
}

// forkedLog returns a log of the given size that has the cluster's first epoch and none of its others. The
// office and every replica have signed it.
func forkedLog(t *testing.T, c *harness.Cluster, size int64) *epochlog.Log {
	office := c.As("office-0")
	office.Dir = t.TempDir() // where a witness's conflict is saved
	var epochs []*evidence.Summary
	for seal := &must(ledger.New(office).Seal(t.Context(), 1)).Seal; int64(len(epochs)) < size; seal = seal.Next() {
		epochs = append(epochs, evidence.SummaryOf((&wire.Published{Seal: *seal})))
	}
	last := epochs[size-1]
	for _, name := range office.Accord().Replicas() {
		cosignature := wire.Cosignature{Epoch: last.Epoch, LogRoot: last.LogRoot()}
		c.As(name).Sign(&cosignature)
		last.Cosignatures = append(last.Cosignatures, cosignature)
	}
	fork := epochlog.New(office)
	must(0, fork.Extend(epochs))
	return fork
}

// A second witness accepts each request and never answers. It must hold up neither the first nor the audit.
func TestAStockWitnessCosignsTheLogAndRefusesAFork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	witness := startLitewitness(t)
	stuck := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	t.Cleanup(stuck.Close)
	_, stuckKey, _ := ed25519.GenerateKey(nil)
	keyAtURL := witness.verifier.String() + "@" + witness.url
	c := harness.Start(t, "--node-flag=office-0=--token="+token, "--node-flag=office=--witness="+keyAtURL,
		"--node-flag=office=--witness="+must(torchwood.NewCosignatureSigner("stuck.example", stuckKey)).Verifier().String()+"@"+stuck.URL)
	var overview struct{ Log struct{ Origin, Key string } }
	must(0, json.Unmarshal(get(t, c.Console+"/api/v1/overview", token), &overview))
	witness.follow(t, overview.Log.Origin, overview.Log.Key)

	c.Chat(10)
	first := witness.waitCosigned(t, c, int64(max(c.WantClean().Epoch, 2)))
	wantTiles(t, c, first)

	// Everyone who holds a key signs another history, shorter or longer. The witness refuses it.
	for _, size := range []int64{2, first.N + 1000} {
		err := must(epochlog.NewWitness(forkedLog(t, c, size), keyAtURL)).Submit(t.Context())
		if !errors.Is(err, epochlog.ErrConflict) {
			t.Errorf("a fork of %d epochs: %v", size, err)
		}
	}
	// Without the office's signatures, replicas cannot make the witness accept anything.
	forged := must(forkedLog(t, c, 2).Checkpoint(2))
	forged, _, _ = bytes.Cut(forged, []byte("— "+overview.Log.Origin+" ")) // The office signs last, with each of its keys.
	if left := bytes.Count(forged, []byte("— ")); left != len(c.Nodes("replica")) {
		t.Errorf("%d signatures are left:\n%s", left, forged)
	}
	refusal := must(http.Post(witness.url+"/add-checkpoint", "", strings.NewReader("old 0\n\n"+string(forged))))
	refusal.Body.Close()
	if refusal.StatusCode != http.StatusForbidden {
		t.Errorf("a checkpoint from the replicas alone: %s", refusal.Status)
	}

	// An office with an empty disk serves the same tiles, and takes up where the witness is.
	c.Wipe("office-0")
	c.Restart("office-0")
	second := witness.waitCosigned(t, c, int64(c.Settle().Epoch)+1)
	wantTiles(t, c, first)
	wantTiles(t, c, second)
	must(note.Open(get(t, c.Console+"/checkpoints/witnessed", ""), note.VerifierList(witness.verifier)))
	if behind := c.Metric("office-0", `witness_behind_epochs{witness="stuck.example"}`); behind < float64(second.N) {
		t.Errorf("the gauge says that the stuck witness is %v epochs behind, of %d", behind, second.N)
	}
	if page := string(get(t, c.Console+"/technical", token)); !strings.Contains(page, "witness.example") || !strings.Contains(page, "Cosigning") {
		t.Error("the console does not show the witness")
	}
}

func TestStatusTheReportAndTheWebhookTellOfAWitnessThatHasSeenAnotherHistory(t *testing.T) {
	t.Parallel()
	var refuses atomic.Bool
	var posts atomic.Int32
	outside := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var post struct{ Kind, Text string }
		json.NewDecoder(r.Body).Decode(&post)
		switch {
		case post.Kind == "witness" && strings.Contains(post.Text, "witness.example"):
			posts.Add(1)
		case r.URL.Path == "/hook":
		case refuses.Load():
			w.WriteHeader(http.StatusUnprocessableEntity)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(outside.Close)
	c := harness.Start(t, "--taps=1", "--vaults=3", "--node-flag=office=--webhook="+outside.URL+"/hook",
		"--node-flag=office=--witness=witness.example+154f60e1+BONqJVDa09unQtAGPZ7sYwvS6CIAPTCJ7cqlxmTHPBgi@"+outside.URL)
	const words = "has seen another history"
	inStatus := func() bool {
		return strings.Contains(c.Run("status").Stdout, words)
	}
	inReport := func() bool {
		file := filepath.Join(t.TempDir(), "report.html")
		c.Run("report", "--out", file)
		return strings.Contains(string(must(os.ReadFile(file))), words)
	}
	if inStatus() || inReport() || posts.Load() > 0 {
		t.Error("a witness that is only down is said to have seen another history")
	}
	refuses.Store(true)
	c.Restart("office-0") // which otherwise waits ever longer between attempts
	harness.Eventually(t, "the webhook to tell", func() bool { return posts.Load() > 0 })
	harness.Eventually(t, "status to tell", inStatus)
	harness.Eventually(t, "the report to tell", inReport)
	for _, command := range [][]string{{"standing"}, {"export", "--last=1h", "--out", filepath.Join(t.TempDir(), "d")}} {
		harness.Eventually(t, command[0]+" to tell", func() bool { return strings.Contains(c.Run(command...).Stdout, words) })
	}
	c.Kill("office-0")
	if !inReport() {
		t.Error("the report does not say that it could not ask about witnesses")
	}
}
