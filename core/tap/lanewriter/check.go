package lanewriter

// Unreadable returns how many bytes of an [UnsealedFile] a tap would have to give up.
func Unreadable(file []byte) int64 {
	left := int64(len(file))
	for _, length := range entries(file) {
		left -= length
	}
	return left
}
