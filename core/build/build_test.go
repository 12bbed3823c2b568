package build

import (
	"reflect"
	"strconv"
	"testing"
)

// A build's text comes from another party, and goes into logs and onto terminals.
func FuzzParse(f *testing.F) {
	f.Add(This.String())
	f.Add("1.0.0-rc.1 commit 0123-modified levels 9,10 tap-levels 1,2 and more")
	f.Add("1\x1b[2J commit x levels 1 tap-levels 1")
	f.Fuzz(func(t *testing.T, text string) {
		b := Parse(text)
		if b != nil && (!reflect.DeepEqual(Parse(b.String()), b) || strconv.QuoteToASCII(b.String()) != `"`+b.String()+`"`) {
			t.Errorf("%q became %q", text, b)
		}
	})
}

func TestABuildSpeaksItsOwnLevelAndTheOneBefore(t *testing.T) {
	for own, want := range map[Level]string{1: "1", 2: "1,2", 10: "9,10"} {
		if got := upTo(own).String(); got != want {
			t.Errorf("at level %d: %s", own, got)
		}
	}
	if !reflect.DeepEqual(Parse(This.String()), &This) {
		t.Errorf("other nodes cannot read %q", This)
	}
}
