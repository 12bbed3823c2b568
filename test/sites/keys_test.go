package sites

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A rosterFolder has both parties' keys, and a roster of one site.
type rosterFolder struct {
	t   *testing.T
	dir string
}

func newRosterFolder(t *testing.T) rosterFolder {
	f := rosterFolder{t, t.TempDir()}
	harness.Must(t, "keys", "new", "--dir", f.dir+"/keys", "operator", "register")
	east := site.Dir(f.dir).Site("east")
	must(0, os.MkdirAll(string(east), 0o755))
	must(0, config.UpdateAccord(east.Accord(), nodetest.New(t, nil).Accord))
	f.want("", "--add=east", "--name=Example", "--register=https://office.example", "--office="+f.dir+"/keys/register.pub")
	return f
}

// enact returns why an edition was refused, or "".
func (f rosterFolder) enact(flags ...string) string {
	proposal := filepath.Join(f.t.TempDir(), "proposal")
	if ran := harness.Run(f.t, append([]string{"roster", "propose", "--dir", f.dir, "--out", proposal}, flags...)...); ran.Exit != 0 {
		return ran.Stderr
	}
	return harness.Run(f.t, "roster", "enact", "--dir", f.dir, proposal, "--sign").Stderr
}

func (f rosterFolder) want(refusal string, flags ...string) {
	f.t.Helper()
	if got := f.enact(flags...); !strings.Contains(got, refusal) || refusal == "" && got != "" {
		f.t.Fatalf("want the refusal %q, and got %q", refusal, got)
	}
}

// newKey returns the .pub file of a new key, whose secret has been carried elsewhere.
func (f rosterFolder) newKey(name string, flags ...string) string {
	dir := f.t.TempDir()
	harness.Must(f.t, append([]string{"keys", "new", "--dir", dir, name}, flags...)...)
	must(0, os.Remove(filepath.Join(dir, name+".key")))
	return filepath.Join(dir, name+".pub")
}

func TestARosterTakesNoKeyThatItsPartyDidNotMake(t *testing.T) {
	f := newRosterFolder(t)
	f.want("nothing shows that you hold", "--operator="+f.newKey("operator"))
	made := f.newKey("register", "--replacing="+f.dir+"/keys")
	f.want("is not the one that", "--office="+f.newKey("register"))
	f.want("", "--office="+made)
	f.want("already in edition 1", "--office="+f.dir+"/keys/register.pub")

	f = newRosterFolder(t)
	f.want("", "--operator="+f.newKey("operator", "--replacing="+f.dir+"/keys"))
}

func TestAnOfficeThatHasMadeNoNewKeyEnactsNone(t *testing.T) {
	f := newRosterFolder(t)
	f.want("--new-key", "--office="+f.newKey("register"))

	elsewhere, proposal := t.TempDir(), filepath.Join(t.TempDir(), "proposal")
	harness.Must(t, "keys", "new", "--dir", elsewhere, "register")
	harness.Must(t, "roster", "propose", "--dir", f.dir, "--out", proposal, "--office", elsewhere+"/register.pub")
	enact := []string{"roster", "enact", "--dir", f.dir, proposal, "--sign", "--new-key"}
	if harness.Run(t, append(enact, f.dir+"/keys/register.key")...).Exit == 0 {
		t.Fatal("another key's file was taken for it")
	}
	harness.Must(t, append(enact, elsewhere+"/register.key")...)
}
