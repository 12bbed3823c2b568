package deploy

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const chart = "../../deploy/chart"

// helm returns the command for one of Helm's verbs on the chart. The values are as for --set, and accord is a file.
func helm(t *testing.T, verb, accord, values string, flags ...string) *exec.Cmd {
	args := []string{verb, chart, "--kube-version=1.31.0", "--set-file=accord=" + accord, "--set=registry=localhost," + values}
	cmd := exec.Command(harness.Tool(t, "helm"), append(args, flags...)...)
	cmd.Env = append(os.Environ(), "KUBECONFIG="+filepath.Join(t.TempDir(), "none"))
	return cmd
}

func render(t *testing.T, accord, values string) map[string]object {
	t.Helper()
	cmd := helm(t, "template", accord, values)
	cmd.Stderr = os.Stderr
	return parseObjects(string(must(cmd.Output())))
}

func TestTheChartMakesATokenForAnOfficeThatHasNone(t *testing.T) {
	t.Parallel()
	accordFile := write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3")
	for values, length := range map[string]int{
		"": 44, // in base64
		",roles.office.env[0].name=TAPSEAL_CONSOLE_TOKEN,roles.office.env[0].value=own": len("own"),
	} {
		objects := render(t, accordFile, "roles.office.count=1"+values)
		var tokens []string
		for _, v := range objects["StatefulSet/office"].Spec.Template.Spec.Containers[0].Env {
			if from := v.From.Secret; v.Name == "TAPSEAL_CONSOLE_TOKEN" {
				tokens = append(tokens, v.Value+objects["Secret/"+from.Name].Data[from.Key])
			}
		}
		if len(tokens) != 1 || len(tokens[0]) != length {
			t.Errorf("with %q, the office gets %q", values, tokens)
		}
	}
	for name := range render(t, accordFile, "roles.tap.count=1") {
		if strings.HasPrefix(name, "Secret/") {
			t.Errorf("a party with no office gets %s", name)
		}
	}
}

func TestTheChartSpreadsVaultsAndCanTieEachToItsZone(t *testing.T) {
	t.Parallel()
	accordFile := write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3")
	text := string(must(helm(t, "template", accordFile, "roles.vault.count=9,vaultClasses.ssd-b={vault-4}").Output()))
	_, claim, _ := strings.Cut(text, "name: data-vault-4\n")
	claim, _, _ = strings.Cut(claim, "---")
	spread := strings.Contains(text, "topologyKey: topology.kubernetes.io/zone")
	if !spread || !strings.Contains(claim, "storageClassName: ssd-b") {
		t.Errorf("spread is %t, and the claim is %q", spread, claim)
	}
	for _, name := range []string{"vault-9", "valut-1"} {
		if helm(t, "template", accordFile, "roles.vault.count=9,vaultClasses.ssd-b={"+name+"}").Run() == nil {
			t.Errorf("%s is given a disk", name)
		}
	}
}

const everyRole = "podMonitor=true,roles.replica.count=1,roles.tap.count=2,roles.vault.count=9," +
	"roles.gateway.count=2,roles.office.count=1,roles.checker.count=1,roles.replayer.count=2"

func TestEachOfTheChartsSetsHasItsHeadlessService(t *testing.T) {
	t.Parallel()
	objects := render(t, write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3"), everyRole)
	for _, role := range site.Roles {
		service := objects["Service/"+objects["StatefulSet/"+role].Spec.ServiceName].Spec
		if service.ClusterIP != "None" || service.Selector["app.kubernetes.io/component"] != role {
			t.Errorf("the set %s names no headless Service of its pods", role)
		}
	}
}

// Kubernetes first evicts the pods that request nothing.
func TestTheChartsPodsRequestResourcesUnlessTheValuesGiveTheirOwn(t *testing.T) {
	t.Parallel()
	accordFile := write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3")
	plain := render(t, accordFile, everyRole)
	limited := render(t, accordFile, everyRole+",defaults.resources.limits.memory=100Mi")
	for _, role := range site.Roles {
		got := plain["StatefulSet/"+role].Spec.Template.Spec.Containers[0].Resources
		if got.Requests["cpu"] == "" || got.Requests["memory"] == "" {
			t.Errorf("by default, %s has %+v", role, got)
		}
		// Kubernetes refuses a request that is above its limit.
		got = limited["StatefulSet/"+role].Spec.Template.Spec.Containers[0].Resources
		if len(got.Requests) > 0 || got.Limits["memory"] != "100Mi" {
			t.Errorf("given a limit, %s has %+v", role, got)
		}
	}
}

func TestTheChartsPodsAreNotKilledWhileTheyDrain(t *testing.T) {
	t.Parallel()
	accordFile := write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3")
	objects := render(t, accordFile, everyRole+",roles.tap.drainSeconds=3600")
	tap, gateway := objects["StatefulSet/tap"].Spec.Template.Spec, objects["StatefulSet/gateway"].Spec.Template.Spec
	if args := tap.Containers[0].Args; !slices.Contains(args, "--drain=3600s") || tap.Grace <= 3600 {
		t.Errorf("a tap with %q is killed after %d s", args, tap.Grace)
	}
	if gateway.Grace <= 15*60 {
		t.Errorf("a gateway with the default drain is killed after %d s", gateway.Grace)
	}
}

func TestTheChartAllowsOnlySafeDisruptions(t *testing.T) {
	t.Parallel()
	accordFile := write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3")
	output(t, helm(t, "lint", accordFile, everyRole, "--strict"))
	output(t, helm(t, "lint", accordFile, everyRole+",genesis=true", "--strict"))

	objects := render(t, accordFile, everyRole)
	for _, role := range site.Roles {
		strategy, budget := "RollingUpdate", 1
		if role == "replica" || role == "tap" {
			strategy, budget = "OnDelete", 0
		}
		if got := objects["StatefulSet/"+role].Spec.UpdateStrategy.Type; got != strategy {
			t.Errorf("%s is upgraded by %q, want %s", role, got, strategy)
		}
		if lasts := len(objects["StatefulSet/"+role].Spec.Claims) > 0; !lasts && role != "gateway" && role != "replayer" {
			t.Errorf("%s loses its data folder with its pod", role)
		}
		args := objects["StatefulSet/"+role].Spec.Template.Spec.Containers[0].Args
		if (role == "vault" || role == "gateway" || role == "office") && !slices.Contains(args, "--idle-if-retired") {
			t.Errorf("a retired %s would block its role's upgrades and drains", role)
		}
		if got, ok := objects["PodDisruptionBudget/"+role]; !ok || got.Spec.MaxUnavailable != budget {
			t.Errorf("a drain should take at most %d of the role %s: %+v", budget, role, got)
		}
	}
	for name, o := range objects {
		if o.Kind == "Service" && !o.Spec.PublishNotReady {
			t.Errorf("%s is dark while its node is not ready", name)
		}
		if o.Kind == "Job" {
			t.Errorf("%s is run unasked", name)
		}
	}
	if _, runs := render(t, accordFile, everyRole+",genesis=true")["StatefulSet/replica"]; runs {
		t.Error("a replica runs while genesis is set, so somebody could leave it set")
	}

	for want, cmd := range map[string]*exec.Cmd{
		"the genesis is written once": helm(t, "template", accordFile, everyRole+",genesis=true", "--is-upgrade"),
		"say which nodes":             helm(t, "template", accordFile, "genesis=false"),
		`no role "vaults"`:            helm(t, "template", accordFile, "roles.vaults.count=9"),
		`no setting "replicas"`:       helm(t, "template", accordFile, "roles.vault.replicas=9"),
	} {
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s should fail with %q: %v\n%s", cmd, want, err, out)
		}
	}
}

// test/kubernetes drains racks on a real cluster.
func TestTheChartLetsSeveralVaultsGoOnlyIfTheyAreInRacks(t *testing.T) {
	t.Parallel()
	const (
		vaults  = "roles.vault.count=10,roles.gateway.count=3"
		classes = ",vaultClasses.a={vault-0,vault-1,vault-2},vaultClasses.b={vault-3,vault-4,vault-5},vaultClasses.c={vault-6,vault-7,vault-8,vault-9}"
	)
	accord := func(text string) string {
		return write(filepath.Join(t.TempDir(), "accord.toml"), "version = 3\n"+text)
	}
	racked, plain := accord("[[node]]\nrack = 'a'\n"), accord("[[node]]\nrack = ''\n")
	for name, c := range map[string]struct {
		accord, values string
		budget         int
		free           string
	}{
		"racks":               {racked, classes, wire.RackShards, "[]"},
		"amended":             {accord("[[amendment]]\n"), classes, wire.RackShards, "[]"},
		"no racks":            {plain, "", 1, "[]"},
		"classes but no rack": {plain, classes, 1, "[]"},
		"a rack by name":      {racked, classes + ",drainRack=c", 0, "[map[key:statefulset.kubernetes.io/pod-name operator:NotIn values:[vault-6 vault-7 vault-8 vault-9]]]"},
	} {
		objects := render(t, c.accord, vaults+c.values)
		got := objects["PodDisruptionBudget/vault"].Spec
		free, _ := got.Selector["matchExpressions"].([]any)
		if got.MaxUnavailable != c.budget || fmt.Sprint(free) != c.free || objects["PodDisruptionBudget/gateway"].Spec.MaxUnavailable != 1 {
			t.Errorf("with %s, a drain may take %d vaults, and also %v", name, got.MaxUnavailable, free)
		}
	}
	for accordFile, rack := range map[string]string{racked: "d", plain: "c"} {
		if out, err := helm(t, "template", accordFile, vaults+classes+",drainRack="+rack).CombinedOutput(); err == nil || !strings.Contains(string(out), "drainRack must") {
			t.Errorf("draining the rack %s, which the accord lacks, gave %v", rack, err)
		}
	}
}

// trustTap is how a checker comes to trust a tap's certificate that no public authority has signed.
const trustTap = ",roles.checker.volumes[0].name=ca,roles.checker.volumes[0].secret.secretName=certificate," +
	"roles.checker.volumeMounts[0].name=ca,roles.checker.volumeMounts[0].mountPath=/etc/ca,roles.checker.volumeMounts[0].readOnly=true," +
	"roles.checker.env[0].name=SSL_CERT_FILE,roles.checker.env[0].value=/etc/ca/tls.crt"

// chartParties lists what each party gives to Helm.
var chartParties = []string{
	"roles.replica.count=1,roles.replica.first=0",
	"roles.replica.count=1,roles.replica.first=1",
	"roles.replica.count=1,roles.replica.first=2",
	"roles.checker.count=1,roles.checker.first=0,roles.replayer.count=1" + trustTap,
	"roles.checker.count=1,roles.checker.first=1,roles.replayer.count=1,roles.replayer.first=1" + trustTap,
	"roles.checker.count=1,roles.checker.first=2,roles.replayer.count=1,roles.replayer.first=2" + trustTap,
	"roles.office.count=1,roles.office.tlsSecret=certificate",
	"roles.tap.count=1,roles.tap.tlsSecret=certificate",
	"roles.gateway.count=2,roles.vault.count=4",
}

// An installation is a cluster whose nodes are started only as the chart says.
type installation struct {
	t           *testing.T
	cluster     *harness.Cluster
	rehearsal   string            // has a folder for each node's address, with the accord and the node's key
	ips         map[string]string // by the node's name
	certificate string
	tlsKey      string
	pods        []pod
	running     map[string]*cluster.Process
}

// newInstallation makes an accord in which each node has an address of its own, and so the chart's default ports.
func newInstallation(t *testing.T) *installation {
	in := &installation{t: t, cluster: harness.New(t), rehearsal: t.TempDir(), ips: map[string]string{}, running: map[string]*cluster.Process{}}
	unique := must(cluster.FreePorts(1))[0] // so that no other run of this test has the same addresses
	var hosts string
	for i, name := range must(site.ParseHosts("all replica-0..2 checker-0..2 replayer-0..2 office-0 tap-0 gateway-0..1 vault-0..3"))[0].Nodes {
		in.ips[name] = fmt.Sprintf("127.%d.%d.%d", unique>>8, unique&255, i+1)
		hosts += in.ips[name] + " " + name + "\n"
	}
	in.certificate, in.tlsKey = harness.SelfSigned(t, net.ParseIP(in.ips["tap-0"]))
	harness.Must(t, "rehearse", "--hosts", write(filepath.Join(in.rehearsal, "hosts"), hosts), "--dir", in.rehearsal, "--epoch=1s", "--samples=20", "--deadline=1m", "--https")
	office := site.Dir(in.cluster.Dir) // the test asks its questions as the office
	copyFile(in.host("office-0").Accord(), office.Accord())
	copyFile(in.host("office-0").Key("office-0"), office.Key("office-0"))
	t.Cleanup(func() {
		var stopping sync.WaitGroup
		for _, process := range in.running {
			stopping.Go(process.Stop)
		}
		stopping.Wait()
	})
	return in
}

func (in *installation) host(node string) site.Dir {
	return site.Dir(filepath.Join(in.rehearsal, in.ips[node]))
}

// install does what one party does: it makes its Secrets, has the genesis written if it runs a replica, and starts its pods.
func (in *installation) install(values string) {
	t, namespace, accordFile := in.t, must(os.MkdirTemp(in.cluster.Dir, "namespace-")), in.host("office-0").Accord()
	copyFile(in.certificate, filepath.Join(namespace, "certificate/tls.crt"))
	copyFile(in.tlsKey, filepath.Join(namespace, "certificate/tls.key"))
	objects := render(t, accordFile, values)
	write(filepath.Join(namespace, "tapseal-accord/accord.toml"), objects["ConfigMap/tapseal-accord"].Data["accord.toml"])

	var pods []pod
	for _, set := range objects {
		for i := range set.Spec.Replicas {
			role := set.Metadata.Name
			name := fmt.Sprint(role, "-", set.Spec.Ordinals.Start+i)
			key := name + ".key"
			if role == site.Replayer {
				key = "replayer.key"
			}
			copyFile(in.host(name).Key(name), filepath.Join(namespace, "tapseal-keys", key))
			pods = append(pods, pod{name, in.ips[name], set, namespace})
		}
	}
	for _, p := range pods {
		if p.owner.Metadata.Name == "replica" {
			job := render(t, accordFile, values+",genesis=true")["Job/genesis-"+p.name]
			argv := pod{owner: job, namespace: namespace}.argv(t)
			output(t, exec.Command(argv[0], argv[1:]...))
		}
		if n, inAccord := must(config.LoadAccord(accordFile)).Own().Node(p.name); inAccord {
			wantServices(t, objects, n)
		}
		in.start(p)
	}
	in.pods = append(in.pods, pods...)
}

// wantServices checks that the Service of a node's name leads to both its addresses, and NAME-public only to its public one.
func wantServices(t *testing.T, objects map[string]object, n wire.Node) {
	addr, public := must(url.Parse("//"+n.Addr)).Port(), must(url.Parse(n.Public)).Port()
	for name, want := range map[string][]string{n.Name: strings.Fields(addr + " " + public), n.Name + "-public": strings.Fields(public)} {
		service := objects["Service/"+name].Spec
		var ports []string
		for _, p := range service.Ports {
			ports = append(ports, fmt.Sprint(p.Port))
		}
		if !slices.Equal(ports, want) || len(want) > 0 && service.Selector["statefulset.kubernetes.io/pod-name"] != n.Name {
			t.Errorf("the Service %s should lead to the ports %s of %s: %+v", name, want, n.Name, service)
		}
	}
}

// start starts a pod, in place of any that has its name.
func (in *installation) start(p pod) {
	if old := in.running[p.name]; old != nil {
		old.Stop()
	}
	in.running[p.name] = must(cluster.StartProcess(p.argv(in.t), cluster.LogFile(site.Dir(in.cluster.Dir), p.name)))
}

// waitAnswer repeats a request to the tap until it gets a whole answer.
func (in *installation) waitAnswer() (answer harness.Answer) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(in.certificate)))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	request := harness.Request("Hello", 40, true)
	harness.Eventually(in.t, "an answer", func() bool {
		response, err := client.Post("https://"+in.ips["tap-0"]+":7000/v1/chat/completions", "application/json", strings.NewReader(request))
		if err == nil {
			answer = harness.ReadAnswer(request, response)
		}
		return answer.Whole()
	})
	return answer
}

// Each party renders the chart for itself. Its pods must make a working cluster, and must still do so after each has been
// replaced as in an upgrade: one at a time, by its readiness probe, and keeping only the volumes that Kubernetes would keep.
func TestTheChartsPodsPassAnAuditAndSurviveReplacement(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	harness.Tool(t, "helm")
	in := newInstallation(t)
	for _, values := range chartParties {
		in.install(values)
	}
	for _, p := range in.pods {
		p.await(t, p.container().Liveness)
		p.await(t, p.container().Readiness)
	}
	answers := []harness.Answer{in.waitAnswer()}
	in.cluster.WantClean()

	// A StatefulSet starts with its highest number.
	slices.SortFunc(in.pods, func(a, b pod) int { return cmp.Compare(b.name, a.name) })
	for _, p := range in.pods {
		in.start(p)
		p.await(t, p.container().Readiness)
	}
	answers = append(answers, in.waitAnswer())
	in.cluster.WantClean()
	in.cluster.WantSealed(answers...)
}
