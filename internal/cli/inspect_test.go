package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestCommandsTakeTheRegistersLaterEditionsAndRefuseARival(t *testing.T) {
	var served evidence.Roster
	register := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"roster": served.Marshal()})
	}))
	defer register.Close()
	operator, office := config.Secrets{Signing: wire.Key{1}}, config.Secrets{Signing: wire.Key{2}}
	next := func(r evidence.Roster, name string) evidence.Roster {
		e := r.Draft()
		e.Name, e.Register, e.Operator, e.Office = name, register.URL, operator.Public(), office.Public()
		e.Sites = []evidence.Site{{Name: "east", Console: register.URL}}
		e.OperatorSignature, e.OfficeSignature = e.Sign(operator.SigningKey()), e.Sign(office.SigningKey())
		return append(r[:len(r):len(r)], e)
	}
	first, folder := next(nil, "first"), ClientFlags{Dir: t.TempDir()}
	served = next(first, "second")
	fetch := func(own evidence.Roster) (latestRoster, error) {
		if err := accord.SaveEditions(site.Dir(folder.Dir).Roster(), own); err != nil {
			t.Fatal(err)
		}
		return folder.fetchRoster(t.Context())
	}
	if got, err := fetch(first); err != nil || len(got.editions) != 2 || len(got.cautions) > 0 {
		t.Errorf("with an edition missed: %+v, %v", got, err)
	}
	if _, err := fetch(next(first, "rival")); err == nil {
		t.Error("a rival edition is taken")
	}
	register.Close()
	if got, err := fetch(first); err != nil || len(got.cautions) != 1 {
		t.Errorf("with no register: %+v, %v", got, err)
	}
}

func TestVerifyLooksAtAFilesStartBeforeItReadsTheRest(t *testing.T) {
	c := verifyCmd{File: filepath.Join(t.TempDir(), "march")}
	c.Accord = "../office/recount/testdata/accord.toml"
	for _, start := range []string{"PK\x03\x04", "march.dossier"} {
		if err := errors.Join(os.WriteFile(c.File, []byte(start), 0o600), os.Truncate(c.File, 500<<20)); err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := c.Run()
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 400<<20 {
			t.Errorf("%q took %d bytes: %v", start, took, err)
		}
	}
}

func TestSavedFindingsOfAnotherAccordAreNotOverwritten(t *testing.T) {
	dir, found := t.TempDir(), []*evidence.Finding{{Cause: evidence.TapSilent, Subject: "tap-0", Lane: 1}}
	path := filepath.Join(dir, strings.ReplaceAll(found[0].Key(), "/", "-"))
	earlier := []byte("what does not verify under this accord")
	err := errors.Join(os.WriteFile(path, earlier, 0o600), writeFindings(nodetest.New(t, nil).Accord, dir, found))
	kept, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); err != nil || !bytes.Equal(kept, earlier) || len(files) != 2 {
		t.Errorf("the folder has %v: %v", files, err)
	}
}
