package cluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
)

// Rehearse makes the accord, every party's keys and the genesis at once, and
// puts each host's share in a folder of its own under dir, named for its
// address. A share holds no other host's keys, and [Up] runs it.
func Rehearse(dir string, plan site.Plan) error {
	return create(plan, func(host string) site.Dir { return site.Dir(filepath.Join(dir, host)) })
}

// create makes a cluster, and writes each host's share to the folder given for it.
// A folder's nodes.json comes last: without it the folder is not a cluster.
func create(plan site.Plan, folder func(host string) site.Dir) error {
	terms, assigned, err := plan.Resolve()
	if err != nil {
		return err
	}
	secrets := accord.GenerateAllKeys(&terms)
	a, err := audit.NewAccord(terms)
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

func writeShare(d site.Dir, a *audit.Accord, secrets map[string]accord.Secrets, share []site.Assignment) error {
	if err := os.MkdirAll(filepath.Join(string(d), "keys"), 0o700); err != nil {
		return err
	}
	if err := accord.Save(d.Accord(), a.Terms); err != nil {
		return err
	}
	for _, at := range share {
		if err := secrets[keyOwner(at.Name)].Save(d.Key(at.Name)); err != nil {
			return err
		}
		var err error
		switch n, _ := a.Node(at.Name); {
		case n.Role == audit.Replica:
			err = replica.Genesis(a, secrets[at.Name], d.Data(at.Name))
		case at.Name == "gateway-0": // the operator's own key has to be somewhere
			err = secrets[accord.OperatorName].Save(d.Key(accord.OperatorName))
		}
		if err != nil {
			return err
		}
	}
	return writeJSON(layoutFile(d), layout{layoutVersion, share})
}

// keyOwner returns the node whose key the named one holds. That is its own, except
// that a replayer holds its checker's. Replayers are dealt out over the checkers in turn.
func keyOwner(name string) string {
	if role, number := site.SplitName(name); role == site.Replayer {
		return fmt.Sprint("checker-", number%audit.Checkers)
	}
	return name
}

// loopback is the address of every node in a cluster that runs on one machine.
const loopback = "127.0.0.1"

// OneHost returns a single host at the loopback address, with the given number of nodes of each role.
func OneHost(counts map[string]int) []site.Host {
	host := site.Host{Address: loopback}
	for _, role := range site.Roles {
		for n := range counts[role] {
			host.Nodes = append(host.Nodes, fmt.Sprintf("%s-%d", role, n))
		}
	}
	return []site.Host{host}
}

// A layout is the content of a folder's nodes.json, which lists the nodes that run from that folder.
type layout struct {
	Version int               `json:"version"`
	Nodes   []site.Assignment `json:"nodes"`
}

const layoutVersion = 1
