package console

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file decides who may use the console. The token is a secret that the office is given, or makes, when it
// starts. Programs send it as a bearer token. A browser posts it once to the login page, and gets a
// session cookie. To give people accounts of their own, put an authenticating proxy in front, which sends a token
// of its own and says who the user is.
//
// No form needs a secret against cross-site request forgery. Only a POST changes anything, and the
// handler in console.go refuses one that a browser sends from another origin.

const (
	shortestToken = 16
	sessionCookie = "tapseal-session"
	sessionLength = 12 * time.Hour

	// longestEcho bounds a form whose text is shown back to a stranger. It fits the longest note or closure, escaped.
	longestEcho = 16 << 10
)

// user returns the name that an authenticating proxy gives for the visitor, or "". Only a request with a bearer token
// is heeded, since a browser can send any header. Only the proxy's own token verifies the name.
func (c *console) user(r *http.Request) string {
	if !c.bearsToken(r) {
		return ""
	}
	return r.Header.Get("X-Forwarded-User")
}

// slowGuesses holds up every token from a caller who has sent too many wrong ones. A right one waits too, or else a prompt
// answer would show it. It is never refused, since the inspectors may share a proxy's address with the guesser.
func (c *console) slowGuesses(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		guesses, hasHeader := c.public.guesses(r.RemoteAddr), r.Header.Get("Authorization") != ""
		if c.Token != "" && (hasHeader || r.URL.Path == "/login") && guesses.Tokens() < 1 && !sleep.For(r.Context(), guessDelay) {
			panic(http.ErrAbortHandler) // it may have closed only its own half of the connection, to be answered at once
		}
		if hasHeader && !c.bearsToken(r) {
			guesses.Allow()
		}
		next.ServeHTTP(w, r)
	}
}

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (c *console) bearsToken(r *http.Request) bool {
	return isToken(bearer(r), c.Token) || c.isFromProxy(r)
}

func (c *console) isFromProxy(r *http.Request) bool { return isToken(bearer(r), c.ProxyToken) }

// guard wraps the private routes. It admits a request that has the token or a session cookie. If the
// console has no token, it admits only requests from this machine.
func (c *console) guard(private http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c.Token == "" && local(r) || c.bearsToken(r) || c.inSession(r) {
			private.ServeHTTP(w, r)
			return
		}
		r.Body = http.MaxBytesReader(w, r.Body, longestEcho)
		switch {
		case c.Token == "":
			writeJSON(w, http.StatusForbidden, refusal{Message: "This console is open only on its own machine. Start the office with --token to use it from others."})
		case strings.HasPrefix(r.URL.Path, apiPrefix):
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeJSON(w, http.StatusUnauthorized, refusal{Message: "Send the console's token as a bearer token."})
		case r.PostFormValue("text") != "":
			const problem = "Your session had ended, so what you wrote was not saved."
			page, _, _ := strings.Cut(r.PostFormValue("draft"), "#") // where the browser will put the form back
			c.askToSignIn(w, r, loginForm{Next: cmp.Or(page, "/cases"), Problem: problem, Unsaved: r.PostFormValue("text")})
		case r.Method == http.MethodPost:
			c.askToSignIn(w, r, loginForm{Next: "/", Problem: "Your session had ended, so nothing was done."})
		case downloadPath.MatchString(r.URL.Path): // After a file, the browser would go on showing the form for signing in.
			from, _ := url.Parse(r.Referer())
			c.askToSignIn(w, r, loginForm{Next: cmp.Or(from, new(url.URL)).RequestURI()})
		default:
			c.askToSignIn(w, r, loginForm{Next: r.URL.RequestURI()})
		}
	}
}

// downloadPath matches the routes that give a browser a file.
var downloadPath = regexp.MustCompile(`^/downloads/|^/report/file$|\.csv$`)

// local reports whether r really comes from a user of this machine. It is false for a request that a
// local proxy forwarded, and for one from a foreign site whose name resolves to loopback (DNS
// rebinding).
func local(r *http.Request) bool {
	loopback := func(hostPort string) bool {
		return config.IsLoopback((&url.URL{Host: hostPort}).Hostname())
	}
	// By default nginx adds no proxy header, but it does speak HTTP/1.0.
	proxied := !r.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
	return loopback(r.RemoteAddr) && loopback(r.Host) && !proxied
}

var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// isToken compares a guess with a token in constant time.
func isToken(guess, token string) bool {
	a, b := sha256.Sum256([]byte(guess)), sha256.Sum256([]byte(token))
	return token != "" && hmac.Equal(a[:], b[:])
}

func (c *console) inSession(r *http.Request) bool {
	cookie, err := r.Cookie(c.cookie)
	return err == nil && c.Token != "" && c.sessions.has(cookie.Value)
}

type loginForm struct {
	Next    string // the page to go to afterwards
	Problem string
	Unsaved string // the text of a form that came after its session had ended
}

func (c *console) askToSignIn(w http.ResponseWriter, r *http.Request, form loginForm) {
	c.render(w, c.query(r), http.StatusUnauthorized, "login", form)
}

// ownPage matches the paths to which a login may redirect. It excludes any that a browser would treat
// as another site, such as "//example.com".
var ownPage = regexp.MustCompile(`^/([a-z?][\w/?=&.%:+-]*)?$`)

func ownPageOrHome(path string) string {
	if !ownPage.MatchString(path) {
		return "/"
	}
	return path
}

func (c *console) login(w http.ResponseWriter, r *http.Request) {
	next := ownPageOrHome(r.PostFormValue("next"))
	if !isToken(strings.TrimSpace(r.PostFormValue("token")), c.Token) {
		if c.public.guesses(r.RemoteAddr).Allow() { // so that a guesser cannot fill the log
			c.self.Log.Warn("a login to the console failed", "from", r.RemoteAddr)
		}
		c.askToSignIn(w, r, loginForm{Next: next, Problem: "That is not the token."})
		return
	}
	c.setSession(w, c.sessions.begin(time.Now().Add(sessionLength).Unix()), int(sessionLength.Seconds()))
	http.Redirect(w, r, next, http.StatusSeeOther)
}

func (c *console) logout(w http.ResponseWriter, r *http.Request) {
	c.setSession(w, "", -1)
	if cookie, err := r.Cookie(c.cookie); err == nil {
		c.sessions.end(cookie.Value)
	}
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *console) setSession(w http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: c.cookie, Value: value, Path: "/", MaxAge: maxAge,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(c.url, "https:"),
	})
}
