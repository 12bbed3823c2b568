package signin

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An attempt is a sign-in that has reached a provider which misbehaves on demand. test/console uses a real one.
type attempt struct {
	client   *Client
	cookie   *http.Cookie
	callback url.Values

	key             *ecdsa.PrivateKey // signs the ID token
	token, userInfo map[string]any
}

func begin(t *testing.T) *attempt {
	a := &attempt{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
	var asked url.Values
	mux := http.NewServeMux()
	provider := httptest.NewServer(mux)
	t.Cleanup(provider.Close)
	reply := func(w http.ResponseWriter, value any) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(value)
	}
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: a.key.Public(), KeyID: "k", Algorithm: oidc.ES256}}})
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, map[string]any{
			"issuer": provider.URL, "authorization_endpoint": provider.URL + "/auth", "token_endpoint": provider.URL + "/token",
			"userinfo_endpoint": provider.URL + "/me", "jwks_uri": provider.URL + "/keys", "id_token_signing_alg_values_supported": []string{oidc.ES256},
		})
	})
	mux.HandleFunc("/me", func(w http.ResponseWriter, _ *http.Request) { reply(w, a.userInfo) })
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		if oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) != asked.Get("code_challenge") {
			t.Error("the verifier does not match the challenge")
		}
		reply(w, map[string]any{"access_token": "a", "token_type": "Bearer", "id_token": oidctest.SignIDToken(a.key, "k", oidc.ES256, string(must(json.Marshal(a.token))))})
	})

	a.client = must(New(Flags{Issuer: provider.URL, ClientID: "console", Inspector: []string{"email:ada@office.example"}}, "https://office.example:443"))
	a.cookie, asked = a.redirect()
	a.callback = url.Values{"code": {"c"}, "state": {asked.Get("state")}}
	a.token = map[string]any{"iss": provider.URL, "aud": "console", "sub": "1", "nonce": asked.Get("nonce"), "exp": time.Now().Add(time.Hour).Unix()}
	a.userInfo = map[string]any{"sub": "1", "name": "Ada", "email": "ada@office.example", "email_verified": true}
	return a
}

// redirect begins a sign-in, and returns its cookie and what it asks of the provider.
func (a *attempt) redirect() (*http.Cookie, url.Values) {
	w := httptest.NewRecorder()
	must(0, a.client.Begin(w, httptest.NewRequest("GET", "/", nil), "/findings?kind=outage"))
	return w.Result().Cookies()[0], must(url.Parse(w.Header().Get("Location"))).Query()
}

// finish returns who is signed in afterwards, if anybody.
func (a *attempt) finish() (_ Person, next string, _ error) {
	w, callback := httptest.NewRecorder(), httptest.NewRequest("GET", CallbackPath+"?"+a.callback.Encode(), nil)
	callback.AddCookie(a.cookie)
	_, next, err := a.client.Finish(w, callback)
	later := httptest.NewRequest("GET", "/", nil)
	for _, cookie := range w.Result().Cookies() {
		later.AddCookie(cookie)
	}
	person, _ := a.client.Person(later)
	return person, next, err
}

func TestASoundAnswerStartsASession(t *testing.T) {
	a := begin(t)
	if c := a.cookie; !strings.HasPrefix(c.Name, "__Host-") || !c.Secure || !c.HttpOnly || c.SameSite != http.SameSiteLaxMode {
		t.Errorf("over HTTPS, the cookie is %v", c)
	}
	person, next, err := a.finish()
	if err != nil || person != (Person{Name: "Ada", Account: "ada@office.example"}) || next != "/findings?kind=outage" {
		t.Errorf("got %+v, %q, %v", person, next, err)
	}
}

func TestNoUnsoundAnswerStartsASession(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*attempt)
		want  string
	}{
		"no cookie":                {func(a *attempt) { a.cookie.Value = "" }, ErrNoAttempt.Error()},
		"another browser's cookie": {func(a *attempt) { a.cookie, _ = a.redirect() }, ErrNoAttempt.Error()},
		"an altered cookie":        {func(a *attempt) { a.cookie.Value = strings.Replace(a.cookie.Value, "outage", "x", 1) }, ErrNoAttempt.Error()},
		"no state":                 {func(a *attempt) { a.callback.Del("state") }, ErrNoAttempt.Error()},
		"an old attempt": {func(a *attempt) {
			a.cookie.Value = "expiry=1"
			a.callback.Set("state", a.client.derive("state", "expiry=1"))
		}, ErrNoAttempt.Error()},
		"a refusal":               {func(a *attempt) { a.callback.Set("error", "access_denied") }, ErrDeclined.Error()},
		"another nonce":           {func(a *attempt) { _, other := a.redirect(); a.token["nonce"] = other.Get("nonce") }, "nonce"},
		"no nonce":                {func(a *attempt) { delete(a.token, "nonce") }, "nonce"},
		"another client's token":  {func(a *attempt) { a.token["aud"] = "wiki" }, "audience"},
		"another issuer's token":  {func(a *attempt) { a.token["iss"] = "https://evil.example" }, "different provider"},
		"an expired token":        {func(a *attempt) { a.token["exp"] = 1 }, "expired"},
		"a forged token":          {func(a *attempt) { a.key = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }, "signature"},
		"another person's info":   {func(a *attempt) { a.userInfo["sub"] = "2" }, "another person"},
		"a stranger":              {func(a *attempt) { a.userInfo["email"] = "eve@office.example" }, ErrNotAllowed.Error()},
		"a borrowed verification": {func(a *attempt) { a.token["email_verified"] = true; delete(a.userInfo, "email_verified") }, ErrNotAllowed.Error()},
	} {
		a := begin(t)
		c.spoil(a)
		person, _, err := a.finish()
		if person != (Person{}) || err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %+v and %v, want %q", name, person, err, c.want)
		}
	}
}

func TestRulesAdmitOnlyWhomTheyName(t *testing.T) {
	verified := func(email string) claims { return claims{Email: email, EmailVerified: true} }
	for _, c := range []struct {
		rule   string
		claims claims
		want   bool
	}{
		{"email:ada@office.example", verified("Ada@Office.example"), true},
		{"email:ada@office.example", claims{Email: "ada@office.example", EmailVerified: "true"}, true},
		{"email:ada@office.example", claims{Email: "ada@office.example", EmailVerified: "false"}, false},
		{"email:ada@office.example", claims{Email: "ada@office.example"}, false},
		{"domain:office.example", verified("ada@office.example"), true},
		{"domain:office.example", verified("eve@post-office.example"), false},
		{"domain:office.example", verified("eve@office.example.evil.example"), false},
		{"domain:kew.example", verified("eve@\u212aew.example"), false},
		{"group:inspectors", claims{Groups: []string{"staff", "inspectors"}}, true},
		{"group:inspectors", claims{Groups: []string{"former-inspectors"}}, false},
		{"sub:a:1", claims{Subject: "a:1"}, true},
		{"sub:a:1", claims{Subject: "A:1"}, false},
	} {
		if got := must(parseRules([]string{c.rule})).admit(c.claims); got != c.want {
			t.Errorf("%s, %+v: got %t", c.rule, c.claims, got)
		}
	}
}

func TestFlagsThatAreUnsafeOrIncompleteAreRefused(t *testing.T) {
	const issuer, console = "https://id.example", "https://office.example:443"
	rule := []string{"group:inspectors"}
	for _, c := range []struct {
		flags         Flags
		console, want string
	}{
		{Flags{Inspector: rule}, console, "--oidc-issuer"},
		{Flags{Issuer: "http://id.example", ClientID: "c", Inspector: rule}, console, "--oidc-issuer must start with https://"},
		{Flags{Issuer: issuer, ClientID: "c", Inspector: rule}, "http://10.0.4.1:7000", "public address must start with https://"},
		{Flags{Issuer: issuer, Inspector: rule}, console, console + CallbackPath},
		{Flags{Issuer: issuer, ClientID: "c"}, console, "nobody could sign in"},
		{Flags{Issuer: issuer, ClientID: "c", Guest: []string{"ada@office.example"}}, console, "no rule"},
		{Flags{Issuer: issuer, ClientID: "c", Guest: []string{"email:"}}, console, "no rule"},
	} {
		if _, err := New(c.flags, c.console); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v, want %q", c.flags, err, c.want)
		}
	}
}

func TestSessionsExpireAndAreLimitedForEachAccount(t *testing.T) {
	var s sessions
	now := time.Now()
	live := func(cookie string, at time.Time) bool { _, ok := s.find(cookie, at); return ok }
	other := s.start(Person{Account: "omar"}, now)
	var own []string
	for i := range sessionsPerAccount + 1 {
		own = append(own, s.start(Person{Account: "ada"}, now.Add(time.Duration(i)*time.Second)))
	}
	if live(own[0], now) || !live(own[1], now) || !live(other, now) || live("", now) {
		t.Error("one session too many did not end just the account's oldest")
	}
	if live(other, now.Add(SessionLength)) {
		t.Error("a session has outlived its length")
	}
	s.start(Person{Account: "ada"}, now.Add(2*SessionLength))
	if len(s.live) != 1 {
		t.Errorf("%d sessions are remembered", len(s.live))
	}
}
