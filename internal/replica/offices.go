package replica

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// An office that missed the moves of all its peers has nobody to call, and listens only at its console. So replicas
// post the amendments there. The office takes them as a hint of where the replicas are, and then asks those.

// hintEvery is how long an office may be silent before it is sent a hint, and how long sending one may take.
const hintEvery = 10 * time.Second

// hintOffices sends the silent offices their hints until ctx ends. It calls nobody unless a replica has ever moved.
func (r *reminders) hintOffices(ctx context.Context) {
	for sleep.For(ctx, hintEvery/2) {
		a := r.self.Accord()
		for _, name := range a.Directory().StayingNames(wire.Office) {
			office, _ := a.Directory().StayingNode(name)
			at, ever := r.remindedAt.Load(name)
			if ever && time.Since(at.(time.Time)) < hintEvery || office.Public == "" || !replicaHasMoved(a) {
				continue
			}
			held, err := r.postAmendments(ctx, office, nil)
			if err == nil && held < a.AmendmentCount() {
				_, err = r.postAmendments(ctx, office, a.AmendmentsAfter(held))
			}
			r.self.Log.Debug("offered a silent office the amendments", "office", name, "error", err)
		}
	}
}

func replicaHasMoved(a *wire.Accord) bool {
	for terms := range a.Since(0) {
		for _, name := range a.Replicas() {
			was, _ := terms.Own().Node(name)
			if is, _ := a.Directory().StayingNode(name); is.Addr != was.Addr {
				return true
			}
		}
	}
	return false
}

// postAmendments sends amendments to an office's console, and returns how many the office then holds.
func (r *reminders) postAmendments(
	ctx context.Context, office wire.Node, list []wire.Amendment,
) (held uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, hintEvery)
	defer cancel()
	var body bytes.Buffer
	_ = rpc.WriteAmendments(&body, list) // A buffer takes every write.
	url := fmt.Sprint(office.Public, "/api/v1/amendments?count=", len(list))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, &body)
	if err != nil {
		return 0, err
	}
	client := http.Transport{
		DialContext: rpc.DialFunc(r.self.Machine), DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, // Amendments are public, and signed.
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, 32)).Decode(&held)
	return held, err
}
