package commands

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/lab/bench"
)

func parseBench(t *testing.T, line string) (*benchCmd, error) {
	c := new(benchCmd)
	if _, err := kong.Must(c).Parse(strings.Fields(line)); err != nil {
		t.Fatal(err)
	}
	return c, c.resolve()
}

func TestTheBenchmarksDefaultsFollowItsOtherFlags(t *testing.T) {
	for line, want := range map[string]string{
		"":                       "paces [0 50], rates [0 0], load []",
		"--rate 100 --http2":     "paces [0], rates [100], load [--http2]",
		"--idle":                 "paces [0], rates [0], load []",
		"--distance":             "paces [50], rates [625], load [--http2]",
		"--distance --rate 5,10": "paces [50 50], rates [5 10], load [--http2]",
	} {
		c, err := parseBench(t, line)
		if got := fmt.Sprintf("paces %v, rates %v, load %v", c.Pace, c.Rate, c.Load); err != nil || got != want {
			t.Errorf("%q: %s, %v", line, got, err)
		}
		if (len(c.Peers) > 0) != (len(bench.InstalledPeers()) > 0 && !c.Idle && !c.Distance) || c.Generator == "" {
			t.Errorf("%q: the peers are %v, and the generator is %q", line, c.Peers, c.Generator)
		}
	}
}

func TestTheBenchmarkRefusesFlagsThatItWouldIgnore(t *testing.T) {
	for line, cause := range map[string]string{
		"--fault rack": "needs --distance", "--distance --fault disk": "tap-disk", "--distance --taps 8": "--taps",
		"--stock": "--stock needs", "--lose vault-0": "need --overload", "--overload disk": "disk", "--overload tap --distance": "leave out",
		"--overload engine --pace 0": "with a pace", "--overload tap --share 2": "--share",
		"--idle --rate 5": "--idle", "--peers envoy": "envoy", "--rate=-1": "negative", "--rate 1,2,3": "one rate for each pace",
	} {
		if _, err := parseBench(t, line); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestADistantLinkTakesTenCoresOrSaysThatItLacksThem(t *testing.T) {
	var many bench.Cores
	for core := range 16 {
		many = append(many, 8+core)
	}
	var s bench.Setup
	distanceFlags{Fault: "rack"}.placeDistant(&s, many)
	if !slices.Equal(s.ServerCores, many[:10]) || s.LoadCores.String() != "12,13" || distanceLabel(s) != " distance=rack" {
		t.Errorf("%+v is%s", s, distanceLabel(s))
	}
	distanceFlags{}.placeDistant(&s, many[:9])
	if distanceLabel(s) != " distance=calm too_few_cores=yes" {
		t.Error(distanceLabel(s))
	}
}
