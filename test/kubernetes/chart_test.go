package kubernetes

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/balancer"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestTheChartServesThroughRestartsAndDrains(t *testing.T) {
	longtest.Only(t)
	const needs = "needs root, and $TAPSEAL_KUBERNETES from install.sh"
	if work == "" && os.Getenv("CI") != "" {
		t.Fatal(needs)
	} else if work == "" {
		t.Skip(needs)
	}
	c := install(t)
	stop := balancer.StartClients(t, c, balancer.Start(t, c, balancer.HAProxy, balancer.Options{}), 24, 20*time.Second)
	step := func(name string, do func(t *testing.T, c *harness.Cluster)) {
		t.Logf("%s: %s", time.Now().Format(time.TimeOnly), name)
		t.Run(name, func(t *testing.T) { do(t, c) })
		run(t, "kubectl uncordon m1 m2 m3")
		awaitReady(t)
	}
	step("a rack is drained, and no second one", drainARack)
	step("a larger rack is drained by name", drainALargeRack)
	step("a draining tap's link serves", drainATap)
	step("every other role restarts", restartRoles)

	answers := balancer.WantWhole(t, stop(), time.Time{})
	t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
	c.WantSealed(answers...)
	if coverage := c.Standing().Claims.Coverage; coverage.State != "holds" {
		t.Errorf("coverage is %s: %s", coverage.State, coverage.Because)
	}
	for _, f := range c.Findings() {
		if f.Kind != "outage" || f.Subject != "tap-0" {
			t.Errorf("there is a finding beside the tap's restart: %+v", f)
		}
	}

	step("a tap that cannot serve says so", stopTheGateways)
	step("a missing key is named", leaveOutAKey)
}

const drain = "kubectl drain --delete-emptydir-data "

// wantVaultsDown checks which vaults are not running, or are about to stop.
func wantVaultsDown(t *testing.T, want []string) {
	t.Helper()
	running := strings.Fields(run(t, "kubectl get pods -n operator --field-selector status.phase=Running -o",
		`go-template={{range .items}}{{if not .metadata.deletionTimestamp}}{{.metadata.name}} {{end}}{{end}}`))
	down := slices.DeleteFunc(slices.Concat(racks["z1"], racks["z2"], racks["z3"]), func(v string) bool { return slices.Contains(running, v) })
	if !slices.Equal(down, want) {
		t.Errorf("the vaults that are down are %v, and should be %v", down, want)
	}
}

// wantRefused checks that the disruption budget keeps a machine's vaults from being drained.
func wantRefused(t *testing.T, machine string) {
	t.Helper()
	out, err := try(drain+"--timeout 12s --pod-selector app.kubernetes.io/component=vault", machine)
	if err == nil || !strings.Contains(out, "disruption budget") {
		t.Errorf("the drain of %s gave %v:\n%s", machine, err, out)
	}
}

func drainARack(t *testing.T, _ *harness.Cluster) {
	run(t, drain+"--timeout 90s m1")
	wantRefused(t, "m2")
	if out, err := try(upgrade("operator", "drainRack=z3")); err == nil || !strings.Contains(out, "vault-0 is not ready") {
		t.Errorf("naming a second rack gave %v:\n%s", err, out)
	}
	wantVaultsDown(t, racks["z1"])
}

func drainALargeRack(t *testing.T, _ *harness.Cluster) {
	run(t, upgrade("operator", "drainRack=z3"))
	defer run(t, upgrade("operator", "drainRack="))
	wantRefused(t, "m2")
	run(t, drain+"--timeout 90s m3")
	wantRefused(t, "m1")
	wantVaultsDown(t, racks["z3"])
}

// post sends a request to a link on a new connection, as a probe does.
func post(c *harness.Cluster, link string, tokens int) harness.Answer {
	client := http.Client{Timeout: time.Minute,
		Transport: &http.Transport{TLSClientConfig: must(cluster.ClientTLS(site.Dir(c.Dir))), DisableKeepAlives: true}}
	body := harness.Request("Hello", tokens, true)
	response, err := client.Post(link+"/v1/chat/completions", "application/json", strings.NewReader(body))
	if err != nil {
		return harness.Answer{Response: []byte(err.Error())}
	}
	return harness.ReadAnswer(body, response)
}

// A long answer keeps the tap draining, and meanwhile its link's own clients go on.
func drainATap(t *testing.T, c *harness.Cluster) {
	const lasts = 40
	long := make(chan harness.Answer, 1)
	go func() { long <- post(c, c.Links[0], lasts*balancer.Pace) }()
	time.Sleep(time.Second)
	began := time.Now()
	deleted := make(chan error, 1)
	go func() { _, err := try("kubectl delete pod tap-0 -n office --timeout 2m"); deleted <- err }()
	for ; time.Since(began) < (lasts-10)*time.Second; time.Sleep(time.Second / 2) {
		if a := post(c, c.Links[0], 1); !a.Whole() {
			t.Errorf("%v into the drain, a request got status %d and %q", time.Since(began), a.Status, a.Response)
			break
		}
	}
	if a := <-long; !a.Whole() {
		t.Errorf("the long answer got status %d and %q", a.Status, a.Response)
	}
	if err := <-deleted; err != nil {
		t.Errorf("the tap has not stopped: %v", err)
	}
}

// Gateways and vaults are replaced as by an upgrade. Other parties' nodes go meanwhile, one of each role.
func restartRoles(t *testing.T, _ *harness.Cluster) {
	run(t, upgrade("operator", "defaults.env[0].name=UPGRADED,defaults.env[0].value=yes"))
	for _, pod := range []string{"-n registry-0 replica-0", "-n laboratory-0 checker-0", "-n laboratory-1 replayer-1", "-n office office-0"} {
		run(t, "kubectl delete pod "+pod)
	}
	for _, role := range []string{"gateway", "vault"} {
		run(t, "kubectl rollout status -n operator --timeout 10m statefulset/"+role)
	}
}

func stopTheGateways(t *testing.T, c *harness.Cluster) {
	run(t, "kubectl scale statefulset/gateway -n operator --replicas 0")
	defer run(t, "kubectl scale statefulset/gateway -n operator --replicas 3")
	harness.Eventually(t, "the gateways to go", func() bool { // Until then the last one still answers.
		return !strings.Contains(run(t, "kubectl get pods -n operator -o name"), "gateway")
	})
	run(t, "kubectl wait pod/tap-1 -n office --timeout 2m --for condition=Ready=false")
	time.Sleep(3 * time.Second) // for Kubernetes to act on that
	if a := post(c, c.Links[1], 1); a.Status != http.StatusServiceUnavailable {
		t.Errorf("a request got status %d and %q", a.Status, a.Response)
	}
}

func leaveOutAKey(t *testing.T, _ *harness.Cluster) {
	const kubectl = "kubectl -n laboratory-2 "
	run(t, kubectl+"scale statefulset/checker --replicas 2")
	defer run(t, kubectl+"scale statefulset/checker --replicas 1")
	var log string
	harness.Eventually(t, "the pod to fail", func() bool {
		out, err := try(kubectl + "logs checker-3")
		log = out
		return err == nil && strings.Contains(out, "node.key")
	})
	if !strings.Contains(log, "to the Secret") {
		t.Errorf("a node whose key the Secret lacks says %q", log)
	}
}
