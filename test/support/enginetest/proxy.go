package enginetest

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
)

// Proxy returns a proxy to an engine, with a new connection for each request. llama.cpp hangs up after a stream
// without saying so, and a request that is sent on that connection is lost.
func Proxy(t testing.TB, engine string) *httputil.ReverseProxy {
	target, err := url.Parse(engine)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	return proxy
}
