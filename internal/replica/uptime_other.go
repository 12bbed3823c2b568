//go:build !linux

package replica

import "time"

// sinceBoot returns 0, which means that this machine's age is not known.
func sinceBoot() time.Duration { return 0 }

func bootID() uint64 { return 0 }
