package tile

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// TestATreeAgreesWithOneHeldWhole grows, saves, prunes and resumes a tree at random,
// and compares every kind of answer with those of the naive wire.Tree.
func TestATreeAgreesWithOneHeldWhole(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	tree := New(disktest.New(), wire.LaneID{Tap: "tap-0", Number: 1})
	var all []byte
	var leaves []wire.Hash
	for len(leaves) < 2*PerFile*Records {
		had := len(all)
		for range []int{1, 3, 100, 1500, Records - len(leaves)%Records}[r.IntN(5)] {
			record := wire.Record{Number: uint64(len(leaves)), Frame: r.Uint64()}
			all, leaves = record.Append(all), append(leaves, wire.LeafHash(record.Append(nil)))
		}
		tree.Extend(all[had:])
		if r.IntN(2) == 0 {
			must(tree.Save())
			tree = must(tree.Resume(tree.Size()/Records, tree.Tail()))
			if r.IntN(8) == 0 {
				tree.Base += r.Uint64N(tree.Size()-tree.Base+1) / Records * Records
			}
		}
		if tree.Base == tree.Size() {
			continue
		}
		size := tree.Size() - r.Uint64N(min(tree.Size()-tree.Base, []uint64{1, 300, MaxSize}[r.IntN(3)]))
		whole := wire.NewTree(slices.Clone(leaves[:size]))
		if prefix := must(tree.Prefix(size)); must(tree.RootAt(size)) != whole.Root() || prefix.Root() != whole.Root() {
			t.Fatalf("the root at %d of %d is wrong", size, tree.Size())
		}
		if err := wire.CheckPrefix(size, whole.Root(), &wire.Head{Size: tree.Size(), Root: tree.Root()}, must(tree.Consistency(size, tree.Size()))); err != nil {
			t.Fatalf("from %d to %d: %v", size, tree.Size(), err)
		}
		for _, index := range []uint64{tree.Base, size - 1, tree.Base + r.Uint64N(size-tree.Base)} {
			if !slices.Equal(must(tree.Path(index, size)), whole.AppendPath(nil, int(index))) {
				t.Fatalf("the path of %d at %d of %d is wrong", index, size, tree.Size())
			}
			if found := must(tree.Search(size, func(r *wire.Record) bool { return r.Number >= index })); found != index {
				t.Fatalf("a search for %d finds %d", index, found)
			}
			if !bytes.Equal(must(tree.Range(index, size)), all[index*wire.RecordSize:size*wire.RecordSize]) {
				t.Fatalf("the records from %d to %d are wrong", index, size)
			}
		}
	}
	if _, err := tree.Range(0, 1); !errors.Is(err, ErrPruned) {
		t.Fatalf("a pruned record gives %v", err)
	}
}

func TestEveryByteOfATileIsChecked(t *testing.T) {
	d := disktest.New()
	tree := New(d, wire.LaneID{Tap: "tap-0", Number: 1})
	tree.Extend(make([]byte, Records*wire.RecordSize))
	file, good := must(tree.Save())[0].File, must(tree.Tile(0))
	for i := range Bytes {
		d.Flip(file, 8*i+i%8)
		if _, err := tree.Range(0, 1); !errors.As(err, new(Damage)) {
			t.Fatalf("a flip in byte %d gives %v", i, err)
		}
		d.Flip(file, 8*i+i%8)
	}
	bad := slices.Clone(good)
	bad[len(bad)-1] ^= 1
	if must(tree.RepairTile(0, bad)) || !must(tree.RepairTile(0, good)) {
		t.Fatal("RepairTile should take the right copy, and only that")
	}
}

func savedTiles(d disk.Disk, salt uint64) Tree {
	tree := New(d, wire.LaneID{Tap: "tap-0", Number: 1})
	for i := range uint64(3 * Records) {
		tree.Extend((&wire.Record{Number: i, Frame: salt}).Append(nil))
	}
	must(tree.Save())
	return tree
}

func TestATileThatHasPassedIsStillFoundDamagedOrReplaced(t *testing.T) {
	for name, damage := range map[string]func(*disktest.Disk, Tree){
		"a flipped bit": func(d *disktest.Disk, tree Tree) {
			file, _ := tree.locate(0)
			d.Flip(file, 8*5000)
		},
		"another history's tile, with a good checksum": func(_ *disktest.Disk, tree Tree) {
			other := savedTiles(disktest.New(), 2)
			must(tree.write(0, slices.Clip(must(other.Tile(0)))))
		},
	} {
		d := disktest.New()
		tree := savedTiles(d, 1)
		passed := must(tree.VerifyAgain(0, 0))
		if passed == 0 || must(tree.VerifyAgain(0, passed)) != passed || must(tree.VerifyAgain(2, 0)) != 0 {
			t.Fatal("a tile is remembered only once the next is saved, and then for good")
		}
		damage(d, tree)
		if again, err := tree.VerifyAgain(0, passed); again != 0 || !errors.As(err, new(Damage)) {
			t.Errorf("%s: %v, %v", name, again, err)
		}
	}
}

func BenchmarkVerifyAgain(b *testing.B) {
	tree := savedTiles(disk.Folder(b.TempDir()), 1)
	for name, passed := range map[string]uint32{"first": 0, "later": must(tree.VerifyAgain(0, 0))} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(tree.VerifyAgain(0, passed))
			}
		})
	}
}
