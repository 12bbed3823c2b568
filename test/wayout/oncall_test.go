package wayout

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

const (
	inSite = "nsenter --net=/run/netns/site"

	// tap-0 has a group of its own, by which a rule can cut it off.
	parties = `
[Example AI]
10.214.1.2 rack=a gateway-0 vault-0..2 -- ` + inSite + `
10.214.1.3 rack=b gateway-1 vault-3..5 -- ` + inSite + `
10.214.1.4 rack=c vault-6..8 -- ` + inSite + `
[Example Inspectorate]
10.214.2.2 tap-0 -- nsenter --net=/run/netns/taps setpriv --regid=49999 --clear-groups --pdeathsig=keep
10.214.2.2 tap-1 -- nsenter --net=/run/netns/taps
10.214.3.2 office-0 -- nsenter --net=/run/netns/world
`
)

// An onCall is somebody inside the firewall, who has the accord and one vault's key.
type onCall struct {
	*harness.Cluster
	t    *testing.T
	desk string
}

func startOnCall(t *testing.T, flags ...string) onCall {
	hosts := parties
	for i := range 4 {
		hosts += fmt.Sprintf("[Registry %d]\n10.214.3.2 replica-%[1]d -- nsenter --net=/run/netns/world\n", i)
	}
	for i := range 3 {
		hosts += fmt.Sprintf("[Laboratory %d]\n10.214.3.2 checker-%[1]d replayer-%[1]d -- nsenter --net=/run/netns/world\n", i)
	}
	c, _ := startBehindFirewall(t, hosts, flags...)
	o := onCall{c, t, t.TempDir()}
	shell(t, fmt.Sprintf("cd %s; mkdir keys; cp %s/accord.toml .; cp %[2]s/keys/vault-8.key keys", o.desk, c.Dir))
	t.Cleanup(func() {
		if tried := counted(t, "stopped"); tried > 0 {
			t.Errorf("the operator's nodes and commands sent %.0f bytes that the firewall stopped", tried)
		}
	})
	return o
}

// run returns what a command prints, whatever its exit status.
func (o onCall) run(command string) string {
	return shell(o.t, fmt.Sprintf("%s %s %s --dir %s || true", inSite, harness.Binary(o.t), command, o.desk))
}

func (o onCall) names(role string) (names []string) {
	for _, n := range o.Nodes(role) {
		names = append(names, n.Name)
	}
	return names
}

func (o onCall) restartGateways(flags ...string) {
	for _, name := range o.names("gateway") {
		o.RestartWith(name, flags...)
		o.WaitReady(name)
	}
}

// longPrompt is one for which --stand-in-read-time counts.
var longPrompt = strings.Repeat("a long prompt ", 2500)

// hasAwakeThread reports whether a process could still begin on a request. A signal stops it only once one of its threads
// has had a processor.
func hasAwakeThread(pid int) bool {
	return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))), func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(stat), ") T ")
	})
}

func TestTraceNamesEachSlowStageInsideTheFirewall(t *testing.T) {
	const fault = 300 * time.Millisecond
	o := startOnCall(t, "--epoch=1m", "--policy=probe=1000h", fmt.Sprint("--node-flag=gateway=--stand-in-read-time=", fault))
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	var took time.Duration
	ask := func(body string, pause time.Duration) (id string) {
		defer func(began time.Time) { took = time.Since(began) }(time.Now())
		response := must((&http.Client{Transport: transport}).Post(o.Links[0]+"/v1/chat/completions", "application/json", strings.NewReader(body)))
		defer response.Body.Close()
		time.Sleep(pause)
		must(io.Copy(io.Discard, response.Body))
		return response.Header.Get("X-Request-Id")
	}
	want := func(stage, where, id string) {
		t.Helper()
		var out string
		harness.Eventually(t, "the line of "+id, func() bool { out = o.run("trace " + id); return strings.Contains(out, id) })
		t.Log(out)
		got := regexp.MustCompile(`^The longest wait was in the stage "(\w+)": ([\d.]+) ms, at (.*)\.\n`).FindStringSubmatch(out)
		if row := o.run("trace --json " + id); !strings.Contains(row, `"link":"tap-0"`) || !strings.Contains(row, `"slowest":"`+stage+`"`) {
			t.Errorf("with --json, trace prints %s", row)
		}
		// A process takes a while to wake, so the true delay is between the fault's length and what the client saw.
		const within = 20 * time.Millisecond
		isRight := func(d time.Duration) bool { return fault-within <= d && d <= max(fault+within, took) }
		if got == nil || got[1] != stage || !isRight(must(time.ParseDuration(got[2]+"ms"))) || got[3] != where {
			t.Errorf("trace should name %v in the stage %q, at %s", fault, stage, where)
		}
	}
	short := harness.Request("hello", 5, true)
	paused := func(names ...string) (id string) {
		o.Pause(names...)
		var pids []int
		for _, name := range names {
			pids = append(pids, o.Node(name).PID)
		}
		harness.Eventually(t, "every thread to stop", func() bool { return !slices.ContainsFunc(pids, hasAwakeThread) })
		time.AfterFunc(fault, func() {
			for _, pid := range pids {
				_ = syscall.Kill(pid, syscall.SIGCONT)
			}
		})
		return ask(short, 0)
	}
	for range 10 {
		ask(short, 0)
	}
	want("engine", "the engine of gateway-0", ask(harness.Request(longPrompt, 5, true), 0))
	want("retain", strings.Join(o.names("vault"), ", "), paused(o.names("vault")...))
	want("commit", "replica-1, replica-3", paused("replica-1", "replica-3"))
	want("tap", "tap-0", paused("tap-0"))
	want("client", "the client of tap-0", ask(strings.Replace(harness.Request("hello", 200, false), "{", `{"logprobs":true,"top_logprobs":5,`, 1), fault))

	// Nobody ever reads this pipe, so the log's first write waits for ever.
	pipe := filepath.Join(t.TempDir(), "pipe")
	shell(t, "mkfifo "+pipe)
	o.restartGateways("--request-log=" + pipe)
	o.Chat(500)
	if out := o.run("trace"); !strings.Contains(out, "the log of gateway-0 was not read: its --request-log is no file") {
		t.Errorf("with a pipe for a log, trace prints:\n%s", out)
	}
	o.Stop("gateway-0")
}

// A firing is an alert that is firing, as its name and the values of its labels.
type firing []string

// startPrometheus scrapes only the operator's nodes, from inside the site, at the pace that the guide asks for.
func (o onCall) startPrometheus() (alerts func() []firing) {
	const addr = "10.214.1.2:9090"
	config := fmt.Sprintf("global: {scrape_interval: 15s, evaluation_interval: 15s}\nrule_files: [%q]\nscrape_configs:\n- job_name: tapseal\n  static_configs:\n",
		must(filepath.Abs("../../deploy/alerts.yml")))
	for _, n := range o.Nodes("gateway", "vault") {
		config += fmt.Sprintf("  - {targets: [%q], labels: {instance: %s}}\n", strings.TrimPrefix(n.Monitor, "http://"), n.Name)
	}
	file := filepath.Join(o.desk, "prometheus.yml")
	if err := os.WriteFile(file, []byte(config), 0o644); err != nil {
		o.t.Fatal(err)
	}
	o.StartByHand("prometheus", append(strings.Fields(inSite), harness.Tool(o.t, "prometheus"),
		"--web.listen-address="+addr, "--config.file="+file, "--storage.tsdb.path="+filepath.Join(o.Dir, "prometheus")))
	return func() (all []firing) {
		var reply struct {
			Data struct {
				Alerts []struct {
					State  string
					Labels map[string]string
				}
			}
		}
		_, body := harness.Get("http://" + addr + "/api/v1/alerts")
		_ = json.Unmarshal([]byte(body), &reply)
		for _, a := range reply.Data.Alerts {
			if a.State == "firing" {
				all = append(all, firing{a.Labels["alertname"], a.Labels["instance"] + a.Labels["tap"] + a.Labels["node"] + a.Labels["replica"]})
			}
		}
		return all
	}
}

// every runs a function at a pace, without waiting for it, until the result is called.
func every(period time.Duration, run func(n int)) (stop func()) {
	done, ticker := make(chan struct{}), time.NewTicker(period)
	var running sync.WaitGroup
	running.Go(func() {
		for n := 0; ; n++ {
			select {
			case <-ticker.C:
				running.Go(func() { run(n) })
			case <-done:
				return
			}
		}
	})
	return func() { close(done); running.Wait() }
}

func (o onCall) chatSteadily() (stop func()) {
	return every(200*time.Millisecond, func(n int) { harness.Post(o.Links[n%2], harness.Request(fmt.Sprint("hello ", n), 20, true)) })
}

// A trouble is a fault that somebody on call must hear of.
type trouble struct {
	name    string
	begin   func() (end func())
	alerts  []firing
	command string
	prints  string
}

// wantAlerts brings on each fault in turn.
func (o onCall) wantAlerts(alerts func() []firing, faults []trouble) {
	const within = 2 * time.Minute
	t := o.t
	for _, fault := range faults {
		fires := func(want firing) bool {
			return slices.ContainsFunc(alerts(), func(f firing) bool { return slices.Equal(f, want) })
		}
		harness.Eventually(t, "the site to be well before "+fault.name, func() bool {
			return strings.Contains(o.run("status"), "are well") && !fires(fault.alerts[0])
		})
		began := time.Now()
		end := fault.begin()
		for _, want := range fault.alerts {
			for !fires(want) && time.Since(began) < within {
				time.Sleep(time.Second)
			}
			if !fires(want) {
				t.Errorf("%s: %v does not fire within %v", fault.name, want, within)
			}
		}
		out := o.run(fault.command)
		t.Logf("%s: after %.0f s, %v fire, and %s prints:\n%s", fault.name, time.Since(began).Seconds(), alerts(), fault.command, out)
		if !strings.Contains(out, fault.prints) {
			t.Errorf("%s: that lacks %q", fault.name, fault.prints)
		}
		end()
	}
}

// No epoch ends meanwhile, so nothing rests on a draw.
func TestEachFaultAlertsTheOperatorWithinTwoMinutes(t *testing.T) {
	harness.NeedIsolation(t)
	served, replayed := enginetest.Start(t, enginetest.Config{}), enginetest.Start(t, enginetest.Config{})
	inFrontOf := func(s *enginetest.Server) string { // Every host of the test's own network reaches this address.
		listener := must(net.Listen("tcp", "10.214.9.1:0"))
		t.Cleanup(func() { listener.Close() })
		go http.Serve(listener, enginetest.Proxy(t, s.URL))
		return "wordnet=http://" + listener.Addr().String()
	}
	shell(t, "ip address replace 10.214.9.1/32 dev lo")
	o := startOnCall(t, "--epoch=1h", "--engine="+inFrontOf(served), "--replay-engine="+inFrontOf(replayed))
	alerts := o.startPrometheus()
	defer o.chatSteadily()()
	time.Sleep(time.Minute)
	if all := alerts(); len(all) > 0 {
		t.Errorf("with no fault, these fire: %v", all)
	}

	rack, replicas, parties := strings.Fields("gateway-0 vault-0 vault-1 vault-2"), o.names("replica"), strings.Fields("office-0 checker-0 checker-1")
	o.wantAlerts(alerts, []trouble{
		{"a rack is down", func() func() {
			o.Kill(rack...)
			return func() { o.Restart(rack...) }
		}, []firing{{"TapsealNodeDown", "vault-0"}}, "status", "Call your own staff about gateway-0, racks, stored-data"},

		{"two replicas stall for 400 ms at a time", func() func() {
			stalling := exec.Command("sh", "-c", fmt.Sprintf("while kill -STOP %d %d; sleep 0.4; kill -CONT %[1]d %d; do sleep 0.4; done",
				o.Node("replica-1").PID, o.Node("replica-2").PID))
			if err := stalling.Start(); err != nil {
				t.Fatal(err)
			}
			return func() { _ = stalling.Process.Kill(); _ = stalling.Wait(); o.Resume("replica-1", "replica-2") }
		}, []firing{{"TapsealDelayBurnsFast", ""}, {"TapsealReplicaSlow", "replica-2"}}, "status", "Call Registry 1 about replica-1.\nCall Registry 2 about replica-2."},

		{"a tap is cut off from the replicas", func() func() {
			const nft = "nsenter --net=/run/netns/taps nft "
			shell(t, nft+"'add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add rule inet cut out meta skgid 49999 ip daddr 10.214.3.2 drop'")
			return func() { shell(t, nft+"delete table inet cut") }
		}, []firing{{"TapsealLinkNotServing", "tap-0"}, {"TapsealErrorsBurnFast", ""}}, "status", "Call Example Inspectorate about tap-0."},

		{"a checker is late after a restart", func() func() {
			o.Kill(slices.Concat(replicas, parties, []string{"checker-2"})...)
			o.Restart(slices.Concat(replicas, parties)...)
			return func() { o.Restart("checker-2") }
		}, []firing{{"TapsealSealWaits", "office-0"}}, "status", "Call Example Inspectorate about ledger"},

		{"engines queue for 40 s", func() func() {
			o.restartGateways("--stand-in-read-time=40s")
			return every(time.Second, func(n int) { harness.Post(o.Links[0], harness.Request(fmt.Sprint(n, longPrompt), 20, true)) })
		}, []firing{{"TapsealEnginesQueue", ""}}, "trace", "at p99, and 40"},

		{"the checkers' engines are down", func() func() {
			replayed.Kill()
			return func() { replayed.Restart(enginetest.Config{}) }
		}, []firing{{"TapsealCheckersLackEngines", ""}}, "status", "Call Example Inspectorate about checkers."},

		{"a server has wrong weights", func() func() {
			served.Restart(enginetest.Config{}.Nudged(t))
			return func() {}
		}, []firing{{"TapsealEngineDiffers", "gateway-0"}}, "status", "Call your own staff about model wordnet."},
	})
}

// These wait for a draw, so the epochs are short.
func TestWhatOnlySamplesShowAlertsTheOperatorWithinTwoMinutes(t *testing.T) {
	o := startOnCall(t, "--epoch=10s", "--samples=4")
	alerts := o.startPrometheus()
	defer o.chatSteadily()()
	time.Sleep(time.Minute)
	if all := alerts(); len(all) > 0 {
		t.Errorf("with no fault, these fire: %v", all)
	}
	if out := o.run("standing"); !regexp.MustCompile(`^NO VIOLATION SO FAR.*\n[1-9]\d* samples matched, 0 did not`).MatchString(out) {
		t.Errorf("with no fault, the standing is:\n%s", out)
	}
	o.wantAlerts(alerts, []trouble{
		{"the checkers' engines are down", func() func() {
			o.Kill(o.names("replayer")...)
			return func() { o.Restart(o.names("replayer")...) }
		}, []firing{{"TapsealVerdictsStalled", ""}}, "status", "Call Example Inspectorate about checkers."},

		{"a gateway has wrong weights, and checks nothing", func() func() {
			o.RestartWith("gateway-0", "--cheat=other-model")
			return func() {}
		}, []firing{{"TapsealOwnChallengeFailed", ""}}, "status", "Call your own staff about verdicts."},
	})
	out := o.run("standing") + o.run("findings")
	t.Log(out)
	if !regexp.MustCompile(`(?s)^VIOLATION.*mismatch +operator.*mismatch +operator`).MatchString(out) {
		t.Error("the standing and the findings lack the mismatch")
	}
}
