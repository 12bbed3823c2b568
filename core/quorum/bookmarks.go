package quorum

import (
	"context"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/sleep"
)

// A bookmark is a replica's own signed note of how far its disk had come, which only it can read. A node keeps the latest
// from each replica, and hands it back with each reminder.

// BookmarksFile is the state file that holds them.
const BookmarksFile = "bookmarks"

// maxBookmark is more than one takes with the most lanes that can be open.
const maxBookmark = 256 << 10

// bookmarks are by the replica's name. Their bytes are never changed.
type bookmarks map[string][]byte

func (b bookmarks) code(c *canon.Coder) {
	names := slices.Sorted(maps.Keys(b))
	canon.List(c, &names, func(name *string, c *canon.Coder) {
		c.Name(name)
		bookmark := b[*name]
		c.Bytes(&bookmark)
		b[*name] = bookmark
	})
}

func (m *Memory) loadBookmarks() {
	body, _ := m.self.Load(BookmarksFile) // Other nodes have them too.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bookmarks = bookmarks{}
	if canon.Decode(body, m.bookmarks.code) != nil {
		clear(m.bookmarks)
	}
}

// keepBookmarks saves them when they change, but at most four times a second, until ctx ends.
func (m *Memory) keepBookmarks(ctx context.Context) {
	for failing := false; ; sleep.For(ctx, PollHold/4) {
		select {
		case <-m.bookmarked:
		case <-ctx.Done():
			return
		}
		m.mu.Lock()
		body := canon.Encode(m.bookmarks.code)
		m.mu.Unlock()
		err := m.self.Save(BookmarksFile, body)
		if err != nil && !failing {
			m.self.Log.Warn("cannot save the replicas' bookmarks, so only memory has them", "err", err)
		}
		failing = err != nil
	}
}
