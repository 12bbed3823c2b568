package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// outage makes every read of a folder's files fail with EIO, as a disk does that has lost its path.
func outage(t *testing.T, dir string) (end func()) {
	return standIn(t, dir, "/proc/self/mem") // its first pages are not mapped
}

// standIn puts links to another path in the place of a folder's files.
func standIn(t *testing.T, dir, other string) (end func()) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		if err := errors.Join(os.Rename(path, path+".aside"), os.Symlink(other, path)); err != nil {
			t.Fatal(err)
		}
	}
	return func() {
		for _, path := range paths {
			if err := os.Rename(path+".aside", path); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Vaults may share their storage, so an outage of it can strike them all.
func TestADiskThatFailsToReadForAWhileLosesNothing(t *testing.T) {
	scrub := func(s *Store) { _, _ = s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0)) }
	for name, meanwhile := range map[string]func(*testing.T, *Store){
		"a read": func(_ *testing.T, s *Store) { blocks(s, 2) },
		"a scrub": func(t *testing.T, s *Store) {
			scrub(s)
			if held, _ := s.Held(shard.Segment{Stream: stream}, 0); len(held) > 0 || s.Stats().Losses != 1 {
				t.Errorf("repair is not told: it holds %v after %d losses", held, s.Stats().Losses)
			}
		},
		"an inventory": func(t *testing.T, s *Store) {
			if next, _, err := s.Inventory(Position{}, func(*shard.Entry) {}); err == nil {
				t.Errorf("a peer is sent on to %v, past shards that it was not told of", next)
			}
		},
	} {
		for fault, other := range map[string]string{"EIO": "/proc/self/mem", "ENOENT": "nowhere"} {
			t.Run(name+" gets "+fault, func(t *testing.T) {
				dir := t.TempDir()
				s := open(t, dir)
				put(t, s, 0, 3, 5)
				s.Close()
				s = open(t, dir)

				end := standIn(t, dir, other)
				meanwhile(t, s)
				end()
				if err := errors.Join(s.SaveIndexes(), prune(s, 0), s.Reread()); err != nil {
					t.Fatal(err)
				}
				for _, when := range []string{"afterwards", "after a start"} {
					if got := blocks(s, 2); len(got) != 3 {
						t.Errorf("%s it gives blocks %v", when, got)
					}
					s.Close()
					s = open(t, dir)
				}
				s.Close()
			})
		}
	}
}

// Nothing tells what such a file holds, so it must outlast any pruning.
func TestAStartKeepsAFileThatItCannotRead(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, 0, 3, 5)
	s.Close()
	end := outage(t, dir)
	s = open(t, dir)
	defer s.Close()
	put(t, s, 10, 11, 5)
	if err := errors.Join(s.Reread(), s.SaveIndexes(), prune(s, 9)); err != nil || s.Stats().Losses != 1 {
		t.Errorf("%d losses: %v", s.Stats().Losses, err)
	}
	end()
	if err := s.Reread(); err != nil || len(blocks(s, 2)) != 3 {
		t.Errorf("once it can be read, it gives blocks %v: %v", blocks(s, 2), err)
	}
	if err := prune(s, 20); err != nil || s.Stats().Files > 0 || s.Stats().Bytes != 0 {
		t.Errorf("%+v is left: %v", s.Stats(), err)
	}
}

func TestAFileWithABadSectorIsStillPruned(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	defer s.Close()
	put(t, s, 0, 3, 5)
	outage(t, dir)
	_, _ = s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0))
	if err := prune(s, 10); err != nil || s.Stats().Files > 0 {
		t.Errorf("%d files are left: %v", s.Stats().Files, err)
	}
}
