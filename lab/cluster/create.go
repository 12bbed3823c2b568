package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/allkeys"
)

// Rehearse makes the accord, every party's keys and each replica's first state (its genesis), all at once.
// For each host it writes a folder under dir, named after the host's address, which [Up] can run. A host's
// folder holds no other host's keys.
func Rehearse(dir string, plan site.Plan) error {
	return create(plan, func(host string) site.Dir { return site.Dir(filepath.Join(dir, host)) })
}

// create makes a cluster, and writes each host's files to the folder that is given for that host. It writes
// a folder's nodes.json last, so a folder that was left half written is not taken for a cluster.
func create(plan site.Plan, folder func(host string) site.Dir) error {
	if plan.FirstPort == 0 {
		plan.FreePorts = FreePorts
	}
	terms, assigned, err := plan.Resolve()
	if err != nil {
		return err
	}
	secrets := allkeys.Generate(&terms)
	a, err := wire.NewAccord(terms)
	if err != nil {
		return err
	}
	shares := map[site.Dir][]site.Assignment{}
	for _, at := range assigned {
		shares[folder(at.Host)] = append(shares[folder(at.Host)], at)
	}
	for dir, share := range shares {
		if err := writeShare(dir, a, secrets, share); err != nil {
			return fmt.Errorf("%w; a new cluster needs an empty folder", err)
		}
	}
	return nil
}

// writeShare writes one folder's part of a cluster to d: the accord, the keys of the given nodes, the genesis
// of those that are replicas, and nodes.json.
func writeShare(d site.Dir, a *wire.Accord, secrets map[string]config.Secrets, share []site.Assignment) error {
	if err := os.MkdirAll(filepath.Join(string(d), "keys"), 0o700); err != nil {
		return err
	}
	if err := accord.Save(d.Accord(), *a.Latest()); err != nil {
		return err
	}
	for _, at := range share {
		own := secrets[ListedAs(at.Name)]
		if ListedAs(at.Name) != at.Name {
			own = own.Replayer()
		}
		if err := accord.SaveSecrets(own, d.Key(at.Name)); err != nil {
			return err
		}
		var err error
		switch n, _ := a.Directory().StayingNode(at.Name); {
		case n.Role == wire.Replica:
			err = replica.Genesis(a, secrets[at.Name], d.Data(at.Name))
		case at.Name == "gateway-0": // the operator's own key is kept on this node's host
			err = accord.SaveSecrets(secrets[accord.OperatorName], d.Key(accord.OperatorName))
		}
		if err != nil {
			return err
		}
	}
	return writeJSON(layoutFile(d), layout{layoutVersion, share})
}

// ListedAs returns the name of the accord's entry for the named node. That is its own name, unless it is a replayer,
// which depends on its checker's entry. Replayers are assigned to the checkers round-robin.
func ListedAs(name string) string {
	if role, number := site.SplitName(name); role == site.Replayer {
		return fmt.Sprint("checker-", number%wire.Checkers)
	}
	return name
}

// followAmendments returns the nodes to run from a folder under its current accord. It includes those that an
// amendment has added, if the folder has their keys. A retired node may have work left, and otherwise exits by itself, so it
// is left out only if another has taken its address.
func followAmendments(d site.Dir, a *wire.Accord, placed []site.Assignment) ([]site.Assignment, error) {
	nodes := slices.Clone(a.Directory().StayingNodes())
	for _, r := range slices.Backward(a.Retirements()) {
		taken := func(n wire.Node) bool { return cmp.Or(n.Addr, n.Public) == cmp.Or(r.Addr, r.Public) }
		if !slices.ContainsFunc(nodes, taken) {
			nodes = append(nodes, r.Node)
		}
	}
	placed = slices.DeleteFunc(placed, func(at site.Assignment) bool {
		return !slices.ContainsFunc(nodes, func(n wire.Node) bool { return n.Name == ListedAs(at.Name) })
	})
	for _, n := range nodes {
		_, original := a.InForce(0).Node(n.Name)
		if _, err := os.Stat(d.Key(n.Name)); original || err != nil {
			continue
		}
		ports, err := FreePorts(1)
		if err != nil {
			return nil, err
		}
		placed = append(placed, site.Assignment{Name: n.Name, Host: loopback, Monitor: fmt.Sprint(loopback, ":", ports[0])})
	}
	return placed, nil
}

// loopback is the address of every node in a cluster that runs on one machine.
const loopback = "127.0.0.1"

// OneHost returns the given number of nodes of each role, at the loopback address, with made-up names for their parties.
func OneHost(counts map[string]int) (hosts []site.Host) {
	for _, role := range site.Roles {
		for n := range counts[role] {
			party := map[string]string{
				"gateway": "Example AI", "vault": "Example AI", "office": "Example Inspectorate",
				"replica": fmt.Sprintf("Registry %c", 'A'+n), "checker": fmt.Sprintf("Laboratory %c", 'A'+n),
			}[role]
			hosts = append(hosts, site.Host{Address: loopback, Nodes: []string{fmt.Sprintf("%s-%d", role, n)}, Party: party})
		}
	}
	return hosts
}

// A layout is the content of a folder's nodes.json, which lists the nodes that run from that folder.
type layout struct {
	Version int               `json:"version"`
	Nodes   []site.Assignment `json:"nodes"`
}

const layoutVersion = 1
