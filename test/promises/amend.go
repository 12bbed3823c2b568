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

// amend changes the number of samples and replaces one node's key, as docs/deployment.md says to.
// It acts in a calm, for an epoch that will be sealed and drawn in the storm that follows.
func (r *run) amend(ctx context.Context, turn int) {
	rng := rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(turn)))
	roles := []string{"office", "replica", "tap", "checker", "vault", "gateway"}
	among := r.rig.Role(roles[turn%len(roles)])
	n, samples := among[rng.IntN(len(among))], 14+(turn*5)%13
	keys, folder := filepath.Join(r.Dir, "keys"), r.rig.Scratch(fmt.Sprint("amendment-", turn))
	as := "--as=" + r.rig.Role(roles[(turn+3)%len(roles)])[0].Name // whose key is staying

	command := func(args ...string) error {
		_, stderr, exit := r.rig.Ask(ctx, nil, args...)
		return unless(exit == 0, "tapseal %v: %s", args, stderr)
	}
	terms, proposal := filepath.Join(folder, "terms.toml"), filepath.Join(folder, "proposal")
	drafted := r.await(ctx, "new terms can be drafted", func() error {
		os.RemoveAll(folder)
		return errors.Join(command("keys", "new", "--dir", folder, "--replacing", keys, n.Name),
			command("accord", "terms", "--dir", r.Dir, "--out", terms),
			edit(terms, samples, n, filepath.Join(folder, n.Name+".pub")))
	})
	known, from := r.accord.Amendments(), uint64(0)
	enacted := drafted && r.await(ctx, "the accord can be amended", func() error {
		os.Remove(proposal)
		from = r.history.published(time.Now()) + 3 + rng.Uint64N(3)
		err := command("accord", "propose", "--dir", r.Dir, terms, "--from", fmt.Sprint(from), "--out", proposal)
		if err == nil {
			err = command("accord", "enact", "--dir", r.Dir, proposal, "--sign")
		}
		// An enactment that failed may have landed all the same, so only the ledger can say.
		err = errors.Join(err, command("accord", "fetch", "--dir", r.Dir, as))
		text, _ := os.ReadFile(filepath.Join(r.Dir, "accord.toml"))
		if unsound := r.accord.Amend(text); unsound != nil {
			r.violate("amendments", "%v", unsound)
		}
		return unless(r.accord.Amendments() > known, "there is no new amendment: %v", err)
	})
	if !enacted {
		return
	}
	r.count("amendments", 1)
	r.note("amendment: from epoch %d, %d samples and a new key for %s", from, samples, n)

	key, err := os.ReadFile(filepath.Join(folder, n.Name+".key"))
	replayer := strings.Replace(n.Name, "checker", "replayer", 1) // has a copy of its checker's key
	for _, holder := range r.rig.Nodes {
		if file := filepath.Join(keys, holder.Name+".key"); slices.Contains([]string{n.Name, replayer}, holder.Name) {
			holder.End(syscall.SIGTERM)
			if err := errors.Join(err, os.WriteFile(file+".new", key, 0o600), os.Rename(file+".new", file)); err != nil {
				panic("the rig failed: " + err.Error())
			}
			holder.Start()
		}
	}
}

// edit sets the number of samples in a file of terms, and gives a node the keys in a public key file.
func edit(file string, samples int, n *rig.Node, public string) error {
	var terms, keys map[string]any
	text, err1 := os.ReadFile(file)
	pub, err2 := os.ReadFile(public)
	if err := errors.Join(err1, err2, toml.Unmarshal(text, &terms), toml.Unmarshal(pub, &keys)); err != nil {
		return err
	}
	terms["policy"].(map[string]any)["samples"] = samples
	for _, node := range terms["node"].([]any) {
		if node := node.(map[string]any); node["name"] == n.Name {
			node["key"] = keys["key"]
		}
	}
	if n.Role == "office" {
		terms["draw_key"] = keys["draw"]
	}
	text, err := toml.Marshal(terms)
	return errors.Join(err, os.WriteFile(file, text, 0o644))
}
