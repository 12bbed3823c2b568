package engine

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file keeps tenants apart in the servers' caches of prompts. Whoever shares a cache with another can read that
// one's prompts piece by piece, since the count of cached tokens, or the time, shows whether a guess was right.

// withTenantsSalt returns x with a salt that only the same tenant and user, with the same cache_salt, get again. Many
// people may have one key, and can guess each other's names. So with no cache_salt they need the same first turn too.
func withTenantsSalt(x *link.Exchange, client tenant.ID) *link.Exchange {
	scope := x.Cache.Salt
	if len(scope) == 0 {
		_, messages := split(x.Prompt) // A conversation's other members may change.
		if len(messages) == 0 {
			messages = x.Prompt
		}
		turn := sha256.Sum256(placement.FirstTurn(messages))
		scope = append(turn[:], 0) // which no cache_salt hashes to
	}
	return withSalt(x, client, scope)
}

// withLineage narrows the salt of a chat that had no cache_salt to one conversation, since a first turn can be public.
func withLineage(x *link.Exchange, table *placement.Table) *link.Exchange {
	_, messages := split(x.Prompt)
	if len(messages) == 0 {
		return x
	}
	lineage := table.Lineage(append([]byte(x.Model), x.Cache.Salt...), messages)
	return withSalt(x, tenant.ID{}, binary.BigEndian.AppendUint32(slices.Clip(x.Cache.Salt), lineage))
}

func withSalt(x *link.Exchange, client tenant.ID, scope []byte) *link.Exchange {
	salted, salt := *x, sha256.Sum256(fmt.Appendf(nil, "%x %x %x", client, x.Cache.User, scope))
	salted.Cache.Salt = salt[:]
	return &salted
}

// fingerprintsOf returns fingerprints that cover the tenant, so that the choice of server betrays no prompt either.
func fingerprintsOf(x *link.Exchange, client tenant.ID) placement.Fingerprints {
	return placement.FingerprintsOf(&withSalt(x, client, x.Cache.Salt).Request)
}

// withCacheSalt returns the body of a request that may share a server's cache only with those that have the same salt.
// That does not change what the engine answers.
//
// Only the present build of lab/engine/install.sh gets a cache among llama-servers. Others know no salts, or save a
// sliding window's state in another order.
func (t *target) withCacheSalt(d *dialect, body, salt []byte) []byte {
	var members []byte
	llama := d.owner == "llamacpp"
	if len(salt) > 0 && (t.ourBuild || !llama) {
		members = fmt.Appendf(nil, `"cache_salt":"%x",`, salt)
	}
	if llama && (len(salt) > 0 || !t.ourBuild) { // Given a salt, our build ignores this.
		members = fmt.Appendf(members, `"cache_prompt":%t,`, t.computed != nil && d.path == "")
	}
	if llama && !t.ourBuild && t.computed != nil { // A proxy's stored answer would have an earlier request's count.
		members = fmt.Appendf(members, `"user":%q,`, rand.Text())
	}
	return slices.Insert(body, len("{"), members...)
}
