package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// write writes a file, with any folders that it needs, and returns its path.
func write(path, text string) string {
	check(os.MkdirAll(filepath.Dir(path), 0o755))
	check(os.WriteFile(path, []byte(text), 0o644))
	return path
}

func copyFile(from, to string) { write(to, string(must(os.ReadFile(from)))) }

// freeRun returns the first of n free ports in a row. [cluster.FreePorts] skips those in use, and wraps round.
func freeRun(n int) int {
	for {
		if ports := must(cluster.FreePorts(n)); ports[n-1] == ports[0]+n-1 {
			return ports[0]
		}
	}
}

// wantFailure runs a command that must fail in a certain way.
func wantFailure(t *testing.T, exit int, message string, args ...string) {
	t.Helper()
	if result := harness.Run(t, args...); result.Exit != exit || !strings.Contains(result.Stderr, message) {
		t.Errorf("%v gave %+v, want exit status %d and %q", args, result, exit, message)
	}
}

// wantRefused checks that a production binary exits with status 2, and gives the reason.
func wantRefused(t *testing.T, program, reason string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.Program(t, program), args...)
	out, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), reason) {
		t.Errorf("%s %v: %v, and it should say %q:\n%s", program, args, command.ProcessState, reason, out)
	}
}

const independentHosts = `[People’s AI]
127.0.0.1 vault-0..2 gateway-0..1
[Office]
127.0.0.1 office-0..1 tap-0
[Laboratory #1]
127.0.0.1 checker-0
[Laboratory #2]
127.0.0.1 checker-1
[<b>Laboratory</b>]
127.0.0.1 checker-2
[Genève]
127.0.0.1 replica-0
[Реестр]
127.0.0.1 replica-1
[登记处]
127.0.0.1 replica-2
[السجل]
127.0.0.1 replica-3
`

// This test follows docs/operate/deploy.md with the production binaries and a real engine, and ends with a clean audit over HTTPS. Each
// party has its own folder, and only .pub files, opening.age and the accord pass between folders.
func TestPartiesDeployWithoutSharingSecrets(t *testing.T) {
	t.Parallel()
	engine, profile := enginetest.Start(t, enginetest.Config{}), filepath.Join(t.TempDir(), "nano.toml")
	harness.Must(t, "engine", "profile", "nano="+engine.URL, "--out", profile)
	c := harness.New(t) // its folder is the office's
	parties := map[site.Dir][]string{site.Dir(c.Dir): {"office-0", "office-1"}}
	party := func(name string) site.Dir { return site.Dir(filepath.Join(c.Dir, "elsewhere", name)) }
	parties[party("operator")] = []string{"operator", "gateway-0", "gateway-1", "vault-0", "vault-1", "vault-2"}
	for _, name := range []string{"tap-0", "replica-0", "replica-1", "replica-2", "replica-3", "checker-0", "checker-1", "checker-2"} {
		parties[party(name)] = []string{name}
	}

	public := t.TempDir()
	for dir, names := range parties {
		keys := filepath.Dir(dir.Key(""))
		harness.Must(t, append([]string{"keys", "new", "--dir", keys}, names...)...)
		for _, name := range names {
			copyFile(filepath.Join(keys, name+".pub"), filepath.Join(public, name+".pub"))
		}
	}
	hosts := write(filepath.Join(public, "hosts"), "127.0.0.1 replica-0..2 vault-0..2 gateway-0..1 office-0 checker-0..2 tap-0\n")
	accordFile := filepath.Join(public, "accord.toml")
	assemble := []string{"accord", "assemble", "--hosts", hosts, "--keys", public, "--out", accordFile,
		"--models", profile, "--name=Traité 条约", fmt.Sprint("--first-port=", freeRun(40)),
		"--epoch=1s", "--samples=20", "--https"}
	wantFailure(t, 2, "training is seen only if", assemble...)
	assemble = append(assemble, "--no-capacity")
	wantFailure(t, 2, "give --volume-requests and --volume-bytes", assemble...)
	assemble = append(assemble, "--volume-requests=100000", "--volume-bytes=100000000")
	wantFailure(t, 2, "or say with --no-schedule", assemble...)
	assemble = append(assemble, "--no-schedule")
	wantFailure(t, 2, "or say with --no-schedule", append(slices.Clone(assemble), "--release-tick=100ms")...)
	wantFailure(t, 2, "may not keep up", append(slices.Clone(assemble), "--policy=max_samples=1000000")...)
	wantFailure(t, 2, "--samples is given twice", append(slices.Clone(assemble), "--samples=30")...)
	wantFailure(t, 2, "opening.pub", assemble...)
	checkers := must(filepath.Glob(filepath.Join(public, "checker-*.pub")))
	harness.Must(t, append([]string{"keys", "opening", "--dir", public}, checkers...)...)
	wantFailure(t, 2, "list four or six", assemble...)
	write(hosts, "127.0.0.1 replica-0..3 vault-0..2 gateway-0..1 office-0 checker-0..2 tap-0\n")
	wantFailure(t, 2, "not every checker has a party", assemble...)
	write(hosts, strings.Replace(independentHosts, "Laboratory #2", "laboratory  #1", 1))
	wantFailure(t, 2, `"Laboratory #1" runs two checkers`, assemble...)
	write(hosts, "\ufeff"+strings.ReplaceAll(independentHosts, "\n", "\r"))
	wantFailure(t, 2, "check the unit of 10ms", append(slices.Clone(assemble), "--policy=overdue=10ms")...)
	harness.Must(t, assemble...)
	edited := strings.Replace(string(must(os.ReadFile(accordFile))), "Реестр", "GENÈVE", 1)
	wantFailure(t, 1, "runs two replicas", "accord", "check", write(filepath.Join(public, "edited.toml"), edited))

	sealed := filepath.Join(public, "opening.age")
	wantFailure(t, 2, "holds no opening key", "keys", "accept", "--key", site.Dir(c.Dir).Key("office-0"), sealed)
	wantFailure(t, 1, "keys accept", "accord", "check", accordFile, "--key", party("checker-1").Key("checker-1"))

	cert, key := harness.SelfSigned(t)
	for dir, names := range parties {
		copyFile(accordFile, dir.Accord())
		for _, name := range names {
			files := []string{"--accord", dir.Accord(), "--key", dir.Key(name), "--data", dir.Data(name)}
			// Checkers probe the link as a client would, so they must trust its certificate.
			role, _, _ := strings.Cut(name, "-")
			program := "tapseald"
			if role == "tap" {
				program = "tapseal-tap"
			}
			argv := append([]string{"env", "SSL_CERT_FILE=" + cert, harness.Program(t, program)}, files...)
			switch role {
			case "operator":
				continue
			case "checker":
				harness.Must(t, "keys", "accept", "--key", dir.Key(name), sealed)
				wantRefused(t, "tapseal-tap", "only taps", files...)
				wantRefused(t, "tapseald", "unknown flag --cheat", append(files, "--cheat=lying-checker")...)
				wantRefused(t, "tapseald", "tapseal keys replayer", append(files, "--replayer")...)
				replayerKey := filepath.Join(t.TempDir(), "replayer.key")
				harness.Must(t, "keys", "replayer", "--key", dir.Key(name), "--out", replayerKey)
				c.StartByHand(name+"-replayer", []string{harness.Program(t, program), "--replayer", "--accord", dir.Accord(), "--key", replayerKey, "--data", dir.Data("replayer"),
					"--replay-engine", "nano=" + engine.URL})
			case "gateway":
				wantRefused(t, program, "needs an inference server", files...)
				argv = append(argv, "--engine", "nano="+engine.URL)
			case "replica":
				harness.Must(t, append([]string{"genesis"}, files...)...)
				wantFailure(t, 2, "exist", append([]string{"genesis"}, files...)...)
			case "tap", "office":
				wantRefused(t, program, "--tls-cert", files...)
				wantRefused(t, program, "-bare", append(files, "--bare")...)
				argv = append(argv, "--tls-cert", cert, "--tls-key", key)
			}
			harness.Must(t, "accord", "check", dir.Accord(), "--key", dir.Key(name))
			c.StartByHand(name, argv)
		}
	}

	harness.Eventually(t, "every node to be well", func() bool {
		// Only the operator can see whether its engines are in service.
		return c.Run("status").Exit == 0 && harness.Run(t, "status", "--dir", string(party("operator"))).Exit == 0
	})
	tap, _ := must(config.LoadAccord(accordFile)).Own().Node("tap-0")
	wantOwnToken(t, accordFile, cert, site.Dir(c.Dir).Data("office-0"))
	var answers []harness.Answer
	for _, protocol := range []string{"--http1.1", "--http2"} {
		answers = append(answers, curl(t, tap.Public, false, protocol, "--cacert", cert), curl(t, tap.Public, true, protocol, "--cacert", cert))
	}
	c.WantClean()
	c.WantSealed(answers...)
	if findings := c.Findings(); len(findings) > 0 {
		t.Errorf("findings: %v", findings)
	}
}

// wantOwnToken checks that an office which was given no token admits its own machine only with the one that it made.
func wantOwnToken(t *testing.T, accordFile, cert, data string) {
	office, _ := must(config.LoadAccord(accordFile)).Own().Node("office-0")
	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(data, "console-token")))))
	for header, want := range map[string]string{"Accept: */*": "401", "Authorization: Bearer " + token: "200"} {
		ask := exec.Command("curl", "-sw", "%{http_code}", "--cacert", cert, "-H", header, office.Public+"/guide")
		if got := string(must(ask.Output())); !strings.HasSuffix(got, want) {
			t.Errorf("the console should answer %s: %s", want, got)
		}
	}
}

func TestAccordCheckSaysEverythingThatIsWrong(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	hosts := write(filepath.Join(dir, "hosts"), "h replica-0..2 vault-0 gateway-0..1 office-0 checker-0..2 tap-0\n")
	harness.Must(t, "rehearse", "--hosts", hosts, "--dir", dir)
	good := site.Dir(filepath.Join(dir, "h")).Accord()
	shown, nano := harness.Must(t, "accord", "show", good), model.Named("nano").Declaration()
	if !strings.Contains(shown, "nano "+nano.Digest().String()) || !strings.Contains(shown, "weights    "+nano.Weights.String()) {
		t.Errorf("nano's profile is not in\n%s", shown)
	}
	for want, edit := range map[string][2]string{
		"there must be from 3 to 6 replicas, not 2": {"role = 'replica'", "role = 'vault'"},
		"gateway-0 is named twice":                  {"name = 'gateway-1'", "name = 'gateway-0'"},
		`lists "gateway-1", which is not a gateway`: {"name = 'gateway-1'", "name = 'gateway-9'"},
		"accord.toml:":               {"epoch = '10s'", "epoch = 'soon'"},
		"write the list as one text": {"[[model]]", "[policy.fields]\ndrop = ['chat.zebra']\n[[model]]"},
		"is of format version 1":     {"version = 3", "version = 1"},
		"smaples":                    {"samples =", "smaples ="},
		"replica-1 has the same address as replica-0": {"h:7002", "h:7000"},
		"should be like host:port":                    {"h:7002", "h"},
		"should be like http://host:port":             {"http://h:", "ftp://h:"},
	} {
		text := strings.Replace(string(must(os.ReadFile(good))), edit[0], edit[1], 1)
		wantFailure(t, 1, want, "accord", "check", write(filepath.Join(t.TempDir(), "accord.toml"), text))
	}
	wantFailure(t, 2, "no such file", "accord", "check", filepath.Join(dir, "nothing"))
}

// "tapseal rehearse" writes one folder for each host. Each must run under its own "tapseal up", and hold only its
// own nodes' keys.
func TestARehearsalRunsHostByHost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	dir := t.TempDir()
	hosts := write(filepath.Join(dir, "hosts"), `
		127.0.0.2 replica-0 vault-0 checker-0 replayer-1 office-0
		127.0.0.3 replica-1 vault-1 checker-1 replayer-2 gateway-0 tap-0
		127.0.0.4 replica-2 vault-2 checker-2 replayer-0 gateway-1 tap-1 -- env ON_HOST=4`)
	harness.Must(t, "rehearse", "--hosts", hosts, "--dir", dir, "--first-port=0", "--epoch=1s", "--samples=20")
	var shares []*harness.Cluster
	for host := 2; host <= 4; host++ {
		share := harness.New(t)
		check(os.CopyFS(share.Dir, os.DirFS(filepath.Join(dir, fmt.Sprint("127.0.0.", host)))))
		share.Launch()
		shares = append(shares, share)
	}
	for _, share := range shares {
		share.WaitServing()
	}
	last := shares[2]
	if keys := site.Dir(last.Dir).KeyNames(); len(keys) != len(last.Nodes()) {
		t.Errorf("a host with %d nodes has the keys %v", len(last.Nodes()), keys)
	}
	if environment := must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", last.Node("tap-1").PID))); !strings.Contains(string(environment), "ON_HOST=4") {
		t.Error("the host's command prefix was not used")
	}
	answers := last.Chat(20)
	last.WantClean()
	last.WantSealed(answers...)
}

// In a real deployment the replicas' first starts may be hours apart. The wait must not be reported as an overdue
// seal.
func TestReplicasMayFirstStartFarApart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.New(t)
	hosts := write(filepath.Join(t.TempDir(), "hosts"), `
		127.0.0.2 replica-0
		127.0.0.3 replica-1..2 vault-0..2 gateway-0..1 office-0 checker-0..2 replayer-0..2 tap-0`)
	dir := filepath.Join(c.Dir, "rehearsal") // removed only once its nodes have stopped
	harness.Must(t, "rehearse", "--hosts", hosts, "--dir", dir, "--first-port=0", "--epoch=1s", "--samples=20")
	early := site.Dir(filepath.Join(dir, "127.0.0.2"))
	c.StartByHand("replica-0", []string{harness.Binary(t), "up", "--dir", string(early)})
	policy := must(config.LoadAccord(early.Accord())).Latest().Policy
	time.Sleep(policy.Epoch.Duration + policy.Overdue.Duration + time.Second)

	check(os.CopyFS(c.Dir, os.DirFS(filepath.Join(dir, "127.0.0.3"))))
	c.Up()
	c.Chat(10)
	c.WantClean()
	if findings := c.Findings(); len(findings) > 0 {
		t.Errorf("findings: %v", findings)
	}
}

// output runs a program that must succeed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}
