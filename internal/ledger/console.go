package ledger

import (
	"context"
	"crypto/tls"
	"net/http"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// AskConsole asks an office's console whether it is ready. The status and the headers are the whole answer.
func AskConsole(ctx context.Context, self *node.Self, office wire.Node) (*http.Response, error) {
	response, err := GetFromConsole(ctx, self, office, "/readyz")
	if err == nil {
		response.Body.Close()
	}
	return response, err
}

// GetFromConsole gets one of the public pages of an office's console. The caller must close the body.
func GetFromConsole(ctx context.Context, self *node.Self, office wire.Node, path string) (*http.Response, error) {
	client := http.Transport{
		DialContext: rpc.DialFunc(self.Machine), DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, // Nothing is sent, and this host need not trust the console's certificate.
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(office.Public, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	return client.RoundTrip(request)
}
