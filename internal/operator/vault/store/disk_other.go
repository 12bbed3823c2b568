//go:build !linux

package store

import "os"

func syncData(f *os.File) error { return f.Sync() }

func openToRead(path string) (*os.File, error) { return os.Open(path) }
