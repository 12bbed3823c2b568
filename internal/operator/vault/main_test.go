package vault

import (
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
)

func TestMain(m *testing.M) {
	longtest.Overlap()
	longtest.LimitUnderRace()
	m.Run()
}
