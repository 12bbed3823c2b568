package gpu

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/accord"
)

const source = "../../idle/gpu"

// The worker trusts a kernel that gives these answers. Those that a slow processor would need seconds for are left out.
func TestTheWorkersKnownAnswersAreRightAndHaveTheDefaultUnit(t *testing.T) {
	text, err := os.ReadFile(source + "/tapseal_gpu/known.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	var listed []idle.KnownAnswer
	for line := range strings.Lines(string(text)) {
		var known idle.KnownAnswer
		if err := json.Unmarshal([]byte(line), &known); err != nil {
			t.Fatal(err)
		}
		listed = append(listed, known)
		if known.Operations() > 1e9 {
			continue
		}
		if got, err := (idle.CPU{}).Work(t.Context(), known.Task); hex.EncodeToString(got) != known.Result {
			t.Errorf("%sgot %x, %v", line, got, err)
		}
	}
	published := append(idle.KnownAnswers(), idle.KnownBands()...)
	if !reflect.DeepEqual(listed[:len(published)], published) {
		t.Error("the list does not begin with the published answers")
	}
	usual := accord.RealCompute(1, 1e15, 1).Idle
	if !slices.ContainsFunc(listed, func(k idle.KnownAnswer) bool { return k.IdleShape == usual && k.Band == nil }) {
		t.Errorf("the list lacks the default unit, %+v", usual)
	}
}
