package site

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

func termsOn(text string) (wire.Terms, error) {
	hosts, err := ParseHosts(text)
	if err != nil {
		return wire.Terms{}, err
	}
	terms, _, err := Plan{Hosts: hosts, FirstPort: 7000}.Resolve()
	return terms, err
}

func TestRacksGoFromTheHostsIntoTheAccord(t *testing.T) {
	terms, err := termsOn("a rack=a vault-0..2 gateway-0..1 tap-0..1\nb vault-3..5 Rack = \"B\" gateway-2\n" +
		"c vault-6..8 gateway-3 rack=3 -- env rack=x")
	var decoded wire.Terms
	if err != nil || canon.Decode(canon.Encode(terms.Code), decoded.Code) != nil {
		t.Fatal("the terms cannot be made or decoded:", err)
	}
	var racks string
	for _, n := range decoded.Nodes {
		racks += n.Rack
		if n.Role == wire.Tap && !slices.Contains(n.Gateways, "gateway-2") {
			t.Errorf("%s has only %v", n.Name, n.Gateways)
		}
	}
	if racks != "aaabbb333aab3" {
		t.Errorf("the racks are %s", racks)
	}
}

func TestRacksThatCouldNotBeLostAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"a vault-0..8 rack=a\nb vault-9..17 rack=b":                  "they count as 6",
		"a vault-0..3 rack=a\nb vault-4..7 rack=b\nc vault-8 rack=c": "they count as 7",
		"a vault-0..2 rack=a\nb vault-3..8":                          "vault-3 has no rack",
		"a vault-0 rack=a/b":                                         `cannot be in the rack "a/b"`,
		"a vault-0 rack=a rack=b":                                    "one rack",
		"a vault-0 rack=":                                            "one rack",
		"a vault-0 rack=a\na vault-1 rack=b":                         "already in the rack a",
	} {
		terms, err := termsOn(text)
		if err == nil {
			_, err = wire.NewAccord(terms)
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
