package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tapseal/tapseal/lab/cluster"
)

// nginxConfig is a plain proxy at its best: one process, no log, kept-alive connections on both
// sides, and bodies held in memory. Each link gets its own, as each has its own tap.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections 16000; }
http {
	access_log off; keepalive_requests 100000000;
	client_max_body_size 8m; client_body_buffer_size 1m;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	upstream model { server %s; keepalive 4000; keepalive_requests 100000000; }
	server {
		%s
		location / { proxy_pass http://model; proxy_http_version 1.1; proxy_set_header Connection ""; }
	}
}
`

// nginx compares a tap in front of a gateway with nginx in front of a bare server, under the same requests.
func (t *table) nginx(ctx context.Context) error {
	p := t.plan(1, "--unstreamed=1")
	tapped, err := t.trial(ctx, "unstreamed", p, nil)
	if err != nil {
		return err
	}
	bare, err := t.setup.Start(ctx, "--bare")
	if err != nil {
		return err
	}
	defer bare.Close()
	p.Watch = map[int]string{}
	for i, link := range bare.Links {
		address, err := freeAddress()
		if err != nil {
			return err
		}
		dir := filepath.Join(string(bare.Dir), fmt.Sprint("nginx-", i))
		proxy, err := startNginx(dir, strings.TrimPrefix(link, "http://"), address, "listen "+address+" backlog=4096;")
		if err != nil {
			return err
		}
		defer proxy.Stop()
		p.Watch[proxy.PID()], p.Flags = "nginx", append(p.Flags, "--links=http://"+address)
	}
	proxied, err := bare.Run(ctx, p)
	if err != nil {
		return err
	}
	t.trials["nginx"] = proxied
	if min(tapped.Answered(), proxied.Answered()) < 0.99 {
		return fmt.Errorf("taps answered %.1f%% and nginx %.1f%%", 100*tapped.Answered(), 100*proxied.Answered())
	}
	tap, nginx := tapped.Cost("tap"), proxied.Cost("nginx")
	t.row("A tap's CPU for an unstreamed request", "at most twice nginx's", tap <= 2*nginx,
		"%.2f times: %.0f µs against %.0f", tap/nginx, tap, nginx)
	return nil
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// startNginx starts a proxy for upstream, whose directives make it listen at address.
func startNginx(dir, upstream, address, directives string) (*cluster.Process, error) {
	config, log := filepath.Join(dir, "nginx.conf"), filepath.Join(dir, "log")
	err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(config, fmt.Appendf(nil, nginxConfig, upstream, directives), 0o644))
	if err != nil {
		return nil, err
	}
	proxy, err := cluster.StartProcess([]string{"nginx", "-e", "stderr", "-p", dir, "-c", config}, log)
	if err != nil {
		return nil, err
	}
	for range 100 {
		if conn, err := net.Dial("tcp", address); err == nil {
			return proxy, conn.Close()
		}
		time.Sleep(50 * time.Millisecond)
	}
	proxy.Stop()
	return nil, fmt.Errorf("nginx did not start: %s", cluster.LogTail(log, 1))
}

// commit runs ../commitpath. Tessera's latency is taken at half of its highest rate, where nothing queues.
func (t *table) commit(ctx context.Context) (err error) {
	type result struct {
		Rate float64 `json:"rate"`
		P99  float64 `json:"p99_ms"`
	}
	measure := func(system string, rate float64) (r result) {
		if err != nil {
			return r
		}
		cmd := exec.CommandContext(ctx, "go", "run", "./commitpath", "run", system, "--json",
			fmt.Sprint("--rate=", rate), fmt.Sprint("--duration=", t.duration), "--dir="+cmp.Or(t.setup.Dir, os.TempDir()))
		cmd.Stderr = os.Stderr
		var out []byte
		if out, err = cmd.Output(); err == nil {
			err = json.Unmarshal(out, &r)
		}
		return r
	}
	most := measure("tessera", 0)
	easy := measure("tessera", most.Rate/2)
	lanes := measure("lanes", 25.5*most.Rate)
	if err == nil {
		t.row("The commit path alone, three replicas", "25 times Tessera's POSIX log, at a lower p99", lanes.Rate >= 25*most.Rate && lanes.P99 < easy.P99,
			"%.1f times: %.0f records/s at a p99 of %.0f ms, against at most %.0f/s (p99 %.0f ms, or %.0f at half that rate)",
			lanes.Rate/most.Rate, lanes.Rate, lanes.P99, most.Rate, most.P99, easy.P99)
	}
	return err
}
