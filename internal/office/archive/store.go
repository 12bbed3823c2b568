package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
)

// A Store is a flat set of named objects that never change.
type Store interface {
	// List returns the names of all the objects.
	List(ctx context.Context) ([]string, error)
	// Read returns an object's content.
	Read(ctx context.Context, name string) ([]byte, error)
	// Create durably stores a whole object, or none of it. It fails with fs.ErrExist if the name is taken.
	Create(ctx context.Context, name string, data []byte) error
}

// Open returns the store for one accord's evidence, at a place that is a folder or an s3:// URL. Each accord numbers its epochs
// from 1, so each gets a folder of its own there. Open does no I/O, so an office starts even while its archive is away.
func Open(place string, accord audit.Hash) (Store, error) {
	if strings.HasPrefix(place, "s3://") {
		return openBucket(place, accord.String())
	}
	if strings.Contains(place, "://") {
		return nil, fmt.Errorf("--archive takes a folder or s3://BUCKET/PREFIX, such as %s", exampleURL)
	}
	return folder{disk.Folder(filepath.Join(place, accord.String()))}, nil
}

// A folder is a Store on a file system that has hard links.
type folder struct{ disk disk.Folder }

func (f folder) List(context.Context) ([]string, error) {
	if err := disk.Make(f.disk); err != nil {
		return nil, err
	}
	return f.disk.List()
}

func (f folder) Read(_ context.Context, name string) ([]byte, error) {
	return disk.ReadFile(f.disk, name)
}

// Create writes a draft, and links it to its name, which unlike a rename fails if the name is taken. A crash may leave the draft
// behind, and anybody may delete that.
func (f folder) Create(_ context.Context, name string, data []byte) error {
	draft := "." + rand.Text() + disk.Draft
	err := f.disk.Write(draft, 0, data)
	if err == nil {
		err = f.disk.Sync(draft)
	}
	if err == nil {
		err = f.disk.Link(draft, name)
	}
	return errors.Join(err, f.disk.Remove(draft), f.disk.SyncNames())
}
