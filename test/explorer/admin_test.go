//go:build linux

package explorer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
)

// tasks are what docs/operate/amend.md lets an administrator do. They run one at a time, among the faults. Replacing
// a vault is listed twice, since it is the one task that moves data which exists nowhere else.
var tasks = []func(*action){
	(*action).restart, (*action).replaceKeys, (*action).move, (*action).moveLinks, (*action).replaceVault, (*action).replaceVault,
	(*action).addNode, (*action).retireNode, (*action).changeModels, (*action).changePolicy, (*action).rotateRetentionKey,
}

// amend makes an amendment that changes some nodes, and reports whether it was made. A refusal is no violation.
func (a *action) amend(what string, changed []string, changes ...bubble.Change) bool {
	for role, data := range map[string]string{"vault": vaultData, "replica": replicaData} {
		if slices.ContainsFunc(changed, func(name string) bool { return roleOf(name) == role }) && !a.take(data) {
			return false
		}
	}
	from, err := a.TryAmend(changes...)
	if err != nil {
		a.Note("refused: %s: %v", what, err)
		return false
	}
	a.begin(changed, "amend, from epoch %d: %s", from, what)()
	return true
}

// restart stops nodes gracefully and starts them, one at a time.
func (a *action) restart() { a.restartInTurn(a.pick(anyRole...)) }

func (a *action) restartInTurn(names []string) (done bool) {
	if vaultsIn(names) > 0 && !slices.Contains(a.taken, vaultData) && !a.take(vaultData) {
		return false
	}
	for _, name := range names {
		step := &action{run: a.run}
		if !step.take(name) {
			return false
		}
		end := a.begin([]string{name}, "restart %s", name)
		a.Stop(name)
		a.Restart(name)
		end()
		step.end()
		if !a.awaitReady(name) {
			return false
		}
	}
	return true
}

// changeable returns some nodes that one amendment may change together.
func (a *action) changeable(roles ...string) []string {
	names := a.pick(roles...)
	if role := roleOf(names[0]); role == "vault" || role == "replica" {
		return names[:1]
	}
	return names
}

func (a *action) replaceKeys() {
	switch a.rng.IntN(8) {
	case 0:
		a.amend("replace the opening key and the checkers' keys", a.Names("checker"), a.NewOpeningKey())
	case 1:
		a.amend("replace the operator's key", nil, a.NewKey("operator"))
	default:
		names := a.changeable("tap", "gateway", "vault", "replica", "office", "checker")
		if roleOf(names[0]) == "office" {
			names = a.Names("office")
		}
		if len(names) == 1 && evidence.WithdrawsItself(wire.Role(roleOf(names[0]))) && a.Accord().AmendmentCount()%2 == 0 {
			a.withdrawAndReplace(names[0])
			return
		}
		a.amend("replace the key of "+list(names), names, a.NewKey(names...))
	}
}

// withdrawAndReplace has a replica's or a checker's key withdraw itself. The parties later replace it, whatever else is wrong.
// Such a replica is not away, since taps still write to it.
func (a *action) withdrawAndReplace(name string) {
	if !a.take(name) || roleOf(name) == "replica" && !a.take(replicaData) {
		return
	}
	w := &evidence.Withdrawal{Node: name, NodeKey: a.Node(name).Key}
	wire.Sign(a.Accord(), w, name, a.Secrets(name).SigningKey())
	defer a.begin([]string{name}, "withdraw the key of %s, and replace it", name)()
	_ = a.Ledger().Save(a.storm, w) // After a failure it may spread all the same.
	sleep.For(a.storm, around(a.rng, a.length))
	for a.Node(name).Key == w.NodeKey {
		_, err := a.ForceAmend(a.NewKey(name))
		if err != nil {
			time.Sleep(time.Second)
		}
	}
}

// move gives nodes other addresses. A vault or a replica may also leave its disk behind.
func (a *action) move() {
	names := a.changeable("tap", "tap", "gateway", "vault", "replica", "checker")
	stores := roleOf(names[0]) == "vault" || roleOf(names[0]) == "replica"
	if !stores || a.rng.IntN(2) == 0 {
		a.amend("move "+list(names), names, a.Move(names...))
	} else if a.take(names...) && a.amend("move "+names[0]+" to a host with an empty disk", names, a.Move(names...)) {
		a.Wipe(names...)
		a.Restart(names...)
	}
}

// moveLinks changes the addresses that clients use.
func (a *action) moveLinks() {
	taps := someOf(a.rng, a.Names("tap"), 2)
	if len(taps) < 2 || a.rng.IntN(2) == 0 {
		names := a.pick("tap", "office")
		a.amend("move the public address of "+list(names), names, a.MovePublic(names...))
		return
	}
	a.amend("swap the public addresses of "+list(taps), taps, func(t *wire.Terms) {
		one, other := bubble.Entry(t, taps[0]), bubble.Entry(t, taps[1])
		one.Public, other.Public = other.Public, one.Public
	})
}

// newName returns a name that no node has had.
func (a *action) newName(role string) string {
	a.numbers++ // only the administrator uses it
	return fmt.Sprint(role, "-", a.numbers)
}

func (a *action) replaceVault() {
	old, added := a.pick("vault")[0], a.newName("vault")
	a.amend("replace "+old+" by "+added, []string{old, added}, a.Retire(old), a.Add(added))
}

func (a *action) addNode() {
	role := oneOf(a.rng, "tap", "gateway", "vault")
	if most := map[string]int{"tap": 4, "gateway": 4, "vault": 12}; len(a.Names(role)) < most[role] {
		name := a.newName(role)
		a.amend("add "+name, []string{name}, a.Add(name))
	}
}

func (a *action) retireNode() {
	name := a.pick("tap", "gateway", "vault")[0]
	a.amend("retire "+name, []string{name}, a.Retire(name))
}

// changeModels declares or withdraws the second model, which some clients ask for in any case. It also gives the first
// model, which all the others ask for, the weights that it does not have now. With the second model, it keeps its old
// weights too, as another profile.
func (a *action) changeModels() {
	models, weights := []string{"nano", "small"}, model.Retrained()
	if small, _ := a.Accord().Model("small"); small != nil {
		models = models[:1]
	}
	if nano, _ := a.Accord().Model("nano"); nano.Weights == weights.Declaration().Weights {
		weights = model.Named("nano")
	}
	profiles := []*model.Model{weights, model.Named("nano")}
	if weights == model.Named("nano") {
		profiles[1] = model.Retrained()
	}
	a.amend("declare steady, "+strings.Join(models, " and ")+", with other weights for nano", nil,
		a.SetModels(append(models, "steady")...), a.Declare("nano", profiles[:len(models)]...))
}

func (a *action) changePolicy() {
	setting := oneOf(a.rng, "samples=4", "samples=10", "epoch=1s", "epoch=3s", "silence=2s", "silence=8s", "probe=1s", "deadline=20s")
	a.amend("set "+setting, nil, a.SetPolicy(setting))
}

// rotateRetentionKey takes the next step of a rotation, if the operator's tool allows it.
func (a *action) rotateRetentionKey() {
	step, restart := "add", "vault"
	switch operator := a.Secrets("operator"); {
	case operator.NextRetention != wire.Key{}:
		step, restart = "use", "gateway"
	case len(operator.OldRetention) > 0:
		step = "drop"
	}
	if err := a.RotateRetentionKey(step); err != nil {
		a.Note("refused: retention key: %s: %v", step, err)
		restart = map[string]string{"add": "vault", "use": "vault", "drop": "gateway"}[step] // one may have missed the step before
	} else {
		a.begin(nil, "retention key: %s", step)()
	}
	a.restartInTurn(a.Names(restart))
}
