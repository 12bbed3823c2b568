package quorum

// KeptRunning is keptRunning, once the named replicas have made the process sure.
func (m *Memory) KeptRunning(sure ...string) bool {
	for _, replica := range sure {
		m.sure[replica] = true
	}
	return m.keptRunning()
}
