package engine

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// An Address says where a model runs. Its text form, for flags and files, is NAME=URL.
type Address struct{ Model, URL string }

func (a Address) String() string { return a.Model + "=" + a.URL }

func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a *Address) UnmarshalText(text []byte) error {
	name, url, ok := strings.Cut(string(text), "=")
	if !ok || name == "" {
		return fmt.Errorf("%q should be a model's name and its server's URL, as in wordnet=http://127.0.0.1:8080", text)
	}
	*a = Address{name, url}
	_, err := NewServer(url, Options{})
	return err
}

// Connect returns clients of the servers at some addresses, by model name. keyFile holds the servers' API key,
// and is "" if they have none.
func Connect(addresses []Address, keyFile string, timeout time.Duration) (map[string][]*Server, error) {
	key, err := ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	servers := map[string][]*Server{}
	for _, a := range addresses {
		s, err := NewServer(a.URL, Options{Key: key, Timeout: timeout})
		if err != nil {
			return nil, err
		}
		servers[a.Model] = append(servers[a.Model], s)
	}
	return servers, nil
}

// ReadKey returns the API key on a file's first line, or "" if path is "".
func ReadKey(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("reading an engine's API key: %w", err)
	}
	key, _, _ := strings.Cut(string(text), "\n")
	return strings.TrimSpace(key), nil
}
