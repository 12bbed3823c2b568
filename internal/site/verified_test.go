package site_test

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestACommandVerifiesAnAmendmentOnceAndTakesNoOtherOnTrust(t *testing.T) {
	c, dir := nodetest.New(t, nil), site.Dir(t.TempDir())
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 20 {
		c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	}
	check(os.MkdirAll(filepath.Dir(dir.Key("office-0")), 0o700))
	check(config.Replace(dir.Key("office-0"), c.Secrets["office-0"], 0o600))
	check(config.UpdateAccord(dir.Accord(), c.Accord))
	load := func() {
		a, err := dir.LoadAccord()
		check(err)
		if a.Version() != c.Accord.Version() {
			t.Fatal("it is another accord")
		}
	}
	load()
	again := testing.AllocsPerRun(3, load)
	whole := testing.AllocsPerRun(3, func() { config.LoadAccord(dir.Accord()) })
	if again >= whole {
		t.Errorf("loading it again takes %v allocations, and verifying it all %v", again, whole)
	}

	c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	check(config.UpdateAccord(dir.Accord(), c.Accord))
	load()
	sound, err := os.ReadFile(dir.Accord())
	check(err)
	for _, n := range []uint64{1, 20, 21} {
		data := c.Accord.UpTo(n).EncodedAmendment()
		forged := bytes.Clone(data)
		forged[len(forged)-10]++ // in the office's signature
		text := func(data []byte) []byte { return base64.StdEncoding.AppendEncode(nil, data) }
		check(os.WriteFile(dir.Accord(), bytes.Replace(sound, text(data), text(forged), 1), 0o600))
		for range 2 {
			if _, err := dir.LoadAccord(); err == nil {
				t.Errorf("amendment %d passed with a false signature", n)
			}
		}
	}
}
