package main

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"github.com/transparency-dev/tessera"
	"github.com/transparency-dev/tessera/storage/posix"
	"golang.org/x/mod/sumdb/note"
	"k8s.io/klog/v2"

	"github.com/tapseal/tapseal/core/wire"
)

// tesseraWriters returns writers that share one log. A record counts once it is sequenced and
// synced; nobody waits for a checkpoint to be signed.
func tesseraWriters(ctx context.Context, s Settings) (writers []writer, shutDown func(), err error) {
	klog.SetSlogLogger(slog.New(slog.DiscardHandler))
	shutDown = func() {}
	key, _, err := note.GenerateKey(rand.Reader, "commitpath")
	if err != nil {
		return nil, shutDown, err
	}
	signer, err := note.NewSigner(key)
	if err != nil {
		return nil, shutDown, err
	}
	storage, err := posix.New(ctx, posix.Config{Path: s.Dir})
	if err != nil {
		return nil, shutDown, err
	}
	options := tessera.NewAppendOptions().WithCheckpointSigner(signer).WithCheckpointInterval(time.Second).
		WithBatching(s.TesseraBatch, s.TesseraAge).WithPushback(1 << 20)
	log, finish, _, err := tessera.NewAppender(ctx, storage, options)
	if err != nil {
		return nil, shutDown, err
	}
	for range s.Writers {
		writers = append(writers, func(records []wire.Record) func() error {
			futures := make([]tessera.IndexFuture, len(records))
			for i := range records {
				futures[i] = log.Add(ctx, tessera.NewEntry(records[i].Append(nil)))
			}
			return func() error {
				for _, future := range futures {
					if _, err := future(); err != nil {
						return err
					}
				}
				return nil
			}
		})
	}
	return writers, func() { finish(ctx) }, nil
}
