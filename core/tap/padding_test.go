package tap

import "testing"

// The second answer ended after the renewal was asked for, so only the first is renewed.
func TestVaultsKeepWhatEveryHeldRecordNeedsThoughTheFirstIsRenewed(t *testing.T) {
	s := &session{conns: []*conn{{padding: padding{held: []*heldRecord{{oldest: 40}, {oldest: 7}}}}}}
	if got := s.oldestHeld(); got != 7 {
		t.Errorf("the vaults may prune all below exchange %d, and a repeat needs 7", got)
	}
}
