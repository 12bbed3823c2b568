package process

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func withFiles(t *testing.T, self *node.Self, files map[string]string) *disktest.Disk {
	machine := sim.NewNetwork().Add(self.Name, self.Dir)
	self.Machine, self.Log = machine.NewProcess(), slog.New(slog.DiscardHandler)
	for name, data := range files {
		if err := disk.Replace(machine.Drive, name, []byte(data)); err != nil {
			t.Fatal(err)
		}
	}
	return machine.Drive
}

func withHash(prefix []byte, data string) string {
	sum := sha256.Sum256(append(prefix, data...))
	return data + string(sum[:])
}

func TestOldSmallFilesKeepTheirBodiesWhereverThePowerFails(t *testing.T) {
	c := nodetest.New(t, nil)
	a := c.Accord
	kept := wire.Reminder{Seal: &wire.Published{Seal: wire.Seal{Epoch: 7}}}
	accepted := string(a.Domain("accepted"))
	reminder := slices.Concat(a.Domain("reminder"), make([]byte, 8), wire.Marshal(kept.Seal))
	type files = map[string]string
	for name, want := range map[string]struct{ old, bodies files }{
		"vault-0": {
			files{"committed": "c", "settled-9": "earlier", "settled-10": "permit"},
			files{"committed": "c", "settled": "\x00\x00\x00\x00\x00\x00\x00\x0a"},
		},
		"gateway-0": {files{"extents": withHash(a.Domain("gateway-memory"), "e")}, files{"extents": "e"}},
		"checker-0": {
			files{"seal": string(binary.BigEndian.AppendUint32(reminder, disk.Checksum(0, reminder)))},
			files{"reminder": string(canon.Encode(kept.Code))},
		},
		"office-0": {
			files{
				"accepted": withHash(nil, accepted+"a"), "unsealed": accepted,
				"changes.v1": "[]", "signed-out.v1": "1 all\n", "conflict-01": "w\n",
			},
			files{"accepted": "a", "changes.v1": "[]", "signed-out.v1": "1 all\n", "conflict-01": "w\n"},
		},
	} {
		for n := range 120 {
			self := c.Self(name)
			d := withFiles(t, self, want.old)
			d.FailAfter(n/2, n%2 == 0)
			_ = Migrate(self)
			d.FailAfter(-1, false)
			d.LosePower(rand.New(rand.NewPCG(uint64(n), 0)))
			if err := Migrate(self); err != nil {
				t.Fatal(err)
			}
			for file, body := range want.bodies {
				if got, err := self.Load(file); err != nil || string(got) != body {
					t.Fatalf("%s, failure %d: %s holds %q: %v", name, n, file, got, err)
				}
			}
			if left, _ := d.List(); slices.ContainsFunc(left, func(file string) bool { return want.old[file] != "" }) {
				t.Fatalf("%s, failure %d: it still has %v", name, n, left)
			}
		}
	}
}

func TestAnOldFileThatIsDamagedOrAnotherAccordsIsNotBelieved(t *testing.T) {
	c := nodetest.New(t, nil)
	unsigned := string(wire.Marshal(&wire.Published{Seal: wire.Seal{Epoch: 1 << 24}}))
	for name, file := range map[string]string{"vault-0": "seal", "checker-0": "seal", "office-0": "accepted"} {
		self := c.Self(name)
		withFiles(t, self, map[string]string{file: unsigned})
		migrating := Migrate(self)
		_, err := self.Load(file)
		unused := errors.Is(err, node.ErrDamaged) ||
			file == "seal" && err != nil && quorum.LoadMemory(self).Reminder().IsEmpty()
		if migrating != nil || !unused {
			t.Errorf("%s: %v, and then %v", name, migrating, err)
		}
	}
	self, theirs := c.Self("office-0"), withHash(nil, string(nodetest.New(t, nil).Accord.Domain("accepted")))
	d := withFiles(t, self, map[string]string{"accepted": theirs})
	err := Migrate(self)
	if left, _ := d.List(); !errors.Is(err, node.ErrForeign) || !slices.Equal(left, []string{"accepted"}) {
		t.Errorf("another accord's last root became %v: %v", left, err)
	}
}

func TestTheAuditsProgressOutlastsTheUpgrade(t *testing.T) {
	self := nodetest.New(t, nil).Self("gateway-0")
	const body = "sealed = 9\nreleased = 7\n"
	old := "version = 3\naccord = '" + self.Accord().ID().String() + "'\n\n[progress]\n" + body
	withFiles(t, self, map[string]string{"progress.toml": old})
	migrating := Migrate(self)
	if got, err := self.Load("progress.toml"); !strings.EqualFold(string(got), body) {
		t.Errorf("it holds %q: %v, %v", got, migrating, err)
	}
}

func TestAFolderThatCannotBeListedIsNotTakenForConverted(t *testing.T) {
	self := nodetest.New(t, nil).Self("vault-0")
	withFiles(t, self, map[string]string{"committed": "c"}).FailReads("", syscall.EIO)
	if Migrate(self) == nil {
		t.Error("the vault would start without its old files")
	}
}
