// Package balancer runs HAProxy, nginx or Traefik in front of a cluster's two links. Each is configured by its example
// in docs/operate/running.md, so that the examples are what is tested.
package balancer

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// An Example is the heading under which the guide has a balancer's configuration.
type Example string

// The guide's examples.
const (
	HAProxy       Example = "A balancer"
	NginxStream   Example = "nginx, passing TLS through"
	NginxHTTPS    Example = "nginx, ending TLS"
	TraefikStream Example = "Traefik, passing TLS through"
	TraefikHTTPS  Example = "Traefik, ending TLS"
)

// Options say how to run an example.
type Options struct {
	Changes []string // pairs of a passage of the example, and what to put in its place
	Prefix  []string // words to put before the command
}

// Start runs a balancer until the test ends, and returns its URL once it has passed a request on.
// The test must be in a folder of test/.
func Start(t *testing.T, c *harness.Cluster, example Example, o Options) (url string) {
	t.Helper()
	ports, err := cluster.FreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	address, dir := fmt.Sprint("127.0.0.1:", ports[0]), t.TempDir()
	scheme, _, _ := strings.Cut(c.Links[0], "://")
	changes := slices.Concat(o.Changes, []string{"bind :443", "bind " + address, "listen 443", "listen " + address,
		"/etc/tapseal", c.Dir, "api.example.com", `"Tapseal rehearsal"`}) // the name in that cluster's certificate
	for i, link := range c.Links {
		changes = append(changes, fmt.Sprint("tap-", i, ".example.com:443"), strings.TrimPrefix(link, scheme+"://"))
	}
	text := example.text(t)
	for passage := range slices.Chunk(o.Changes, 2) {
		if !strings.Contains(text, passage[0]) {
			t.Fatalf("the example %q lacks %q", example, passage[0])
		}
	}
	text, file := strings.NewReplacer(changes...).Replace(text), filepath.Join(dir, "balancer.yml")

	var argv []string
	switch example {
	case HAProxy:
		argv = []string{harness.Tool(t, "haproxy"), "-db", "-n", "1000", "-f", file}
	case NginxStream, NginxHTTPS:
		text = nginxHead + strings.Replace(text, "http {", "http {"+nginxFiles, 1)
		argv = []string{harness.Tool(t, "nginx"), "-p", dir, "-c", file}
	case TraefikStream, TraefikHTTPS:
		argv = []string{harness.Tool(t, "traefik"), "--entryPoints.websecure.address=" + address, "--providers.file.filename=" + file,
			"--global.checkNewVersion=false", "--log.level=WARN", "--log.noColor"}
		guide, _ := os.ReadFile(guidePath)
		argv = append(argv, regexp.MustCompile("--entryPoints[^` ]+").FindAllString(string(guide), -1)...)
	}
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	argv = slices.Concat(o.Prefix, argv)
	process := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	process.Stdout, process.Stderr, process.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	harness.Eventually(t, "the balancer's port", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	url = scheme + "://" + address
	harness.Eventually(t, "an answer through the balancer", func() bool {
		return exec.Command("curl", "-fs", "--cacert", filepath.Join(c.Dir, "ca.pem"), url+"/v1/models").Run() == nil
	})
	return url
}

// nginx runs as one process, with all its files in the test's folder.
const (
	nginxHead = "load_module /usr/lib/nginx/modules/ngx_stream_module.so;\n" +
		"daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections 1000; }\n"
	nginxFiles = "access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;"
)

const guidePath = "../../docs/operate/running.md"

// text returns the first block of code under the example's heading.
func (e Example) text(t *testing.T) string {
	guide, err := os.ReadFile(guidePath)
	_, text, found := strings.Cut(string(guide), "## "+string(e)+"\n")
	if !found {
		t.Fatalf("the guide has no heading %q: %v", e, err)
	}
	_, text, _ = strings.Cut(text, "```")
	_, text, _ = strings.Cut(text, "\n")
	text, _, _ = strings.Cut(text, "```")
	return text
}
