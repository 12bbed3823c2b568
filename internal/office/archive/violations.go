package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// This file keeps the evidence of violations in the office's own data folder, with or without an archive. Otherwise the
// loss of the replicas' disks would leave only the office's word for them.

// ViolationsFolder is in the office's data folder. It has the accord, the bundle of each epoch with a failed sample, and
// the file of each finding of concealment. "tapseal verify" takes each of those alone.
const ViolationsFolder = "evidence"

// filesPerPass keeps a long backlog from holding up the evidence of a new violation.
const filesPerPass = 16

var errNoRoom = errors.New("too little of the office's disk is free: move older files elsewhere")

// A keeper fills that folder. It replaces a file only by one that proves at least as much.
type keeper struct {
	self   *node.Self
	ledger *ledger.Client
	folder disk.Disk

	kept  map[string]string    // for each file, the version of its evidence that it is known to have
	retry map[string]time.Time // for each file that could not be had, when to try again
}

// A proof is one file that the folder should hold.
type proof struct {
	name, version string // The version changes when there is more to keep.
	keep          func(context.Context) error
}

// KeepViolations keeps the evidence of whatever violations known returns, oldest first, until ctx ends.
func KeepViolations(ctx context.Context, self *node.Self, known func() ([]*evidence.Summary, []*evidence.Finding)) {
	k := &keeper{self, ledger.New(self), nodedisk.Of(self, ViolationsFolder), map[string]string{}, map[string]time.Time{}}
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		began := time.Now()
		err := k.pass(ctx, k.proofs(known()))
		if err != nil && ctx.Err() == nil {
			self.Log.Error("cannot keep the evidence of a violation; retrying", "folder", ViolationsFolder, "error", err)
		}
		pause = min(max(time.Second/2, 3*time.Since(began)), 5*time.Second) // Each new verdict has its bundle verified again.
	}
}

// proofs returns the files that the folder should hold, the most urgent last.
func (k *keeper) proofs(failed []*evidence.Summary, findings []*evidence.Finding) (all []proof) {
	for _, e := range failed {
		name := fmt.Sprintf("epoch-%010d-%x.bundle", e.Epoch, e.Root[:4]) // Replicas that went back may give an epoch a second root.
		all = append(all, proof{name, fmt.Sprint(e.Failures(), e.Archived()), func(ctx context.Context) error { return k.keepBundle(ctx, name, e) }})
	}
	a := k.self.Accord()
	for _, f := range findings {
		if f.Kind() == "concealment" {
			name := fmt.Sprintf("%s-%s-%d.finding", f.Cause, f.Subject, f.Number())
			all = append(all, proof{name, fmt.Sprint(f.Undated()), func(context.Context) error { return k.write(name, f.File(a)) }})
		}
	}
	if len(all) == 0 {
		return nil
	}
	return append(all, proof{"accord.toml", a.Version().String(), func(context.Context) error {
		text, err := accord.Encode(a)
		if err != nil {
			return err
		}
		return k.write("accord.toml", text)
	}})
}

// pass brings a few files up to date. One that has failed twice is tried only now and then, so that it holds up no other.
func (k *keeper) pass(ctx context.Context, proofs []proof) (failure error) {
	left := filesPerPass
	for _, p := range slices.Backward(proofs) {
		if k.kept[p.name] == p.version || time.Now().Before(k.retry[p.name]) || left == 0 {
			continue
		}
		left--
		if err := p.keep(ctx); err == nil {
			k.kept[p.name] = p.version
			delete(k.retry, p.name)
		} else if _, again := k.retry[p.name]; again {
			k.retry[p.name] = time.Now().Add(maxPause)
			failure = fmt.Errorf("%s: %w", p.name, err)
		} else {
			k.retry[p.name] = time.Now()
		}
	}
	return failure
}

// keepBundle returns nil once the file proves all the failures of an epoch. If it can, it keeps the bundle whose SHA-256
// reports give.
func (k *keeper) keepBundle(ctx context.Context, name string, e *evidence.Summary) error {
	old, err := disk.ReadFile(k.folder, name)
	if err != nil && disk.Classify(err) != disk.Absent { // It may be the only copy.
		return err
	} else if err == nil && sha256.Sum256(old) == e.Bundle {
		return nil
	}
	_, has := provedBy(k.self.Accord(), old)
	bundle, err := k.ledger.FinalBundle(ctx, e.Epoch)
	if err != nil { // A violation is proved by its signatures, whoever has kept them.
		bundle, err = k.ledger.SavedBundle(ctx, e.Epoch)
	}
	if err == nil && bundle.Published.Seal.Root() == e.Root {
		if n := uint64(bundle.Count(k.self.Accord()).Failures()); n > 0 && n >= has {
			if err := k.write(name, wire.Marshal(bundle)); err != nil {
				return err
			}
			has = n
		}
	}
	if has < uint64(e.Failures()) {
		return errors.Join(fmt.Errorf("the replicas show only %d of its %d failures", has, e.Failures()), err)
	}
	return nil
}

// write leaves room for the office's other files, or an operator could stop the draws by failing samples for long enough.
func (k *keeper) write(name string, data []byte) error {
	if err := disk.Make(k.folder); err != nil {
		return err
	}
	if free, total, err := k.folder.Space(); err == nil && free < uint64(len(data))+min(total/10, 1<<30) {
		return errNoRoom
	}
	return disk.Replace(k.folder, name, data)
}

// provedBy verifies a bundle's or a finding's file. It returns what the file is about, and how many violations it proves.
func provedBy(a *wire.Accord, data []byte) (subject string, violations uint64) {
	if f := new(evidence.Finding); f.Unmarshal(data) == nil && f.Verify(a) == nil && f.Kind() == "concealment" {
		return f.Key(), 1
	}
	b := new(evidence.Bundle)
	if wire.Unmarshal(data, b) != nil || b.VerifySoFar(a) != nil {
		return "", 0
	}
	a, _ = a.Merge(b.Amendments) // Verifying the bundle has shown that this succeeds.
	return b.Published.Seal.Root().String(), uint64(b.Count(a).Failures())
}

// CountProved verifies the files in a [ViolationsFolder], and returns how many different violations they prove.
func CountProved(a *wire.Accord, folder disk.Disk) (n uint64) {
	names, _ := folder.List() // What cannot be read proves nothing.
	most := map[string]uint64{}
	for _, name := range names {
		if data, err := disk.ReadFile(folder, name); err == nil && !strings.HasSuffix(name, disk.Draft) {
			subject, violations := provedBy(a, data)
			n, most[subject] = n+evidence.Growth(most[subject], violations), max(most[subject], violations)
		}
	}
	return n
}
