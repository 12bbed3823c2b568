package api

import (
	"net/http"

	"github.com/tapseal/tapseal/core/openai"
)

// originHeaders returns pairs of names and values for the response to a request that has an Origin. They let a web page
// of any origin call the API, and read the receipt, the id and the errors that it gets. OPTIONS is a browser's preflight.
// Any origin is safe because nothing here depends on a cookie or on anything else that a browser adds by itself.
func originHeaders(method string) []string {
	if method != http.MethodOptions {
		const readable = openai.ReceiptHeader + ", " + openai.LeaseHeader + ", " + openai.ChangedHeader + ", Retry-After, X-Request-Id, Request-Id"
		return []string{"Access-Control-Allow-Origin", "*", "Access-Control-Expose-Headers", readable}
	}
	return []string{
		"Access-Control-Allow-Origin", "*",
		// Each library adds headers of its own, so all are allowed. The wildcard does not cover Authorization.
		"Access-Control-Allow-Headers", "*, Authorization",
		"Access-Control-Allow-Methods", "GET, POST",
		"Access-Control-Max-Age", "7200",
	}
}
