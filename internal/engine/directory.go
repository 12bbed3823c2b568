package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
)

// An [Address] whose URL begins with one of these stands for a list of servers.
const (
	filePrefix = "@"    // the rest is a file with a URL on each line, and perhaps a weight after it
	dnsPrefix  = "dns+" // the rest is a URL, and each of its host's addresses is a server
)

// A Directory has the servers at a gateway's addresses, which come and go as their lists change.
type Directory struct {
	options    Options
	lookUpHost func(context.Context, string) ([]string, error)
	servers    atomic.Pointer[Servers] // a stored list is never changed

	mu     sync.Mutex
	listed map[Address][]string // the URLs that each address stands for, with any weights
}

// OpenDirectory is like [Connect], and also takes addresses that stand for lists. A file must be readable. A host need
// have no address yet, as when none of a service's servers is ready.
func OpenDirectory(ctx context.Context, addresses []Address, keyFile string, o Options) (*Directory, error) {
	key, err := ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	o.Key, o.Loop = key, new(Loop)
	d := &Directory{options: o, lookUpHost: net.DefaultResolver.LookupHost}
	return d, d.open(ctx, addresses)
}

func (d *Directory) open(ctx context.Context, addresses []Address) error {
	d.listed = map[Address][]string{}
	d.servers.Store(new(Servers))
	for _, a := range addresses {
		urls, err := d.read(ctx, a)
		if err != nil && !strings.HasPrefix(a.URL, dnsPrefix) {
			return fmt.Errorf("--engine %s: %w", a, err)
		}
		d.listed[a] = urls
	}
	d.publish()
	return nil
}

// Servers returns the servers that are listed now.
func (d *Directory) Servers() Servers { return *d.servers.Load() }

// byName groups some of the directory's servers by the name that they were given for. It has each such name, even if
// its list is empty.
func (d *Directory) byName(servers Servers) map[string]Servers {
	d.mu.Lock()
	defer d.mu.Unlock()
	named := map[string]Servers{}
	for a := range d.listed {
		named[a.Model] = nil
	}
	for _, s := range servers {
		named[s.model] = append(named[s.model], s)
	}
	return named
}

// Watch starts to follow the lists, until ctx ends.
func (d *Directory) Watch(ctx context.Context, log *slog.Logger) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for a, urls := range d.listed {
		if a.IsList() {
			go d.watch(ctx, a, urls, log.With("engine", a))
		}
	}
}

// watch follows one list. A list that cannot be read changes nothing. A server leaves only once two readings in a row
// have lacked it, because a file may be caught half written.
func (d *Directory) watch(ctx context.Context, a Address, last []string, log *slog.Logger) {
	for listed, logged := last, ""; sleep.For(ctx, config.RereadEvery); {
		urls, err := d.read(ctx, a)
		if err != nil {
			if logged == "" || logged != err.Error() && strings.HasPrefix(a.URL, filePrefix) {
				log.Error("a list of engines cannot be read, so its servers stay as they were", "why", err)
			}
			logged = err.Error()
			continue
		}
		either := distinct(slices.Concat(last, urls))
		last, logged = urls, ""
		if !slices.Equal(either, listed) {
			log.Info("a list of engines has changed", "servers", len(either), "before", len(listed))
			d.mu.Lock()
			listed, d.listed[a] = either, either
			d.publish()
			d.mu.Unlock()
		}
	}
}

func distinct(urls []string) []string { slices.Sort(urls); return slices.Compact(urls) }

// publish replaces the servers with those that are listed. One that stays is the same [Server]. The caller holds d.mu.
func (d *Directory) publish() {
	old, next := map[Address]*Server{}, map[Address]*Server{}
	queues := queues{}
	for _, s := range d.Servers() {
		old[Address{s.model, s.url}] = s
		queues.share(s)
	}
	for a, urls := range d.listed {
		options := d.options
		if named, ok := strings.CutPrefix(a.URL, dnsPrefix); ok {
			options.named, _ = parseURL(named) // If it is wrong, it has no URLs.
		}
		for _, line := range urls {
			url, weight, _ := parseLine(line) // read has checked it
			at := Address{a.Model, url}
			if old[at] == nil {
				old[at], _ = NewServer(url, options)
				old[at].model = a.Model
				queues.share(old[at])
			}
			old[at].weight.Store(&weight)
			next[at] = old[at]
		}
	}
	d.servers.Store(new(Servers(slices.Collect(maps.Values(next)))))
}

// read returns the URLs that an address stands for now, in order, as [Server.String] has them.
func (d *Directory) read(ctx context.Context, a Address) (urls []string, err error) {
	lines := []string{a.URL}
	if path, ok := strings.CutPrefix(a.URL, filePrefix); ok {
		var text string
		text, err = config.ReadText(path)
		lines = strings.Split(text, "\n")
	} else if named, ok := strings.CutPrefix(a.URL, dnsPrefix); ok {
		lines, err = d.resolve(ctx, named)
	}
	if err != nil {
		return nil, err
	}
	for i, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		url, weight, err := parseLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		} else if weight != 1 {
			url += fmt.Sprint(" weight=", weight)
		}
		urls = append(urls, url)
	}
	return distinct(urls), nil
}

// parseLine reads a line of a list, which is not blank.
func parseLine(line string) (url string, weight float64, err error) {
	fields := append(strings.Fields(line), "weight=1")
	if _, err := parseURL(fields[0]); err != nil {
		return "", 0, err
	}
	number, named := strings.CutPrefix(fields[1], "weight=")
	weight, err = strconv.ParseFloat(number, 64)
	if !named || err != nil || len(fields) > 3 || !(0 <= weight && weight <= 1e6) {
		return "", 0, errors.New("only a weight from 0 to 1000000 may follow a URL, as in weight=0.25")
	}
	return baseURL(fields[0]), weight, nil
}

// resolve returns a copy of a URL for each address of its host.
func (d *Directory) resolve(ctx context.Context, named string) ([]string, error) {
	u, err := parseURL(named)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	urls, err := d.lookUpHost(ctx, u.Hostname())
	for i, ip := range urls {
		urls[i] = (&url.URL{Scheme: u.Scheme, Host: net.JoinHostPort(ip, portOf(u)), Path: u.Path}).String()
	}
	return urls, err
}

func portOf(u *url.URL) string {
	switch {
	case u.Port() != "":
		return u.Port()
	case u.Scheme == "https":
		return "443"
	}
	return "80"
}
