package accord_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func keyFolder(t *testing.T, names ...string) (path func(file string) string) {
	dir := t.TempDir()
	for _, name := range names {
		if err := accord.Keygen(dir, name, config.Secrets{}); err != nil {
			t.Fatal(err)
		}
	}
	return func(file string) string { return filepath.Join(dir, file) }
}

func secretsAfter(t *testing.T, file string, steps ...error) config.Secrets {
	t.Helper()
	s, err := config.LoadSecrets(file)
	if err := errors.Join(append(steps, err)...); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestACheckerKnowsWhetherItsOpeningKeyWentToAReplacedKey(t *testing.T) {
	path := keyFolder(t, "checker-0", "checker-1")
	recipients := []string{path("checker-0.pub"), path("checker-1.pub")}
	var own config.Secrets
	for range 2 { // The second time, it replaces the first files.
		own = secretsAfter(t, path("checker-0.key"),
			accord.ShareOpeningKey(path(""), recipients, own), accord.AcceptOpeningKey(path("checker-0.key"), path("opening.age")))
	}
	var opening accord.Public
	if err := config.Read(path("opening.pub"), &opening); err != nil {
		t.Fatal(err)
	}
	for other, want := range map[wire.Key]bool{secretsAfter(t, path("checker-1.key")).Public(): false, {1}: true} {
		checkers := []wire.Node{{Role: wire.Checker, Key: own.Public()}, {Role: wire.Checker, Key: other}}
		terms := &wire.Terms{OpeningKey: opening.Key, Nodes: checkers}
		if accord.AnswerAsChecker(own, accord.AskSentElsewhere(terms)) != want {
			t.Errorf("it should answer %t", want)
		}
	}
}

func TestAMendedCheckersFileGivesItsReplayersAKey(t *testing.T) {
	old, next := keyFolder(t, "checker-0"), keyFolder(t, "checker-0")
	replayer := secretsAfter(t, next("replayer.key"),
		accord.ShareOpeningKey(old(""), []string{old("checker-0.pub")}, config.Secrets{}),
		accord.AcceptOpeningKey(old("checker-0.key"), old("opening.age")),
		accord.KeepEarlierKeys(next("checker-0.key"), old("checker-0.key")),
		accord.WriteReplayerKey(next("checker-0.key"), next("replayer.key")))
	if replayer.ReplaysFor != secretsAfter(t, next("checker-0.key")).Public() {
		t.Error("it is not for the new key")
	}
}

func TestARotationWaitsForAKeyFileThatIsNotYetInPlace(t *testing.T) {
	a, old, next := nodetest.New(t, nil).Accord, keyFolder(t, accord.OperatorName), keyFolder(t, accord.OperatorName)
	rotate := func() error { return accord.ChangeRetentionKeys(old(""), a, nil, accord.AddRetentionKey) }
	present := secretsAfter(t, old("operator.key"), accord.NoteNext(next(""), old(""), accord.OperatorName))
	if rotate() == nil {
		t.Error("the new file has missed a step")
	}
	mended := secretsAfter(t, old("operator.key"), accord.KeepEarlierKeys(next("operator.key"), old("operator.key")),
		os.Rename(next("operator.key"), old("operator.key")), rotate())
	if mended.Retention != present.Retention {
		t.Error("the new file was not mended")
	}
}

func TestALongerEpochWithTheSameVolumeIsSaidToRefuseTraffic(t *testing.T) {
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.VolumeRequests, terms.Policy.VolumeBytes, terms.Policy.MaxSamples = 100, 1e6, terms.Policy.Samples
	}).Accord
	m := &wire.Amendment{From: 5, Terms: *a.Latest()}
	warns := func() bool { return strings.Contains(strings.Join(accord.Describe(a, m), ""), "429") }
	m.Terms.Policy.Epoch.Duration *= 12
	alone := warns()
	m.Terms.Policy.VolumeRequests, m.Terms.Policy.VolumeBytes = 1200, 12e6
	if !alone || warns() {
		t.Errorf("it warns of the epoch alone (%t), and with the volume (%t)", alone, warns())
	}
}
