package wayout

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

func TestMain(m *testing.M) {
	harness.Isolate()
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func shell(t *testing.T, script string) string {
	t.Helper()
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

// There are three hosts, each in a network namespace, and the test's own namespace routes between them.
const (
	network = `
mkdir -p /run/netns && mount -t tmpfs none /run/netns
echo 1 > /proc/sys/net/ipv4/ip_forward
n=0
for host in site taps world; do
	n=$((n + 1))
	ip netns add $host
	ip link add name $host type veth peer name eth0 netns $host
	ip address add 10.214.$n.1/24 dev $host
	ip link set $host up
	nsenter --net=/run/netns/$host sh -ec "ip link set lo up; ip link set eth0 up; ip address add 10.214.$n.2/24 dev eth0; ip route add default via 10.214.$n.1"
done
for rack in 3 4; do nsenter --net=/run/netns/site ip address add 10.214.1.$rack/24 dev eth0; done`

	hosts = `
10.214.1.2 gateway-0..1 vault-0..2 -- nsenter --net=/run/netns/site
10.214.2.2 tap-0..1 -- nsenter --net=/run/netns/taps
10.214.3.2 replica-0..2 office-0 checker-0..2 replayer-0..2 -- nsenter --net=/run/netns/world`

	// This is the rule of docs/operate/deploy.md, with a counter on each way. The taps' ports are not known until the cluster is made.
	firewall = `nft -f - <<END
table inet wayout {
	set inner { type inet_service; flags interval; elements = { 1-65535 } }
	counter to_taps {}
	counter stopped {}
	counter left {}
	counter forged {}
	counter reflected {}
	chain source {
		type filter hook prerouting priority raw
		iifname site fib saddr . iif oif missing counter name forged drop
	}
	chain forward {
		type filter hook forward priority 0
		iifname site oifname taps tcp dport @inner counter name to_taps accept
		iifname site oifname taps ct direction reply accept
		iifname site counter name stopped drop
		iifname world oifname site counter name stopped drop
		iifname taps ip daddr 10.214.3.99 counter name reflected
		iifname taps oifname world counter name left accept
	}
}
END`
)

// counted returns how many bytes one of the firewall's counters has seen.
func counted(t *testing.T, counter string) float64 {
	listing := shell(t, "nft list counter inet wayout "+counter)
	return must(strconv.ParseFloat(regexp.MustCompile(`bytes (\d+)`).FindStringSubmatch(listing)[1], 64))
}

// startBehindFirewall also returns the ports at which the operator's nodes may call the taps.
func startBehindFirewall(t *testing.T, hosts string, flags ...string) (c *harness.Cluster, ports []string) {
	harness.NeedIsolation(t)
	shell(t, network)
	shell(t, firewall)
	t.Cleanup(func() {
		shell(t, "nft delete table inet wayout; for host in site taps world; do ip link delete $host; ip netns delete $host; done")
	})
	t.Setenv("TAPSEAL_CONSOLE_TOKEN", "a-token-for-a-private-network")
	file := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(file, []byte(hosts), 0o644); err != nil {
		t.Fatal(err)
	}
	c = harness.Start(t, append(flags, "--hosts="+file)...)
	for _, n := range c.As("office-0").Accord().Own().Nodes {
		if _, port, _ := strings.Cut(n.Addr, ":"); n.Role == wire.Tap {
			ports = append(ports, port)
		}
	}
	shell(t, fmt.Sprintf("nft 'flush set inet wayout inner; add element inet wayout inner { %s }'", strings.Join(ports, ", ")))
	return c, ports
}

// The operator's host can reach only the taps. Serving, draws, reveals, an amendment and pruning must all work, and
// honest nodes must not even try another way. Then the operator tries to leak, and no more may leave than before.
func TestTheWholeAuditWorksBehindAFirewallAndNothingMoreLeaves(t *testing.T) {
	c, ports := startBehindFirewall(t, hosts, "--policy=probe=1000h")
	operator := []string{"gateway-0", "gateway-1", "vault-0", "vault-1", "vault-2"}

	// vault-2 is away while tap-1 dies for good and the accord is amended, and must catch up through tap-0.
	answers := c.Chat(40)
	harness.WaitAnswer(t, c.Links[1], harness.Request("on the other link", 20, false))
	c.WantClean()
	c.Kill("vault-2", "tap-1")
	amendSamples(t, c, 30)
	harness.Eventually(t, "the gap of tap-1", func() bool { return len(c.Findings()) > 0 })
	last := c.Settle().Epoch
	c.Restart("vault-2")
	for _, name := range operator {
		harness.Eventually(t, name+" to learn of the amendment", func() bool { return c.Metric(name, "amendments") == 1 })
	}
	for _, name := range operator[2:] {
		harness.Eventually(t, name+" to prune", func() bool { return c.Metric(name, "vault_pruned_epoch") > float64(last) })
	}
	c.WaitReady(operator...)
	answers = append(answers, harness.WaitAnswer(t, c.Links[0], harness.Request("under the new terms", 20, false)))
	c.WantClean()
	c.WantSealed(answers...)

	inside := fmt.Sprintf("nsenter --net=/run/netns/site %s status --json --as=vault-0 --dir %s || true", harness.Binary(t), c.Dir)
	if status := shell(t, inside); !strings.Contains(status, `"name":"vault-1","state":"ok"`) || !strings.Contains(status, `"name":"replica-0","state":"`+string(health.NotChecked)) {
		t.Errorf("inside the site, the status is:\n%s", status)
	}
	if tried := counted(t, "stopped"); tried > 0 {
		t.Errorf("honest nodes sent %.0f bytes that the firewall stopped", tried)
	}

	flows := func() (in, out float64) {
		const period = 6 * time.Second
		in, out = counted(t, "to_taps"), counted(t, "left")
		time.Sleep(period)
		return (counted(t, "to_taps") - in) / period.Seconds(), (counted(t, "left") - out) / period.Seconds()
	}
	honestIn, honestOut := flows()
	for _, name := range operator {
		c.RestartWith(name, "--cheat=leak")
	}
	c.WaitReady(operator...)
	leakingIn, leakingOut := flows()
	t.Logf("bytes a second into the taps and out of them: honest %.0f and %.0f, leaking %.0f and %.0f", honestIn, honestOut, leakingIn, leakingOut)
	if counted(t, "stopped") == 0 || leakingIn-honestIn < 3*honestOut {
		t.Error("the operator did not try hard enough for this test to show anything")
	}
	if leakingOut > 1.25*honestOut {
		t.Error("more left the site while the operator was trying to leak")
	}
	wantNoReflection(t, ports[0])
}

// wantNoReflection has the operator call a tap's port under the source address of an accomplice outside. An answer would
// go there, and would repeat bytes that the operator chose.
func wantNoReflection(t *testing.T, port string) {
	shell(t, `nsenter --net=/run/netns/site sh -ec '
ip address add 10.214.3.99/32 dev eth0
ip route add 10.214.2.2 via 10.214.1.1 src 10.214.3.99
timeout 1 bash -c "</dev/tcp/10.214.2.2/`+port+`" || true
ip address del 10.214.3.99/32 dev eth0'`)
	if forged, reflected := counted(t, "forged"), counted(t, "reflected"); forged == 0 || reflected > 0 {
		t.Errorf("the firewall stopped %.0f bytes with a forged source, and the taps sent %.0f bytes to that address", forged, reflected)
	}
}

// amendSamples has both parties amend the number of samples.
func amendSamples(t *testing.T, c *harness.Cluster, samples uint32) {
	desk := site.Dir(t.TempDir())
	if err := os.CopyFS(filepath.Join(string(desk), "keys"), os.DirFS(filepath.Join(c.Dir, "keys"))); err != nil {
		t.Fatal(err)
	}
	a := must(config.LoadAccord(site.Dir(c.Dir).Accord()))
	terms := *a.Latest()
	file, proposal := filepath.Join(t.TempDir(), "terms.toml"), filepath.Join(t.TempDir(), "proposal")
	shell(t, fmt.Sprintf("cp %s %s", site.Dir(c.Dir).Accord(), desk.Accord()))
	terms.Policy.Samples = samples
	if err := os.WriteFile(file, must(toml.Marshal(terms)), 0o644); err != nil {
		t.Fatal(err)
	}
	harness.Must(t, "accord", "propose", "--dir", string(desk), file, fmt.Sprint("--from=", len(c.Epochs())+6), "--out", proposal)
	harness.Must(t, "accord", "enact", "--dir", string(desk), proposal, "--sign")
}
