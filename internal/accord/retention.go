package accord

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the three steps by which the operator rotates the retention key, as changes to its key files.
// A vault must have a key before any gateway encrypts with it, and must keep it until that data is pruned.
// Package retention checks both against the running nodes.
//
// Each step takes effect in operator.key, and is then copied to the nodes' files. Every step can be
// repeated, so one that was interrupted is simply run again.

// RetentionKeys returns every key that stored data may be under, beginning with the one that gateways encrypt with.
func RetentionKeys(s config.Secrets) []wire.Key {
	keys := append([]wire.Key{s.Retention}, s.OldRetention...)
	if s.NextRetention != (wire.Key{}) {
		keys = append(keys, s.NextRetention)
	}
	return keys
}

// AddRetentionKey makes the next retention key, unless there is one already.
func AddRetentionKey(s *config.Secrets) {
	if s.NextRetention == (wire.Key{}) {
		s.NextRetention = NewSecret()
	}
}

// UseNextRetentionKey makes the next key, if there is one, the key that gateways encrypt with.
func UseNextRetentionKey(s *config.Secrets) {
	if s.NextRetention != (wire.Key{}) {
		s.OldRetention = append(slices.Clip(s.OldRetention), s.Retention)
		s.Retention, s.NextRetention = s.NextRetention, wire.Key{}
	}
}

// DropOldRetentionKeys forgets the keys that were used before the present one.
func DropOldRetentionKeys(s *config.Secrets) { s.OldRetention = nil }

func copyRetention(s *config.Secrets, from config.Secrets) {
	s.Retention, s.NextRetention, s.OldRetention = from.Retention, from.NextRetention, from.OldRetention
}

// ChangeRetentionKeys applies one step of a rotation to operator.key in dir, and to the key files of the named nodes.
//
// It changes nothing if a node has a key that operator.key lacks, and that may still be needed. That happens when
// operator.key is an old copy. The exception is a node's old keys, which an interrupted step may have left behind.
// Nor does it if a node's signing key is not the accord's, since the file is about to replace the one on the node's host.
// The file of a node that is retiring may be missing.
func ChangeRetentionKeys(dir string, a *wire.Accord, nodes []string, step func(*config.Secrets)) error {
	path := func(name string) string { return filepath.Join(dir, name+".key") }
	names := slices.DeleteFunc(append([]string{OperatorName}, nodes...), func(name string) bool {
		_, retiring := a.Retirement(name)
		_, err := os.Stat(path(name))
		return retiring && errors.Is(err, fs.ErrNotExist)
	})
	files := make([]config.Secrets, len(names))
	for i, name := range names {
		s, err := config.LoadSecrets(path(name))
		if err != nil {
			return fmt.Errorf("a rotation needs the key files of the operator and of all its nodes: %w", err)
		}
		if n, isNode := a.Directory().Node(name); isNode && n.Key != s.Public() {
			return fmt.Errorf("%s is not the key that the accord now lists for %s: put that node's present key file in its place", path(name), name)
		}
		if next := new(Public); config.Read(nextFile(dir, name), next) == nil && next.Key != s.Public() {
			return fmt.Errorf("a new key file for %s has been made, and would miss this step: "+
				"put it in place of %s first, or delete %s if it will not be used", name, path(name), nextFile(dir, name))
		}
		files[i] = s
		DropOldRetentionKeys(&s)
		for _, key := range RetentionKeys(s) {
			if !slices.Contains(RetentionKeys(files[0]), key) {
				return fmt.Errorf("%s has a retention key that %s lacks, so one of them is an old copy: put the latest in its place", path(name), path(OperatorName))
			}
		}
	}
	step(&files[0])
	for i, name := range names {
		copyRetention(&files[i], files[0])
		// Each is durable before the next, so after a crash no node's file is ahead of the operator's.
		if err := config.Replace(path(name), files[i], 0o600); err != nil {
			return err
		}
	}
	return nil
}
