package link

import (
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
)

func TestMain(m *testing.M) {
	longtest.LimitUnderRace()
	m.Run()
}
