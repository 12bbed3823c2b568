package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
)

// One HTTPS link is compared with nginx at a real model's pace, with about 2,000 streams open.
const (
	streamRate = 500 // requests a second
	streamPace = 50  // tokens a second

	// nginxProcesses share the link. One would be saturated, and so would save work by merging tokens.
	nginxProcesses = 4
)

// streams measures a tap's CPU for a token, beside that of nginx as a plain HTTPS proxy in front of the bare
// server, and the tap's memory for an open stream.
func (t *table) streams(ctx context.Context) error {
	shape := []string{"--taps=1", fmt.Sprint("--pace=", streamPace)}
	audited, err := t.setup.Start(ctx, append(shape, "--https")...)
	if err != nil {
		return err
	}
	defer audited.Close()
	tap := audited.Nodes[slices.IndexFunc(audited.Nodes, func(n cluster.Node) bool { return n.Role == "tap" })]
	idle, _, err := resident(tap.PID)
	if err != nil {
		return err
	}
	p := bench.Plan{
		Rate: streamRate, Pace: streamPace, Warmup: 12 * time.Second, Duration: t.duration, Seed: 1,
		Interrupt: true, Flags: []string{"--unstreamed=0"},
	}
	open := make(chan int, 1)
	p.During = func() { time.Sleep(p.Duration / 2); open <- openCalls(tap) }
	tapped, err := audited.Run(ctx, p)
	if err != nil {
		return err
	}
	_, peak, err := resident(tap.PID)
	streams := float64(<-open)
	if err != nil || streams == 0 {
		return errors.Join(err, errors.New("the tap's memory and streams could not be read"))
	}
	each := float64(peak-idle) / streams
	t.row("A tap's memory for an open HTTPS stream, beyond that of an idle tap", "at most 32 KB", each <= 32_000,
		"%.1f KB: from %d MB to a peak of %d with %.0f streams", each/1e3, idle/1e6, peak/1e6, streams)

	p.During = nil
	proxied, err := t.throughNginx(ctx, p, audited, shape)
	if err != nil {
		return err
	}
	t.trials["streams"], t.trials["streams through nginx"] = tapped, proxied
	if min(tapped.Answered(), proxied.Answered()) < bench.MinAnswered {
		return fmt.Errorf("the tap answered %.2f%% and nginx %.2f%%", 100*tapped.Answered(), 100*proxied.Answered())
	}
	ours, theirs := tapped.Cost("tap")/load.AnswerMean, proxied.Cost("nginx")/load.AnswerMean
	t.row("A tap's CPU for a token, over HTTPS", "0.7 of nginx's", ours <= 0.7*theirs,
		"%.2f: %.1f µs against %.1f; p99 %v, against %v", ours/theirs, ours, theirs, tapped.P99(), proxied.P99())
	return nil
}

// throughNginx runs a plan against a cleartext bare server, behind nginx with the certificate of the audited cluster.
func (t *table) throughNginx(ctx context.Context, p bench.Plan, audited *bench.Cluster, shape []string) (*bench.Trial, error) {
	bare, err := t.setup.Start(ctx, append(shape, "--bare")...)
	if err != nil {
		return nil, err
	}
	defer bare.Close()
	// The generator trusts the authority that it finds in the cluster's folder.
	if err := os.Link(cluster.AuthorityFile(audited.Dir), cluster.AuthorityFile(bare.Dir)); err != nil {
		return nil, err
	}
	address, err := freeAddress()
	if err != nil {
		return nil, err
	}
	listen := fmt.Sprintf(`listen %s ssl reuseport backlog=4096; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		ssl_certificate %[2]s/cert.pem; ssl_certificate_key %[2]s/key.pem; proxy_buffering off;`, address, filepath.Join(string(audited.Dir), "tls"))
	p.Watch, p.Flags = map[int]string{}, append(slices.Clone(p.Flags), "--links=https://"+address)
	for i := range nginxProcesses {
		proxy, err := startNginx(filepath.Join(string(bare.Dir), fmt.Sprint("nginx-", i)), strings.TrimPrefix(bare.Links[0], "http://"), address, listen)
		if err != nil {
			return nil, err
		}
		defer proxy.Stop()
		p.Watch[proxy.PID()] = "nginx"
	}
	return bare.Run(ctx, p)
}

// openCalls returns how many requests a tap is answering, or 0 if it does not say.
func openCalls(tap cluster.Node) int {
	response, err := http.Get(tap.Monitor + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	found := regexp.MustCompile(`(?m)^tapseal_http_calls(?:\{.*\})? (\d+)$`).FindSubmatch(metrics)
	if found == nil {
		return 0
	}
	n, _ := strconv.Atoi(string(found[1]))
	return n
}
