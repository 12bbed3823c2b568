package signin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Person is somebody whom the provider has identified.
type Person struct {
	Name    string // for display; at most providers, people can choose it
	Account string // their verified email address, or else "sub:" and the provider's ID for them
	Guest   bool   // they may neither read nor write notes
}

// claims are what the provider says about a person.
type claims struct {
	Subject       string   `json:"sub"`
	Name          string   `json:"name"`
	Email         string   `json:"email"`
	EmailVerified any      `json:"email_verified"` // some providers send a string
	Groups        []string `json:"groups"`
}

// completedBy fills in what c lacks. An address and its verification always come from the same source.
func (c claims) completedBy(other claims) claims {
	if c.verifiedEmail() == "" && other.Email != "" {
		c.Email, c.EmailVerified = other.Email, other.EmailVerified
	}
	c.Name, c.Groups = cmp.Or(c.Name, other.Name), slices.Concat(c.Groups, other.Groups)
	return c
}

// verifiedEmail returns "" unless the provider has verified the address. At many providers, anybody can claim any address.
func (c claims) verifiedEmail() string {
	if c.EmailVerified == true || c.EmailVerified == "true" {
		return c.Email
	}
	return ""
}

func (c claims) person() Person {
	account := cmp.Or(c.verifiedEmail(), "sub:"+c.Subject)
	return Person{Name: cmp.Or(strings.Join(strings.Fields(c.Name), " "), account), Account: account}
}

// rules admit a person if any one of them does.
type rules []func(claims) bool

func (r rules) admit(c claims) bool {
	return slices.ContainsFunc(r, func(rule func(claims) bool) bool { return rule(c) })
}

func parseRules(texts []string) (all rules, _ error) {
	for _, text := range texts {
		switch kind, value, _ := strings.Cut(text, ":"); {
		case kind == "email" && strings.Contains(value, "@"):
			all = append(all, func(c claims) bool { return lowerASCII(c.verifiedEmail()) == lowerASCII(value) })
		case kind == "domain" && value != "" && !strings.Contains(value, "@"):
			all = append(all, func(c claims) bool { return strings.HasSuffix(lowerASCII(c.verifiedEmail()), "@"+lowerASCII(value)) })
		case kind == "group" && value != "":
			all = append(all, func(c claims) bool { return slices.Contains(c.Groups, value) })
		case kind == "sub" && value != "":
			all = append(all, func(c claims) bool { return c.Subject == value })
		default:
			return nil, fmt.Errorf("%q is no rule for signing in: write email:ada@office.example, domain:office.example, group:NAME or sub:ID", text)
		}
	}
	return all, nil
}

// lowerASCII is not strings.ToLower, which would make another domain, spelt with the Kelvin sign, equal to one with a "k".
func lowerASCII(s string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, s)
}
