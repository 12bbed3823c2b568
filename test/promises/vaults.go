//go:build linux

package promises

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// holdDraws stops the office, so that vaults must keep all that they are given until resume is called.
// It waits until the history has every epoch that was drawn, and so shows what the vaults may prune.
func (f *fault) holdDraws() (c *census, resume func()) {
	resume = f.stop(f.rig.Role("office"), syscall.SIGKILL)
	from := f.history.published(time.Now())
	f.await(f.ctx, "the epochs that were drawn are closed", func() error {
		rows, ok := ask[epochRow](f.ctx, f.run, nil, "epochs", "--from", fmt.Sprint(f.history.audited()+1))
		return unless(ok && len(rows) > 0 && rows[0].State == "sealed" && rows[len(rows)-1].Epoch > from, "the next epochs are %+v", rows)
	})
	return f.newCensus(), resume
}

// replaceVaults replaces one vault by amendment, and then wipes four in turn, each while another is briefly down.
// It goes on as soon as /readyz allows. A vault that is ready must have its shards, and at the end every stripe must be whole.
func (f *fault) replaceVaults() {
	c, resume := f.holdDraws()
	defer resume()
	sleep(f.ctx, 3*time.Second)
	all, order := f.rig.Role("vault"), f.shuffled(f.rig.Role("vault"))
	for turn, n := range order[:5] {
		wanted := c.confirmed()
		var absence sync.WaitGroup
		defer absence.Wait()
		if turn == 0 {
			if !f.replaceVault(n) {
				return
			}
		} else {
			start := f.stop(nodes{n}, syscall.SIGKILL)
			n.Wipe()
			startOther := f.stop(order[4+turn:][:1], syscall.SIGKILL)
			start()
			absence.Go(func() {
				sleep(f.ctx, 2500*time.Millisecond)
				startOther()
			})
		}
		if !f.awaitReady(n) {
			return
		}
		i := slices.Index(all, n)
		if err := c.check(wanted, func(h holders) bool { return h[i] != 0 }); err != nil {
			f.violate("readiness", "%s is ready, though %v", n, err)
		}
		absence.Wait()
		if !f.awaitReady(all...) {
			return
		}
	}
	wanted := c.confirmed()
	f.await(f.ctx, "every stripe is whole", func() error { return c.check(wanted, holders.whole) })
}

// replaceVault retires a vault by amendment, and starts a new one with an empty disk on its machine.
func (f *fault) replaceVault(n *rig.Node) bool {
	name := fmt.Sprint("vault-", vaults-1+f.count("vaults replaced", 1))
	folder := filepath.Join(f.Dir, "keys")
	if err := f.command(f.ctx, "keys", "new", "--dir", folder, name); err != nil {
		f.violate("commands", "%v", err)
		return false
	}
	as := f.rig.Role("tap")[0]
	enacted := f.enact(f.ctx, f.rng, as, fmt.Sprint(name, " replaces ", n), func(terms table) error {
		keys, err := readTable(filepath.Join(folder, name+".pub"))
		list, entry := terms["node"].([]any), terms.node(n.Name)
		list = slices.DeleteFunc(list, func(other any) bool { return other.(map[string]any)["name"] == n.Name })
		entry["name"], entry["key"] = name, keys["key"]
		terms["node"] = append(list, entry)
		return err
	})
	if enacted {
		start := f.stop(nodes{n}, syscall.SIGKILL)
		n.Replace(name)
		start()
	}
	return enacted
}

// twoVaultsThenTwoMore keeps two vaults down while stripes are written. Once "tapseal status" calls the vaults
// and their data well, those stripes must be whole. Two other vaults then die, and the audit must finish without them.
func (f *fault) twoVaultsThenTwoMore() {
	c, resume := f.holdDraws()
	order := f.shuffled(f.rig.Role("vault"))
	start := f.stop(order[:2], syscall.SIGKILL)
	sleep(f.ctx, 8*time.Second)
	wanted := c.confirmed()
	start()
	if f.await(f.ctx, "status calls the vaults well", f.vaultsUnwell) {
		if err := c.check(wanted, holders.whole); err != nil {
			f.violate("readiness", "status calls the vaults and their data well, though %v", err)
		}
	}
	defer f.stop(order[2:4], syscall.SIGKILL)()
	resume()
	f.awaitAudit(f.ctx)
}

// lostRacks takes the vaults' disks of each of three racks in turn. Service must go on each time. The last rack stays
// away, one more vault dies, and the audit must finish without the four.
func (f *fault) lostRacks() {
	c, resume := f.holdDraws()
	all := f.rig.Role("vault")
	order := f.rng.Perm(3)
	lose := func(rack int) (start func()) {
		lost := nodes{all[rack], all[rack+3], all[rack+6]}
		start = f.stop(lost, syscall.SIGKILL)
		each(lost, (*rig.Node).Wipe)
		f.awaitService(f.ctx)
		sleep(f.ctx, 3*time.Second)
		return start
	}
	sleep(f.ctx, 3*time.Second)
	for _, rack := range order[:2] {
		wanted := c.confirmed()
		lose(rack)()
		if f.await(f.ctx, "status calls the vaults well", f.vaultsUnwell) {
			if err := c.check(wanted, holders.whole); err != nil {
				f.violate("readiness", "status calls the vaults and their data well, though %v", err)
			}
		}
	}
	defer lose(order[2])()
	defer f.stop(nodes{all[order[0]]}, syscall.SIGKILL)()
	f.awaitService(f.ctx)
	resume()
	f.awaitAudit(f.ctx)
}

// vaultsUnwell returns what "tapseal status" says against the vaults and the stored data.
func (f *fault) vaultsUnwell() (err error) {
	stdout, _, _ := f.rig.Ask(f.ctx, nil, "status", "--json", "--dir", f.Dir)
	lines := 0
	for text := range bytes.Lines(stdout) {
		var line struct{ Name, State string }
		if json.Unmarshal(text, &line) == nil && (strings.HasPrefix(line.Name, "vault-") || line.Name == "stored-data") {
			lines++
			err = errors.Join(err, unless(line.State == "ok", "%s", text))
		}
	}
	return errors.Join(err, unless(lines == vaults+1, "it has %d lines about them", lines))
}
