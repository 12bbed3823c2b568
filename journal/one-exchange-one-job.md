# One exchange, one job

**The problem.** A gateway sends each choice of an exchange to an engine as a request of its own, so that no engine's way of seeding them matters. Its pool then [treated each as a client's request](bugs/choices-are-separate-requests.md): one fatal prompt killed six servers of six, and eight choices spent a quota of six.

The options were weighed on paper, and only the chosen ones were built.

| Where the choices go | |
|---|---|
| Anywhere, once the first has a token | A prompt that kills in mid-answer still takes 16 servers, and a server that leaves the list still fails the rest |
| **To one server, with one move for all** | Chosen. They also share the cached prompt. A request with 128 choices no longer uses an idle fleet |

| How an API gateway knows a later part | |
|---|---|
| A header, which its limit exempts | Every operator must change its configuration, and each product has another way to do so |
| The engine's own `n` | Its seeds differ between engines, and it does nothing for resumed answers |
| **The gateway's own key** | Chosen. That key is exempt already, since it polls five times a second. The client's key must first have been admitted, so a stranger gains nothing |

An operator that counts tokens by key inside the site now misses later choices, unless it joins them by `X-Request-Id`. The guide's meter is outside, and sees whole exchanges. With `--skip-engine-check` nothing shows that the gateway's key works, so every part keeps the client's.
