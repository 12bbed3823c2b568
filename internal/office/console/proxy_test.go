package console

import (
	"net/http/httptest"
	"testing"
)

func TestTheSharedTokenCannotVouchForAnyName(t *testing.T) {
	const proxys = "the-proxys-own-token"
	for _, options := range []Options{{Token: testToken}, {Token: testToken, ProxyToken: proxys}} {
		for _, token := range []string{testToken, proxys, ""} {
			r := httptest.NewRequest("POST", apiPrefix+"/cases", nil)
			r.Header.Set("Authorization", "Bearer "+token)
			r.Header.Set("X-Forwarded-User", "somebody else")
			remark := newWorld(1).console(t, options).query(r).remark(draft{})
			if remark.Verified != (token == proxys && options.ProxyToken == proxys) {
				t.Errorf("with %+v, the token %q gives %+v", options, token, remark)
			}
		}
	}
	if _, err := ProxyToken(testToken+"\n", testToken); err == nil {
		t.Error("the console's token was taken for the proxy's")
	}
}
