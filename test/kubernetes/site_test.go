package kubernetes

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
)

// This file installs the chart for nine parties, as docs/operate/running.md says.

const chart = "../../deploy/chart"

// The operator's racks are the zones of m1 to m3. The third is larger than the others. All other parties run on m4.
var racks = map[string][]string{
	"z1": {"vault-0", "vault-1", "vault-2"},
	"z2": {"vault-3", "vault-4", "vault-5"},
	"z3": {"vault-6", "vault-7", "vault-8", "vault-9", "vault-10"},
}

// A party has a namespace of its name.
type party struct {
	name   string
	nodes  []string
	values []string // each as for --set
}

func parties() (all []party) {
	const inspection = "defaults.storageClass=z4,defaults.nodeSelector.inspection=yes"
	for i := range 4 {
		all = append(all, party{fmt.Sprint("registry-", i), []string{fmt.Sprint("replica-", i)},
			[]string{inspection, fmt.Sprint("genesis=true,roles.replica.count=1,roles.replica.first=", i)}})
	}
	for i := range 3 {
		all = append(all, party{fmt.Sprint("laboratory-", i), []string{fmt.Sprint("checker-", i), fmt.Sprint("replayer-", i)}, []string{
			inspection, fmt.Sprintf("tag=lab,roles.checker.count=1,roles.checker.first=%d,roles.replayer.count=1,roles.replayer.first=%[1]d", i),
			"roles.checker.volumes[0].name=ca,roles.checker.volumes[0].configMap.name=ca",
			"roles.checker.volumeMounts[0].name=ca,roles.checker.volumeMounts[0].mountPath=/ca",
			"roles.checker.env[0].name=SSL_CERT_FILE,roles.checker.env[0].value=/ca/ca.pem"}})
	}
	operator := party{"operator", []string{"gateway-0", "gateway-1", "gateway-2"}, []string{
		"tag=lab,defaults.nodeSelector.inspection=no,roles.vault.count=11,roles.vault.ownMachine=false",
		fmt.Sprintf("roles.gateway.count=3,roles.gateway.args={--pace=%d}", balancer.Pace)}}
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		operator.nodes = append(operator.nodes, racks[rack]...)
		operator.values = append(operator.values, fmt.Sprintf("vaultClasses.%s={%s}", rack, strings.Join(racks[rack], ",")))
	}
	return append(all, operator, party{"office", []string{"office-0", "tap-0", "tap-1"},
		[]string{inspection, "defaults.tlsSecret=certificate,roles.office.count=1,roles.tap.count=2"}})
}

// rackOf returns the rack of a vault or a gateway, and otherwise "".
func rackOf(node string) string {
	for rack, vaults := range racks {
		if slices.Contains(vaults, node) {
			return rack
		}
	}
	if role, number := site.SplitName(node); role == "gateway" {
		return fmt.Sprint("z", number+1)
	}
	return ""
}

// install returns once every pod is ready. The cluster's folder is the office's. Each node has one line in the list of
// hosts, with the address of the Service of its name.
func install(t *testing.T) *harness.Cluster {
	loadImages(t)
	makeDisks(t)
	run(t, "kubectl label node m1 m2 m3 inspection=no")
	run(t, "kubectl label node m4 inspection=yes")

	c, dir, addresses, hosts := harness.New(t), t.TempDir(), map[string]string{}, ""
	for _, p := range parties() {
		hosts += "[" + p.name + "]\n"
		for _, node := range p.nodes {
			addresses[node] = fmt.Sprint("10.96.0.", 10+len(addresses))
			hosts += addresses[node] + " " + node
			if rack := rackOf(node); rack != "" {
				hosts += " rack=" + rack
			}
			hosts += "\n"
		}
	}
	check(os.WriteFile(dir+"/hosts", []byte(hosts), 0o600))
	harness.Must(t, "rehearse", "--hosts", dir+"/hosts", "--dir", dir, "--epoch=10s", "--samples=10", "--deadline=2m", "--https")
	folder := func(node string) site.Dir { return site.Dir(filepath.Join(dir, addresses[node])) }
	office := site.Dir(c.Dir)
	certificate, key := harness.SelfSigned(t, net.ParseIP(addresses["tap-0"]), net.ParseIP(addresses["tap-1"]))
	run(t, "install -D", certificate, cluster.AuthorityFile(office))
	run(t, "install -D", folder("office-0").Accord(), office.Accord())
	run(t, "install -D -m 600", folder("office-0").Key("office-0"), office.Key("office-0"))
	c.Links = []string{"https://" + addresses["tap-0"] + ":7000", "https://" + addresses["tap-1"] + ":7000"}

	t.Cleanup(func() {
		if t.Failed() {
			pods, _ := try("kubectl get pods,poddisruptionbudgets --all-namespaces -o wide")
			t.Log(pods)
		}
	})
	for _, p := range parties() {
		// The machines share a few cores, which Kubernetes does not know.
		keys, values := []string{}, []string{"--set=registry=local.test,tag=test,defaults.requests.cpu=10m,defaults.requests.memory=10Mi"}
		for _, node := range p.nodes {
			name := strings.Replace(node, "replayer-"+node[len(node)-1:], "replayer", 1)
			keys = append(keys, fmt.Sprintf("--from-file=%s.key=%s", name, folder(node).Key(node)))
			values = append(values, fmt.Sprintf("--set=services.%s.spec.clusterIP=%s", node, addresses[node]))
		}
		for _, v := range p.values {
			values = append(values, "--set="+v)
		}
		run(t, "kubectl create namespace", p.name)
		run(t, "kubectl label namespace", p.name, "pod-security.kubernetes.io/enforce=restricted")
		run(t, "kubectl create secret generic tapseal-keys -n "+p.name, keys...)
		run(t, "kubectl create secret tls certificate -n "+p.name, "--cert", certificate, "--key", key)
		run(t, "kubectl create configmap ca -n "+p.name, "--from-file", cluster.AuthorityFile(office))
		run(t, "helm install tapseal "+chart+" -n "+p.name, append(values, "--set-file=accord="+office.Accord())...)
		if strings.HasPrefix(p.name, "registry") {
			run(t, "kubectl wait --for condition=complete --timeout 2m -n", p.name, "job/genesis-"+p.nodes[0])
			run(t, upgrade(p.name, "genesis=false"))
		}
	}
	awaitReady(t)
	return c
}

// upgrade returns the command with which a party changes some values.
func upgrade(party, values string) string {
	return fmt.Sprintf("helm upgrade tapseal %s -n %s --reuse-values --set %s", chart, party, values)
}

// awaitReady waits until every node's pod has been ready for long enough that its set counts it as available.
func awaitReady(t *testing.T) {
	t.Helper()
	harness.Eventually(t, "every pod to be ready", func() bool {
		sets := run(t, "kubectl get statefulsets --all-namespaces -o", `jsonpath={range .items[*]}{.spec.replicas}={.status.availableReplicas} {end}`)
		return !slices.ContainsFunc(strings.Fields(sets), func(counts string) bool {
			wanted, available, _ := strings.Cut(counts, "=")
			return wanted != available
		})
	})
}
