package openai

import "net/http"

// allowOrigin lets a web page of any origin call the API, and read the receipt and the errors that it gets.
// It reports whether the request was a browser's preflight, which it has then answered.
//
// Any origin is safe because nothing here depends on a cookie or on anything else that a browser adds by
// itself. A page can use only an API key that it already has.
func allowOrigin(w http.ResponseWriter, r *http.Request) (answered bool) {
	if r.Header.Get("Origin") == "" {
		return false
	}
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", "*")
	if r.Method != http.MethodOptions {
		h.Set("Access-Control-Expose-Headers", ReceiptHeader+", Retry-After")
		return false
	}
	// Each library adds headers of its own, so all are allowed. The wildcard does not cover Authorization.
	h.Set("Access-Control-Allow-Headers", "*, Authorization")
	h.Set("Access-Control-Allow-Methods", "GET, POST")
	h.Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
	return true
}
