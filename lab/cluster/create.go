package cluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica"
)

// Rehearse makes the accord, every party's keys and the genesis at once, and
// puts each host's share in a folder of its own under dir, named for its
// address. A share holds no other host's keys, and [Up] runs it.
func Rehearse(dir string, plan Plan) error {
	return create(plan, func(host string) Dir { return Dir(filepath.Join(dir, host)) })
}

// create makes a cluster, and writes each host's share to the folder given for it.
// A folder's nodes.json comes last: without it the folder is not a cluster.
func create(plan Plan, folder func(host string) Dir) error {
	placed, err := plan.place()
	if err != nil {
		return err
	}
	terms := plan.terms(placed)
	secrets := accord.GenerateAllKeys(&terms)
	a, err := audit.NewAccord(terms)
	if err != nil {
		return err
	}
	shares := map[Dir][]placement{}
	for _, at := range placed {
		shares[folder(at.Host)] = append(shares[folder(at.Host)], at)
	}
	for dir, share := range shares {
		if err := dir.writeShare(a, secrets, share); err != nil {
			return fmt.Errorf("%w; a new cluster needs an empty folder", err)
		}
	}
	return nil
}

func (d Dir) writeShare(a *audit.Accord, secrets map[string]accord.Secrets, share []placement) error {
	if err := os.MkdirAll(d.path("keys"), 0o700); err != nil {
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
	return writeJSON(d.layout(), layout{layoutVersion, share})
}
