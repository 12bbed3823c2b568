package console

import (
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
)

// This file decides who may use the console. The token is a secret that the office is given when it
// starts. Programs send it as a bearer token. A browser posts it once to the login page, and gets a
// session cookie.

const (
	shortestToken = 16
	sessionCookie = "tapseal-session"
	sessionLength = 12 * time.Hour
)

// guard wraps the private routes. It admits a request that has the token or a session cookie. If no
// token is set, it admits only requests from this machine.
func (c *console) guard(private http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		bearer, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		switch {
		case c.Token == "" && local(r), c.isToken(bearer), c.inSession(r):
			private.ServeHTTP(w, r)
		case c.Token == "":
			writeJSON(w, http.StatusForbidden, refusal{Message: "This console is open only on its own machine. Start the office with a token to use it from others."})
		case strings.HasPrefix(r.URL.Path, apiPrefix):
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeJSON(w, http.StatusUnauthorized, refusal{Message: "Send the console's token as a bearer token."})
		default:
			c.render(w, c.query(r), http.StatusUnauthorized, "login", loginForm{Next: r.URL.RequestURI()})
		}
	}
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
	Next  string
	Wrong bool
}

// ownPage matches the paths to which a login may redirect. It excludes any that a browser would treat
// as another site, such as "//example.com".
var ownPage = regexp.MustCompile(`^/([a-z?][\w/?=&.-]*)?$`)

func (c *console) login(w http.ResponseWriter, r *http.Request) {
	next := r.PostFormValue("next")
	if !ownPage.MatchString(next) {
		next = "/"
	}
	if !c.isToken(strings.TrimSpace(r.PostFormValue("token"))) {
		c.self.Log.Warn("a login to the console failed", "from", r.RemoteAddr)
		c.render(w, c.query(r), http.StatusUnauthorized, "login", loginForm{next, true})
		return
	}
	c.setSession(w, c.session(time.Now().Add(sessionLength).Unix()), int(sessionLength.Seconds()))
	http.Redirect(w, r, next, http.StatusSeeOther)
}

func (c *console) logout(w http.ResponseWriter, r *http.Request) {
	c.setSession(w, "", -1)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *console) setSession(w http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: sessionCookie, Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(c.self.Node().Public, "https:"),
	})
}
