package console

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tapseal/tapseal/internal/office/signin"
)

// This file has the pages around signing in by OpenID Connect. Package signin has the protocol.

func (c *console) providerRoutes(mux *http.ServeMux) {
	if c.SignIn != nil {
		mux.HandleFunc("GET /login/provider", c.beginSignIn)
		mux.HandleFunc("GET "+signin.CallbackPath, c.finishSignIn)
	}
}

const providerTrouble = "Signing in failed, through no fault of yours. Try again. If it fails again, your engineer will find the reason in the office's log."

func (c *console) beginSignIn(w http.ResponseWriter, r *http.Request) {
	next := ownPageOrHome(r.FormValue("next"))
	if err := c.SignIn.Begin(w, r, next); err != nil {
		c.self.Log.Warn("cannot begin a sign-in", "error", err)
		c.askToSignIn(w, r, http.StatusServiceUnavailable, loginForm{Next: next, Problem: providerTrouble})
	}
}

func (c *console) finishSignIn(w http.ResponseWriter, r *http.Request) {
	person, next, err := c.SignIn.Finish(w, r)
	next = ownPageOrHome(next)
	if err == nil {
		c.self.Log.Info("signed in", "account", person.Account, "guest", person.Guest, "from", r.RemoteAddr)
		http.Redirect(w, r, next, http.StatusSeeOther)
		return
	}
	c.self.Log.Warn("a sign-in failed", "from", r.RemoteAddr, "error", err)
	status, form := http.StatusServiceUnavailable, loginForm{Next: next, Problem: providerTrouble}
	switch {
	case errors.Is(err, signin.ErrNoAttempt):
		status, form.Problem = http.StatusBadRequest, fmt.Sprintf("That sign-in took too long, or did not begin in this browser at %s. Try again there.", c.self.Node().Public)
	case errors.Is(err, signin.ErrDeclined):
		status, form.Problem = http.StatusUnauthorized, "You cancelled, or your organisation did not sign you in."
	case errors.Is(err, signin.ErrNotAllowed):
		status, form.Problem = http.StatusForbidden, fmt.Sprintf("The account %s may not use this console. Ask the office's engineer for access.", person.Account)
		form.ProviderSignOut = c.SignIn.SignOutURL()
	}
	c.askToSignIn(w, r, status, form)
}
