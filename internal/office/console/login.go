package console

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/internal/office/signin"
)

// This file decides who may use the console. The token is a secret that the office is given when it
// starts. Programs send it as a bearer token. A browser posts it once to the login page, and gets a
// session cookie. People may instead sign in under their own names, by OpenID Connect (oidc.go).
//
// No form needs a secret against cross-site request forgery. Only a POST changes anything, and the
// handler in console.go refuses one that a browser sends from another origin.

const (
	shortestToken = 16
	sessionCookie = "tapseal-session"
	sessionLength = signin.SessionLength
)

// A visitor is whoever sent a request that guard admitted. The zero value is an anonymous holder of the token.
type visitor = signin.Person

type visitorKey struct{}

func (q *query) visitor() visitor {
	v, _ := q.Context().Value(visitorKey{}).(visitor)
	return v
}

// locked reports whether the console asks anybody to sign in.
func (c *console) locked() bool { return c.Token != "" || c.SignIn != nil }

// guard wraps the private routes. It admits a request that has the token or a session cookie. If the
// console is not locked, it admits only requests from this machine.
func (c *console) guard(private http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		bearer, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		person, signedIn := c.person(r)
		switch {
		case signedIn:
			private.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitorKey{}, person)))
		case !c.locked() && local(r), c.isToken(bearer), c.inSession(r):
			private.ServeHTTP(w, r)
		case !c.locked():
			writeJSON(w, http.StatusForbidden, refusal{Message: "This console is open only on its own machine. Start the office with a token or --oidc-issuer to use it from others."})
		case strings.HasPrefix(r.URL.Path, apiPrefix):
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeJSON(w, http.StatusUnauthorized, refusal{Message: "Send the console's token as a bearer token."})
		case r.URL.Path == notesPath:
			c.askToSignIn(w, r, http.StatusUnauthorized, loginForm{
				Next: "/findings/" + r.PostFormValue("finding"), Problem: "Your session had ended, so your note was not saved.", Unsaved: r.PostFormValue("text"),
			})
		default:
			c.askToSignIn(w, r, http.StatusUnauthorized, loginForm{Next: r.URL.RequestURI()})
		}
	}
}

// person returns who has signed in by OpenID Connect with the browser that sent r.
func (c *console) person(r *http.Request) (_ signin.Person, signedIn bool) {
	if c.SignIn == nil {
		return signin.Person{}, false
	}
	return c.SignIn.Person(r)
}

// local reports whether r really comes from a user of this machine. It is false for a request that a
// local proxy forwarded, and for one from a foreign site whose name resolves to loopback (DNS
// rebinding).
func local(r *http.Request) bool {
	loopback := func(hostPort string) bool {
		host := (&url.URL{Host: hostPort}).Hostname()
		return host == "localhost" || net.ParseIP(host).IsLoopback()
	}
	// By default nginx adds no proxy header, but it does speak HTTP/1.0.
	proxied := !r.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
	return loopback(r.RemoteAddr) && loopback(r.Host) && !proxied
}

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// isToken compares a guess with the token in constant time.
func (c *console) isToken(guess string) bool {
	a, b := sha256.Sum256([]byte(guess)), sha256.Sum256([]byte(c.Token))
	return c.Token != "" && hmac.Equal(a[:], b[:])
}

// session returns the value of a session cookie: the expiry time, and its MAC under the token. Sessions
// therefore survive a restart without being stored, and all end when the token changes.
func (c *console) session(expiry int64) string {
	text := strconv.FormatInt(expiry, 10)
	mac := hmac.New(sha256.New, []byte(c.Token))
	mac.Write(append(c.self.Accord().Domain("session"), text...))
	return text + "." + hex.EncodeToString(mac.Sum(nil))
}

func (c *console) inSession(r *http.Request) bool {
	cookie, err := r.Cookie(sessionCookie)
	if err != nil || c.Token == "" {
		return false
	}
	text, _, _ := strings.Cut(cookie.Value, ".")
	expiry, _ := strconv.ParseInt(text, 10, 64)
	return time.Now().Unix() < expiry && hmac.Equal([]byte(cookie.Value), []byte(c.session(expiry)))
}

type loginForm struct {
	Next                string // the page to go to afterwards
	ByToken, ByProvider bool   // the ways to sign in

	Problem         string
	Unsaved         string // the text of a note that came after its session had ended
	SignedOut       bool
	ProviderSignOut string // where to sign out of the provider too
}

func (c *console) askToSignIn(w http.ResponseWriter, r *http.Request, status int, form loginForm) {
	form.ByToken, form.ByProvider = c.Token != "", c.SignIn != nil
	c.render(w, c.query(r), status, "login", form)
}

// ownPage matches the paths to which a login may redirect. It excludes any that a browser would treat
// as another site, such as "//example.com".
var ownPage = regexp.MustCompile(`^/([a-z?][\w/?=&.-]*)?$`)

func ownPageOrHome(path string) string {
	if !ownPage.MatchString(path) {
		return "/"
	}
	return path
}

func (c *console) login(w http.ResponseWriter, r *http.Request) {
	next := ownPageOrHome(r.PostFormValue("next"))
	if !c.isToken(strings.TrimSpace(r.PostFormValue("token"))) {
		c.self.Log.Warn("a login to the console failed", "from", r.RemoteAddr)
		c.askToSignIn(w, r, http.StatusUnauthorized, loginForm{Next: next, Problem: "That is not the token."})
		return
	}
	c.setSession(w, c.session(time.Now().Add(sessionLength).Unix()), int(sessionLength.Seconds()))
	http.Redirect(w, r, next, http.StatusSeeOther)
}

func (c *console) logout(w http.ResponseWriter, r *http.Request) {
	c.setSession(w, "", -1)
	if _, signedIn := c.person(r); signedIn {
		c.SignIn.SignOut(w, r)
		c.askToSignIn(w, r, http.StatusOK, loginForm{Next: "/", SignedOut: true, ProviderSignOut: c.SignIn.SignOutURL()})
		return
	}
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *console) setSession(w http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: sessionCookie, Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(c.self.Node().Public, "https:"),
	})
}
