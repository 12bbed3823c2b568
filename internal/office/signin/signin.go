// Package signin lets people sign in to the console by OpenID Connect. It uses the authorization code flow, with PKCE, a
// state and a nonce. The provider says who somebody is, and the office's own rules say what they may do.
//
// Read signin.go first, for the two steps of signing in. rules.go decides who is admitted, and sessions.go remembers them.
package signin

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Flags say how people sign in. docs/operate/deploy.md explains them.
type Flags struct {
	Issuer       string   `placeholder:"URL" help:"Office: let people sign in to the console with this OpenID Connect provider."`
	ClientID     string   `placeholder:"ID" help:"Office: the console's client ID at that provider."`
	ClientSecret string   `env:"TAPSEAL_OIDC_CLIENT_SECRET" help:"Office: its secret, unless it is a public client."`
	Inspector    []string `sep:"none" placeholder:"RULE" help:"Office: who may sign in, and read and write notes: email:ADDRESS, domain:DOMAIN, group:NAME or sub:ID. May be repeated."`
	Guest        []string `sep:"none" placeholder:"RULE" help:"Office: who may sign in, and see everything but the notes. May be repeated."`
	Scope        []string `placeholder:"NAME" help:"Office: a scope to ask for besides openid, email and profile, such as groups."`
}

// CallbackPath is where the provider sends a browser back to.
const CallbackPath = "/login/callback"

const (
	attemptCookie   = "tapseal-attempt"
	attemptLength   = 10 * time.Minute // the time that somebody has to sign in at the provider
	providerTimeout = 10 * time.Second
)

var (
	// ErrNoAttempt means that the browser did not begin this sign-in, or began it too long ago.
	ErrNoAttempt = errors.New("the answer matches no sign-in that this browser began")
	// ErrDeclined means that the provider did not sign the person in.
	ErrDeclined = errors.New("the provider declined")
	// ErrNotAllowed means that the provider knows the person, but no rule admits them.
	ErrNotAllowed = errors.New("no rule admits this person")
)

// A Client is the console's side of the protocol. It is safe for concurrent use.
type Client struct {
	flags              Flags
	inspectors, guests rules
	console            *url.URL
	key                []byte // for derive; each process has its own
	http               *http.Client
	provider           atomic.Pointer[oidc.Provider] // nil until discovery has succeeded
	sessions           sessions
}

// New checks the flags, and returns a client for the console at the given address, or nil if the flags name no provider.
// It does not contact the provider, whose outage must not keep the office from starting.
func New(f Flags, console string) (*Client, error) {
	if f.Issuer == "" && f.ClientID == "" && len(f.Inspector)+len(f.Guest) == 0 {
		return nil, nil
	}
	c := &Client{flags: f, key: []byte(rand.Text()), http: &http.Client{Timeout: providerTimeout}}
	var issuerErr, consoleErr, inspectorsErr, guestsErr error
	_, issuerErr = parseSecure("--oidc-issuer", f.Issuer)
	c.console, consoleErr = parseSecure("to sign people in, the office's public address", console)
	c.inspectors, inspectorsErr = parseRules(f.Inspector)
	c.guests, guestsErr = parseRules(f.Guest)
	if err := cmp.Or(issuerErr, consoleErr, inspectorsErr, guestsErr); err != nil {
		return nil, err
	}
	if f.ClientID == "" {
		return nil, fmt.Errorf("--oidc-issuer needs --oidc-client-id: register a client with the redirect URI %s", c.RedirectURI())
	}
	if len(c.inspectors)+len(c.guests) == 0 {
		return nil, errors.New("nobody could sign in: add a rule, such as --oidc-inspector=email:ada@office.example")
	}
	return c, nil
}

// parseSecure parses an address that an eavesdropper cannot listen to.
func parseSecure(what, address string) (*url.URL, error) {
	u, err := url.Parse(address)
	if err == nil {
		loopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
		if u.Scheme == "https" && u.Host != "" || u.Scheme == "http" && loopback {
			return u, nil
		}
	}
	return nil, fmt.Errorf("%s must start with https://, unless it is on loopback: it is %q", what, address)
}

// RedirectURI returns the address that must be registered at the provider.
func (c *Client) RedirectURI() string { return c.console.JoinPath(CallbackPath).String() }

// discover returns the provider, and the OAuth settings that follow from its discovery document.
func (c *Client) discover(ctx context.Context) (*oidc.Provider, *oauth2.Config, error) {
	provider := c.provider.Load()
	if provider == nil {
		var err error
		provider, err = oidc.NewProvider(oidc.ClientContext(ctx, c.http), c.flags.Issuer)
		if err != nil {
			return nil, nil, fmt.Errorf("discovering the provider: %w", err)
		}
		c.provider.Store(provider)
	}
	return provider, &oauth2.Config{
		ClientID: c.flags.ClientID, ClientSecret: c.flags.ClientSecret, Endpoint: provider.Endpoint(), RedirectURL: c.RedirectURI(),
		Scopes: append([]string{oidc.ScopeOpenID, "email", "profile"}, c.flags.Scope...),
	}, nil
}

// derive returns an attempt's state, nonce or PKCE verifier. An attempt is the value of a cookie, with a random part, an
// expiry and the page to return to. Deriving the three from it binds them to one browser and to that content, and lets
// strangers begin any number of attempts at no cost in memory.
func (c *Client) derive(purpose, attempt string) string {
	mac := hmac.New(sha256.New, c.key)
	mac.Write([]byte(purpose + "\n" + attempt))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// Begin sends a browser to the provider. Finish will later return next. After an error, Begin has written nothing.
func (c *Client) Begin(w http.ResponseWriter, r *http.Request, next string) error {
	_, config, err := c.discover(r.Context())
	if err != nil {
		return err
	}
	expiry := strconv.FormatInt(time.Now().Add(attemptLength).Unix(), 10)
	attempt := url.Values{"random": {rand.Text()}, "expiry": {expiry}, "next": {next}}.Encode()
	c.setCookie(w, attemptCookie, attempt, attemptLength)
	to := config.AuthCodeURL(c.derive("state", attempt), oidc.Nonce(c.derive("nonce", attempt)), oauth2.S256ChallengeOption(c.derive("verifier", attempt)))
	http.Redirect(w, r, to, http.StatusSeeOther)
	return nil
}

// Finish handles a request for [CallbackPath]. If the person is admitted, it starts their session by setting a cookie.
// It also returns the person with [ErrNotAllowed].
func (c *Client) Finish(w http.ResponseWriter, r *http.Request) (_ Person, next string, _ error) {
	attempt := c.cookie(r, attemptCookie)
	fields, _ := url.ParseQuery(attempt)
	expiry, _ := strconv.ParseInt(fields.Get("expiry"), 10, 64)
	if time.Now().Unix() >= expiry || !hmac.Equal([]byte(r.FormValue("state")), []byte(c.derive("state", attempt))) {
		return Person{}, "", ErrNoAttempt
	}
	c.setCookie(w, attemptCookie, "", -time.Second)
	next = fields.Get("next")
	if reason := r.FormValue("error"); reason != "" {
		return Person{}, next, fmt.Errorf("%w: %.100q", ErrDeclined, reason)
	}
	claims, err := c.redeem(r.Context(), r.FormValue("code"), attempt)
	if err != nil {
		return Person{}, next, err
	}
	person := claims.person()
	person.Guest = !c.inspectors.admit(claims)
	if person.Guest && !c.guests.admit(claims) {
		return person, next, fmt.Errorf("%w: %+v", ErrNotAllowed, claims)
	}
	c.setCookie(w, sessionCookie, c.sessions.start(person, time.Now()), SessionLength)
	return person, next, nil
}

// redeem exchanges an authorization code for verified claims about a person.
func (c *Client) redeem(ctx context.Context, code, attempt string) (claims, error) {
	ctx = oidc.ClientContext(ctx, c.http)
	provider, config, err := c.discover(ctx)
	if err != nil {
		return claims{}, err
	}
	tokens, err := config.Exchange(ctx, code, oauth2.VerifierOption(c.derive("verifier", attempt)))
	if err != nil {
		return claims{}, fmt.Errorf("redeeming the code: %w", err)
	}
	encoded, _ := tokens.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: config.ClientID}).Verify(ctx, encoded) // signature, issuer, audience and expiry
	if err != nil {
		return claims{}, err
	}
	if id.Nonce != c.derive("nonce", attempt) {
		return claims{}, errors.New("the ID token has another sign-in's nonce")
	}
	var fromToken, fromUserInfo claims
	if err := id.Claims(&fromToken); err != nil {
		return claims{}, err
	}
	if provider.UserInfoEndpoint() == "" {
		return fromToken, nil
	}
	// Providers differ in which claims they put in the token, and which they give only when asked.
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return claims{}, err
	}
	if info.Subject != id.Subject {
		return claims{}, errors.New("the provider's user info is about another person than its ID token")
	}
	if err := info.Claims(&fromUserInfo); err != nil {
		return claims{}, err
	}
	return fromToken.completedBy(fromUserInfo), nil
}

// Person returns who has signed in with the browser that sent r.
func (c *Client) Person(r *http.Request) (Person, bool) {
	return c.sessions.find(c.cookie(r, sessionCookie), time.Now())
}

// SignOut ends the browser's session, so that a copy of its cookie is useless too.
func (c *Client) SignOut(w http.ResponseWriter, r *http.Request) {
	c.sessions.end(c.cookie(r, sessionCookie))
	c.setCookie(w, sessionCookie, "", -time.Second)
}

// SignOutURL returns the address at which people can end their session at the provider, or "" if it has none.
func (c *Client) SignOutURL() string {
	var document struct {
		EndSession string `json:"end_session_endpoint"`
	}
	if provider := c.provider.Load(); provider == nil || provider.Claims(&document) != nil || document.EndSession == "" {
		return ""
	}
	separator := "?"
	if strings.Contains(document.EndSession, "?") {
		separator = "&"
	}
	return document.EndSession + separator + url.Values{"client_id": {c.flags.ClientID}}.Encode()
}

// cookieName adds, over HTTPS, the prefix with which browsers stop other hosts of the same domain from setting a cookie.
func (c *Client) cookieName(name string) string {
	if c.console.Scheme == "https" {
		return "__Host-" + name
	}
	return name
}

func (c *Client) cookie(r *http.Request, name string) string {
	cookie, err := r.Cookie(c.cookieName(name))
	if err != nil {
		return ""
	}
	return cookie.Value
}

// setCookie sets a cookie, or deletes it if life is negative.
func (c *Client) setCookie(w http.ResponseWriter, name, value string, life time.Duration) {
	http.SetCookie(w, &http.Cookie{
		Name: c.cookieName(name), Value: value, Path: "/", MaxAge: int(life.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: c.console.Scheme == "https",
	})
}
