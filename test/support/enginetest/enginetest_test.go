package enginetest

import "testing"

func TestAPortIsNotOfferedAgainWhileItsServerIsDown(t *testing.T) {
	offered := map[string]bool{}
	for range 300 {
		port := FreePort(t)
		if offered[port] {
			t.Fatalf("port %s was offered twice", port)
		}
		offered[port] = true
	}
}
