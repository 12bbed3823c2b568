package openaiclient

// A HistoryEntry is one exchange as its client saved it.
// A history file, which "tapseal receipt verify" reads, has one entry on each line as JSON.
type HistoryEntry struct {
	Request  []byte `json:"request"`
	Response []byte `json:"response"` // without its receipt comments, or anything after the last of them
	Receipt  string `json:"receipt"`
}
