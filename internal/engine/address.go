package engine

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// An Address says where a model runs. Its text form, for flags and files, is NAME=URL. For a gateway, a list of
// servers may stand in place of the URL: see directory.go.
type Address struct{ Model, URL string }

func (a Address) String() string { return a.Model + "=" + a.URL }

func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a *Address) UnmarshalText(text []byte) error {
	name, url, ok := strings.Cut(string(text), "=")
	if !ok || name == "" {
		return fmt.Errorf("%q should be a model's name and its server's URL, as in wordnet=http://127.0.0.1:8080", text)
	}
	*a = Address{name, url}
	if path, ok := strings.CutPrefix(url, filePrefix); ok && path != "" {
		path, err := filepath.Abs(path)
		a.URL = filePrefix + path
		return err
	}
	_, err := parseURL(strings.TrimPrefix(url, dnsPrefix))
	return err
}

// IsList reports whether the address stands for a list of servers.
func (a Address) IsList() bool {
	return strings.HasPrefix(a.URL, filePrefix) || strings.HasPrefix(a.URL, dnsPrefix)
}

// Servers are clients of inference servers, each with the name of the model that it was given for.
type Servers []*Server

// For returns the servers that may have a model's profile: those given for any name that has stood for it. So an alias
// needs no servers of its own, and a name's servers may have its old weights or its new. Known answers tell which.
func (all Servers) For(a *wire.Accord, m *wire.Model) Servers {
	profile, declared := m.Digest(), map[string]bool{}
	return slices.DeleteFunc(slices.Clone(all), func(s *Server) bool {
		if _, known := declared[s.model]; !known {
			declared[s.model] = Serves(&m.Profile) && evidence.HasDeclared(a, s.model, profile)
		}
		return !declared[s.model]
	})
}

// Connect returns clients of the servers at some addresses, in the same order. keyFile holds the servers' API key,
// and is "" if they have none.
func Connect(addresses []Address, keyFile string, o Options) (Servers, error) {
	key, err := ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	o.Key = key
	var servers Servers
	queues := queues{}
	for _, a := range addresses {
		if a.IsList() {
			return nil, fmt.Errorf("%s is a list of servers, which only --engine takes; give each server's own URL", a)
		}
		s, err := NewServer(a.URL, o)
		if err != nil {
			return nil, err
		}
		s.model = a.Model
		queues.share(s)
		servers = append(servers, s)
	}
	return servers, nil
}

// ReadKey returns the API key on a file's first line that is not blank, or "" if path is "".
func ReadKey(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := config.ReadText(path)
	if err != nil {
		return "", fmt.Errorf("reading an engine's API key: %w", err)
	}
	key, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	return strings.TrimSpace(key), nil
}
