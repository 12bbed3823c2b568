package console

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/saved"
)

func TestAnOfficeWithNoTokenMakesOneAndKeepsIt(t *testing.T) {
	self := nodetest.New(t, nodetest.Counts{}).Self("office-0")
	path := filepath.Join(self.Dir, TokenFile)
	first, err := Token(self, "")
	if again, _ := Token(self, ""); err != nil || len(first) < shortestToken || again != first {
		t.Fatalf("%q and then %q: %v", first, again, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v: %v", info, err)
	}
	const own = "a-long-random-token"
	saved.Each(t, own+"\n", func(t *testing.T, file string) {
		if err := os.Rename(file, path); err != nil {
			t.Fatal(err)
		}
		if got, err := Token(self, ""); got != own {
			t.Errorf("%q: %v", got, err)
		}
	})
	if got, err := Token(self, "\uFEFFanother-long-token\r\n"); got != "another-long-token" {
		t.Errorf("%q: %v", got, err)
	}
	for _, damaged := range []string{"", "short" + strings.Repeat(" ", 20), strings.Repeat("\x00", 27)} {
		if err := os.WriteFile(path, []byte(damaged), 0o600); err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		self.Log = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
		got, err := Token(self, "")
		again, _ := Token(self, "")
		kept, _ := os.ReadFile(path)
		if err != nil || len(got) < shortestToken || got == again || string(kept) != damaged ||
			!strings.Contains(log.String(), path) {
			t.Errorf("%q must only lock the console, and gave %q: %v\n%s", damaged, got, err, &log)
		}
	}
}
