//go:build linux

package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// amend changes the number of samples and replaces one node's key, as docs/operate/amend.md says to.
// It acts in a calm, for an epoch that will be sealed and drawn in the storm that follows.
func (r *run) amend(ctx context.Context, turn int) {
	rng := rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(turn)))
	roles := []string{"office", "replica", "tap", "checker", "vault", "gateway"}
	among := r.rig.Role(roles[turn%len(roles)])
	as := r.rig.Role(roles[(turn+3)%len(roles)])[0] // whose key is staying
	r.replaceKey(ctx, rng, among[rng.IntN(len(among))], as, 14+(turn*5)%13)
}

// replaceKey enacts an amendment that sets the number of samples and gives n a new key. It then restarts n with that key.
func (r *run) replaceKey(ctx context.Context, rng *rand.Rand, n, as *rig.Node, samples int, enactFlags ...string) {
	keys, folder := filepath.Join(r.Dir, "keys"), r.rig.Scratch("new-key")
	must(os.RemoveAll(folder))
	renewed := nodes{n}
	if n.Role == "office" { // They share the draw key.
		renewed = r.rig.Role("office")
	}
	for _, n := range renewed {
		if err := r.command(ctx, "keys", "new", "--dir", folder, "--replacing", keys, n.Name); err != nil {
			r.violate("commands", "%v", err)
			return
		}
	}
	enacted := r.enact(ctx, rng, as, fmt.Sprint(samples, " samples and a new key for ", n), func(terms table) error {
		terms["policy"].(map[string]any)["samples"] = samples
		for _, n := range renewed {
			public, err := readTable(filepath.Join(folder, n.Name+".pub"))
			if err != nil {
				return err
			}
			terms.node(n.Name)["key"] = public["key"]
			if n.Role == "office" {
				terms["draw_key"] = public["draw"]
			}
		}
		return nil
	}, enactFlags...)
	if !enacted {
		return
	}
	replayer := strings.Replace(n.Name, "checker", "replayer", 1) // its key is made from its checker's
	if replayer != n.Name {
		err := r.command(ctx, "keys", "replayer", "--key", filepath.Join(folder, n.Name+".key"), "--out", filepath.Join(folder, replayer+".key"))
		if err != nil {
			r.violate("commands", "%v", err)
		}
		if err != nil || ctx.Err() != nil {
			return
		}
	}
	for _, holder := range r.rig.Nodes {
		if slices.Contains(renewed, holder) || holder.Name == replayer {
			key, err := os.ReadFile(filepath.Join(folder, holder.Name+".key"))
			must(err)
			file := filepath.Join(keys, holder.Name+".key")
			holder.End(syscall.SIGTERM)
			must(errors.Join(os.WriteFile(file+".new", key, 0o600), os.Rename(file+".new", file)))
			holder.Start()
		}
	}
}

// enact has both parties sign a change to the terms, and fetches the amended accord with the key of the node as.
func (r *run) enact(ctx context.Context, rng *rand.Rand, as *rig.Node, what string, change func(terms table) error, enactFlags ...string) bool {
	file, proposal := r.rig.Scratch("terms.toml"), r.rig.Scratch("proposal")
	drafted := r.await(ctx, "new terms can be drafted", func() error {
		os.Remove(file)
		if err := r.command(ctx, "accord", "terms", "--dir", r.Dir, "--out", file); err != nil {
			return err
		}
		terms, err := readTable(file)
		if err != nil {
			return err
		}
		if err := change(terms); err != nil {
			return err
		}
		text, err := toml.Marshal(terms)
		return errors.Join(err, os.WriteFile(file, text, 0o644))
	})
	known, from := r.accord.Amendments(), uint64(0)
	enacted := drafted && r.await(ctx, "the accord can be amended", func() error {
		os.Remove(proposal)
		from = r.history.published(time.Now()) + 3 + rng.Uint64N(3)
		err := r.command(ctx, "accord", "propose", "--dir", r.Dir, file, "--from", fmt.Sprint(from), "--out", proposal)
		if err == nil {
			err = r.command(ctx, append([]string{"accord", "enact", "--dir", r.Dir, proposal, "--sign"}, enactFlags...)...)
		}
		// An enactment that failed may have landed all the same, so only the ledger can say.
		err = errors.Join(err, r.command(ctx, "accord", "fetch", "--dir", r.Dir, "--as="+as.Name))
		text, _ := os.ReadFile(filepath.Join(r.Dir, "accord.toml"))
		if unsound := r.accord.Amend(text); unsound != nil {
			r.violate("amendments", "%v", unsound)
		}
		return unless(r.accord.Amendments() > known, "there is no new amendment: %v", err)
	})
	if enacted {
		r.count("amendments", 1)
		r.note("amendment: from epoch %d, %s", from, what)
	}
	return enacted
}

func (r *run) command(ctx context.Context, args ...string) error {
	_, stderr, exit := r.rig.Ask(ctx, nil, args...)
	return unless(exit == 0 || ctx.Err() != nil, "tapseal %v: %s", args, stderr)
}

// A table is the contents of a TOML file.
type table map[string]any

func readTable(file string) (t table, _ error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	err = toml.Unmarshal(text, &t)
	return t, err
}

// node returns the entry of the named node in a table of terms.
func (t table) node(name string) map[string]any {
	list := t["node"].([]any)
	i := slices.IndexFunc(list, func(entry any) bool { return entry.(map[string]any)["name"] == name })
	return list[i].(map[string]any)
}
