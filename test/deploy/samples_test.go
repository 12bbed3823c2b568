package deploy

import (
	"archive/tar"
	"compress/gzip"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// Earlier commits wrote the files in testdata/earlier, with "tapseal up". Each must either mean now what it meant then, or be
// refused. So a test here that fails after a change of format is asking for a new version, and never for a new sample.

// unpack returns a folder with the files of a sample.
func unpack(t *testing.T, name string) site.Dir {
	dir, packed := t.TempDir(), must(os.Open(filepath.Join("testdata/earlier", name+".tar.gz")))
	defer packed.Close()
	for files := tar.NewReader(must(gzip.NewReader(packed))); ; {
		header, err := files.Next()
		if err == io.EOF {
			return site.Dir(dir)
		}
		if path := filepath.Join(dir, must(header, err).Name); header.Typeflag == tar.TypeReg {
			must(0, os.MkdirAll(filepath.Dir(path), 0o700))
			must(0, os.WriteFile(path, must(io.ReadAll(files)), 0o600))
		}
	}
}

func contents(dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestTheFilesOfDataFormat1StillMeanTheSame(t *testing.T) {
	t.Parallel()
	const identity = "9395222600719079287508e618e1e1ea6bcc770b7717ecdf9b8c25c7cf96168f"
	dir := unpack(t, "8404ab6a")
	a := must(config.LoadAccord(dir.Accord()))
	if a.ID().String() != identity {
		t.Fatalf("the accord's identity is now %s", a.ID())
	}
	for _, name := range []string{"replica-0", "vault-0"} {
		harness.Must(t, "fsck", "--accord", dir.Accord(), filepath.Join(string(dir), "data", name))
	}
	if n, err := replica.CheckFacts(filepath.Join(string(dir), "data/replica-0"), a); err != nil || n < 50 {
		t.Errorf("the replica has %d entries: %v", n, err)
	}
	if got := harness.Run(t, "verify", "--accord", dir.Accord(), filepath.Join(string(dir), "epoch-2.bundle")); got.Exit != 0 || !strings.HasPrefix(got.Stdout, "ALL MATCH") {
		t.Errorf("the bundle gave %+v", got)
	}
}

func TestAReplicasFolderWithLongKeysIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "907088f6")
	data := filepath.Join(string(dir), "data/replica-0")
	wantFailure(t, 2, "earlier version", "fsck", "--accord", dir.Accord(), data)
	if t.Failed() {
		return // The node would run for ever.
	}
	before := contents(data)
	wantFailure(t, 2, "earlier version", "node", "--accord", dir.Accord(), "--key", dir.Key("replica-0"), "--data", data)
	if !maps.Equal(before, contents(data)) {
		t.Error("the folder has changed")
	}
}

func TestAnAccordFromBeforeNodesHadPartiesIsRefused(t *testing.T) {
	t.Parallel()
	const old = "testdata/earlier/a56e1b80.toml"
	wantFailure(t, 1, "another identity", "accord", "check", old)

	// The remedy works, and lasts when the file is written again.
	mended := write(filepath.Join(t.TempDir(), "accord.toml"), strings.Replace(string(must(os.ReadFile(old))), "[[node]]\n", "[[node]]\nparty = ''\n", 1))
	must(0, config.UpdateAccord(mended, must(config.LoadAccord(mended))))
	must(config.LoadAccord(mended))
}

func TestFsckKnowsTheAmendmentsThatAFolderHasSaved(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "rekeyed")
	harness.Must(t, "fsck", "--accord", dir.Accord(), filepath.Join(string(dir), "data/replica-0"))
}

func TestFsckReportsFilesThatReadAsZeros(t *testing.T) {
	t.Parallel()
	for _, files := range [][]string{
		{"vault-0/drawn/0000000001-0000000"},
		{"vault-0/shards/000000000002.v2.shards", "vault-0/shards/000000000002.index"},
	} {
		dir := unpack(t, "8404ab6a")
		node, _, _ := strings.Cut(files[0], "/")
		data := filepath.Join(string(dir), "data", node)
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(string(dir), "data", files[0])), 0o700))
		write(filepath.Join(data, "drawn-has-checksums"), "")
		harness.Must(t, "fsck", "--accord", dir.Accord(), data)
		for _, file := range files {
			write(filepath.Join(string(dir), "data", file), string(make([]byte, 500)))
		}
		wantFailure(t, 1, "damaged", "fsck", "--accord", dir.Accord(), data)
	}
}

// The vault has crashed in its first start, before it had written its samples again.
func TestFsckDoesNotCallASampleOfAnEarlierFormatDamaged(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "8404ab6a")
	data := filepath.Join(string(dir), "data/vault-0")
	must(0, os.MkdirAll(filepath.Join(data, "drawn"), 0o700))
	write(filepath.Join(data, "drawn/0000000001-0000000"), "it has no checksum")
	must(0, process.MarkLevel(data, 1))
	if got := harness.Run(t, "fsck", "--accord", dir.Accord(), data); got.Exit != 0 || !strings.Contains(got.Stdout, "none of 1 samples") {
		t.Errorf("it gives %+v", got)
	}
}

func TestVerifySaysWhatABundleLeavesOpen(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "8404ab6a")
	a, file := must(config.LoadAccord(dir.Accord())), filepath.Join(string(dir), "epoch-2.bundle")
	if got := harness.Run(t, "verify", "--accord", dir.Accord(), file); !strings.Contains(got.Stdout, "with 0 amendments") {
		t.Errorf("it does not say which terms it knew: %+v", got)
	}

	var bundle evidence.Bundle
	must(0, wire.Unmarshal(must(os.ReadFile(file)), &bundle))
	bundle.Challenges[0].Votes = bundle.Challenges[0].Votes[:1]
	wire.Sign(a, &bundle, "replica-0", must(config.LoadSecrets(dir.Key("replica-0"))).SigningKey())
	got := harness.Run(t, "verify", "--accord", dir.Accord(), write(file, string(wire.Marshal(&bundle))))
	if got.Exit != 1 || !strings.HasPrefix(got.Stdout, "UNFINISHED: 1 of") {
		t.Errorf("a bundle that lacks a verdict gave %+v", got)
	}
}
