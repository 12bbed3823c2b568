package clients

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// withPicture returns a request of 32 MiB, nearly all of which is a new picture.
func withPicture(seed byte) string {
	const form = `{"model":%q,"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,%s"}}]}]}`
	noise := make([]byte, (32<<20-1000)/4*3)
	rand.NewChaCha8([32]byte{seed}).Read(noise)
	return fmt.Sprintf(form, scriptedModel, base64.StdEncoding.EncodeToString(noise))
}

// The chats share a link with the large bodies. Samples by a prompt's size find those, so they are opened meanwhile.
func TestChatsBesideTheLargestBodiesStayQuickAndMemoryBounded(t *testing.T) {
	longtest.Only(t)
	if runtime.NumCPU() < 16 {
		t.Skip("this test times a cluster, which needs 16 cores")
	}
	c := startScripted(t, new(scriptedEngine), "--https", "--epoch=5s", "--samples=200", "--deadline=1m")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(c.Dir, "ca.pem"))))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	chatsBeside := func(other func()) time.Duration {
		stop := c.StartLoad("--rate=200", "--warmup=1s")
		other()
		chats := stop().Groups[load.Ordinary]
		if len(chats.Reasons) > 0 || chats.Answered == 0 {
			t.Errorf("of the chats, %d were answered, and others got %v", chats.Answered, chats.Reasons)
		}
		first := chats.FirstToken
		t.Logf("the first tokens of %d chats: median %v, p99 %v, p99.9 %v", chats.Answered, first.At(50), first.At(99), first.At(99.9))
		return first.At(99)
	}
	alone := chatsBeside(func() { time.Sleep(10 * time.Second) })
	beside := chatsBeside(func() {
		for i, next := byte(0), time.Tick(2*time.Second); i < 12; i++ {
			<-next
			response := must(client.Post(c.Links[0]+paths["chat"], "application/json", strings.NewReader(withPicture(i))))
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("a large body got %s", response.Status)
			}
		}
	})
	if beside > 25*time.Millisecond {
		slow := fmt.Errorf("at p99 the first token took %v, and %v with no large bodies", beside, alone)
		knownbug.MayShow(t, slow, "the first token took")
	}
	c.WantClean()
	opened := 0.0
	for _, n := range c.Nodes("vault") {
		opened += c.Metric(n.Name, "vault_openings_fetched_bytes_total")
	}
	if opened < 20<<20 || opened > 2*12*24<<20 { // Each takes 24 MiB there.
		t.Errorf("no large body was drawn, or they were opened again and again: that took %.0f bytes", opened)
	}
	peaks := map[string]int{}
	for _, n := range c.Nodes() {
		peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))))
		peaks[n.Role] = max(peaks[n.Role], must(strconv.Atoi(string(peak[1])))>>10)
		if peaks[n.Role] > 1536 {
			t.Errorf("%s took %d MiB", n.Name, peaks[n.Role])
		}
	}
	t.Logf("openings took %.0f MiB from the vaults; peak MiB: %v", opened/(1<<20), peaks)
}
