package cluster

import (
	"sync"
	"testing"
)

func TestClustersStartingTogetherShareNoPort(t *testing.T) {
	var taken sync.Map
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			ports, err := FreePorts(20)
			if err != nil {
				t.Error(err)
			}
			for _, port := range ports {
				if _, twice := taken.LoadOrStore(port, true); twice || port < firstPort || port > lastListeningPort() {
					t.Errorf("port %d was given twice or is out of range", port)
				}
			}
		})
	}
	wg.Wait()
}
