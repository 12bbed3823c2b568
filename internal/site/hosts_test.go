package site

import (
	"reflect"
	"strings"
	"testing"
)

func TestHostsTakeRangesCommentsAndPrefixes(t *testing.T) {
	got, err := ParseHosts("# two hosts\n10.0.0.1 replica-0 vault-1..2\n\nb.example tap-3 -- ip netns exec b # far\n")
	want := []Host{
		{Address: "10.0.0.1", Nodes: []string{"replica-0", "vault-1", "vault-2"}},
		{Address: "b.example", Nodes: []string{"tap-3"}, Prefix: []string{"ip", "netns", "exec", "b"}},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestMistakesInHostsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"a tap-0\nb tap-0..1":  "line 2: tap-0 is already on line 1",
		"a tapp-0":             `line 1: "tapp-0" has no known role`,
		"a tap":                "should be like tap-0",
		"a tap-3..1":           "should be like tap-0",
		"a tap-0..99999999999": "should be like tap-0",
		"../a tap-0":           "not a host's name",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("10.0.0.1 replica-0 vault-1..2 -- nice # c\nb tap-0")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		seen := map[string]bool{}
		for _, host := range hosts {
			for _, name := range host.Nodes {
				if seen[name] {
					t.Fatalf("%s is placed twice", name)
				}
				seen[name] = true
			}
		}
	})
}
