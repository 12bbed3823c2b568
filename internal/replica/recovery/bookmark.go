package recovery

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Bookmark says how far one replica's disk had come. The replica makes one every second, from what it has synced, and
// the offices, the checkers and the taps keep the latest. After a cold start they hand it back. A disk that has only
// lost power has all that its bookmarks say, so one that lacks any of it has gone back in time.
//
// A bookmark is signed with a secret that only its replica has, since no other node need read it. Whoever keeps one can
// withhold it, or hand back an older one, but cannot make a sound disk look old.
type Bookmark struct {
	// Origin is the random number that the disk drew when it helped to found the history, or 0 if it was filled later.
	Origin uint64
	// Count rises with each bookmark. It is synced together with the facts, and so with all that the replica has cosigned.
	Count uint64
	// Chain counts the seals and amendments for which the replica could no longer cosign a rival, now or before a restore.
	Chain uint64
	// Lanes are the open ones that had any records.
	Lanes []LaneEnd
	// Owed is what earlier bookmarks had, and the disk lacked. This one takes their place, so it must not forget that.
	Owed []Debt
}

// A Debt is the end of a lane that a bookmark has named, and that its replica then lacked.
type Debt struct {
	LaneEnd
	Epoch uint64 // that was open when the disk went back
}

// Code encodes or decodes it.
func (d *Debt) Code(c *canon.Coder) {
	d.LaneEnd.code(c)
	c.U64(&d.Epoch)
}

// A LaneEnd says how many records of a lane a replica had, of those that the tap had released.
type LaneEnd struct {
	Lane wire.LaneID
	Tag  wire.LaneTag // since a tap that was restored too uses the lane's number again
	Size uint64

	// Exposed says that the tap was releasing text without waiting for its failing disk. That disk then cannot show where the lane ended.
	Exposed bool
}

func (e *LaneEnd) code(c *canon.Coder) {
	e.Lane.Code(c)
	c.Fixed(e.Tag[:])
	c.U64(&e.Size)
	c.Bool(&e.Exposed)
}

func (b *Bookmark) code(c *canon.Coder) {
	c.U64(&b.Origin)
	c.U64(&b.Count)
	c.U64(&b.Chain)
	canon.List(c, &b.Lanes, (*LaneEnd).code)
	canon.List(c, &b.Owed, (*Debt).Code)
}

// Sign returns the bookmark as other nodes keep it.
func (b *Bookmark) Sign(a *wire.Accord, secret wire.Key) []byte {
	body := canon.Encode(b.code)
	return append(body, signature(a, secret, body)...)
}

// OpenBookmark reverses [Bookmark.Sign]. It returns nil for anything that was not signed with that secret.
func OpenBookmark(a *wire.Accord, secret wire.Key, data []byte) *Bookmark {
	b, end := new(Bookmark), len(data)-sha256.Size
	if end < 0 || !hmac.Equal(data[end:], signature(a, secret, data[:end])) || canon.Decode(data[:end], b.code) != nil {
		return nil
	}
	return b
}

func signature(a *wire.Accord, secret wire.Key, body []byte) []byte {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(a.Domain("bookmark"))
	mac.Write(body)
	return mac.Sum(nil)
}
