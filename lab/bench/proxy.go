package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// This file puts an ordinary proxy in front of the bare server, in place of the audit. What that adds is the price of
// one hop that records nothing. The proxy ends TLS, and keeps cleartext connections to the servers behind it.

// A hop is what a proxy is to do.
type hop struct {
	dir     string   // for its files
	tls     site.Dir // the cluster whose certificate it serves
	servers []string // the URL behind each link
	ports   []int    // that of each link, and then as many spare ones
	cores   int      // how many it may run on
}

// workers returns how many threads or processes should serve all the links. With one for each core, most would wake
// for a single request, and the proxy would look dearer than it need be.
func (h hop) workers() int { return min(len(h.servers), h.cores) }

// proxies has, for each program, what returns the commands that run it. The program must be on the path.
var proxies = map[string]func(hop) ([][]string, error){"nginx": nginx, "haproxy": haproxy, "smg": smg}

// InstalledPeers returns those of nginx and HAProxy that are on the path.
func InstalledPeers() []string {
	return slices.DeleteFunc([]string{"nginx", "haproxy"}, func(name string) bool {
		_, err := exec.LookPath(name)
		return err != nil
	})
}

// CheckProxy returns an error unless the benchmark can run a proxy of that name.
func CheckProxy(name string) error {
	if proxies[name] == nil {
		return fmt.Errorf("a proxy must be nginx, haproxy or smg, not %q", name)
	}
	_, err := exec.LookPath(name)
	return err
}

// nginx serves all links from one set of workers.
func nginx(h hop) ([][]string, error) {
	text := fmt.Sprintf("worker_processes %d;\n", h.workers())
	text += `daemon off; pid nginx.pid; worker_rlimit_nofile 16384;
		events { worker_connections 16384; }
		http {
			access_log off; keepalive_requests 1000000000; client_max_body_size 0; client_body_buffer_size 64k;
			client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			proxy_http_version 1.1; proxy_set_header Connection ""; proxy_buffering off; proxy_request_buffering off;
			ssl_protocols TLSv1.3;`
	text += fmt.Sprintf("ssl_certificate %q; ssl_certificate_key %q;\n",
		cluster.CertificateFile(h.tls), cluster.CertificateKeyFile(h.tls))
	for i, url := range h.servers {
		text += fmt.Sprintf("upstream link%d { server %s; keepalive 4096; keepalive_requests 1000000000; }\n",
			i, strings.TrimPrefix(url, "http://"))
		text += fmt.Sprintf("server { listen 127.0.0.1:%d ssl http2 reuseport backlog=4096; location / { proxy_pass http://link%d; } }\n",
			h.ports[i], i)
	}
	err := os.WriteFile(filepath.Join(h.dir, "nginx.conf"), []byte(text+"}\n"), 0o644)
	return [][]string{{"nginx", "-e", "stderr", "-p", h.dir, "-c", "nginx.conf"}}, err
}

// haproxy serves all links from one process.
func haproxy(h hop) ([][]string, error) {
	certificate, errCertificate := os.ReadFile(cluster.CertificateFile(h.tls))
	key, errKey := os.ReadFile(cluster.CertificateKeyFile(h.tls))
	both, settings := filepath.Join(h.dir, "both.pem"), filepath.Join(h.dir, "haproxy.cfg")
	text := fmt.Sprintf(`global
		nbthread %d
	defaults
		mode http
		timeout connect 5s
		timeout client 10m
		timeout server 10m
		http-reuse always
		option http-no-delay
`, h.workers())
	for i, url := range h.servers {
		text += fmt.Sprintf("listen link%d\n bind 127.0.0.1:%d ssl crt %q alpn h2,http/1.1\n server bare %s\n",
			i, h.ports[i], both, strings.TrimPrefix(url, "http://"))
	}
	err := errors.Join(errCertificate, errKey,
		os.WriteFile(both, append(certificate, key...), 0o600), os.WriteFile(settings, []byte(text), 0o644))
	return [][]string{{"haproxy", "-db", "-f", settings}}, err
}

// smg runs one Shepherd Model Gateway for each link, with its routing, retries and checks turned off. Each gets as many
// threads as a bare server does.
func smg(h hop) (commands [][]string, _ error) {
	threads := min(max(3*h.cores/len(h.servers), 2), h.cores)
	for i, url := range h.servers {
		commands = append(commands, []string{
			"env", fmt.Sprint("TOKIO_WORKER_THREADS=", threads),
			"smg", "launch", "--backend=openai", "--worker-urls", url, "--policy=round_robin", "--log-level=warn",
			"--host=127.0.0.1", fmt.Sprint("--port=", h.ports[i]),
			"--prometheus-host=127.0.0.1", fmt.Sprint("--prometheus-port=", h.ports[len(h.servers)+i]),
			"--tls-cert-path", cluster.CertificateFile(h.tls), "--tls-key-path", cluster.CertificateKeyFile(h.tls),
			"--disable-health-check", "--disable-load-monitoring", "--disable-tokenizer-autoload", "--disable-retries",
			"--disable-circuit-breaker", "--history-backend=none",
		})
	}
	return commands, nil
}

// startProxied starts bare servers behind s.Proxy, which serves the certificate of the cluster in tls.
func (s Setup) startProxied(ctx context.Context, tls site.Dir, flags ...string) (*Cluster, error) {
	if err := CheckProxy(s.Proxy); err != nil {
		return nil, err
	}
	s.Flags = slices.DeleteFunc(slices.Clone(s.Flags), func(flag string) bool { return flag == "--https" })
	c, err := s.Start(ctx, append(flags, "--bare")...)
	if err != nil {
		return nil, err
	}
	log := cluster.LogFile(c.Dir, s.Proxy)
	if err := c.startProxy(ctx, s, tls, log); err != nil {
		err = fmt.Errorf("starting %s: %w: %s", s.Proxy, err, cluster.LogTail(log, 3))
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startProxy(ctx context.Context, s Setup, tls site.Dir, log string) error {
	name := s.Proxy
	dir, errDir := os.MkdirTemp(string(c.Dir), name)
	ports, errPorts := cluster.FreePorts(2 * len(c.Links))
	trust, errTrust := cluster.ClientTLS(tls)
	if err := errors.Join(errDir, errPorts, errTrust); err != nil {
		return err
	}
	commands, err := proxies[name](hop{dir, tls, c.Links, ports, s.serverCores()})
	if err != nil {
		return err
	}
	for _, argv := range commands {
		p, err := cluster.StartProcess(s.ServerCores.confine(argv...), log)
		if err != nil {
			return err
		}
		c.proxies = append(c.proxies, p)
	}

	c.name, c.target = name, []string{"--dir", string(tls)}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: 5 * time.Second}
	defer client.CloseIdleConnections()
	for i := range c.Links {
		c.Links[i] = fmt.Sprint("https://127.0.0.1:", ports[i])
		c.target = append(c.target, "--links", c.Links[i])
		err := c.await(ctx, "an answer", func() (bool, error) {
			select {
			case <-c.proxies[i%len(c.proxies)].Done():
				return false, errors.New("it has ended")
			default:
				return answers(client, c.Links[i]), nil
			}
		})
		if err != nil {
			return err
		}
	}

	// Its processes and their workers count as nodes, so that trials measure their CPU.
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, _ := process.Stat() // it may have ended
		ours := func(p *cluster.Process) bool { return p.PID() == stat.PID || p.PID() == stat.PPID }
		if slices.ContainsFunc(c.proxies, ours) {
			c.Nodes = append(c.Nodes, cluster.Node{Name: name, Role: name, PID: stat.PID, Log: log})
		}
	}
	return err
}

// answers reports whether a link answers a chat.
func answers(client *http.Client, link string) bool {
	const chat = `{"model":"nano","max_tokens":1,"messages":[{"role":"user","content":"Hello"}]}`
	response, err := client.Post(link+openai.CompletionsPath, "application/json", strings.NewReader(chat))
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (c *Cluster) stopProxies() {
	for _, p := range c.proxies {
		_ = p.Signal(syscall.SIGTERM) // so that they all drain at once; it may have ended
	}
	for _, p := range c.proxies {
		p.Stop()
	}
}
