package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/archive"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const s3Access, s3Secret = "office", "not-much-of-a-secret"

// An s3Server is a running Versity S3 Gateway with one bucket. It keeps each object as a plain file, so a test can read
// the archive without our own client.
type s3Server struct {
	url     string // for --archive
	folder  string // where the objects under that URL are
	start   func()
	process *cluster.Process
	client  *minio.Client
}

func startS3(t *testing.T) *s3Server {
	program, root, metadata, logs := harness.Tool(t, "versitygw"), t.TempDir(), t.TempDir(), t.TempDir()
	check(os.Mkdir(filepath.Join(root, "evidence"), 0o755))
	address := fmt.Sprint("127.0.0.1:", must(site.FreePorts(1))[0])
	s := &s3Server{url: "s3://evidence/tapseal?endpoint=http://" + address, folder: filepath.Join(root, "evidence", "tapseal")}
	s.client = must(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3Access, s3Secret, "")}))
	s.start = func() {
		argv := []string{program, "--access", s3Access, "--secret", s3Secret, "--port", address, "--quiet", "posix", "--sidecar", metadata, root}
		s.process = must(cluster.StartProcess(argv, filepath.Join(logs, "s3.log")))
		t.Cleanup(s.process.Stop)
		harness.Eventually(t, "the S3 server", func() bool {
			status, _ := harness.Get("http://" + address)
			return status != 0
		})
	}
	s.start()
	return s
}

// replace does what the office must never do: it overwrites the object that is kept in a file, or deletes it if data is nil.
func (s *s3Server) replace(t *testing.T, file string, data []byte) {
	key := "tapseal" + strings.TrimPrefix(file, s.folder)
	if data == nil {
		check(s.client.RemoveObject(t.Context(), "evidence", key, minio.RemoveObjectOptions{}))
		return
	}
	must(s.client.PutObject(t.Context(), "evidence", key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{}))
}

func TestNoStoreOfEvidenceOverwrites(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", s3Access)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3Secret)
	for name, place := range map[string]func(*testing.T) string{
		"folder": (*testing.T).TempDir,
		"bucket": func(t *testing.T) string { return startS3(t).url },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, store := t.Context(), must(archive.Open(place(t), audit.Hash{1}))
			first := bytes.Repeat([]byte("first "), 3<<20) // larger than one part of an upload in parts
			if names := must(store.List(ctx)); len(names) > 0 {
				t.Errorf("a new store holds %v", names)
			}
			check(store.Create(ctx, "name", first))
			if err := store.Create(ctx, "name", []byte("second")); !errors.Is(err, fs.ErrExist) {
				t.Errorf("the second write: %v", err)
			}
			if names := must(store.List(ctx)); !slices.Equal(names, []string{"name"}) || !bytes.Equal(must(store.Read(ctx, "name")), first) {
				t.Errorf("it holds %v, or other bytes than the first", names)
			}
		})
	}
}

// An archived is a cluster whose office has an archive, which the test reads as files.
type archived struct {
	*amendable
	folder string
}

// restartOffice starts the office with an empty disk, and with an archive whose files appear under root.
func (c *archived) restartOffice(place, root string) {
	c.folder = filepath.Join(root, must(accord.Load(c.desk.Accord())).ID().String())
	c.Wipe("office-0")
	c.StartByHand("office-0", slices.Concat([]string{"env", "AWS_ACCESS_KEY_ID=" + s3Access, "AWS_SECRET_ACCESS_KEY=" + s3Secret}, c.Node("office-0").Argv, []string{"--archive", place}))
}

func (c *archived) bundle(epoch int) string {
	return filepath.Join(c.folder, fmt.Sprintf("epoch-%010d.bundle", epoch))
}

// wantArchived waits until the archive has every epoch through the last, and verifies them with nothing but the archive's accord.
// It returns how many of them had challenges.
func (c *archived) wantArchived(last, amendments int) (checked int) {
	c.t.Helper()
	var accords []string
	harness.Eventually(c.t, "the accord to be archived", func() bool {
		accords = must(filepath.Glob(filepath.Join(c.folder, fmt.Sprintf("accord-%04d-*.toml", amendments))))
		return len(accords) > 0
	})
	if got := len(must(accord.Load(accords[0])).Amendments()); got != amendments {
		c.t.Errorf("%s has %d amendments", accords[0], got)
	}
	for epoch := 1; epoch <= last; epoch++ {
		harness.Eventually(c.t, c.bundle(epoch), func() bool {
			_, err := os.Stat(c.bundle(epoch))
			return err == nil
		})
		said := harness.Must(c.t, "verify", "--accord", accords[0], c.bundle(epoch))
		if !strings.Contains(said, fmt.Sprintf("epoch %d of", epoch)) {
			c.t.Errorf("%s: %s", c.bundle(epoch), said)
		}
		if strings.HasPrefix(said, "ALL MATCH") {
			checked++
		}
	}
	return checked
}

func TestTheArchiveCatchesUpAfterOutagesAndLostDisksAndNeverOverwrites(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s3, folder := startS3(t), t.TempDir()
	c := &archived{amendable: startAmendable(t, "--vaults=3", "--epoch=2s")}
	c.restartOffice(s3.url, s3.folder)
	c.Chat(10)
	c.wantArchived(2, 0)

	// The audit goes on while the server is away.
	s3.process.Stop()
	c.amend(func(terms *audit.Terms) { terms.Policy.Samples++ })
	last := c.WantClean().Epoch
	harness.Eventually(t, "the gauge to show the backlog", func() bool { return c.Metric("office-0", "archive_missing_objects") >= 2 })
	s3.start()
	if c.wantArchived(last, 1) == 0 {
		t.Error("no archived epoch has a challenge")
	}

	// While the office is down, one bundle is deleted, and another is replaced by sound evidence of the wrong epoch.
	c.Kill("office-0")
	untouched, wrong := must(os.Stat(c.bundle(3))), must(os.ReadFile(c.bundle(3)))
	s3.replace(t, c.bundle(1), nil)
	s3.replace(t, c.bundle(2), wrong)
	c.restartOffice(s3.url, s3.folder)
	harness.Eventually(t, "the real bundle beside the wrong one", func() bool {
		result := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), c.bundle(2)+".2")
		return result.Exit == 0 && strings.Contains(result.Stdout, "epoch 2 of") && c.Metric("office-0", "archive_unsound_objects") == 1
	})
	if !bytes.Equal(must(os.ReadFile(c.bundle(2))), wrong) || !must(os.Stat(c.bundle(3))).ModTime().Equal(untouched.ModTime()) {
		t.Error("an object was overwritten")
	}
	s3.replace(t, c.bundle(2), nil)
	c.wantArchived(last, 1)
	harness.Eventually(t, "the gauge to clear", func() bool { return c.Metric("office-0", "archive_unsound_objects") == 0 })

	// A folder gets the whole history, and gets it again after it is lost.
	c.restartOffice(folder, folder)
	c.wantArchived(last, 1)
	check(os.Rename(c.folder, filepath.Join(folder, "lost")))
	c.wantArchived(last, 1)
}
