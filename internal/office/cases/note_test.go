package cases

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

func TestANoteOfAnEarlierReleaseIsReadWhole(t *testing.T) {
	want := Note{Finding: "mismatch/operator/2", Time: time.Unix(0, 7).UTC(), Author: "Ada", Acknowledges: true}
	old := canon.Encode(func(c *canon.Coder) {
		c.U8(new(uint8(2)))
		c.Bytes(new([]byte(want.Finding)))
		c.U64(new(uint64(7)))
		c.Bytes(new([]byte("Ada")))
		c.Bool(new(false))
		c.Bool(new(true))
		c.Bytes(new([]byte))
		c.Bytes(new(make([]byte, 400)))
	})
	var got Note
	if err := canon.Decode(old, padded(&got, nil)); err != nil || got != want {
		t.Errorf("version 2 gives %+v: %v", got, err)
	}
}
