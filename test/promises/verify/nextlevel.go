//go:build nextlevel

package verify

// With this tag, a vote of level 3 has the top bit of its epoch set, and a hash of its terms after that.
func init() {
	voteEpoch = func(r *reader) uint64 {
		epoch := r.u64()
		if epoch>>63 == 1 {
			r.hash()
		}
		return epoch &^ (1 << 63)
	}
}
